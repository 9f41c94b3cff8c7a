package bench

import (
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// A script plays a cluster's answers to a ledger of two partitions, producers and groups.
type script struct {
	*ledger
	partition int32
}

// event is the same bytes whenever it is asked for with the same producer and sequence.
func event(producer, sequence uint32) kgo.Record {
	value := make([]byte, 64)
	stamp{producer: producer, sequence: sequence}.fill(value, 0)
	return kgo.Record{Key: []byte("key"), Value: value}
}

func (s *script) acks(offset int64, r kgo.Record) {
	r.Partition, r.Offset = s.partition, offset
	s.ack(&r, fingerprintOf(&r), 0, 0)
}

func (s *script) fails(r kgo.Record) { s.fail(fingerprintOf(&r)) }

func (s *script) serves(group int, offset int64, r kgo.Record) {
	r.Partition, r.Offset = s.partition, offset
	s.read(group, []*kgo.Record{&r}, []fingerprint{fingerprintOf(&r)})
}

func (s *script) servesAll(offset int64, r kgo.Record) {
	s.serves(0, offset, r)
	s.serves(1, offset, r)
}

func (s *script) stores(offset int64, r kgo.Record) {
	s.acks(offset, r)
	s.servesAll(offset, r)
}

func TestLedgerTellsRightAnswersFromWrong(t *testing.T) {
	first, second, other := event(0, 1), event(0, 2), event(1, 1)
	damaged, rekeyed := event(0, 1), event(0, 1)
	damaged.Value[63] ^= 1
	rekeyed.Key = []byte("other")

	for _, c := range []struct {
		name, wrong string
		play        func(s *script)
	}{
		{"producers interleave", "", func(s *script) { s.stores(0, first); s.stores(1, other); s.stores(2, second) }},
		{"a read comes before its ack", "", func(s *script) { s.servesAll(0, first); s.acks(0, first) }},
		{"a group reads again", "", func(s *script) { s.stores(0, first); s.stores(1, second); s.serves(0, 0, first) }},
		{"a failed append is stored", "", func(s *script) { s.fails(first); s.servesAll(0, first); s.stores(1, second) }},
		{"a failed append is not stored", "", func(s *script) { s.fails(first); s.stores(0, second) }},

		{"a bit flips", "read another event", func(s *script) { s.acks(0, first); s.servesAll(0, damaged) }},
		{"a key changes", "read another event", func(s *script) { s.acks(0, first); s.servesAll(0, rekeyed) }},
		{"groups disagree", "read another event", func(s *script) { s.serves(0, 0, first); s.serves(1, 0, other) }},
		{"an ack disagrees with a read", "acknowledged for another", func(s *script) { s.servesAll(0, first); s.acks(0, other) }},
		{"an offset has two owners", "acknowledged twice", func(s *script) { s.stores(0, first); s.acks(0, other) }},
		{"an ack has no offset", "with offset -1", func(s *script) { s.acks(-1, first) }},
		{"a retry is stored again", "stored twice", func(s *script) { s.servesAll(0, first); s.stores(1, first) }},
		{"a producer's events swap", "out of order", func(s *script) { s.stores(0, second); s.stores(1, first) }},
		{"a group skips", "skipped from offset 0 to 1", func(s *script) { s.acks(0, first); s.stores(1, second) }},
		{"the tail is lost", "group 1 never received", func(s *script) { s.acks(0, first); s.serves(0, 0, first) }},
		{"offsets have a hole", "not dense", func(s *script) { s.acks(0, first); s.acks(2, second) }},
		{"a stranger's event appears", "no producer sent", func(s *script) { s.servesAll(0, kgo.Record{Value: []byte("?")}) }},
		{"an event appears in a second partition", "neither an acknowledged", func(s *script) {
			s.stores(0, first)
			s.partition = 1
			s.servesAll(0, first)
		}},
		{"a failed append appears in two partitions", "neither an acknowledged", func(s *script) {
			s.fails(first)
			s.servesAll(0, first)
			s.partition = 1
			s.servesAll(0, first)
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := &script{ledger: newLedger(2, 2, 2)}
			c.play(s)
			got := strings.Join(s.audit().First, "\n")
			if (got == "") != (c.wrong == "") || !strings.Contains(got, c.wrong) {
				t.Errorf("wrong answers: %q, want %q", got, c.wrong)
			}
		})
	}
}

func TestAQuietPartitionIsNotStalled(t *testing.T) {
	l := newLedger(1, 1, 0)
	for offset, c := range []struct{ due, acked, gap time.Duration }{
		{due: 0, acked: 1, gap: 1},
		{due: 100, acked: 102, gap: 2}, // nothing was waiting before 100
		{due: 101, acked: 150, gap: 48},
	} {
		if gap := l.ack(&kgo.Record{Offset: int64(offset)}, 2, c.due, c.acked); gap != c.gap {
			t.Errorf("offset %d: gap %d, want %d", offset, gap, c.gap)
		}
	}
}
