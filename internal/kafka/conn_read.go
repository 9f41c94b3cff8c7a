package kafka

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	// A frame is its size and then a request, which opens with its API's key and version.
	sizeBytes     = 4
	preambleBytes = sizeBytes + 4
	minFrameBytes = 10
	maxFrameBytes = 100 << 20 // Kafka's default, which clients assume

	// inboxBytes is all that a connection may hold without charge. A frame that is larger gets
	// no memory until it has filled the inbox, so that merely announcing one costs nothing.
	inboxBytes = 8 << 10
)

// An inbox is the bytes that have been read and not yet given to a call.
type inbox struct {
	buffer *buffer // nil while the connection is idle
	unread []byte
}

func (in *inbox) free() {
	if in.buffer != nil {
		in.buffer.free()
	}
	*in = inbox{}
}

// fill makes one call to read, for as much as fits.
func (in *inbox) fill(read func([]byte) (int, error)) error {
	if in.buffer == nil {
		in.buffer = newBuffer(inboxBytes)
	}
	kept := copy(in.buffer.bytes, in.unread)
	n, err := read(in.buffer.bytes[kept:])
	in.unread = in.buffer.bytes[:kept+n]
	return err
}

// A preamble is what must be known of a frame to decide whether to read it.
type preamble struct {
	frameBytes int
	api        *servedAPI
	version    int16
	cost       int
}

// A badRequest is a reason to end a connection that is the client's fault.
type badRequest struct{ error }

// serve starts the connection's requests, waiting for whatever it must, until the connection
// is parked or ends.
func (c *conn) serve() {
	var err error
	for err == nil {
		switch {
		case len(c.inbox.unread) > 0 && c.login.bare:
			err = c.stepBareLogin()
		case len(c.inbox.unread) > 0:
			err = c.startNext()
		case c.park():
			return
		default:
			err = c.inbox.fill(c.socket.readNow)
		}
	}
	c.stopReading(err)
}

// serveReady is called for a parked connection that has bytes to read. It never waits: it
// starts the small produce requests that are most of a node's work, and leaves all else to serve.
func (c *conn) serveReady() {
	err := c.inbox.fill(c.socket.readNow)
	for started := true; started && err == nil; {
		started = c.startAtOnce()
	}
	switch {
	case err != nil:
		c.stopReading(err)
	case len(c.inbox.unread) > 0 || !c.park():
		go c.serve()
	}
}

func (c *conn) park() bool {
	c.inbox.free()
	return c.socket.park(c)
}

var errFinishing = errors.New("the connection is finishing")

func (c *conn) stopReading(err error) {
	c.inbox.free()
	if bad, ok := errors.AsType[badRequest](err); ok {
		c.refuse(bad)
	} else if err != errFinishing {
		c.close()
	}
}

func (c *conn) readPreamble() (p preamble, err error) {
	d := decoder{rest: c.inbox.unread}
	p.frameBytes = int(d.int32())
	key := d.int16()
	p.version = d.int16()
	if p.frameBytes < minFrameBytes || p.frameBytes > maxFrameBytes {
		return p, badRequest{fmt.Errorf("a frame of %d bytes; is the client speaking TLS or HTTP?", p.frameBytes)}
	}
	if p.api, err = c.server.apis.find(key, p.version); err != nil {
		return p, badRequest{err}
	}
	if p.cost = p.api.handler.cost(p.frameBytes); int64(p.cost) > c.server.config.MemoryBytes {
		return p, badRequest{fmt.Errorf("a %s request of %d bytes is too large for this node's memory", p.api.key.Name(), p.frameBytes)}
	}
	if c.caller.Load() == nil {
		return p, c.screenStranger(p)
	}
	return p, nil
}

// startAtOnce starts the next request if it is a produce that needs no waiting of any kind.
// Otherwise it leaves the inbox as it was.
func (c *conn) startAtOnce() bool {
	unread := c.inbox.unread
	if len(unread) < preambleBytes || kmsg.Key(binary.BigEndian.Uint16(unread[sizeBytes:])) != kmsg.Produce {
		return false
	}
	p, err := c.readPreamble()
	if err != nil || len(unread) < sizeBytes+p.frameBytes || !c.server.memory.tryTake(p.cost) {
		return false
	}
	next := c.newCall(p, p.cost)
	copy(next.frame.bytes, unread[sizeBytes:])
	if !c.server.produceAtOnce(next) {
		next.release()
		return false
	}
	c.inbox.unread = unread[sizeBytes+p.frameBytes:]
	c.count(p)
	return true
}

