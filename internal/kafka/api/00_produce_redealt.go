package api

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/batch"
	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/log/lane"
	"driftlog/internal/timing"
)

// A client that [compat.Request.DealsAfresh] gives events with no key to the next partitions at each attempt, so a retry has a stored batch in another partition, with that one's
// sequence. After a fault, a request that repeats its producer's newest batch of another partition is refused, and may be sent again.
// Once the turn comes back to that partition, the sequence tells a retry from new events. If that would take too many retries, the send fails at once.

const (
	// redealTime is for how long after a fault a retry is looked for: that client's timeout, and all its pauses.
	redealTime = time.Minute
	// redealPatience is for the owners to answer. It outlasts a takeover.
	redealPatience = 5 * time.Second
	// stockRetries is how often that client repeats a send.
	stockRetries = 5
	// maxRedeals is how many refusals a connection remembers.
	maxRedeals = 64
)

var (
	errRedealt    = compat.Refuse(compat.CodeInDoubt, "this producer has just stored the same events in another partition")
	errDealtAway  = compat.Refuse(kerr.UnknownServerError.Code, errRedealt.Error()) // final, and does not say "not stored"
	errUncompared = compat.Refuse(compat.CodeInDoubt, "these events may have been stored in a partition whose owner does not answer")
)

// redeals is what a connection knows of whether its next request may be such a retry.
type redeals struct {
	// acknowledged says that it has had an ack. doubtedAt is when a request last failed that may be stored, or 0 if an ack has followed.
	acknowledged atomic.Bool
	doubtedAt    atomic.Int64
	// refused belongs to the reader.
	refused []redeal
}

type redeal struct {
	partition format.Partition
	digest    uint32
}

// noteForRedeals is for each reply.
func (p *produce) noteForRedeals(failed bool, now instant) {
	if !p.client.DealsAfresh() {
		return
	}
	r := &p.conn.redeals
	if !failed {
		r.acknowledged.Store(true)
		r.doubtedAt.Store(0)
		return
	}
	for try := range p.client.Attempts {
		if a := try.Append; a != nil && (!try.Decided.Load() || a.InDoubt || a.Err == nil) {
			r.doubtedAt.Store(int64(now))
		}
	}
}

// mayBeRedealt reports whether the request may be the retry of one whose ack a fault has kept from it.
func (p *produce) mayBeRedealt(c *call) bool {
	if !c.request().DealsAfresh() || len(p.partitions) == 0 {
		return false
	}
	if b := batch.First(p.partitions[0].Records); b == nil || !b.Idempotent() || b.LeaderEpoch() != 0 {
		return false
	}
	r, s := &c.conn.redeals, c.conn.server
	since, doubtedAt := s.now()-redealTime, instant(r.doubtedAt.Load())
	if doubtedAt != 0 && doubtedAt >= since || !r.acknowledged.Load() && s.nodes.FailedSince(since) {
		return true
	}
	r.refused = nil
	return false
}

// checkRedealt is for such a request, after its last batch. An error refuses all its appends.
func (p *produce) checkRedealt(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, redealPatience)
	defer cancel()
	for ref, partitions := range p.eachTopic {
		var dealt []*lane.Append
		topic := p.conn.server.cachedTopic(*ref)
		for i := range partitions {
			if a := partitions[i].Append; a != nil && partitions[i].keyless && hasPartition(topic, a.Partition.Index) {
				dealt = append(dealt, a)
			}
		}
		if len(dealt) == 0 || topic.Partitions() == 1 {
			continue
		}
		newest := p.conn.server.newestDigests(ctx, topic, dealt[0].Batch)
		if newest == nil {
			return errUncompared
		}
		if err := p.conn.redeals.judge(dealt, newest); err != nil {
			return err
		}
	}
	return nil
}

// judge takes one topic's batches. Each attempt moves them on by as many partitions as they have events.
func (r *redeals) judge(dealt []*lane.Append, newest []uint32) error {
	if repeatsItself(newest) {
		return nil
	}
	partitions, step := len(newest), 0
	for _, a := range dealt {
		step = (step + int(a.Batch.Count())) % partitions
	}
	for _, a := range dealt {
		index, this := int(a.Partition.Index), redeal{a.Partition, a.Digest}
		// A batch that comes to one partition twice is not being dealt: the application has chosen that one.
		if newest[index] == a.Digest || slices.Contains(r.refused, this) {
			continue
		}
		stored, refusal := false, errDealtAway
		for retries := 1; retries <= stockRetries; retries++ {
			moved := retries * step % partitions
			if stored = stored || newest[(index+partitions-moved)%partitions] == a.Digest; moved == 0 {
				refusal = errRedealt
			}
		}
		if stored {
			r.refused = append(r.refused[max(0, len(r.refused)+1-maxRedeals):], this)
			return refusal
		}
	}
	return nil
}

// repeatsItself reports whether two of a producer's last batches are alike. That a third is like one of them then shows nothing.
func repeatsItself(newest []uint32) bool {
	known := slices.DeleteFunc(slices.Sorted(slices.Values(newest)), func(digest uint32) bool { return digest == 0 })
	count := len(known)
	return len(slices.Compact(known)) < count
}

// newestDigests has, for each of a topic's partitions, that of the last batch which b could be a retry of, or 0. It is nil unless every owner has answered.
func (s *Server) newestDigests(ctx context.Context, topic *catalog.Topic, b batch.Batch) []uint32 {
	digests, id := make([]uint32, topic.Partitions()), b.ProducerID()
	var open []lane.ProducerListing
	for index := range topic.Partitions() {
		open = append(open, lane.ProducerListing{Partition: format.Partition{Topic: topic.ID, Index: index}, Only: &id})
	}
	for ; ctx.Err() == nil; time.Sleep(timing.Tick) {
		s.backend.ProducerDescriber.DescribeProducers(ctx, open)
		open = slices.DeleteFunc(open, func(listing lane.ProducerListing) bool {
			for _, listed := range listing.Producers {
				if listed.ID == id && listed.Epoch == b.ProducerEpoch() && (!b.Transactional() || listed.OpenFrom >= 0) {
					digests[listing.Partition.Index] = listed.LastDigest
				}
			}
			return listing.Err == nil
		})
		if len(open) == 0 {
			return digests
		}
	}
	return nil
}
