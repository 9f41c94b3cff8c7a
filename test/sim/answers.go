package sim

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/pause"
	"driftlog/internal/store"
)

// This file asks for the answers that claim to be the latest, and judges them.

// A question remembers what clients had been told when it came. No answer may be behind that.
type question struct {
	*node
	// of is what in the node answers, for the trace.
	of                 string
	partition          format.Partition
	log                *log
	start, stable, end int64
	leaderEpoch        int32
}

func (n *node) question(p format.Partition, of string) question {
	l := n.truth.log(p)
	return question{n, of, p, l, l.toldStart, l.toldStable, l.toldEnd, l.toldLeaderEpoch}
}

func (q question) lookup(what lane.Question, argument int64) *lane.Lookup {
	return &lane.Lookup{Partition: q.partition, LeaderEpoch: lane.AnyLeaderEpoch, Question: what, Argument: argument}
}

func (q question) judgeBounds(start, end int64) {
	q.tracef("%v%s says that %v holds offsets %d to %d", q.node, q.of, q.partition, start, end)
	if start < q.start || end < q.end {
		q.failf("stale answer: %v%s says that %v holds offsets %d to %d, after others said %d to %d", q.node, q.of, q.partition, start, end, q.start, q.end)
	}
	q.truth.told(q.partition, start, end)
}

// bounds are a partition's, in an answer.
type bounds struct {
	start, end  int64
	leaderEpoch int32
}

// listOffsets returns nil for an error.
func (q question) listOffsets(lookUp func([]*lane.Lookup)) *bounds {
	earliest, latest := q.lookup(lane.Earliest, 0), q.lookup(lane.Latest, 0)
	epochEnd := q.lookup(lane.EndOfEpoch, q.Int64N(1+int64(q.leaderEpoch)))
	lookups := []*lane.Lookup{earliest, latest, epochEnd}
	judgeStable := q.askStable(&lookups)
	if lookUp(lookups); earliest.Err != nil || latest.Err != nil {
		return nil
	}
	judgeStable()
	q.judgeBounds(earliest.Offset, latest.Offset)
	if q.log.toldLeaderEpoch = max(q.log.toldLeaderEpoch, latest.Epoch); latest.Epoch < q.leaderEpoch {
		q.failf("leader epoch falls: %v%s gives %d for %v, after others gave %d", q.node, q.of, latest.Epoch, q.partition, q.leaderEpoch)
	}
	// A consumer that has read past an epoch's end takes the log to have been cut.
	if rest := q.log.from(epochEnd.Offset); epochEnd.Offset < q.end && int64(rest[0].LeaderEpoch()) <= epochEnd.Argument {
		q.failf("stale answer: %v%s says that leader epoch %d of %v ended at %d", q.node, q.of, epochEnd.Argument, q.partition, epochEnd.Offset)
	}
	return &bounds{earliest.Offset, latest.Offset, latest.Epoch}
}

// Await and Sight make an ownership a [lane.Host].
func (t *ownership) Await(_ context.Context, event func(*lane.Owner, func(error))) error {
	return t.call(event)
}

func (t *ownership) Sight(p format.Partition, leaderEpoch int32) (fold.Sighting, error) {
	return t.owner.Sight(p, leaderEpoch)
}

func (t *ownership) lookUp(lookups []*lane.Lookup) { lane.LookUp(t.ctx, t, stored{t.node, t}, lookups) }

// fresh returns a partition's bounds, or nil for an error.
func (t *ownership) fresh(p format.Partition) *bounds {
	t.count(zombieAsked, t.superseded())
	answer := t.question(p, "").listOffsets(t.lookUp)
	if answer != nil {
		t.truth.leads(p, answer.leaderEpoch, ownerID{t.lane, t.epoch})
	}
	return answer
}

func (t *ownership) listOffsets(p format.Partition) { t.count(latestAnswered, t.fresh(p) != nil) }

