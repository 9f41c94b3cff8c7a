package transport

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"
)

const preambleBytes = SizeBytes + OpeningBytes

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

// shrink is for a wait, which thousands of connections may share.
func (in *inbox) shrink() {
	if len(in.unread) <= InboxBytes/2 {
		in.moveTo(newBuffer(len(in.unread)))
	}
}

func (in *inbox) moveTo(b *buffer) {
	kept := copy(b.bytes, in.unread)
	in.free()
	*in = inbox{b, b.bytes[:kept]}
}

// fill makes one call to read, for as much as fits.
func (in *inbox) fill(read func([]byte) (int, error)) error {
	if in.buffer == nil || len(in.buffer.bytes) < InboxBytes {
		in.moveTo(newBuffer(InboxBytes))
	}
	kept := copy(in.buffer.bytes, in.unread)
	n, err := read(in.buffer.bytes[kept:])
	in.unread = in.buffer.bytes[:kept+n]
	return err
}

// A preamble is what must be known of a frame to decide whether to read it.
type preamble struct {
	frameBytes int
	Plan
}

// gateBytes is what a bulk frame takes of the window.
func (p preamble) gateBytes() int64 { return int64(max(p.Cost, p.frameBytes, 1)) }

func (p Plan) places() int {
	switch {
	case p.Abridge, p.Alone:
		return MaxPlaces
	case p.Bulk:
		return 1
	}
	return placesOfOtherCall
}

// A badRequest is a reason to end a connection that is the client's fault.
type badRequest struct{ error }

// serve starts the connection's requests, waiting for whatever it must, until the connection
// is parked or ends.
func (c *Conn) serve() {
	growStack(0)
	c.serveAfter(nil)
}

// readAndServe is serve for a connection that was postponed.
func (c *Conn) readAndServe() {
	err := c.inbox.fill(c.socket.readNow)
	c.admitting.Store(false)
	c.serveAfter(err)
}

func (c *Conn) serveAfter(err error) {
	for err == nil {
		switch {
		case len(c.inbox.unread) > 0:
			err = c.startNext()
		case c.parkOrWait() || c.server.tabs.postpones(c):
			return
		default:
			err = c.inbox.fill(c.socket.readNow)
		}
	}
	c.stopReading(err)
}

// serveReady is called for a parked connection that has bytes to read. It never waits: it starts the small
// bulk requests that are most of a server's work, or puts one in the gate's queue, and leaves all else to serve.
// The bytes may have been ready for so long.
func (c *Conn) serveReady(unseen time.Duration) {
	if c.arrivals.caughtUp(c.server.Now() - unseen); c.server.tabs.postpones(c) {
		return
	}
	c.polled = true
	c.startReady(c.inbox.fill(c.socket.readNow))
}

// startReady goes on from a read of the socket, and never waits.
func (c *Conn) startReady(err error) {
	for started := true; started && err == nil; {
		started, err = c.startAtOnce()
	}
	switch {
	case err != nil:
		c.stopReading(err)
	case len(c.inbox.unread) > 0 || !c.park():
		c.chargeReader()
		go c.serve()
	}
}

func (c *Conn) park() bool {
	c.freeReader()
	sequels := c.sequels
	if c.sequels = 0; c.socket.park(c) {
		return true
	}
	c.sequels = sequels
	return false
}

// parkOrWait is park for a socket that may instead wait there for its next bytes.
func (c *Conn) parkOrWait() (parked bool) {
	began := c.server.Now()
	if c.park() {
		return true
	}
	if now := c.server.Now(); now-began > markInterval {
		c.arrivals.caughtUp(now)
	}
	return false
}

func (c *Conn) freeReader() {
	if c.inbox.free(); c.readerCharged {
		c.readerCharged = false
		c.tab.borrow(-readerBytes)
	}
}

var (
	errFinishing = errors.New("the connection is finishing")
	errNoMemory  = errors.New(reasonNoMemory)
)

func (c *Conn) stopReading(err error) {
	if witness, is := c.protocol.(Witness); is {
		witness.StoppedReading(err)
	}
	if err == errQueued {
		return
	}
	c.leaveGate()
	c.freeReader()
	if bad, ok := errors.AsType[badRequest](err); ok {
		c.refuse(bad)
	} else if errors.Is(err, errNoMemory) {
		c.Reset(reasonNoMemory)
	} else if errors.Is(err, errTooSlow) {
		c.giveUpFrame()
	} else if err != errFinishing {
		c.Close()
	}
}

// frameBytes is the size that the next frame announces.
func (in *inbox) frameBytes() int { return int(int32(binary.BigEndian.Uint32(in.unread))) }

func (c *Conn) readPreamble() (p preamble, err error) {
	if p.frameBytes = c.inbox.frameBytes(); p.frameBytes < 0 || p.frameBytes > MaxFrameBytes {
		return p, badRequest{fmt.Errorf("a frame of %d bytes; is the client speaking TLS or HTTP?", p.frameBytes)}
	}
	if p.Plan, err = c.protocol.Plan(p.frameBytes, c.inbox.unread[SizeBytes:][:min(p.frameBytes, OpeningBytes)]); err != nil {
		return p, badRequest{err}
	}
	if p.Bulk && !c.hasAppended.Load() {
		c.hasAppended.Store(true)
	}
	return p, nil
}

