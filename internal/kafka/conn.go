package kafka

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/format"
	"driftlog/internal/transport"
	"driftlog/internal/workaround"
)

// A conn is what the APIs know of one client's connection. It is a [transport.Protocol].
type conn struct {
	*transport.Conn
	id       uint64 // tells its fetches from others'
	server   *Server
	ctx      context.Context // the server's, with the way back to caller
	accepted instant
	// caller is nil until the client has proved who it is.
	caller atomic.Pointer[auth.Session]
	// workarounds is the [workaround.Set] that its ApiVersions matched.
	workarounds atomic.Uint32

	// The reader's own.
	login    login
	clientID string
	straying straying
	// toldOfSilences is the server's count when its producer was last nudged.
	toldOfSilences uint32

	// visit is its part in the server's [Visits].
	visit atomic.Int32
	// produced is for [conn.onlyWrites].
	produced atomic.Bool
	// discovered says that the client had this address from Metadata. It and askedAt are for [conn.awaitNews].
	discovered atomic.Bool
	askedAt    atomic.Int64
	// rebootstrappedAt is for [conn.owesRebootstrap].
	rebootstrappedAt atomic.Uint32
	// acked is for [lane.Append.Reconnected].
	acked partitionSet
	// midstream is for [lane.Append.Repeated].
	midstream midstreamBatches
	// spacing belongs to [produce.EncodeReply].
	spacing spacing

	// These belong to the fetch whose turn has come. nudges is the server's count when it last looked.
	session *fetchSession
	nudges  nudgeCounts
	course  course

	// lastHeartbeat is the last that the coordinator accepted, if any.
	lastHeartbeat atomic.Pointer[acceptedHeartbeat]
}

func (s *Server) open(accepted *transport.Conn) transport.Protocol {
	c := &conn{Conn: accepted, id: rand.Uint64(), server: s, accepted: s.now(), nudges: s.nudgeCounts()}
	c.course.checkedAt, c.toldOfSilences = c.accepted, c.nudges.silences
	c.rebootstrappedAt.Store(c.nudges.silences)
	c.ctx = context.WithValue(s.ctx, connKey{}, c)
	if s.config.Guard == nil {
		c.caller.Store(auth.Unrestricted)
	}
	return c
}

// minFrameBytes is a header with no client id.
const minFrameBytes = 10

// Plan goes by the API's key and version, with which a request opens.
func (c *conn) Plan(frameBytes int, opening []byte) (plan transport.Plan, err error) {
	if c.login.bare {
		return planBareLogin(frameBytes)
	}
	if frameBytes < minFrameBytes {
		return plan, fmt.Errorf("a frame of %d bytes is too short for a request", frameBytes)
	}
	d := decoder{rest: opening}
	api, err := c.server.apis.find(d.int16(), d.int16())
	if err != nil {
		return plan, err
	}
	plan = transport.Plan{Cost: api.handler.cost(frameBytes), Bulk: api.key == kmsg.Produce, Greeting: api.key == kmsg.ApiVersions}
	if tooLarge := plan.Cost > c.server.transport.MaxCost(); tooLarge && api.key == kmsg.Produce {
		plan.Cost, plan.Abridge = produceCost(0), true
	} else if tooLarge {
		return plan, fmt.Errorf("a %s request of %d bytes is too large for this node's memory", api.key.Name(), frameBytes)
	}
	if c.caller.Load() == nil {
		return plan, c.screenStranger(api.key, frameBytes)
	}
	return plan, nil
}

// gets reports whether the client is one of those that a workaround is for.
func (c *conn) gets(w workaround.Set) bool { return workaround.Set(c.workarounds.Load()).Has(w) }

// storeContext bounds a wait for the store.
func (c *conn) storeContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(c.ctx, storeTimeout)
}

// A partitionSet has a bit for each partition of a topic of 512. Beyond that, partitions share them.
type partitionSet [8]atomic.Uint64

func (s *partitionSet) place(p format.Partition) (word *atomic.Uint64, bit uint64) {
	const topicStride = 67 // keeps small topics apart
	i := uint(p.Topic)*topicStride + uint(p.Index)
	return &s[i/64%uint(len(s))], 1 << (i % 64)
}

func (s *partitionSet) has(p format.Partition) bool {
	word, bit := s.place(p)
	return word.Load()&bit != 0
}

func (s *partitionSet) add(p format.Partition) {
	if word, bit := s.place(p); word.Load()&bit == 0 {
		word.Or(bit)
	}
}

func (s *partitionSet) remove(p format.Partition) {
	word, bit := s.place(p)
	word.And(^bit)
}
