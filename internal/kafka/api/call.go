package api

import (
	"fmt"
	"sync"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/coordinator/deputy"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/transport"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/pause"
)

// A call is one request, from when it is read until its reply is written. It is a
// [transport.Request]. Calls are pooled: whoever answers one must not touch it afterwards.
type call struct {
	transport.Call
	conn          *conn
	api           *servedAPI
	version       int16
	correlationID int32
	clientID      string
	// permit is nil unless the request changes something, and is no Produce.
	permit *pause.Permit
	// doubted says that the node was in doubt when the call started.
	doubted bool
	// origin is nil until the call has asked a shard.
	origin *deputy.Origin
	// decoded passes from Ready to Start.
	decoded *produce
	// weigh is from [weighed], or nil.
	weigh func(*Server, *call, kmsg.Request) int
	// leftOut is from Abridge.
	leftOut []wire.LeftOutBatch
}

var callPool = sync.Pool{New: func() any { return new(call) }}

func (c *conn) NewRequest() transport.Request {
	next := callPool.Get().(*call)
	next.conn = c
	return next
}

func (c *call) Recycle() {
	if c.decoded != nil {
		c.decoded.recycle()
	}
	if c.origin != nil {
		c.origin.Close()
	}
	*c = call{Call: c.Call}
	callPool.Put(c)
}

// worthPooling reports whether a request made fair use of an array. Otherwise every pooled array
// would grow to the largest that any request ever needed.
func worthPooling[T any](array []T) bool { return cap(array) <= 2*len(array)+8 }

func (c *call) Start() error {
	s := c.conn.server
	if p := c.decoded; p != nil {
		c.decoded, c.doubted = nil, s.backend.Access.InDoubt()
		c.count()
		p.submitAtOnce(c)
		return nil
	}
	if !c.conn.caughtUp() {
		c.hangUp(reasonBehind)
		return nil
	}
	c.doubted = s.backend.Access.InDoubt()
	if c.conn.login.bare {
		c.stepBareLogin()
		return nil
	}
	body, err := c.readHeader()
	if c.count(); err == nil && c.passDoubt() && c.grantPermit() {
		err = c.api.handler.start(s, c, body)
	}
	if err != nil {
		return fmt.Errorf("%s v%d: %w", c.api.key.Name(), c.version, err)
	}
	return nil
}

func (c *call) count() {
	c.noteRequest()
	c.api.requests.Inc()
	c.chargeRequest()
}

// request is the call, for the packages that decide what its client is told.
func (c *call) request() compat.Request {
	return compat.Request{
		Conn: c.conn.client, Key: c.api.key, Version: c.version, CorrelationID: c.correlationID, ClientID: c.clientID,
		Began: c.Began(), Arrived: c.Arrived(),
	}
}

func (c *call) flexible() bool { return c.version >= c.api.firstFlexible }

// readHeader reads the request's header, and returns its body.
func (c *call) readHeader() (body []byte, err error) {
	d := wire.Decoder{Rest: c.Frame()}
	c.api, c.version = c.conn.server.apis[d.Int16()], d.Int16() // which Plan has checked
	c.correlationID = d.Int32()
	c.conn.client.Asked(c.correlationID)
	if clientID := d.NullableText(); string(clientID) != c.conn.clientID {
		c.clientID = string(clientID)
		if len(clientID) <= maxKeptClientIDBytes {
			c.conn.clientID = c.clientID
			c.noteClientID()
		}
	} else {
		c.clientID = c.conn.clientID
	}
	d.Flexible = c.flexible()
	d.SkipTags()
	return d.Rest, d.Err()
}

// maxKeptClientIDBytes bounds what an idle connection remembers.
const maxKeptClientIDBytes = 256

// beginReply returns an encoder that holds the reply's header.
func (c *call) beginReply() wire.Encoder {
	e := wire.Encoder{Buf: c.BeginReply(), Flexible: c.flexible()}
	e.Int32(c.correlationID)
	// ApiVersions must be readable by a client that has not yet learnt which version it gets.
	if c.api.key != kmsg.ApiVersions {
		e.NoTags()
	}
	return e
}

// reply answers the call. It does not block.
//
// A large response that was not weighed, such as the members for a group's leader, is mostly pointers to what the node has
// anyway. It is encoding that copies it, so that waits for room.
func (c *call) reply(resp kmsg.Response) {
	if _, weighed := resp.(metadataReply); !weighed && !c.HasRoom() {
		if f := footprintOf(resp); c.conn.server.transport.Heavy(workingRatio * f.bytes()) {
			c.RaiseCharge(goroutineBytes + f.structure)
			go func() {
				if c.AwaitRoom(transport.Weight{Bytes: workingRatio * f.bytes(), Brief: true}) {
					c.encodeAndAnswer(resp)
				}
			}()
			return
		}
	}
	c.encodeAndAnswer(resp)
}

func (c *call) encodeAndAnswer(resp kmsg.Response) {
	resp.SetVersion(c.version)
	c.throttle(resp)
	if metadata, encodesItself := resp.(metadataReply); encodesItself {
		metadata.encodeReply(c)
	} else if encoded := withValidText(resp).AppendTo(c.beginReply().Buf); encoded != nil {
		c.EndReply(encoded, nil)
	} else {
		c.conn.Drop("a reply does not fit its version")
	}
	if c.origin != nil { // now, since the client may be slow to take the reply
		c.origin.Close()
	}
	c.chargeReply()
	c.ChargeForReply()
	c.Answer()
}