// startAtOnce starts the next request if it is bulk and needs no waiting of any kind, or puts it in the gate's queue.
// Otherwise it leaves the inbox as it was.
func (c *Conn) startAtOnce() (started bool, err error) {
	unread := c.inbox.unread
	if len(unread) < preambleBytes || len(unread) < min(SizeBytes+c.inbox.frameBytes(), InboxBytes) {
		return false, nil
	}
	p, err := c.readPreamble()
	if err != nil || !p.Bulk || p.Delay > 0 {
		return false, nil
	}
	if err := c.enterGate(p); err != nil {
		return false, err
	}
	if len(unread) < SizeBytes+p.frameBytes || !c.server.memory.TryTake(p.Cost) {
		return false, nil
	}
	next := c.newCall(p, p.Cost)
	next.frame = newBuffer(p.frameBytes)
	copy(next.frame.bytes, unread[SizeBytes:])
	if !next.request.Ready() || !c.enqueue(next) {
		next.free()
		return false, nil
	}
	next.began, next.pass, c.began = cmp.Or(c.began, next.arrived), c.takePass(next.arrived), 0
	c.inbox.unread = unread[SizeBytes+p.frameBytes:]
	return true, c.start(next, p)
}

// startNext reads and starts the request that has begun to arrive.
func (c *Conn) startNext() error {
	c.chargeReader()
	c.began = cmp.Or(c.began, c.server.Now())
	if err := c.awaitInbox(SizeBytes); err != nil {
		return err
	}
	if err := c.awaitInbox(SizeBytes + min(c.inbox.frameBytes(), OpeningBytes)); err != nil {
		return err
	}
	p, err := c.readPreamble()
	if err != nil {
		return err
	}
	if p.Bulk {
		c.bulkBegun.Add(1)
	}
	if err := c.awaitInbox(min(SizeBytes+p.frameBytes, InboxBytes)); err != nil {
		return err
	}
	c.admitting.Store(true)
	if err := c.awaitDelay(p); err != nil {
		return err
	}
	if c.awaitPlaces(p.Plan); p.Bulk {
		if err := c.enterGate(p); err != nil {
			return err
		}
	}
	defer c.admitting.Store(false)
	read := c.readCall
	if p.Bulk {
		read = c.readBulk
	}
	next, err := read(p)
	if err != nil {
		return err
	}
	if next.began, c.began = c.began, 0; !c.enqueue(next) {
		next.free()
		return errFinishing
	}
	if err = c.start(next, p); err == nil {
		c.markArrivals()
	}
	return err
}

func (c *Conn) start(next *Call, p preamble) error {
	c.server.bytesIn.Add(int64(SizeBytes + p.frameBytes))
	if !p.Greeting && !c.pastGreeting.Load() {
		c.pastGreeting.Store(true)
	}
	c.appends = p.Bulk
	next.since = c.arrivals.take(p.frameBytes)
	c.date(next)
	if err := next.request.Start(); err != nil {
		next.Answer()
		return badRequest{err}
	}
	return nil
}

// awaitInbox holds no memory of the allowance's, so only the idle timeout and [tabs.trim] limit it.
func (c *Conn) awaitInbox(want int) (err error) {
	if len(c.inbox.unread) >= want {
		return nil
	}
	c.tab.partRequest.Store(int64(c.server.Now()))
	defer c.tab.partRequest.Store(0)
	for len(c.inbox.unread) < want && err == nil {
		err = c.inbox.fill(c.socket.read)
	}
	return err
}

// readBulk reads a frame that has entered the gate.
func (c *Conn) readBulk(p preamble) (next *Call, err error) {
	if len(c.inbox.unread) < SizeBytes+p.frameBytes {
		c.entrance = entering(c.server.gate, c.enteredBytes)
	}
	if p.Abridge {
		next, err = c.readAbridged(p)
	} else {
		next, err = c.readCall(p)
	}
	c.entrance.end()
	if c.entrance = nil; err != nil {
		return nil, err
	}
	next.pass = c.takePass(next.arrived)
	growStack(0)
	return next, nil
}

// growStack makes room for a request's way into its lane or shard. A new goroutine's stack would otherwise grow at the far end of that,
// under a lock, where moving its twenty frames took 2% of a busy node's processor.
//
//go:noinline
func growStack(at int) byte {
	var room [6 << 10]byte
	return room[at]
}

