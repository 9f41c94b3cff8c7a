package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
	"driftlog/internal/catalog"
	"driftlog/internal/format"
)

// A trueBase is the [truth] of what cleaning has left of a partition. Each version is judged as it is
// committed, against every event that was ever stored, so a reader may be shown any batch that has been in one.
type trueBase struct {
	version, end int64
	// entered has the offsets that it holds, and since when.
	entered map[int64]time.Duration
	packs   map[format.PackID][]batch.Batch
	batches map[string]bool
	// events are the partition's, by their offsets, as far as they have been needed.
	events []trueEvent
}

type trueEvent struct {
	kmsg.Record
	offset, timestamp int64
	of                storedBatch
}

func (e *trueEvent) isTombstone() bool { return e.Key != nil && e.Value == nil }

// eventsOf decodes with franz-go.
func eventsOf(b batch.Batch) (events []trueEvent) {
	var decoded kmsg.RecordBatch
	_ = must(0, decoded.ReadFrom(b))
	for rest := inflated(b); len(rest) > 0; {
		length, size := binary.Varint(rest)
		var r kmsg.Record
		_, rest = must(0, r.ReadFrom(rest[:size+int(length)])), rest[size+int(length):]
		events = append(events, trueEvent{Record: r, offset: decoded.FirstOffset + int64(r.OffsetDelta), timestamp: decoded.FirstTimestamp + r.TimestampDelta64})
	}
	return events
}

// asSent is the first offset from which a partition has its producers' batches.
func (l *log) asSent() int64 { return max(l.start, l.base.end) }

// cleanedAway reports whether an offset is in a gap.
func (l *log) cleanedAway(offset int64) bool {
	_, held := l.base.entered[offset]
	return offset < l.base.end && !held
}

// fateOf is undecided for a marker too.
func (t *truth) fateOf(e *trueEvent) fate {
	switch {
	case e.of.Control():
		return undecided
	case e.of.Transactional():
		return t.transactions.writes[e.of.FirstTimestamp()].part.fate
	}
	return committed
}

// foldBases comes before the rest of a segment's upkeep.
func (t *truth) foldBases(segment *format.Segment) {
	u := &segment.Upkeep
	for _, notice := range u.Bases {
		l := t.log(notice.Partition)
		if !t.reachPath(noticeIgnored, l.lane != segment.Lane || notice.Base.Version != l.base.version+1) {
			t.rebase(notice.Partition, l, notice.Base)
		}
	}
	for _, root := range u.Copies {
		t.reachPath(baseCopied, true)
		t.tracef("truth: lane %d copies version %d of %v, kept from %d, with the log %v", segment.Lane, root.Version(), root.Partition, root.LogFrom(), root.Refs)
	}
	t.reachPath(passOvertaken, len(u.Bases) == 0 && slices.ContainsFunc(u.Packs, func(n format.PackNotice) bool { return len(n.Entries) == 0 }))
	t.reachPath(baseMoved, u.Release != nil && slices.ContainsFunc(u.Release.Parcel.Partitions, func(p format.MovedPartition) bool { return p.Root.CleanTo() > 0 }))
	t.reachPath(baseExpired, slices.ContainsFunc(u.Trims, func(trim format.Trim) bool { return trim.Start < t.log(trim.Partition).base.end }))
}

