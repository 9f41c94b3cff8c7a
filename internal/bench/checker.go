package bench

import (
	"fmt"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// maxWrongAnswers is how many are described. All are counted.
const maxWrongAnswers = 20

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
	wrongf(format string, args ...any)
	add(WrongAnswers)
	// audit makes the checks that must wait until every producer and group has stopped.
	audit() WrongAnswers
}

// WrongAnswers are the broken promises that a run saw.
type WrongAnswers struct {
	Count int64    `json:"count"`
	First []string `json:"first,omitempty"`
	// Expired counts the skips that ended at a partition's first offset, as those do that retention causes.
	Expired int64 `json:"expired,omitempty"`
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
	return verdicts{producers: producers, unanswered: map[fingerprint]bool{}}
}

func (v *verdicts) wrongf(format string, args ...any) {
	v.add(WrongAnswers{Count: 1, First: []string{fmt.Sprintf(format, args...)}})
}

func (v *verdicts) add(more WrongAnswers) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.wrong.Count += more.Count
	v.wrong.Expired += more.Expired
	v.wrong.First = append(v.wrong.First, more.First[:min(len(more.First), maxWrongAnswers-len(v.wrong.First))]...)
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
		v.wrongf("partition %d: offset %d holds something that no producer sent", r.Partition, r.Offset)
		return
	}
	if last := o.lastSequence[s.producer]; s.sequence <= last {
		v.wrongf("partition %d: offset %d holds producer %d's event %d after its event %d (stored twice, or out of order)",
			r.Partition, r.Offset, s.producer, s.sequence, last)
	}
	o.lastSequence[s.producer] = s.sequence
}
