package api

import (
	"context"
	"fmt"
	"reflect"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/kafka/transport"
	"driftlog/internal/kafka/wire"
)

// What a request makes the node build is weighed before it is built, and the heavy ones wait their turn in
// [transport.Call.AwaitRoom]. Every request weighs so much for each item that it names. An API whose answer also
// grows with what the node has, such as its topics or a group's members, declares that in [servedAPIs], with [weighed].

const (
	// itemBytes is what is built for a partition, a name or a member: the question, the answer and its encoding, in arrays that have grown.
	itemBytes = 512
	// settingBytes is the same for a setting. That is not in the question, and its arrays are made to size.
	settingBytes = 336
	// workingRatio is the same for each byte of names and other data.
	workingRatio = 4
)

func weightOf(items, bytes int) int { return itemBytes*items + workingRatio*bytes }

// weighed declares what an API's answer takes beyond the items of its request. weigh may not wait.
// It goes by what the node knows when the request arrives.
func weighed[Request kmsg.Request](h handler, weigh func(*Server, *call, Request) int) handler {
	start := h.start
	erased := func(s *Server, c *call, req kmsg.Request) int { return weigh(s, c, req.(Request)) }
	h.start = func(s *Server, c *call, body []byte) error {
		c.weigh = erased
		return start(s, c, body)
	}
	return h
}

// maxWeightRatio times the memory for requests is the most that the node's state may add to one answer. Weights are generous,
// so that is about a third of the heap, which the tail can give up.
const maxWeightRatio = 5

// weighState hangs up, and reports false, if the answer would be too large. No API has a code for that.
func (c *call) weighState(req kmsg.Request) (bytes int, fits bool) {
	s := c.conn.server
	if c.weigh != nil {
		bytes = c.weigh(s, c, req)
	}
	if most := maxWeightRatio * s.transport.MaxCost(); bytes > most {
		s.transport.CountDropped("answer too large")
		s.transport.Warn("closing a client's connection: its answer is too large for this node's memory; ask for less at once, or raise --memory",
			"client", c.conn.Host(), "request", c.api.key.Name(), "needs_bytes", bytes, "most_bytes", most)
		c.conn.Finish()
		c.Answer()
		return 0, false
	}
	return bytes, true
}

// upToRoom is for a weight that only makes a crowd take turns, and is not all held at once.
func (s *Server) upToRoom(bytes int) int { return min(bytes, s.transport.MaxCost()) }

// admit is for a request that is about to get a goroutine. It charges for what the call holds meanwhile, and reports
// false if the call is over. Its work has stages, of which the last makes the answer. awaitRoom must come before each, in order.
func (c *call) admit(req kmsg.Request, held int, stages ...transport.Weight) (awaitRoom func(stage int) bool, admitted bool) {
	bytes, fits := c.weighState(req)
	if !fits {
		return nil, false
	}
	answer := &stages[len(stages)-1]
	if answer.Bytes += bytes; c.conn.server.transport.Heavy(answer.Bytes) {
		// Its goroutine is on the connection's tab, as its reader's is. Charged, a crowd of them would keep appends out.
		c.LowerCharge(transport.CallBytes + held)
		c.BeginHeavy()
		return func(stage int) bool { return c.AwaitRoom(stages[stage]) }, true
	}
	for _, stage := range stages {
		if !stage.Brief { // or its reply is charged for a moment after it is begun
			held += stage.Bytes
		}
	}
	c.LowerCharge(goroutineBytes + held)
	c.RaiseCharge(goroutineBytes + held)
	return func(int) bool { return true }, true
}

// awaitRoomInOrder holds the connection's later requests back while it waits. It reports false if the call is over.
func (c *call) awaitRoomInOrder(req kmsg.Request) bool {
	bytes, fits := c.weighState(req)
	if !c.conn.server.transport.Heavy(bytes) {
		return fits
	}
	asked := footprintOf(req).bytes()
	c.LowerCharge(transport.CallBytes + asked)
	c.BeginHeavy()
	return c.AwaitRoom(transport.Weight{Bytes: bytes + workingRatio*asked})
}