func (t *truth) rebase(p format.Partition, l *log, next format.Base) {
	t.tracef("truth: %v has version %d of its base, up to %d: %v", p, next.Version, next.End, next.Notes)
	b := &l.base
	if b.packs == nil {
		b.packs, b.batches = map[format.PackID][]batch.Batch{}, map[string]bool{}
	}
	for _, stored := range l.from(int64(len(b.events))) {
		for _, e := range eventsOf(stored.Batch) {
			e.of = stored
			b.events = append(b.events, e)
		}
	}
	t.judgeRange(p, l, next.End)

	entered, covered := map[int64]time.Duration{}, l.start
	for i, ref := range next.Refs {
		t.reachPath(cutInsideBase, i > 0 && ref.Base < next.Refs[i-1].End)
		t.reachPath(basePackKept, i > 0 && b.packs[ref.Pack] == nil && next.Refs[i-1].Pack.Compare(ref.Pack) < 0 && next.Refs[i-1].Pack.Number+3 < ref.Pack.Number)
		for _, cleaned := range t.packOfBase(p, l, ref.Pack) {
			if cleaned.NextOffset() <= covered {
				continue
			} else if cleaned.BaseOffset() > covered {
				break
			}
			for _, e := range eventsOf(cleaned) {
				if since, held := b.entered[e.offset]; e.offset >= covered && held {
					entered[e.offset] = since
				} else if e.offset >= max(covered, b.end) {
					entered[e.offset] = t.now
				} else if e.offset >= covered {
					t.failf("resurrected: offset %d of %v comes back to its base", e.offset, p)
				}
			}
			covered = cleaned.NextOffset()
		}
	}
	if covered < next.End || next.End < b.end {
		t.failf("lost events: the base of %v ended at %d, and now ends at %d with batches up to %d", p, b.end, next.End, covered)
	}
	t.judgeDrops(p, l, next.End, entered)
	b.version, b.end, b.entered = next.Version, next.End, entered
}

// judgeRange checks that some settings, while they were in force, let the log be cleaned so far.
func (t *truth) judgeRange(p format.Partition, l *log, end int64) {
	if end <= l.asSent() {
		return
	}
	stable, newest := l.end, l.base.events[end-1].of
	if t.transactions != nil {
		stable = t.transactions.stableAt(p, l.start, l.end)
	}
	t.reachPath(cutInsideBatch, end < newest.NextOffset())
	if t.reachPath(stoppedAtPart, end == stable && stable < l.end); end > stable {
		t.failf("cleaned early: %v is cleaned up to %d, and is stable up to %d", p, end, stable)
	}
	if !t.someSettings(p, newest.at, func(s catalog.Settings) int64 { return s.Cleaning.MaxLagMillis }) {
		t.failf("cleaned early: %v is cleaned up to %d, past an event that is %v old, under %v", p, end, t.now-newest.at, t.topics[p.Topic].settings)
	}
}

// someSettings reports whether a topic was compacted, with some wait, until that wait had passed since a time.
func (t *truth) someSettings(p format.Partition, since time.Duration, millis func(catalog.Settings) int64) bool {
	return slices.ContainsFunc(t.topics[p.Topic].settings, func(s setting) bool {
		return s.Cleaning.On && min(s.until, t.now)-since >= time.Duration(millis(s.Settings))*ms
	})
}

// packOfBase checks a new pack's events against those that were sent.
func (t *truth) packOfBase(p format.Partition, l *log, id format.PackID) []batch.Batch {
	if known := l.base.packs[id]; known != nil {
		return known
	}
	object, exists := t.bucket.objects[id.Key()]
	if !exists {
		t.failf("lost events: the base of %v is given %s, which is not in the bucket", p, id.Key())
	}
	for _, chunk := range must(format.DecodePack(object.data)).Sections[0].Refs {
		for data := object.data[chunk.At:][:chunk.Length]; len(data) > 0; data = data[len(batch.First(data)):] {
			b := batch.First(data)
			l.base.packs[id], l.base.batches[string(b)] = append(l.base.packs[id], b), true
			events := eventsOf(b)
			if len(events) == 0 || events[len(events)-1].offset+1 != b.NextOffset() {
				t.failf("stalled reader: a batch of %v has no record at its last offset, %d", p, b.NextOffset()-1)
			}
			if last := l.base.events[b.NextOffset()-1].of; b.NextOffset() > l.start && b.LeaderEpoch() < last.LeaderEpoch() {
				t.failf("seems truncated: a batch of %v up to offset %d has leader epoch %d, and not %d", p, b.NextOffset(), b.LeaderEpoch(), last.LeaderEpoch())
			}
			for _, e := range events {
				sent := &l.base.events[e.offset]
				if e.timestamp != sent.timestamp || !bytes.Equal(contentOf(e.Record), contentOf(sent.Record)) || b.Control() != sent.of.Control() || b.Idempotent() != b.Control() {
					t.failf("wrong read: offset %d of %v is changed in its base", e.offset, p)
				} else if !t.reachPath(markerKept, b.Control()) && t.fateOf(sent) != committed && e.offset >= l.start {
					t.failf("aborted read: offset %d of %v is in its base, and is no committed event", e.offset, p)
				}
			}
		}
	}
	return l.base.packs[id]
}

