package transport

import (
	"io"
	"time"
)

// A Protocol gives meaning to one connection's frames. Only the connection's reader calls Plan
// and NewRequest, and it may be serving other connections too, so they never wait.
type Protocol interface {
	// Plan decides from a frame's size and its first OpeningBytes, or fewer if that is all, whether
	// it is read. An error ends the connection. It may be asked about one frame several times.
	Plan(frameBytes int, opening []byte) (Plan, error)
	// Patience is how long the client of a Bulk frame that begins so says that it will wait for the reply, or [Endless].
	Patience(beginning []byte) time.Duration
	// Fragile reports whether that client cannot be relied on to send the frame again, and in its place. Only the reader calls it.
	Fragile(beginning []byte) bool
	// NewRequest returns one with an unused Call.
	NewRequest() Request
	// CheckDeadlines is called at least every CheckInterval, for the protocol's own deadlines.
	CheckDeadlines(now Instant)
	// Closed is called once, whichever side has closed the connection. Requests may still be running.
	Closed()
}

// A Witness is a [Protocol] that is told why its connection is read no more, which may be a failed TLS handshake. It must not wait.
type Witness interface{ StoppedReading(cause error) }

// Endless is the patience of a client that states none, or wants its request carried out even if it hangs up.
const Endless = 365 * 24 * time.Hour

// A Plan is how a frame is to be read.
type Plan struct {
	// Cost is the most memory that the request can take. It is charged before the frame is read.
	Cost int
	// Bulk is for the requests that are most of a server's work, and have short replies. More of
	// them may be in flight, and they start without a goroutine if they are Ready. They may not use
	// the memory that is reserved for the others, and they alone wait at the gate.
	Bulk bool
	// Abridge is for a frame that is too large to hold. [Request.Abridge] reads it, and Cost leaves it out.
	// It is the only request in flight on its connection.
	Abridge bool
	// Alone is for a request that is read only once all earlier ones have been answered, and is answered before the next is read.
	// No memory is held for those that wait.
	Alone bool
	// InTurn is for a request that could do nothing but hold its memory until all earlier ones have been answered. It is read only then.
	InTurn bool
	// RunsInTurn is for such a request that is light, and Lengthy for one whose answer may take minutes.
	// While memory is scarce the first is InTurn too, and so is any behind the second that is not Bulk.
	RunsInTurn, Lengthy bool
	// Greeting is for a request that only opens a connection. At shutdown, one that has had no other is reset.
	Greeting bool
	// Delay is how much longer the frame stays unread, because its client is over a quota.
	Delay time.Duration
	// OnlyForReply is for a request that is worth nothing if its client hangs up during that.
	OnlyForReply bool
}

// A Request is the protocol's side of a [Call], which it embeds.
type Request interface {
	// Abridge reads all of a frame, and returns what is to stand for it, which may take about
	// [Server.MaxCost]. An error ends the connection.
	Abridge(frame *io.LimitedReader) ([]byte, error)
	// Ready reports whether Start would return without waiting. It is asked only about Bulk
	// requests, and either Start or Recycle follows.
	Ready() bool
	// Start runs in the connection's order, and holds later requests back until it returns.
	// Unless it returns an error, which ends the connection, the protocol must answer the call.
	Start() error
	// Recycle is the last use of the request. It may be called with the connection's lock held.
	Recycle()

	call() *Call
}