// staged is concurrent, for an API that clients need in a failover. prepare does all the waiting, with no more than the
// request's own memory. So the room is held only while respond runs, which must not wait.
func staged[Request kmsg.Request](prepare func(*Server, context.Context, Request) (respond func() kmsg.Response)) handler {
	return decoding(func(s *Server, c *call, req Request) {
		awaitRoom, admitted := c.admit(req, workingRatio*footprintOf(req).bytes(), transport.Weight{Brief: true})
		if !admitted {
			return
		}
		go func() {
			ctx, cancel := c.conn.storeContext()
			defer cancel()
			if respond := prepare(s, c.within(ctx), req); awaitRoom(0) {
				c.reply(respond())
			}
		}()
	})
}

// stagedWith is staged for a prepare that holds some of the node's state while it waits, though far less than the answer
// will take. That has a weight and a room of its own, so many times more calls can share each round trip to the store.
func stagedWith[Request kmsg.Request](weighWait func(*Server, Request) int,
	prepare func(*Server, context.Context, Request) (respond func() kmsg.Response)) handler {
	return decoding(func(s *Server, c *call, req Request) {
		asked := footprintOf(req)
		awaitRoom, admitted := c.admit(req, asked.bytes(),
			transport.Weight{Bytes: weighWait(s, req)}, transport.Weight{Bytes: asked.weight(), Brief: true})
		if !admitted {
			return
		}
		go func() {
			if !awaitRoom(0) {
				return
			}
			ctx, cancel := c.conn.storeContext()
			defer cancel()
			if respond := prepare(s, c.within(ctx), req); awaitRoom(1) {
				c.reply(respond())
			}
		}()
	})
}

// A footprint is the memory that a decoded request or a response points to.
type footprint struct {
	items int
	// data is the bytes of strings and byte arrays, and structure is all the rest.
	data, structure int
}

func (f footprint) bytes() int  { return f.data + f.structure }
func (f footprint) weight() int { return weightOf(f.items, f.data) }

func footprintOf(message any) (f footprint) {
	f.add(reflect.ValueOf(message))
	return f
}

func (f *footprint) add(v reflect.Value) {
	const mapEntryBytes = 384
	switch v.Kind() {
	case reflect.String:
		f.data += v.Len()
	case reflect.Map:
		f.structure += v.Len() * mapEntryBytes
	case reflect.Pointer:
		if !v.IsNil() {
			f.structure += int(v.Type().Elem().Size())
			f.add(v.Elem())
		}
	case reflect.Slice:
		element := v.Type().Elem()
		if element.Kind() == reflect.Uint8 {
			f.data += v.Len()
			return
		}
		f.items, f.structure = f.items+v.Len(), f.structure+v.Cap()*int(element.Size())
		for i := range v.Len() {
			f.add(v.Index(i))
		}
	case reflect.Struct:
		for i := range v.NumField() {
			f.add(v.Field(i))
		}
	}
}

// [decodedCost] must assume that a request is nothing but tagged fields. The requests that grow with a cluster are mostly names
// and opaque bytes, and would be refused long before they were too large. So their items are counted before they are decoded.

// countedDivisor gives the largest frame that is read to be counted, as a part of the memory for requests.
const countedDivisor = 8

// counted lets an API's requests be as large as their contents allow.
func counted(h handler, count func(*wire.ItemCounter)) handler {
	start := h.start
	h.counted = true
	h.start = func(s *Server, c *call, body []byte) error {
		n := wire.ItemCounter{Decoder: wire.Decoder{Rest: body, Flexible: c.flexible()}, Version: c.version}
		if decodedCost(len(body)) > c.Charged() {
			if count(&n); n.Failed {
				return wire.ErrMalformed
			} else if countedCost(&n, len(body)) > c.Charged() {
				return tooLarge(c.api, len(body))
			}
		}
		return start(s, c, body)
	}
	return h
}

func tooLarge(api *servedAPI, bytes int) error {
	return fmt.Errorf("a %s request of %d bytes is too large for this node's memory", api.key.Name(), bytes)
}

func countedCost(n *wire.ItemCounter, bodyBytes int) int {
	const decodedItemBytes, tagBytes = 256, 384
	return goroutineBytes + workingRatio*bodyBytes + decodedItemBytes*n.Items + tagBytes*n.Tags
}
