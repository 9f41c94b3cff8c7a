package kafka

import (
	"encoding/binary"
	"sync"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// A call is one request, from when it is read until its reply is written. Calls are pooled:
// whoever answers one must not touch it afterwards.
type call struct {
	conn          *conn
	api           *servedAPI
	version       int16
	correlationID int32
	clientID      string
	arrived       instant

	frame   *buffer // nil once the handler has freed or taken it
	charged int     // to the server's memory

	// encoded is the reply, which is empty if there is none to send. A reply that shares the
	// lanes' memory is in pieces instead, some of which are parts of encoded.
	encoded []byte
	pieces  [][]byte

	// Guarded by conn.mu.
	next     *call
	answered bool
	produce  *produce // set while the lanes have its batches
}

const (
	// callBytes covers a call and a short reply.
	callBytes = 512
	// keptReplyBytes is the most that a pooled call holds on to.
	keptReplyBytes = 256

	// A connection's calls share maxPlaces. A produce takes one; the others take more, because
	// their replies can be far larger than their requests.
	maxPlaces         = 1024
	placesOfOtherCall = 16
)

var callPool = sync.Pool{New: func() any { return new(call) }}

func (a *servedAPI) places() int {
	if a.key == kmsg.Produce {
		return 1
	}
	return placesOfOtherCall
}

func (c *call) flexible() bool { return c.version >= c.api.firstFlexible }

// readHeader reads the request's header, and returns its body.
func (c *call) readHeader() (body []byte, err error) {
	d := decoder{rest: c.frame.bytes}
	d.int32() // the key and version, which are known
	c.correlationID = d.int32()
	if clientID := d.nullableText(); string(clientID) != c.conn.clientID {
		c.clientID = string(clientID)
		if len(clientID) <= maxKeptClientIDBytes {
			c.conn.clientID = c.clientID
		}
	} else {
		c.clientID = c.conn.clientID
	}
	d.flexible = c.flexible()
	d.skipTags()
	return d.rest, d.err()
}

// maxKeptClientIDBytes bounds what an idle connection remembers.
const maxKeptClientIDBytes = 256

func (c *call) freeFrame() {
	if c.frame != nil {
		c.frame.free()
		c.frame = nil
	}
}

// lowerCharge gives back what is charged beyond bytes.
func (c *call) lowerCharge(bytes int) {
	if bytes < c.charged {
		c.conn.server.memory.give(c.charged - bytes)
		c.charged = bytes
	}
}

// raiseCharge accounts for memory that the call's cost did not foresee. It reports false if
// there is far too little.
func (c *call) raiseCharge(bytes int) (tolerable bool) {
	if bytes <= c.charged {
		return true
	}
	tolerable = c.conn.server.memory.overdraw(bytes - c.charged)
	c.charged = bytes
	return tolerable
}

// beginReply returns an encoder that holds the reply's header.
func (c *call) beginReply() encoder {
	e := encoder{buf: c.encoded[:0], flexible: c.flexible()}
	e.int32(0) // the size, which endReply fills in
	e.int32(c.correlationID)
	// ApiVersions must be readable by a client that has not yet learnt which version it gets.
	if c.api.key != kmsg.ApiVersions {
		e.noTags()
	}
	return e
}

// endReply completes a reply that is encoded, but for sharedBytes of batches.
func (c *call) endReply(encoded []byte, sharedBytes int) {
	binary.BigEndian.PutUint32(encoded, uint32(len(encoded)-sizeBytes+sharedBytes))
	c.encoded = encoded
}

// endSplicedReply completes a reply whose bulk is in memory that others share.
func (c *call) endSplicedReply(encoded []byte, splices []splice) {
	sharedBytes, pieces := 0, 0
	for _, s := range splices {
		sharedBytes, pieces = sharedBytes+totalBytes(s.batches), pieces+1+len(s.batches)
	}
	c.endReply(encoded, sharedBytes)
	if pieces == 0 {
		return
	}
	c.pieces = make([][]byte, 0, pieces+1)
	from := 0
	for _, s := range splices {
		c.pieces, from = append(append(c.pieces, encoded[from:s.at]), s.batches...), s.at
	}
	c.pieces = append(c.pieces, encoded[from:])
}

// reply answers the call. It does not block.
func (c *call) reply(resp kmsg.Response) {
	resp.SetVersion(c.version)
	if metadata, encodesItself := resp.(metadataReply); encodesItself {
		metadata.encodeReply(c)
	} else if encoded := resp.AppendTo(c.beginReply().buf); encoded != nil {
		c.endReply(encoded, 0)
	} else {
		c.conn.drop("a reply does not fit its version")
	}
	c.lowerCharge(callBytes + cap(c.encoded))
	if !c.raiseCharge(callBytes+cap(c.encoded)) && len(c.encoded) > strideBytes {
		c.conn.drop("no memory for a reply")
	}
	c.answer()
}

// answer sends what has been encoded, in its turn.
func (c *call) answer() {
	conn := c.conn
	conn.mu.Lock()
	c.answered = true
	conn.unlockAndWrite()
}

// release gives back the call and all that it holds.
func (c *call) release() {
	c.freeFrame()
	c.conn.server.memory.give(c.charged)
	kept := c.encoded[:0]
	if cap(kept) > keptReplyBytes {
		kept = nil
	}
	*c = call{encoded: kept}
	callPool.Put(c)
}
