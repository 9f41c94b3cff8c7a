package bench

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	// pageOffsets is how many offsets a partition's record grows by.
	pageOffsets = 4096

	acknowledged fingerprint = 1
)

// A ledger checks the cluster's answers against each other, for 8 bytes an event.
//
// A group may read an event before its producer hears the ack, so neither is the reference:
// the first to see an offset writes its fingerprint, and every later witness must agree.
type ledger struct {
	verdicts
	partitions []partitionLedger
	// markers is the most offsets that transactions can have taken for their ends.
	markers atomic.Int64
}

type partitionLedger struct {
	mu    sync.Mutex
	pages map[int64]*[pageOffsets]fingerprint

	acks     int64
	ackedEnd int64 // one past the highest acknowledged offset
	lastAck  time.Duration

	next  []int64 // by group: the first offset that it has not read
	order order
}

func newLedger(partitions int32, producers, groups int) *ledger {
	l := &ledger{verdicts: newVerdicts(producers), partitions: make([]partitionLedger, partitions)}
	for i := range l.partitions {
		p := &l.partitions[i]
		p.pages = map[int64]*[pageOffsets]fingerprint{}
		p.next = make([]int64, groups)
	}
	return l
}

func (p *partitionLedger) at(offset int64) *fingerprint {
	page := p.pages[offset/pageOffsets]
	if page == nil {
		page = new([pageOffsets]fingerprint)
		p.pages[offset/pageOffsets] = page
	}
	return &page[offset%pageOffsets]
}

// witness reports whether the entry agrees with an event, writing it down if it is the first.
func witness(entry *fingerprint, event fingerprint) bool {
	if *entry == 0 {
		*entry = event
	}
	return *entry&^acknowledged == event
}

func (l *ledger) ack(r *kgo.Record, event fingerprint, due, now time.Duration) (gap time.Duration) {
	if r.Offset < 0 {
		l.wrongf(badAck, "partition %d: an append was acknowledged with offset %d", r.Partition, r.Offset)
		return 0
	}
	p := &l.partitions[r.Partition]
	p.mu.Lock()
	defer p.mu.Unlock()
	entry := p.at(r.Offset)
	if *entry&acknowledged != 0 {
		l.wrongf(badAck, "partition %d: offset %d was acknowledged twice", r.Partition, r.Offset)
	} else if !witness(entry, event) {
		l.wrongf(mismatch, "partition %d: offset %d was read as one event and acknowledged for another", r.Partition, r.Offset)
	}
	*entry |= acknowledged
	p.acks++
	p.ackedEnd = max(p.ackedEnd, r.Offset+1)
	gap = now - max(due, p.lastAck)
	p.lastAck = max(p.lastAck, now)
	return gap
}

func (l *ledger) read(group int, records []*kgo.Record, events []fingerprint) (repeats int) {
	partition := records[0].Partition
	p := &l.partitions[partition]
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, r := range records {
		if next := p.next[group]; r.Offset < next {
			repeats++
		} else if r.Offset > next {
			l.wrongf(skipped, "partition %d: group %d skipped from offset %d to %d (lost, or expired before it was read)",
				partition, group, next, r.Offset)
		}
		p.next[group] = max(p.next[group], r.Offset+1)
		if isMarker(r) {
			continue
		}
		if !witness(p.at(r.Offset), events[i]) {
			l.wrongf(mismatch, "partition %d: group %d read another event at offset %d than was acknowledged or read there",
				partition, group, r.Offset)
		}
		p.order.check(&l.verdicts, r)
	}
	return repeats
}

// leftUncommitted is no news to a ledger, which sees every read.
func (l *ledger) leftUncommitted(int, int32) {}

// unread is how many offsets a group has yet to read before the last acknowledged ones.
func (l *ledger) unread(group int) (events int64) {
	for i := range l.partitions {
		p := &l.partitions[i]
		p.mu.Lock()
		events += max(0, p.ackedEnd-p.next[group])
		p.mu.Unlock()
	}
	return events
}

func (l *ledger) audit() WrongAnswers {
	sentUnanswered, neverAcked := int64(len(l.unanswered)), int64(0)
	for i := range l.partitions {
		p := &l.partitions[i]
		neverAcked += max(0, p.ackedEnd-p.acks)
		for group, next := range p.next {
			if next < p.ackedEnd {
				l.wrongf(unfinished, "partition %d: group %d never received the acknowledged offsets %d to %d", i, group, next, p.ackedEnd-1)
			}
		}
		l.auditUnacknowledged(i)
	}
	if neverAcked > sentUnanswered+l.markers.Load() {
		l.wrongf(hole, "offsets are not dense: %d were never acknowledged, but only %d appends went unanswered", neverAcked, sentUnanswered)
	}
	return l.wrong
}

func (l *ledger) auditUnacknowledged(partition int) {
	for number, page := range l.partitions[partition].pages {
		for i, entry := range page {
			if entry == 0 || entry&acknowledged != 0 {
				continue
			}
			if !l.unanswered[entry] {
				l.wrongf(unsent, "partition %d: offset %d was read, but is neither an acknowledged append nor a failed one",
					partition, number*pageOffsets+int64(i))
			}
			delete(l.unanswered, entry)
		}
	}
}
