package api

import (
	"slices"
	"sync/atomic"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/log/lane"
)

// Once a batch without idempotence is refused, its connection stores no more in that partition (lane/pipeline.go). No request shows
// whether it was sent before the client read the refusal, so the way out is a new connection, and the node closes the old one.
// A client that has never had two requests in flight there has nothing behind the refused one, and keeps its connection.

// errAbandoned is for a batch whose client has given up on it, and may have had later ones stored since.
var errAbandoned = Refuse(CodeRetry, "the client hung up before this batch was read")

// errFenced is for a batch that came behind one with [lane.ErrOldRoute].
var errFenced = Refuse(CodeRetry, "this connection takes no more appends without idempotence: connect again")

// A pipeline is what a connection knows of its requests without idempotence.
type pipeline struct {
	refusals   lane.Refusals
	unanswered atomic.Int32
	overlapped atomic.Bool
	// adrift says that a batch was refused before its partition had a name, so that all are barred. It belongs to the reader.
	adrift bool
	// sentOff says that a stopping node takes no more of them: see [produce.sendOff]. It belongs to the reader.
	sentOff bool
	// reprieves counts the refusals after which it stayed open, to answer a request that had come too. It belongs to [produce.EncodeReply].
	reprieves int
	// fenced says that it takes no more such batches, and is about to end: see [produce.fence].
	fenced atomic.Bool
}

// maxReprieves keeps a client that always has another request waiting from being refused for ever.
const maxReprieves = 16

const (
	// fenceGrace is for a refusal to reach the client, and for what it had sent by then to come here. Clients back off for longer before they retry.
	fenceGrace = 2 * WireGap
	// fenceThrottle lasts until the client has seen its connection end.
	fenceThrottle = 3 * fenceGrace
	// endGap is for kafka-python to read its last replies. It drops those that it reads together with the end of the stream,
	// and sends their batches again, stored or not. It is paused meanwhile, and the pause ends with the connection.
	endGap = 250 * time.Millisecond
)

// fence is for a reply with [lane.ErrOldRoute], and reports whether that is the connection's last. A client with the fence
// may not retry, so it must hear that the batches behind were not stored either. It is asked to pause (KIP-219), and those
// are refused before the connection ends. A client that is spared the fence sends them again in any case.
func (p *produce) fence(a *lane.Append) (last bool) {
	if a.Sender.Client == 0 || a.Sender.Spared {
		return true
	}
	if !p.conn.pipeline.fenced.Swap(true) {
		p.conn.PartAfter(fenceGrace)
	}
	return false
}

// pipe is for each batch without idempotence. With acks=0 any refusal closes the connection, and nothing is sent again.
func (p *produce) pipe(partition *producePartition, name format.Partition) *lane.Refusals {
	if p.Acks == 0 {
		return nil
	}
	l := &p.conn.pipeline
	if !p.piped {
		if p.followed = p.conn.Followed(); l.unanswered.Add(1) > 1 || p.followed {
			l.overlapped.Store(true)
		}
		p.abandoned, p.ordinal = p.conn.HungUp(), p.conn.BulkBegun()
	}
	p.piped, partition.piped, partition.name = true, true, name
	if l.adrift {
		l.refusals.Add(name)
	}
	return &l.refusals
}

// noteLastReplies comes before the request is promised, since only the reader may ask who the client is.
func (p *produce) noteLastReplies() {
	p.endsApart = p.piped && p.conn.origin.gets.Has(compat.StayPaused)
}

// lookBehind is the reader's last word on a request. One that has been refused already is answered before the next is read.
func (p *produce) lookBehind() {
	if p.piped && p.conn.pipeline.refusals.Any() {
		p.conn.overlaps()
	}
}

// overlaps is for the reader, after a refusal. It also counts a request that is still in the socket.
func (c *conn) overlaps() bool {
	l := &c.pipeline
	if !l.overlapped.Load() && c.Unread() {
		l.overlapped.Store(true)
	}
	return l.overlapped.Load()
}

// pipeUnnamed is for a batch that is refused because the store did not say whether its topic exists.
func (p *produce) pipeUnnamed(partition *producePartition) {
	b := batch.First(partition.records)
	plain := b != nil && !b.Idempotent() || partition.leftOut != nil && !partition.leftOut.Idempotent
	if plain && p.pipe(partition, format.Partition{}) != nil {
		p.conn.pipeline.adrift = p.conn.overlaps()
	}
}

// endsSoonest reports whether a reply is not to wait for the next owner, after the last was lost with its batches. It could carry no hint,
// and this node will hold the retry. Its connection is to end, so whatever the client moved there meanwhile would lose an attempt too.
func (p *produce) endsSoonest() bool {
	return p.piped && p.version < wire.ProduceHintsVersion && p.conn.pipeline.overlapped.Load() && p.conn.server.backend.Forwards() &&
		slices.ContainsFunc(p.appends, func(a lane.Append) bool { return a.InDoubt })
}

// unpipe is for the reply, and reports whether that is the connection's last. A node that would refuse the partition
// anyway leaves the connection open, since the client has other partitions on it, and is about to take this one elsewhere.
func (p *produce) unpipe() (last bool) {
	if !p.piped {
		return false
	}
	s, l := p.conn.server, &p.conn.pipeline
	defer l.unanswered.Add(-1)
	if p.conn.BulkBegun() != p.ordinal { // the next may be waiting for memory
		l.overlapped.Store(true)
	}
	for i := range p.partitions {
		partition := &p.partitions[i]
		if _, _, err := partition.outcome(); err == nil || !partition.piped || !l.refusals.Has(partition.name) {
			continue
		}
		if l.overlapped.Load() {
			last = last || p.conn.server.backend.Forwards() || s.owns(partition.name)
		} else {
			l.refusals.Remove(partition.name)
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
