package importer

import (
	"bytes"
	"context"
	"hash/maphash"
	"maps"
	"slices"
	"sync"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/batch"
)

// comparedAtOnce bounds a stream's memory for decoded events, and the partitions that a node reads ahead in.
const comparedAtOnce = 16

// A comparison holds a range of one partition to its source, as two read_committed consumers see them.
// franz-go decodes both sides, so it shares no mistake with the converter.
type comparison struct {
	*partition
	// from is before the first event that has yet to be compared.
	from, to int64
	// sparse says that the source may have compacted events away since they were copied.
	// The target may have too, between a cutover and a later run, but only before cleanedTo.
	sparse    bool
	cleanedTo int64
	// resumes says that it relies on an earlier comparison for the offsets before its own.
	resumes bool
	// advanced, unless it is nil, is told how far the two are known to agree.
	advanced func(offset int64, events int)

	source, target reading
}

// split returns pieces that may be compared side by side. The whole advances only as far as all before have.
// A sparse range stays in one piece, since an orphan is settled by a later event.
func (c *comparison) split(count int64) []*comparison {
	if c.sparse || count < 2 {
		return []*comparison{c}
	}
	var mu sync.Mutex
	pieces, reached, length := make([]*comparison, count), make([]int64, count), (c.to-c.from)/count
	for i := range count {
		reached[i] = c.from + i*length
		pieces[i] = &comparison{partition: c.partition, from: reached[i], to: reached[i] + length, resumes: c.resumes, advanced: func(offset int64, events int) {
			mu.Lock()
			defer mu.Unlock()
			reached[i] = offset
			first := 0 // that is not done
			for first < len(pieces)-1 && reached[first] == pieces[first].to {
				first++
			}
			c.advance(reached[first], events)
		}}
	}
	pieces[count-1].to = c.to
	return pieces
}

// A reading is one side's events from the comparison's from up to next.
type reading struct {
	events []*kgo.Record
	next   int64
	// full are the source's batches that have lost no offset to compaction. Some show no event, being markers or aborted.
	full []span
}

type span struct{ from, to int64 }

func (r *reading) take(answer *fetched) error {
	events, next, err := decode(answer, r.next)
	r.events, r.next = append(r.events, events...), next
	return err
}

// noteBatches is told of the source's answers.
func (c *comparison) noteBatches(answer *fetched) {
	for data := answer.RecordBatches; ; {
		entry := firstEntry(data)
		if data = data[len(entry):]; entry == nil {
			return
		}
		if b := batch.First(entry); b != nil && entry[magicAt] >= 2 && b.BaseOffset() < c.to {
			c.noteEpoch(epochEnd{b.LeaderEpoch(), min(b.NextOffset(), c.to)})
			if b.Span() == int64(b.Count()) {
				c.source.full = append(c.source.full, span{b.BaseOffset(), b.NextOffset()})
			}
		}
	}
}

// hasHole reports whether an offset before upTo has no event in the target, and is in none of the source's full batches.
// It may have had a tombstone.
func (c *comparison) hasHole(ours []*kgo.Record, upTo int64) bool {
	at, full := c.from, c.source.full
	for at < upTo {
		if len(ours) > 0 && ours[0].Offset <= at {
			at, ours = max(at, ours[0].Offset+1), ours[1:]
		} else if len(full) > 0 && full[0].from <= at {
			at, full = max(at, full[0].to), full[1:]
		} else {
			break
		}
	}
	c.source.full = slices.DeleteFunc(c.source.full, func(s span) bool { return s.to <= upTo })
	return at < upTo
}

// cut removes and returns the events before an offset.
func (r *reading) cut(offset int64) (before []*kgo.Record) {
	n := 0
	for n < len(r.events) && r.events[n].Offset < offset {
		n++
	}
	if before, r.events = r.events[:n], r.events[n:]; len(r.events) == 0 {
		r.events = nil
	}
	return before
}

func (s *stream) compare(ctx context.Context, all []*comparison) error {
	return s.persist(ctx, func(advanced func()) error {
		err := s.compareOnce(ctx, all, advanced)
		if err != nil {
			s.located = nil
		}
		return err
	})
}

func (s *stream) compareOnce(ctx context.Context, all []*comparison, advanced func()) error {
	waiting, err := s.beginComparing(ctx, all)
	var active []*comparison
	for err == nil {
		active = slices.DeleteFunc(active, func(c *comparison) bool { return c.from >= c.to })
		joining := min(comparedAtOnce-len(active), len(waiting))
		if active, waiting = append(active, waiting[:joining]...), waiting[joining:]; len(active) == 0 {
			return nil
		}
		var moved bool
		if moved, err = s.compareTurn(ctx, active); moved {
			advanced()
		} else if err == nil {
			err = s.target.failure(active[0].place, kerr.OffsetNotAvailable.Code, new("one side has not sent offsets that it should have"))
		}
		active = append(active[1:], active[0])
	}
	return err
}

