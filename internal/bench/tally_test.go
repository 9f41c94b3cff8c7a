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
		{"the last is never read", "are not the", func(s shares) { s.reads(0, 0, tallied-1) }},
		{"one bit differs", "are not the", func(s shares) { s.reads(0, 0, 70); s.serves(0, damaged); s.reads(0, 71, tallied) }},
		{"an offset is acknowledged twice", "are not the", func(s shares) { s.acks(5, 6); s.reads(0, 0, tallied) }},
		{"more is read than was acknowledged", "never acknowledged", func(s shares) { s.reads(0, 0, tallied+1) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := shares{newTally(1, 1), newTally(1, 1)}
			s.acks(0, tallied)
			c.play(s)
			w := Workload{Partitions: 1, Groups: 1}
			v := newVerdicts(1)
			auditOutcomes(&v, []outcome{{Workload: w, Histories: s[0].histories()}, {Histories: s[1].histories()}}, 0)
			if got := strings.Join(v.wrong.First, "\n"); (got == "") != (c.wrong == "") || !strings.Contains(got, c.wrong) {
				t.Errorf("got %q, want %q", got, c.wrong)
			}
		})
	}
}
