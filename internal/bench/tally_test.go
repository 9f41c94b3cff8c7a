package bench

import (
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
	s := shares{newTally(1, 1), newTally(1, 1)}
	s.acks(0, tallied)
	play(s)
	w := Workload{Partitions: 1, Groups: 1}
	v := newVerdicts(1)
	auditOutcomes(&v, []outcome{{Workload: w, Histories: s[0].histories()}, {Histories: s[1].histories()}}, &Report{})
	return v.wrong
}