// beginComparing leaves out what either side's retention has deleted.
func (s *stream) beginComparing(ctx context.Context, all []*comparison) ([]*comparison, error) {
	var places []place
	for _, c := range all {
		places = append(places, c.place)
	}
	sourceStarts, err := s.source.offsets(ctx, places, earliest, uncommitted)
	if err != nil {
		return nil, err
	}
	targetStarts, err := s.target.offsets(ctx, places, earliest, uncommitted)
	if err != nil {
		return nil, err
	}
	var open []*comparison
	for _, c := range all {
		start := max(sourceStarts[c.place], targetStarts[c.place])
		maps.DeleteFunc(c.orphans, func(_ uint64, offset int64) bool { return offset < start })
		c.advance(min(c.to, max(c.from, start)), 0)
		if c.source, c.target = (reading{next: c.from}), (reading{next: c.from}); c.from < c.to {
			open = append(open, c)
		}
	}
	return open, s.locate(ctx, places)
}

// compareTurn names every partition to the target each time, since a node stops reading ahead in one that is left out.
func (s *stream) compareTurn(ctx context.Context, active []*comparison) (moved bool, err error) {
	read := func(l *link, side func(*comparison) *reading, wants func(*comparison) bool) (got bool, err error) {
		var positions []position
		comparisons := map[place]*comparison{}
		for _, c := range active {
			if wants(c) {
				positions, comparisons[c.place] = append(positions, position{c.place, side(c).next}), c
			}
		}
		err = l.fetch(ctx, positions, func(p place, answer *fetched) error {
			r := side(comparisons[p])
			from := r.next
			if err := r.take(answer); err != nil {
				return refuse("%s, %v: %w", l.side, position{p, r.next}, err)
			}
			if l == s.source {
				comparisons[p].noteBatches(answer)
			}
			got = got || r.next > from
			return nil
		})
		return got, err
	}
	moved, err = read(s.target, func(c *comparison) *reading { return &c.target }, func(c *comparison) bool { return c.target.next <= c.from })
	for got := true; got && err == nil; {
		got, err = read(s.source, func(c *comparison) *reading { return &c.source }, func(c *comparison) bool { return c.source.next < min(c.target.next, c.to) })
	}
	for _, c := range active {
		if err := c.match(); err != nil {
			return moved, err
		}
	}
	return moved, err
}

// match compares as far as both sides have been read.
func (c *comparison) match() error {
	upTo := min(c.source.next, c.target.next, c.to)
	theirs, ours, matched := c.source.cut(upTo), c.target.cut(upTo), 0
	if c.hasHole(ours, upTo) && c.resumes {
		c.lapse()
	}
	for len(theirs)+len(ours) > 0 {
		switch {
		case len(ours) == 0 || len(theirs) > 0 && theirs[0].Offset < ours[0].Offset:
			if !c.sparse || theirs[0].Offset >= c.cleanedTo {
				return c.differs(theirs[0], "only the source has an event there")
			}
			theirs = theirs[1:]
		case len(theirs) == 0 || ours[0].Offset < theirs[0].Offset:
			if !c.sparse {
				return c.differs(ours[0], "only the target has an event there")
			}
			c.noteKey(ours[0], true)
			ours = ours[1:]
		default:
			if how := difference(theirs[0], ours[0]); how != "" {
				return c.differs(ours[0], "the events' "+how+" differ")
			}
			c.noteKey(ours[0], false)
			theirs, ours, matched = theirs[1:], ours[1:], matched+1
		}
	}
	c.advance(upTo, matched)
	return nil
}

var keySeed = maphash.MakeSeed()

// noteKey keeps the partition's orphans. It is told of each of the target's events, and whether the source has lost it.
func (c *comparison) noteKey(event *kgo.Record, lost bool) {
	switch {
	case event.Key == nil:
	case lost && event.Value != nil:
		if c.orphans == nil {
			c.orphans = map[uint64]int64{}
		}
		c.orphans[maphash.Bytes(keySeed, event.Key)] = event.Offset
	case len(c.orphans) > 0:
		delete(c.orphans, maphash.Bytes(keySeed, event.Key))
	}
}

func (c *comparison) advance(offset int64, events int) {
	if c.from = offset; c.advanced != nil {
		c.advanced(offset, events)
	}
}

// A Mismatch is an offset at which the two clusters disagree.
type Mismatch struct {
	at  position
	how string
}

func (m Mismatch) Error() string { return "the clusters disagree in " + m.at.String() + ": " + m.how }

func (c *comparison) differs(r *kgo.Record, how string) error {
	return refusal{Mismatch{position{c.place, r.Offset}, how}}
}

func difference(a, b *kgo.Record) string {
	same := func(a, b []byte) bool { return bytes.Equal(a, b) && (a == nil) == (b == nil) }
	switch {
	case !same(a.Key, b.Key):
		return "keys"
	case !same(a.Value, b.Value):
		return "values"
	case !slices.EqualFunc(a.Headers, b.Headers, func(a, b kgo.RecordHeader) bool { return a.Key == b.Key && same(a.Value, b.Value) }):
		return "headers"
	case !a.Timestamp.Equal(b.Timestamp) || (a.Attrs.TimestampType() == 1) != (b.Attrs.TimestampType() == 1):
		return "timestamps"
	}
	return ""
}