// readCall waits for memory, which is the server's back-pressure, and reads the whole frame.
func (c *Conn) readCall(p preamble) (*Call, error) {
	s := c.server
	// A request that is larger than a whole share is charged only that much, and is the only such one.
	// It overdraws the rest once it has arrived. Its client would send it again for ever if it were refused.
	reserved := min(p.Cost, s.onTrial.mostBytes)
	arrived := len(c.inbox.unread) >= SizeBytes+p.frameBytes
	var upload *transfer
	if !arrived {
		if upload = c.askForUpload(c.shareFor(p), reserved, p); upload == nil {
			return nil, errFinishing
		}
		defer upload.endUpload()
	}
	// Bulk requests that wait must not keep the others out, such as reads and heartbeats.
	admitted := arrived && !p.Bulk && s.memory.TryTakeReserve(reserved)
	if !admitted && !s.memory.Take(reserved, c.ending) {
		return nil, errFinishing
	}
	c.markArrivals() // before the socket is relieved of this frame, and before any answer to it
	next := c.newCall(p, reserved)
	next.frame = newBuffer(p.frameBytes)
	copied := copy(next.frame.bytes, c.inbox.unread[SizeBytes:])
	c.inbox.unread = c.inbox.unread[SizeBytes+copied:]
	if copied < p.frameBytes {
		if err := c.readRest(upload, next.frame.bytes[copied:]); err != nil {
			next.free()
			return nil, err
		}
		next.arrived, c.largestFrame = s.Now(), max(c.largestFrame, p.frameBytes)
	}
	next.RaiseCharge(p.Cost)
	return next, nil
}

// readAbridged is charged as the largest frames are in readCall.
func (c *Conn) readAbridged(p preamble) (*Call, error) {
	s := c.server
	reserved := s.onTrial.mostBytes
	upload := c.askForUpload(s.onTrial, reserved, p)
	if upload == nil {
		return nil, errFinishing
	}
	defer upload.endUpload()
	if !s.memory.Take(reserved, c.ending) {
		return nil, errFinishing
	}
	c.markArrivals()
	next := c.newCall(p, reserved)
	rest := pacedReader{transfer: upload}
	frame := io.MultiReader(bytes.NewReader(c.inbox.unread[SizeBytes:]), &rest) // the inbox is far smaller than the frame
	upload.begin()
	c.reading.begin(s.Now())
	abridged, err := next.request.Abridge(&io.LimitedReader{R: frame, N: int64(p.frameBytes)})
	c.reading.end()
	if c.inbox.unread = nil; err != nil {
		next.free()
		return nil, cmp.Or[error](rest.err, badRequest{err})
	}
	next.frame, next.arrived = &buffer{abridged}, s.Now()
	next.LowerCharge(p.Cost + cap(abridged))
	next.RaiseCharge(p.Cost + cap(abridged))
	return next, nil
}

// A pacedReader reads the rest of a frame, and shows the check how that goes.
type pacedReader struct {
	*transfer
	err error
}

func (r *pacedReader) Read(p []byte) (n int, err error) {
	if r.cut.Load() {
		r.err = errTooSlow
	} else if n, r.err = r.conn.socket.read(p); r.err == nil {
		r.moved.Add(int64(n))
		r.conn.reading.advance(n, r.conn.server.Now())
		r.conn.entrance.advance(n)
	}
	return n, r.err
}

func (c *Conn) shareFor(p preamble) *share {
	const trustedGrowth = 8
	if trust := c.server.onTrust; p.frameBytes <= trustedGrowth*c.largestFrame && p.Cost <= trust.mostBytes {
		return trust
	}
	return c.server.onTrial
}

func (c *Conn) readRest(upload *transfer, missing []byte) error {
	upload.begin()
	c.reading.begin(c.server.Now())
	defer c.reading.end()
	for rest := (pacedReader{transfer: upload}); len(missing) > 0; {
		n, err := rest.Read(missing)
		if err != nil {
			return err
		}
		missing = missing[n:]
	}
	return nil
}

// newCall takes over what has been charged for it.
func (c *Conn) newCall(p preamble, charged int) *Call {
	request := c.protocol.NewRequest()
	next := request.call()
	next.conn, next.request, next.places, next.lengthy = c, request, p.places(), p.Lengthy
	next.charged, next.arrived = charged, c.server.Now()
	return next
}

func (c *Conn) awaitPlaces(p Plan) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.clearing = p.Alone
	for (c.places+p.places() > MaxPlaces || c.first != nil && c.mustAwaitTurnLocked(p)) && !c.finishing {
		c.leaveGate() // its own client may keep it waiting
		c.endHoldsIfBlockingLocked()
		c.shortened.Wait()
	}
	c.clearing = false
}

// mustAwaitTurnLocked keeps requests that could only sit behind others, on however many connections, to half of the memory.
func (c *Conn) mustAwaitTurnLocked(p Plan) bool {
	if memory := c.server.memory; p.InTurn || p.Bulk || memory.InUse() <= memory.Capacity()/2 {
		return p.InTurn
	}
	for call := c.first; call != nil; call = call.next {
		if call.lengthy {
			return true
		}
	}
	return p.RunsInTurn
}

// enqueue gives a call its turn to be answered, unless the connection is full or finishing.
func (c *Conn) enqueue(next *Call) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.finishing || c.places+next.places > MaxPlaces {
		return false
	}
	if c.first == nil {
		c.first, c.lull = next, next.arrived-c.lastCall
	} else {
		c.last.next, c.lull = next, 0
	}
	c.last, c.lastCall = next, next.arrived
	c.places += next.places
	return true
}