// fetchNearTheEdge may be told that its offset is out of range, which would make a consumer skip or repeat events.
func (t *ownership) fetchNearTheEdge(p format.Partition) {
	q := t.question(p, "")
	offset := oneOf(t.world, q.end, q.end, q.end+1, q.start, q.start-1)
	reads := []lane.Read{{Partition: p, LeaderEpoch: lane.AnyLeaderEpoch, Offset: offset, MaxBytes: 1}}
	r := &reads[0]
	if t.owner.Read(t, reads, r.MaxBytes, true); r.Err != lane.ErrOutOfRange {
		t.judgeRead(r)
		return
	}
	lane.ConfirmOutOfRange(t.ctx, t, []*lane.Read{r})
	if !t.count(outOfRangeConfirmed, r.Err == lane.ErrOutOfRange) && !t.count(outOfRangeWithdrawn, r.Err == nil) {
		return
	}
	if q.judgeBounds(r.Start, r.End); t.misjudgesRange(r) {
		t.failf("wrong range: %v holds offsets %d to %d of %v, and answers %v for %d", t.node, r.Start, r.End, p, r.Err, offset)
	}
}

// seek asks for an event by its time.
func (t *ownership) seek(p format.Partition) {
	q, timestamp := t.question(p, ""), int64(batchtest.FirstTimestamp)
	if len(q.log.batches) > 0 {
		timestamp = oneOf(t.world, q.log.batches...).MaxTimestamp() + t.Int64N(3) - 1
	}
	answer := q.lookup(oneOf(t.world, lane.AtTime, lane.AtTime, lane.NewestTime), timestamp)
	if t.lookUp([]*lane.Lookup{answer}); answer.Err == nil {
		q.judgeSeek(answer)
	} else if !errors.Is(answer.Err, lane.ErrNotOwner) && !errors.Is(answer.Err, context.Canceled) &&
		!t.count(collectedUnderReader, errors.Is(answer.Err, archive.ErrMissing) || errors.Is(answer.Err, chain.ErrCollected)) {
		t.failf("wrong read: %v cannot seek in %v: %v", t.node, p, answer.Err)
	}
}

// judgeSeek allows for events that have come or gone since the question.
func (q question) judgeSeek(answer *lane.Lookup) {
	q.tracef("%v finds offset %d of %v for question %d about time %d", q.node, answer.Offset, q.partition, answer.Question, answer.Argument)
	wanted, upTo := answer.Argument, q.end
	if answer.Question == lane.NewestTime {
		wanted = math.MinInt64
	}
	if q.count(timeFound, answer.Offset >= 0) {
		if answer.Offset < q.start || answer.Offset >= q.log.end || answer.Timestamp != q.log.timestampAt(answer.Offset) || answer.Timestamp < wanted {
			q.failf("wrong seek: %v gives offset %d of %v, with time %d, for time %d", q.node, answer.Offset, q.partition, answer.Timestamp, wanted)
		}
		if upTo = answer.Offset; answer.Question == lane.NewestTime {
			wanted = answer.Timestamp
			q.judgeNoneSince(wanted+1, q.end)
		}
	}
	q.judgeNoneSince(wanted, upTo)
}

func (q question) judgeNoneSince(timestamp, upTo int64) {
	for offset := q.log.start; offset < upTo; offset++ {
		if !q.log.cleanedAway(offset) && q.log.timestampAt(offset) >= timestamp {
			q.failf("wrong seek: %v passes over offset %d of %v, which is from time %d or later", q.node, offset, q.partition, timestamp)
		}
	}
}

// timestampAt knows that a producer's events are a millisecond apart.
func (l *log) timestampAt(offset int64) int64 {
	b := batch.First(batch.From(l.from(offset)[0].sent, offset))
	return b.MaxTimestamp() - (b.NextOffset() - 1 - offset)
}

func (w *world) askToDelete() {
	sentAt := w.now
	w.askOwner(func(t *ownership, p format.Partition) { t.deleteRecords(p, sentAt) })
}

