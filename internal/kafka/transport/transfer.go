package transport

import (
	"errors"
	"sync/atomic"
	"time"

	"driftlog/internal/admission"
)

// A transfer is a frame or a copied reply that moves at its client's pace, from when it asks for room in a [share].
type transfer struct {
	conn  *Conn
	share *share
	// bytes is what it is charged, and total what it has to move.
	bytes, total int
	askedAt      Instant
	// lastRate is [Conn.uploadRate] when it asked.
	lastRate float64
	// isReply tells it from a frame, which may be [Plan.Bulk], and then [Protocol.Fragile].
	isReply, bulk, fragile bool

	// waiter is its latest place in a queue, or nil if it has never had to wait.
	waiter atomic.Pointer[admission.Waiter]
	// held is what it has taken, of which allowance. It and backlog are fixed once movingAt is set.
	held []holding
	// backlog is how much of a frame had gathered in the socket while it waited, which shows nothing of its link.
	backlog         int
	movingAt, moved atomic.Int64
	// endedAt is 0 until it has given its room back.
	endedAt atomic.Int64
	// cut asks a frame's reader to give up.
	cut atomic.Bool

	seen sighting // the check's own
}

type holding struct {
	of    *admission.Allowance
	bytes int
}

// leastMeasuredBytes is the least from which a link's rate is judged.
const leastMeasuredBytes = 2 * strideBytes

// briskRate is in bytes a second, as all rates are. A transfer that keeps it up is never hung up on.
const briskRate = briskBytes * float64(time.Second/briskTime)

func rateOf(bytes int64, took time.Duration) float64 {
	return max(float64(bytes)/max(took, time.Millisecond).Seconds(), 1)
}

// askForUpload waits for room for the frame that the inbox begins with. It returns nil if the connection ends first.
func (c *Conn) askForUpload(whole *share, bytes int, p preamble) *transfer {
	t := &transfer{
		conn: c, share: whole.partFor(bytes), bytes: bytes, total: SizeBytes + p.frameBytes - len(c.inbox.unread),
		askedAt: c.server.Now(), lastRate: c.uploadRate,
		bulk: p.Bulk, fragile: p.Bulk && c.protocol.Fragile(c.inbox.unread[SizeBytes:]),
	}
	if c.reading.transfer.Store(t); !t.share.take(t, bytes, c.ending) {
		c.reading.transfer.Store(nil)
		t.endedAt.Store(int64(c.server.Now()))
		return nil
	}
	return t
}

// await takes from one of the allowances of a share. A connection that is known to be slow is no newcomer there.
func (t *transfer) await(of *admission.Allowance, bytes int, giveUp <-chan struct{}) bool {
	if t.takeAtOnce(of, bytes) {
		return true
	}
	waiter := of.Enqueue(t.lastRate != 0 && t.lastRate < briskRate, bytes)
	if t.waiter.Store(waiter); !waiter.Await(giveUp) {
		return false
	}
	t.held = append(t.held, holding{of, bytes})
	return true
}

func (t *transfer) takeAtOnce(of *admission.Allowance, bytes int) bool {
	if !of.TryTake(bytes) {
		return false
	}
	t.held = append(t.held, holding{of, bytes})
	return true
}

func (t *transfer) holds(of *admission.Allowance) int {
	for _, h := range t.held {
		if h.of == of {
			return h.bytes
		}
	}
	return 0
}

// begin is called once it has all its memory, and waits only for its client.
func (t *transfer) begin() {
	now := t.conn.server.Now()
	if !t.isReply && now-t.askedAt > briskTime {
		seen, _ := t.conn.socket.traffic()
		t.backlog = seen.unreadBytes
	}
	t.movingAt.Store(int64(now))
}

// rate is a frame's so far, or else its connection's last. It is 0 if neither is known.
func (t *transfer) rate(now Instant) float64 {
	if movingAt, bytes := Instant(t.movingAt.Load()), t.moved.Load(); movingAt != 0 && bytes-int64(t.backlog) >= leastMeasuredBytes {
		return rateOf(bytes-int64(t.backlog), now-movingAt)
	}
	return t.lastRate
}

func (t *transfer) endUpload() {
	c, now := t.conn, t.conn.server.Now()
	c.uploadRate = t.rate(now)
	t.endedAt.Store(int64(now))
	t.share.give(c.host, t.bytes)
	c.reading.transfer.Store(nil)
}

const reasonTooSlow = "too slow for the memory that others wait for"

var errTooSlow = errors.New(reasonTooSlow)

// isRepeatable reports whether a hang-up costs the client nothing but time. It could lose an append that is fragile, and
// it might send one twice whose ack is behind a reply.
func (t *transfer) isRepeatable() bool {
	if t.bulk {
		return !t.fragile
	}
	return !t.conn.hasAppended.Load()
}

// hangUp makes a transfer give its room back. A frame's reader sees that with its next bytes, and a client that sends none has stalled.
func (t *transfer) hangUp() {
	if t.cut.Store(true); t.isReply {
		t.conn.Reset(reasonTooSlow)
	}
}

// giveUpFrame ends a connection in mid-request. The earlier requests are answered first, or their client would send them again too.
func (c *Conn) giveUpFrame() {
	if !c.pastGreeting.Load() {
		c.Reset(reasonTooSlow)
		return
	}
	c.server.CountDropped(reasonTooSlow)
	c.server.Warn("closing a client's connection", "client", c.host, "reason", reasonTooSlow)
	c.mu.Lock()
	c.parting = true
	c.mu.Unlock()
	c.endGrace()
}
