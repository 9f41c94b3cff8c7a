package transport

import (
	"slices"
	"time"
)

// A client's timeout runs while its request waits in the socket, behind however many others. So a reader that is behind notes
// now and then how much has come so far. A request that begins beyond that has come later.

const (
	// markInterval is too short to matter to the age of a request.
	markInterval = 50 * time.Millisecond
	maxMarks     = 32
	// heldBackBytes is the most that Linux keeps for a sender by default. While our buffer is full, so much may be waiting there.
	heldBackBytes = 4 << 20
	// tlsBufferedBytes is more than crypto/tls reads ahead.
	tlsBufferedBytes = 64 << 10
)

// arrivals is the reader's own. Places in the stream are counted from the first byte of the first request.
type arrivals struct {
	// next is where the next request begins, and since is before it came.
	next  int64
	since Instant
	// marks lie beyond next, in order. A connection that keeps up has none.
	marks    []mark
	markedAt Instant
}

// A mark says that all which had come by some instant lies before a place.
type mark struct {
	place int64
	at    Instant
}

// caughtUp is for a reader that had started all that had come by some instant.
func (a *arrivals) caughtUp(at Instant) { a.since, a.markedAt, a.marks = max(at, 1), at, nil }

// take returns an instant before the next request came, and moves past it.
func (a *arrivals) take(frameBytes int) Instant {
	for len(a.marks) > 0 && a.marks[0].place <= a.next {
		a.since, a.marks = a.marks[0].at, a.marks[1:]
	}
	a.next += int64(SizeBytes + frameBytes)
	return a.since
}

// add takes how much may be waiting. An estimate cannot undercut an earlier one: a sender that was held back needs time to fill the buffer again.
func (a *arrivals) add(waitingBytes int, exact bool, at Instant) {
	m := mark{a.next + int64(waitingBytes), at}
	if last := len(a.marks) - 1; last >= 0 && !exact {
		m.place = max(m.place, a.marks[last].place)
	}
	a.marks = slices.DeleteFunc(a.marks, func(earlier mark) bool { return earlier.place >= m.place })
	if a.marks = append(a.marks, m); len(a.marks) <= maxMarks {
		return
	}
	// To forget a mark only makes some requests seem older, so the one goes that does so least.
	least := 1
	for i := 2; i < maxMarks; i++ {
		if a.marks[i+1].at-a.marks[i-1].at < a.marks[least+1].at-a.marks[least-1].at {
			least = i
		}
	}
	a.marks = slices.Delete(a.marks, least, least+1)
}

// markArrivals is called wherever the reader may have waited, while the inbox begins with the next request. A connection that keeps up never looks at its socket.
func (c *Conn) markArrivals() {
	now := c.server.Now()
	if now-c.arrivals.markedAt <= markInterval {
		return
	}
	c.arrivals.markedAt = now
	// Only to read tells how much of what TLS has is requests. An error comes again with the next read.
	drained := c.socket.empty()
	for had := -1; !drained && had < len(c.inbox.unread) && len(c.inbox.unread) < InboxBytes; drained = c.socket.empty() {
		had = len(c.inbox.unread)
		_ = c.inbox.fill(c.socket.readNow)
	}
	waiting := len(c.inbox.unread)
	if !drained {
		waiting += c.mostInSocket()
	}
	c.arrivals.add(waiting, drained, now)
}

func (c *Conn) mostInSocket() (bytes int) {
	seen, known := c.socket.traffic()
	if bytes = seen.unreadBytes; c.tls != nil {
		bytes += tlsBufferedBytes
	}
	if !known || seen.crammed {
		bytes += heldBackBytes
	}
	return bytes
}
