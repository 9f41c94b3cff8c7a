// Package courier carries the messages of package part from node to node. It decides nothing, and promises nothing:
// a message that has no owner to go to, or no room, or whose connection fails, is dropped. Whoever sent it asks again.
//
// A node has one connection to each peer that it has lately had messages for. A frame is a length and then messages, and the
// next is sent when the peer has acknowledged it with a byte. So messages gather while one is out, and a silent peer is soon dialled afresh.
//
// A peer that cannot be called keeps its lanes for as long as a path of links leads to it, and readers of its partitions would wait
// for ever behind an open part. So until a new connection is made, frames go along that path as errands.
package courier

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"driftlog/internal/cluster/mesh"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/part"
	"driftlog/internal/timing"
)

const (
	// maxQueueBytes bounds the messages that wait for one node, and maxBytes those for all.
	maxQueueBytes = 1 << 20
	maxBytes      = 8 * maxQueueBytes
	// maxFrameBytes leaves room for the message that fills a queue.
	maxFrameBytes = 2 * maxQueueBytes
	// maxDelivery bounds the messages that are decoded at once.
	maxDelivery = 512
	// maxErrandBytes is the most for one node in a [timing.Tick], since pings share the links. The rest of a frame is dropped.
	maxErrandBytes = 64 << 10
)

// Config is what a Courier needs of its node.
type Config struct {
	Self format.NodeID
	// Owner is the node that a message is for, or nil. It takes no lock.
	Owner func(part.Message) *format.Statement
	Dial  mesh.Caller
	// Errand takes messages to a node's [Courier.TakeErrand] without a connection. It does not wait, or keep them.
	Errand func(to format.NodeID, messages []byte)
	// Deliver gives messages to this node's lanes and shards, and never to another node. It must not keep the slice.
	Deliver func([]part.Message)
	// Progress may be nil.
	Progress *lane.Progress
}

// A Courier is one node's end of all its connections.
type Courier struct {
	config        Config
	ctx           context.Context // ends with Run
	cancel        context.CancelFunc
	sent, dropped atomic.Int64

	mu     sync.Mutex
	queues map[format.NodeID]*queue
	bytes  int
}

// A queue is the frame that is being filled for one node. It has a goroutine.
type queue struct {
	frame format.Encoder
	due   chan struct{}
}

func New(config Config) *Courier {
	c := &Courier{config: config, queues: map[format.NodeID]*queue{}}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c
}

// Run closes the connections when the context ends.
func (c *Courier) Run(ctx context.Context) {
	<-ctx.Done()
	c.cancel()
}

// Counts are the messages that have been queued, and those that had no owner to go to or no room.
func (c *Courier) Counts() (sent, dropped int64) { return c.sent.Load(), c.dropped.Load() }

// Send only queues a message, even one for this node. So it may be called under any lock.
func (c *Courier) Send(m part.Message) {
	if owner := c.config.Owner(m); owner != nil && c.enqueue(owner, m.Encode) {
		c.sent.Add(1)
	} else {
		c.dropped.Add(1)
	}
}

func (c *Courier) enqueue(to *format.Statement, encode func(*format.Encoder)) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	q := c.queues[to.ID]
	if q == nil {
		q = &queue{due: make(chan struct{}, 1)}
		c.queues[to.ID] = q
		go c.carry(to, q)
	}
	before := len(q.frame.Buf)
	if before >= maxQueueBytes || c.bytes >= maxBytes {
		return false
	}
	if before == 0 {
		q.frame.Raw(make([]byte, mesh.LengthBytes))
		q.due <- struct{}{}
	}
	encode(&q.frame)
	c.bytes += len(q.frame.Buf) - before
	return true
}