func contentOf(r kmsg.Record) []byte {
	return (&kmsg.Record{Key: r.Key, Value: r.Value, Headers: r.Headers}).AppendTo(nil)
}

// judgeDrops checks what a new version of the base lacks, newest first.
func (t *truth) judgeDrops(p format.Partition, l *log, end int64, entered map[int64]time.Duration) {
	later, deletedAt := map[string]bool{}, map[string]int64{}
	for offset := l.end - 1; offset >= l.start; offset-- {
		e := &l.base.events[offset]
		key, fate := string(e.Key), t.fateOf(e)
		_, held := entered[offset]
		switch since, was := l.base.entered[offset]; {
		case held && e.Key != nil && deletedAt[key] > 0:
			t.failf("resurrected: key %s of %v stays at offset %d, before its tombstone at %d, which may go", key, p, offset, deletedAt[key])
		case held || offset >= end || l.cleanedAway(offset):
		case t.reachPath(abortedCleaned, fate == aborted), e.of.Control(), t.reachPath(valueDropped, e.Key != nil && later[key]):
		case !e.isTombstone():
			t.failf("lost value: offset %d of %v is dropped, and has the last value of key %q", offset, p, key)
		case !t.reachPath(tombstoneDropped, was && t.someSettings(p, since, func(s catalog.Settings) int64 { return s.Cleaning.TombstoneMillis })):
			t.failf("missed deletion: the tombstone at offset %d of %v is dropped %v after it entered the base, under %v", offset, p, t.now-since, t.topics[p.Topic].settings)
		}
		if e.Key != nil && fate == committed {
			if later[key] = true; e.isTombstone() && offset < end {
				deletedAt[key] = offset
			}
		}
	}
}

// shownOfBase passes the batches that have been in a base, from the one that holds an offset.
func (t *truth) shownOfBase(l *log, offset int64, data []byte) (next int64, rest []byte) {
	for b := batch.First(data); b != nil && l.base.batches[string(b)] && b.BaseOffset() <= offset; b = batch.First(data) {
		offset, data = b.NextOffset(), data[len(b):]
		t.reachPath(baseRead, true)
	}
	return offset, data
}

// uncleaned names something that should have been dropped, now that the clients have stopped.
func (w *world) uncleaned() string {
	if hints := w.bucket.under(format.SparsePrefix); w.compaction != nil && len(hints) > 0 {
		return hints[0].Key + " is still there"
	}
	for _, p := range w.truth.keptPartitions() {
		l, seen := w.truth.log(p), map[string]bool{}
		if !w.truth.catalog.Kept(p.Topic).Settings.Cleaning.On {
			continue
		} else if l.asSent() < l.end {
			return fmt.Sprintf("%v is cleaned up to %d of %d", p, l.asSent(), l.end)
		}
		for offset := l.start; offset < l.end; offset++ {
			if e := &l.base.events[offset]; !l.cleanedAway(offset) && e.Key != nil {
				if (e.isTombstone() || e.of.Control()) && offset+1 < l.end || seen[string(e.Key)] {
					return fmt.Sprintf("%v keeps offset %d, a tombstone, a marker or a key's second value", p, offset)
				}
				seen[string(e.Key)] = true
			}
		}
	}
	return ""
}
