package compat

import (
	"slices"
	"sync/atomic"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/log/lane"
)

// Once a batch without idempotence is refused, its connection stores no more in that partition (lane/pipeline.go). No request shows
// whether it was sent before the client read the refusal, so the way out is a new connection, and the node closes the old one.
// A client that has never had two requests in flight there has nothing behind the refused one, and keeps its connection.

// errAbandoned is for a batch whose client has given up on it, and may have had later ones stored since.
var errAbandoned = Refuse(CodeRetry, "the client hung up before this batch was read")

// ErrFenced is for a batch that came behind one with [lane.ErrOldRoute].
var ErrFenced = Refuse(CodeRetry, "this connection takes no more appends without idempotence: connect again")

// A pipeline is what a connection knows of its requests without idempotence.
type pipeline struct {
	refusals   lane.Refusals
	unanswered atomic.Int32
	overlapped atomic.Bool
	// adrift says that a batch was refused before its partition had a name, so that all are barred. It belongs to the reader.
	adrift bool
	// reprieves counts the refusals after which it stayed open, to answer a request that had come too. It belongs to [Produce.Settle].
	reprieves int
	// fenced says that it takes no more such batches, and is about to end: see [Produce.fence].
	fenced atomic.Bool
}

// AwaitsPlainAnswer reports whether a request without idempotence is unanswered on the connection.
func (c *Conn) AwaitsPlainAnswer() bool { return c.pipeline.unanswered.Load() > 0 }

// maxReprieves keeps a client that always has another request waiting from being refused for ever.
const maxReprieves = 16

const (
	// WireGap is for acks and requests that are on the wire.
	WireGap = 25 * time.Millisecond
	// FenceGrace is for a refusal to reach the client, and for what it had sent by then to come here. Clients back off for longer before they retry.
	FenceGrace = 2 * WireGap
	// fenceThrottle lasts until the client has seen its connection end.
	fenceThrottle = 3 * FenceGrace
	// EndGap is for kafka-python to read its last replies. It drops those that it reads together with the end of the stream,
	// and sends their batches again, stored or not. It is paused meanwhile, and the pause ends with the connection.
	EndGap = 250 * time.Millisecond
)

// fence is for a reply with [lane.ErrOldRoute], and ends its connection. A client with the fence
// may not retry, so it must hear that the batches behind were not stored either. It is asked to pause (KIP-219), and those
// are refused before the connection ends. A client that is spared the fence sends them again in any case.
func (p *Produce) fence(a *lane.Append, v *Verdict) {
	if a.Sender.Client == 0 || a.Sender.Spared {
		v.Last = true
	} else if !p.pipeline.fenced.Swap(true) {
		v.CloseAfter = FenceGrace
	}
}

// pipe is for each batch without idempotence. With acks=0 any refusal closes the connection, and nothing is sent again.
func (p *Produce) pipe(try *Attempt) *lane.Refusals {
	if p.Acks == 0 {
		return nil
	}
	l := &p.pipeline
	if !p.piped {
		if p.followed = p.socket.Followed(); l.unanswered.Add(1) > 1 || p.followed {
			l.overlapped.Store(true)
		}
		p.abandoned, p.ordinal = p.socket.HungUp(), p.socket.BulkBegun()
	}
	p.piped, try.piped = true, true
	if l.adrift {
		l.refusals.Add(try.Partition)
	}
	return &l.refusals
}

// LookBehind is the reader's last word on a request. One that has been refused already is answered before the next is read.
func (p *Produce) LookBehind() {
	if p.piped && p.pipeline.refusals.Any() {
		p.overlaps()
	}
}

// overlaps is for the reader, after a refusal. It also counts a request that is still in the socket.
func (c *Conn) overlaps() bool {
	l := &c.pipeline
	if !l.overlapped.Load() && c.socket.Unread() {
		l.overlapped.Store(true)
	}
	return l.overlapped.Load()
}

func (try *Attempt) lacksIdempotence() bool {
	b := batch.First(try.Records)
	return b != nil && !b.Idempotent() || try.LeftOut != nil && !try.LeftOut.Idempotent
}

// pipeUnnamed is for a batch that is refused because the store did not say whether its topic exists.
func (p *Produce) pipeUnnamed(try *Attempt) {
	if try.lacksIdempotence() && p.pipe(try) != nil {
		p.pipeline.adrift = p.overlaps()
	}
}

// EndsSoonest reports whether a reply is not to wait for the next owner, after the last was lost with its batches. It could carry no hint,
// and a node that forwards will hold the retry. Its connection is to end, so whatever the client moved there meanwhile would lose an attempt too.
func (p *Produce) EndsSoonest(appends []lane.Append) bool {
	return p.piped && p.Version < wire.ProduceHintsVersion && p.pipeline.overlapped.Load() &&
		slices.ContainsFunc(appends, func(a lane.Append) bool { return a.InDoubt })
}

// unpipe is for the reply, and reports whether that is the connection's last. A node that would refuse the partition
// anyway leaves the connection open, since the client has other partitions on it, and is about to take this one elsewhere.
func (p *Produce) unpipe(takes func(format.Partition) bool) (last bool) {
	if !p.piped {
		return false
	}
	l := &p.pipeline
	defer l.unanswered.Add(-1)
	if p.socket.BulkBegun() != p.ordinal { // the next may be waiting for memory
		l.overlapped.Store(true)
	}
	for try := range p.Attempts {
		if _, _, err := p.outcome(try); err == nil || !try.piped || !l.refusals.Has(try.Partition) {
			continue
		}
		if l.overlapped.Load() {
			last = last || takes(try.Partition)
		} else {
			l.refusals.Remove(try.Partition)
		}
	}
	if l.fenced.Load() {
		return false
	}
	if last && p.followed && l.reprieves < maxReprieves {
		l.reprieves++
		return false
	}
	return last
}
