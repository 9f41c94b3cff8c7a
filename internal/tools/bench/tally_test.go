package bench

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
)

// Two shares see one partition, whose right event at each offset is producer 0's next.
type shares [2]*tally

const tallied = 2*blockOffsets + 100

func stored(offset int64) *kgo.Record {
	r := event(0, uint32(offset+1))
	r.Offset = offset
	return &r
}

func (s shares) acks(from, to int64) {
	for offset := from; offset < to; offset++ {
		s[offset%2].ack(stored(offset), fingerprintOf(stored(offset)), 0, 0)
	}
}

func (s shares) reads(share int, from, to int64) {
	for offset := from; offset < to; offset++ {
		s.serves(share, stored(offset))
	}
}

// drops reads, and then loses the partition without a commit.
func (s shares) drops(share int, from, to int64) {
	s.reads(share, from, to)
	s[share].leftUncommitted(0, 0)
}

func (s shares) serves(share int, r *kgo.Record) {
	s[share].read(0, []*kgo.Record{r}, []fingerprint{fingerprintOf(r)})
}

func TestSharesTogetherTellRightAnswersFromWrong(t *testing.T) {
	t.Parallel()
	damaged := stored(70)
	damaged.Value[63] ^= 1
	for _, c := range []struct {
		name, wrong string
		play        func(shares)
	}{
		{"one member reads all", "", func(s shares) { s.reads(0, 0, tallied) }},
		{"a member hands over", "", func(s shares) { s.reads(0, 0, 70); s.reads(1, 70, tallied) }},
		{"its successor reads some again", "", func(s shares) { s.drops(0, 0, blockOffsets+70); s.reads(1, 50, tallied) }},
		{"and so does the next", "", func(s shares) { s.drops(0, 0, 70); s.drops(1, 50, 90); s.reads(0, 60, tallied) }},
		{"a commit is forgotten", "went back", func(s shares) { s.reads(0, 0, 70); s.reads(1, 50, tallied) }},
		{"its successor skips one", "skipped", func(s shares) { s.reads(0, 0, 70); s.reads(1, 71, tallied) }},
		{"the last is never read", "never received", func(s shares) { s.reads(0, 0, tallied-1) }},
		{"nor is it made up for by one that was not acknowledged", "never received", func(s shares) { s.acks(tallied+1, tallied+2); s.reads(0, 0, tallied+1) }},
		{"one bit differs", "are not the", func(s shares) { s.reads(0, 0, 70); s.serves(0, damaged); s.reads(0, 71, tallied) }},
		{"an offset is acknowledged twice", "are not the", func(s shares) { s.acks(5, 6); s.reads(0, 0, tallied) }},
		{"more is read than was acknowledged", "never acknowledged", func(s shares) { s.reads(0, 0, tallied+1) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			if got := strings.Join(audited(c.play).First, "\n"); (got == "") != (c.wrong == "") || !strings.Contains(got, c.wrong) {
				t.Errorf("got %q, want %q", got, c.wrong)
			}
		})
	}
}

func TestASkipIsOneWrongAnswerAndHidesNoOther(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name  string
		wrong int64
		play  func(shares)
	}{
		{"within a block", 1, func(s shares) { s.reads(0, 0, 70); s.reads(0, 90, tallied) }},
		{"over a whole block", 1, func(s shares) { s.reads(0, 0, 70); s.reads(1, 2*blockOffsets+5, tallied) }},
		{"twice in a block", 2, func(s shares) { s.reads(0, 0, 70); s.reads(0, 80, 90); s.reads(0, 99, tallied) }},
		{"and its block's last is never read", 2, func(s shares) { s.reads(0, 0, tallied-20); s.reads(0, tallied-10, tallied-1) }},
		{"and an offset is acknowledged twice", 2, func(s shares) { s.acks(5, 6); s.reads(0, 0, 70); s.reads(0, 90, tallied) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			if got := audited(c.play); got.Count != c.wrong {
				t.Errorf("got %q, want %d wrong answers", got.First, c.wrong)
			}
		})
	}
}

// audited is the verdict on a play, before which every offset was acknowledged.
func audited(play func(shares)) WrongAnswers {
	return merged(1, func(s shares) { s.acks(0, tallied); play(s) }).Wrong
}

// merged takes the shares' outcomes through their files, as "driftlog bench merge" does.
func merged(groups int, play func(shares)) *Report {
	s := shares{newTally(1, 1, groups), newTally(1, 1, groups)}
	play(s)
	var files []io.Reader
	for i, share := range s {
		file := new(bytes.Buffer)
		r := run{Workload: Workload{Partitions: 1, Groups: groups, Duration: 1}, Target: Target{Share: Share{Index: i, Of: len(s), Outcome: file}}, checker: share}
		r.ack.record(0, 1)
		if err := r.writeOutcome(&Report{Failed: int64(len(share.unanswered)), Wrong: share.audit()}); err != nil {
			panic(err)
		}
		files = append(files, file)
	}
	report, err := Merge(files)
	if err != nil {
		panic(err)
	}
	return report
}

// readsAs has a group read the log up to some offset, with a bit flipped in some events.
func (s shares) readsAs(group int, to int64, damaged ...int64) {
	for offset := range to {
		r := stored(offset)
		if slices.Contains(damaged, offset) {
			r.Value[63] ^= 1
		}
		s[group%2].read(group, []*kgo.Record{r}, []fingerprint{fingerprintOf(r)})
	}
}

// acksBut fails the appends that some offsets hold, and acknowledges the others.
func (s shares) acksBut(failed ...int64) {
	for offset := range int64(tallied) {
		if slices.Contains(failed, offset) {
			s[1].fail(fingerprintOf(stored(offset)))
		} else {
			s.acks(offset, offset+1)
		}
	}
}