// next waits for a frame. It returns nil, and gives up the queue, once that has long been idle.
func (c *Courier) next(to format.NodeID, q *queue, idle *time.Timer) (frame []byte) {
	idle.Reset(timing.KeepIdle)
	select {
	case <-q.due:
	case <-idle.C:
	case <-c.ctx.Done():
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	select {
	case <-q.due: // a message came just as the time was up
	default:
	}
	if frame, q.frame.Buf = q.frame.Buf, nil; frame == nil {
		delete(c.queues, to)
	}
	c.bytes -= len(frame)
	return frame
}

func (c *Courier) carry(to *format.Statement, q *queue) {
	ctx, hangUp := context.WithCancel(c.ctx)
	defer hangUp()
	l := &line{frames: make(chan []byte), taken: make(chan bool, 1), wanted: mesh.NewBell()}
	go l.run(ctx, c.config.Dial, to)
	idle := time.NewTimer(timing.KeepIdle)
	for frame := c.next(to.ID, q, idle); frame != nil; frame = c.next(to.ID, q, idle) {
		if to.ID == c.config.Self {
			decode(frame[mesh.LengthBytes:], c.deliver)
		} else if frame = c.withProgress(frame); !l.pass(ctx, frame) {
			messages := frame[mesh.LengthBytes:]
			c.config.Errand(to.ID, messages[:min(len(messages), maxErrandBytes)])
			time.Sleep(timing.Tick)
		}
	}
}

// A line is the connections to one peer, one after another.
type line struct {
	frames chan []byte
	// taken says whether the peer has taken a frame.
	taken chan bool
	// down is set from a failure until there is a connection again, and wanted rings for each frame.
	down   atomic.Bool
	wanted mesh.Bell
}

// pass reports whether the peer has taken a frame. Once it has failed, it does not wait for a dial.
func (l *line) pass(ctx context.Context, frame []byte) (taken bool) {
	down := l.down.Load() // before the ring, so that this call hears how the first dial went
	if l.wanted.Ring(); down {
		return false
	}
	select {
	case l.frames <- frame:
		return <-l.taken
	case <-l.taken: // the first dial has failed
	case <-ctx.Done():
	}
	return false
}

func (l *line) run(ctx context.Context, call mesh.Caller, to *format.Statement) {
	for l.wanted.Await(ctx) && ctx.Err() == nil {
		call.Connect(ctx, to, mesh.Stream{Halves: []mesh.Half{l.serve}, Ended: l.failed, RedialAfter: timing.KeepAlive})
	}
}

func (l *line) serve(ctx context.Context, conn net.Conn) {
	for l.down.Store(false); ; l.taken <- true {
		select {
		case frame := <-l.frames:
			if exchange(conn, frame) != nil {
				return
			}
		case <-ctx.Done():
			return
		}
	}
}

func (l *line) failed() {
	if !l.down.Swap(true) {
		l.taken <- false
	}
}

func exchange(conn net.Conn, frame []byte) error {
	mesh.SetLength(frame)
	conn.SetDeadline(time.Now().Add(timing.PeerAnswer))
	_, err := conn.Write(frame)
	if err == nil {
		_, err = io.ReadFull(conn, frame[:1])
	}
	return err
}

// TakeErrand only queues the messages, so that it holds up no link.
func (c *Courier) TakeErrand(encoded []byte) {
	self := &format.Statement{ID: c.config.Self}
	decode(encoded, func(messages []part.Message) {
		for _, m := range messages {
			c.enqueue(self, m.Encode)
		}
	})
}

// Serve is for one peer's connection, until that fails or is closed.
func (c *Courier) Serve(_ context.Context, _ format.NodeID, conn net.Conn) {
	for frames := mesh.Sized(maxFrameBytes).Of(conn); ; {
		conn.SetDeadline(time.Now().Add(timing.KeepIdle + timing.PeerGone))
		messages, err := frames.Next(nil)
		if err != nil {
			return
		}
		_, err = conn.Write([]byte{0})
		if decode(messages, c.deliver); err != nil {
			return
		}
	}
}

// decode stops at a message that it cannot read.
func decode(encoded []byte, deliver func([]part.Message)) {
	var messages []part.Message
	for d := format.NewDecoder(encoded); d.More(); messages = messages[:0] {
		for d.More() && len(messages) < maxDelivery {
			if m := part.DecodeMessage(d); d.Err() == nil {
				messages = append(messages, m)
			}
		}
		deliver(messages)
	}
}