// startNext reads and starts the request that has begun to arrive.
func (c *conn) startNext() error {
	if err := c.awaitInbox(preambleBytes); err != nil {
		return err
	}
	p, err := c.readPreamble()
	if err != nil {
		return err
	}
	if err := c.awaitInbox(min(sizeBytes+p.frameBytes, inboxBytes)); err != nil {
		return err
	}
	c.awaitPlaces(p.api.places())
	next, err := c.readCall(p)
	if err != nil {
		return err
	}
	if !c.enqueue(next) {
		next.release()
		return errFinishing
	}
	c.count(p)
	body, err := next.readHeader()
	if err == nil {
		err = p.api.handler.start(c.server, next, body)
	}
	if err != nil {
		next.answer()
		return badRequest{fmt.Errorf("%s v%d: %w", p.api.key.Name(), p.version, err)}
	}
	return nil
}

func (c *conn) count(p preamble) {
	if p.api.key == kmsg.Produce || p.api.key == kmsg.Fetch {
		raise(&c.server.config.Visits.served)
	}
	p.api.requests.Inc()
	c.server.metrics.bytesIn.Add(float64(sizeBytes + p.frameBytes))
	if !c.pastGreeting.Load() && p.api.key != kmsg.ApiVersions {
		c.pastGreeting.Store(true)
	}
}

// awaitInbox holds no memory of the budget's, so only the idle timeout limits it.
func (c *conn) awaitInbox(bytes int) (err error) {
	for len(c.inbox.unread) < bytes && err == nil {
		err = c.inbox.fill(c.socket.read)
	}
	return err
}

// readCall waits for memory, which is the server's back-pressure, and reads the whole frame.
func (c *conn) readCall(p preamble) (*call, error) {
	s := c.server
	// A request that is larger than a whole share takes the share, which keeps it the only one,
	// and overdraws the rest once it has arrived. franz-go sends up to 100 MB after a stall, and
	// would send the same again for ever if it were refused.
	reserved := min(p.cost, s.onTrial.capacity)
	arrived := len(c.inbox.unread) >= sizeBytes+p.frameBytes
	if !arrived {
		share := c.shareFor(p)
		if !share.take(reserved, c.ending) {
			return nil, errFinishing
		}
		defer share.give(reserved)
	}
	// Appends that wait for the store must not keep readers and heartbeats out.
	admitted := arrived && p.api.key != kmsg.Produce && s.memory.tryTakeReserve(reserved)
	if !admitted && !s.memory.take(reserved, c.ending) {
		return nil, errFinishing
	}
	next := c.newCall(p, reserved)
	copied := copy(next.frame.bytes, c.inbox.unread[sizeBytes:])
	c.inbox.unread = c.inbox.unread[sizeBytes+copied:]
	if copied < p.frameBytes {
		if err := c.readRest(next.frame.bytes[copied:]); err != nil {
			next.release()
			return nil, err
		}
		next.arrived, c.largestFrame = s.now(), max(c.largestFrame, p.frameBytes)
	}
	next.raiseCharge(p.cost)
	return next, nil
}

func (c *conn) shareFor(p preamble) *budget {
	const trustedGrowth = 8
	if trust := c.server.onTrust; p.frameBytes <= trustedGrowth*c.largestFrame && p.cost <= trust.capacity {
		return trust
	}
	return c.server.onTrial
}

func (c *conn) readRest(missing []byte) error {
	c.reading.begin(c.server.now())
	defer c.reading.end()
	for len(missing) > 0 {
		n, err := c.socket.read(missing)
		if err != nil {
			return err
		}
		missing = missing[n:]
		c.reading.advance(n, c.server.now())
	}
	return nil
}

// newCall takes over what has been charged for it.
func (c *conn) newCall(p preamble, charged int) *call {
	next := callPool.Get().(*call)
	next.conn, next.api, next.version = c, p.api, p.version
	next.frame, next.charged, next.arrived = newBuffer(p.frameBytes), charged, c.server.now()
	return next
}

func (c *conn) awaitPlaces(places int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.places+places > maxPlaces && !c.finishing {
		c.shortened.Wait()
	}
}

// enqueue gives a call its turn to be answered, unless the connection is full or finishing.
func (c *conn) enqueue(next *call) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.finishing || c.places+next.api.places() > maxPlaces {
		return false
	}
	if c.first == nil {
		c.first = next
	} else {
		c.last.next = next
	}
	c.last, c.lastCall = next, next.arrived
	c.places += next.api.places()
	return true
}
