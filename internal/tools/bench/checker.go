package bench

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// maxWrongAnswers is how many are described in the order in which they came, and maxOfAKind how many of each kind. All are counted.
const maxWrongAnswers, maxOfAKind = 20, 5

// A WrongKind keeps many wrong answers of one cause from hiding a few of another. README.md explains each.
type WrongKind string

const (
	mismatch   WrongKind = "mismatch"
	badAck     WrongKind = "bad_ack"
	disordered WrongKind = "disordered"
	unsent     WrongKind = "unsent"
	hole       WrongKind = "hole"
	skipped    WrongKind = "skipped"
	wentBack   WrongKind = "went_back"
	truncated  WrongKind = "truncated"
	unfinished WrongKind = "unfinished"
)

// A checker is told all that clients hear. It is a [ledger] in a whole run, and a [tally] in a share.
type checker interface {
	// ack records an acknowledgement. It returns how long the partition had gone without one while
	// this append was waiting, which is a stall however quiet the partition is.
	ack(r *kgo.Record, event fingerprint, due, now time.Duration) (gap time.Duration)
	// fail records an append that was sent and not acknowledged.
	fail(event fingerprint)
	// read checks records that a group received from one partition, and returns how many of them,
	// from the first, it had received before.
	read(group int, records []*kgo.Record, events []fingerprint) (repeats int)
	// leftUncommitted says that a group may go on to read again the last that it read of a partition.
	leftUncommitted(group int, partition int32)
	wrongf(kind WrongKind, format string, args ...any)
	add(WrongAnswers)
	// audit makes the checks that must wait until every producer and group has stopped.
	audit() WrongAnswers
}

// WrongAnswers are the broken promises that a run saw.
type WrongAnswers struct {
	Count  int64                 `json:"count"`
	First  []string              `json:"first,omitempty"`
	ByKind map[WrongKind]OfAKind `json:"by_kind,omitempty"`
	// UncheckedBlocks counts those that a merge could compare with the acks only by their counts: see [auditTallies].
	UncheckedBlocks int64 `json:"unchecked_blocks,omitempty"`
	// Expired counts the reads that began at a partition's first offset, past any that their member had read. Each skip that retention causes is one.
	Expired int64 `json:"expired,omitempty"`
}

// OfAKind are the wrong answers of one kind.
type OfAKind struct {
	Count int64    `json:"count"`
	First []string `json:"first"`
}

func (w WrongAnswers) kinds() []WrongKind { return slices.Sorted(maps.Keys(w.ByKind)) }

// String is like "0 wrong" or "229 wrong (1 mismatch, 228 unfinished)".
func (w WrongAnswers) String() string {
	if w.Count == 0 {
		return "0 wrong"
	}
	var counts []string
	for _, kind := range w.kinds() {
		counts = append(counts, fmt.Sprint(w.ByKind[kind].Count, " ", kind))
	}
	return fmt.Sprintf("%d wrong (%s)", w.Count, strings.Join(counts, ", "))
}

// verdicts are what every checker keeps apart from its partitions.
type verdicts struct {
	producers int

	mu sync.Mutex
	// unanswered are the appends that failed after being sent. Each may be in the log, once.
	unanswered map[fingerprint]bool
	wrong      WrongAnswers
}

func newVerdicts(producers int) verdicts {
	return verdicts{producers: producers, unanswered: map[fingerprint]bool{}, wrong: WrongAnswers{ByKind: map[WrongKind]OfAKind{}}}
}

func (v *verdicts) wrongf(kind WrongKind, format string, args ...any) {
	described := []string{fmt.Sprintf(format, args...)}
	v.add(WrongAnswers{Count: 1, First: described, ByKind: map[WrongKind]OfAKind{kind: {1, described}}})
}

func (v *verdicts) add(more WrongAnswers) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.wrong.Count += more.Count
	v.wrong.Expired += more.Expired
	v.wrong.UncheckedBlocks += more.UncheckedBlocks
	v.wrong.First = appendUpTo(maxWrongAnswers, v.wrong.First, more.First)
	for kind, these := range more.ByKind {
		those := v.wrong.ByKind[kind]
		v.wrong.ByKind[kind] = OfAKind{those.Count + these.Count, appendUpTo(maxOfAKind, those.First, these.First)}
	}
}

func appendUpTo(most int, first, more []string) []string {
	return append(first, more[:min(len(more), most-len(first))]...)
}

func (v *verdicts) fail(event fingerprint) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.unanswered[event] = true
}

func (v *verdicts) audit() WrongAnswers { return v.wrong }

// An order checks that each producer's events rise through one partition.
type order struct {
	end          int64    // above every offset that was checked
	lastSequence []uint32 // by producer, as of end
}

// check looks only at what the foremost group reads: the others are checked to read the same.
func (o *order) check(v *verdicts, r *kgo.Record) {
	if r.Offset < o.end {
		return
	}
	if o.end = r.Offset + 1; o.lastSequence == nil {
		o.lastSequence = make([]uint32, v.producers)
	}
	s := stampOf(r.Value)
	if s.sequence == 0 || int(s.producer) >= v.producers {
		v.wrongf(unsent, "partition %d: offset %d holds something that no producer sent", r.Partition, r.Offset)
		return
	}
	if last := o.lastSequence[s.producer]; s.sequence <= last {
		v.wrongf(disordered, "partition %d: offset %d holds producer %d's event %d after its event %d (stored twice, or out of order)",
			r.Partition, r.Offset, s.producer, s.sequence, last)
	}
	o.lastSequence[s.producer] = s.sequence
}