func TestABlockThatHoldsAFailedAppendIsCheckedToo(t *testing.T) {
	t.Parallel()
	forget := func(s shares) { s[0].recent = nil }
	overflow := func(s shares) {
		forget(s)
		for i := range int64(4 * len(s[0].sketch)) {
			s[0].sketch.add(placeOf(0, tallied+i, 2), putIn)
		}
	}
	for _, c := range []struct {
		name                  string
		mismatches, unchecked int64
		play                  func(shares)
	}{
		{"all is well", 0, 0, func(s shares) { s.acksBut(7, 9, tallied-1); s.readsAs(0, tallied); s.readsAs(1, tallied-1) }},
		{"an acknowledged event differs", 2, 0, func(s shares) { s.acksBut(7, 9); s.readsAs(0, tallied, 70); s.readsAs(1, tallied, 70) }},
		{"it differs for one group", 1, 0, func(s shares) { s.acksBut(7, 9); s.readsAs(0, tallied); s.readsAs(1, tallied, 70) }},
		{"the failed one differs", 2, 0, func(s shares) { s.acksBut(7); s.readsAs(0, tallied, 7); s.readsAs(1, tallied, 7) }},
		{"the failed one's offset is acknowledged for another", 2, 0, func(s shares) {
			s.acksBut(7, 9)
			s[0].ack(stored(7), fingerprintOf(stored(tallied)), 0, 0)
			s.readsAs(0, tallied)
			s.readsAs(1, tallied)
		}},
		{"the excerpts do not reach back", 0, 0, func(s shares) { s.acksBut(7); s.readsAs(0, tallied); s.readsAs(1, tallied); forget(s) }},
		{"nor do the groups agree", 1, 0, func(s shares) { s.acksBut(7); s.readsAs(0, tallied); s.readsAs(1, tallied, 70); forget(s) }},
		{"an old acknowledged event differs for all", 2, 0, func(s shares) { s.acksBut(7); s.readsAs(0, tallied, 70); s.readsAs(1, tallied, 70); forget(s) }},
		{"an old failed one differs for all", 2, 0, func(s shares) { s.acksBut(7); s.readsAs(0, tallied, 7); s.readsAs(1, tallied, 7); forget(s) }},
		{"old ones are read again", 0, 0, func(s shares) {
			s.acksBut(7, 900)
			s.drops(0, 0, 800)
			s.reads(1, 50, tallied)
			s.readsAs(1, tallied)
			forget(s)
			s[1].recent = nil
		}},
		{"the sketch overflows too", 0, 1, func(s shares) { s.acksBut(7); s.readsAs(0, tallied); s.readsAs(1, tallied); overflow(s) }},
		{"and the groups do not agree", 1, 1, func(s shares) { s.acksBut(7); s.readsAs(0, tallied); s.readsAs(1, tallied, 70); overflow(s) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			got := merged(2, c.play).Wrong
			if got.Count != c.mismatches || got.ByKind[mismatch].Count != c.mismatches || got.UncheckedBlocks != c.unchecked {
				t.Errorf("got %#v, want %d mismatches and %d blocks unchecked", got, c.mismatches, c.unchecked)
			}
		})
	}
}

func TestExcerptsAreBoundedAndKeepTheNewest(t *testing.T) {
	s := shares{newTally(1, 1, 1)}
	s.reads(0, 0, maxRecentEvents+10)
	if kept := s[0].histories()[0].Excerpts; len(kept) != maxRecentEvents || kept[0].From != 10 {
		t.Errorf("%d are kept, from offset %d", len(kept), kept[0].From)
	}
}

func TestGroupsThatDidNotFinishHideNoMismatch(t *testing.T) {
	const groups = 2 * maxWrongAnswers
	report := merged(groups, func(s shares) {
		s.acks(0, 100)
		s.readsAs(0, 100)
		for group := 1; group < groups-1; group++ {
			s.readsAs(group, 90)
		}
		s.readsAs(groups-1, 90, 70)
		s[1].wrongf(wentBack, "as a share saw for itself")
	})
	var text, asJSON bytes.Buffer
	if err := errors.Join(report.Write(&text, false), report.Write(&asJSON, true)); err != nil {
		t.Fatal(err)
	}
	for got, wants := range map[string][]string{
		text.String():   {"41 wrong (1 mismatch, 39 unfinished, 1 went_back)", "group 39 read other events"},
		asJSON.String(): {`"mismatch":{"count":1,`, `"unfinished":{"count":39,`, "group 39 read other events"},
	} {
		for _, want := range wants {
			if !strings.Contains(got, want) {
				t.Errorf("no %q in %s", want, got)
			}
		}
	}
}

func TestASketchListsWhatWasReadAndNotAcknowledged(t *testing.T) {
	const events, failed = 500_000, 75_000
	acks, reads := newSketch(), newSketch()
	for i := range int64(events) {
		p := placeOf(int32(i%512), i/512, fingerprintOf(stored(i)))
		if reads.add(p, takeOut); i >= failed {
			acks.add(p, putIn)
		}
	}
	acks.join(reads)
	surplus, all := acks.empty()
	right := func(p placed) bool {
		i := p.offset()*512 + int64(p.partition())
		return i < failed && p.event == fingerprintOf(stored(i))
	}
	if listed := len(surplus); !all || listed != failed || len(slices.DeleteFunc(surplus, right)) > 0 {
		t.Errorf("%d were listed; is that all: %v", listed, all)
	}
}