func (t *ownership) deleteRecords(p format.Partition, sentAt time.Duration) {
	held := t.fresh(p)
	if held == nil || held.start == held.end {
		return
	}
	q, within := t.question(p, ""), held.end-t.Int64N(held.end-held.start)
	d := &lane.Deletion{Partition: p, Before: oneOf(t.world, within, within, within, within, lane.AllEvents, held.end+2)}
	lane.DeleteRecords(pause.With(t.ctx, t.permit(sentAt)), &deleter{ownership: t, log: q.log, before: d.Before, sentAt: sentAt}, stored{t.node, t}, []*lane.Deletion{d})
	t.tracef("%v deletes %v before %d, and starts at %d: %v", t.node, p, d.Before, d.Start, d.Err)
	if t.count(deletionRefused, d.Err == lane.ErrOutOfRange) && d.Before <= q.end {
		t.failf("stale answer: %v cannot delete %v before %d, after others said that it ends at %d", t.node, p, d.Before, q.end)
	}
	if t.count(recordsDeleted, d.Err == nil) {
		if d.Start < max(d.Before, q.start) || d.Before == lane.AllEvents && d.Start < q.end {
			t.failf("stale answer: %v deletes %v before %d, and starts at %d", t.node, p, d.Before, d.Start)
		}
		t.truth.told(p, d.Start, d.Start)
	}
}

// A deleter is the host of one DeleteRecords. It lets events go only if they are there once that is confirmed,
// and the node has not woken from a long pause since it was sent.
type deleter struct {
	*ownership
	log       *log
	before    int64
	sentAt    time.Duration
	confirmed bool
}

func (d *deleter) Await(ctx context.Context, event func(*lane.Owner, func(error))) error {
	err := d.ownership.Await(ctx, event)
	if before := d.before; err == nil && !d.confirmed && d.node.wokeAt <= d.sentAt && before <= d.log.end {
		if before == lane.AllEvents {
			before = d.log.end
		}
		d.log.deletable = max(d.log.deletable, before)
	}
	d.confirmed = true
	return err
}

// stored is a node's [lane.Stored]. It has an ownership's bodies in memory, unless that is nil.
type stored struct {
	*node
	ownership *ownership
}

func (s stored) Search(ctx context.Context, searches []archive.Search) { s.index.Search(ctx, searches) }

func (s stored) FindGaps(ctx context.Context, searches []archive.GapSearch) error {
	return s.index.FindGaps(ctx, store.Live, searches)
}

func (s stored) Body(ctx context.Context, load fold.Load) ([]byte, error) {
	id, class := load.Segment, load.Class
	if s.ownership != nil && s.ownership.Body(id) != nil {
		return s.ownership.Body(id), nil
	}
	got := store.Do(ctx, s.store, fold.SegmentRequest(id, class))
	if kind, _ := got.Peek(); kind == format.KindSeal {
		return nil, chain.ErrCollected // and then sealed by a node that was behind
	}
	return fold.SegmentBody(id, got)
}

func (s stored) SideBySide(count int, do func(i int)) {
	for _, i := range s.Perm(count) {
		do(i)
	}
}

// Body and Load make an ownership a [lane.Memory].
func (t *ownership) Body(id format.LaneSlot) []byte { return t.bodies[id.At] }

func (t *ownership) Load(load fold.Load) error {
	id := load.Segment
	if t.Body(id) == nil && !slices.Contains(t.loading, id) {
		t.loading = append(t.loading, id)
		t.spawn(func() {
			if body, err := (stored{node: t.node}).Body(t.ctx, load); err == nil {
				t.bodies[id.At] = body
			}
			t.loading = slices.DeleteFunc(t.loading, func(other format.LaneSlot) bool { return other == id })
		})
	}
	return nil
}

// evictPacked drops the bodies that are no longer needed, as a tail that is short of room does.
func (t *ownership) evictPacked() {
	oldest := t.state().OldestUnpacked()
	maps.DeleteFunc(t.bodies, func(at format.Position, _ []byte) bool { return at.Before(oldest) })
	t.owner.ForgetPacked(oldest)
}
