package bench

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// blockOffsets is how many offsets share one sum.
const blockOffsets = 1 << 14

// A tally is the checker of a run that is one share of many. An event's ack and its reads are then
// on different machines, and a ledger of 360 million is too much to bring together. So each
// event becomes a term that depends on its offset and all its bytes, and terms are summed by block.
// Over all shares, each group's sum must be that of the acks: see [auditTallies].
type tally struct {
	verdicts
	partitions []partitionTally
}

type partitionTally struct {
	mu      sync.Mutex
	acks    map[int64]*ackSum // by block
	lastAck time.Duration
	reads   map[int][]stretch // by group
	next    map[int]int64     // by group: above all that it has read here
	terms   map[int][]uint32  // by group: those of its last stretch
	order   order
}

// An ackSum is the acks that a share had for one block.
type ackSum struct {
	Count int64
	Sum   uint32
	End   int64 // above every offset that is counted
}

// A stretch is a run of offsets in one block, which a group read without a break.
type stretch struct {
	From, To int64
	Sum      uint32
	// Terms are written out only if another stretch may repeat the end of this one.
	Terms []uint32
}

// A history is all that a share saw of one partition.
type history struct {
	Acks  map[int64]*ackSum
	Reads map[int][]stretch
}

func term(offset int64, event fingerprint) uint32 {
	high, low := bits.Mul64(uint64(event)^0xa0761d6478bd642f, uint64(offset)^0xe7037ed1a0b428db)
	return uint32(high ^ low>>32)
}

func newTally(partitions int32, producers int) *tally {
	t := &tally{verdicts: newVerdicts(producers), partitions: make([]partitionTally, partitions)}
	for i := range t.partitions {
		p := &t.partitions[i]
		p.acks, p.reads, p.next, p.terms = map[int64]*ackSum{}, map[int][]stretch{}, map[int]int64{}, map[int][]uint32{}
	}
	return t
}

func (t *tally) ack(r *kgo.Record, event fingerprint, due, now time.Duration) (gap time.Duration) {
	p := &t.partitions[r.Partition]
	p.mu.Lock()
	defer p.mu.Unlock()
	sum := p.acks[r.Offset/blockOffsets]
	if sum == nil {
		sum = &ackSum{}
		p.acks[r.Offset/blockOffsets] = sum
	}
	sum.Count, sum.Sum, sum.End = sum.Count+1, sum.Sum+term(r.Offset, event), max(sum.End, r.Offset+1)
	gap, p.lastAck = now-max(due, p.lastAck), max(p.lastAck, now)
	return gap
}

func (t *tally) read(group int, records []*kgo.Record, events []fingerprint) (repeats int) {
	p := &t.partitions[records[0].Partition]
	p.mu.Lock()
	defer p.mu.Unlock()
	stretches, next, terms := p.reads[group], p.next[group], p.terms[group]
	for i, r := range records {
		if len(stretches) == 0 || stretches[len(stretches)-1].To != r.Offset || r.Offset%blockOffsets == 0 {
			stretches, terms = append(stretches, stretch{From: r.Offset}), terms[:0]
		}
		s, newest := &stretches[len(stretches)-1], term(r.Offset, events[i])
		s.To, s.Sum, terms = r.Offset+1, s.Sum+newest, append(terms, newest)
		if r.Offset < next {
			repeats++
		}
		next = max(next, r.Offset+1)
		p.order.check(&t.verdicts, r)
	}
	p.reads[group], p.next[group], p.terms[group] = stretches, next, terms
	return repeats
}

func (t *tally) leftUncommitted(group int, partition int32) {
	p := &t.partitions[partition]
	p.mu.Lock()
	defer p.mu.Unlock()
	if stretches := p.reads[group]; len(stretches) > 0 {
		stretches[len(stretches)-1].Terms = slices.Clone(p.terms[group])
	}
}

func (t *tally) histories() (all []history) {
	for i := range t.partitions {
		all = append(all, history{t.partitions[i].acks, t.partitions[i].reads})
	}
	return all
}

// auditTallies checks one partition over all shares. An append that failed may be in the log, and
// its block's sums then cannot agree: it returns how many such events the groups read.
func auditTallies(v *verdicts, partition, groups int, shares []history) (neverAcked int64) {
	acks := map[int64]ackSum{}
	for _, h := range shares {
		for block, sum := range h.Acks {
			acks[block] = ackSum{acks[block].Count + sum.Count, acks[block].Sum + sum.Sum, max(acks[block].End, sum.End)}
		}
	}
	for group := range groups {
		var stretches []stretch
		for _, h := range shares {
			stretches = append(stretches, h.Reads[group]...)
		}
		reads, skips := joinStretches(v, partition, group, stretches)
		var extra, end int64
		for _, read := range reads {
			end = max(end, read.End)
		}
		for _, block := range slices.Sorted(maps.Keys(acks)) {
			acked, read := acks[block], reads[block]
			if end < acked.End { // and so nothing can be said of this block's sums
				v.wrongf("partition %d: group %d stopped at offset %d, and never received the acknowledged offset %d", partition, group, end, acked.End-1)
				break
			}
			// What a skip left out has been reported with the skip. Any further shortfall has not.
			if read.Count+skippedIn(block, skips) < acked.Count || read.Count == acked.Count && read.Sum != acked.Sum {
				v.wrongf("partition %d: the %d events that group %d read from offset %d on are not the %d acknowledged there",
					partition, read.Count, group, block*blockOffsets, acked.Count)
			}
		}
		for block, read := range reads {
			extra += max(0, read.Count-acks[block].Count)
		}
		neverAcked = max(neverAcked, extra)
	}
	return neverAcked
}

// joinStretches sums what a group read by block, counting each offset once, and lists what it skipped.
func joinStretches(v *verdicts, partition, group int, stretches []stretch) (sums map[int64]ackSum, skips []stretch) {
	slices.SortFunc(stretches, func(a, b stretch) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(b.To, a.To)) })
	sums = map[int64]ackSum{}
	var last stretch
	for _, s := range stretches {
		repeated := last.To - s.From
		switch {
		case s.To <= last.To:
			continue
		case repeated < 0:
			v.wrongf("partition %d: group %d skipped from offset %d to %d (lost, or expired before it was read)",
				partition, group, last.To, s.From)
			skips = append(skips, stretch{From: last.To, To: s.From})
			repeated = 0
		case repeated > 0 && int64(len(last.Terms)) != last.To-last.From:
			v.wrongf("partition %d: group %d went back from offset %d, which it had committed, to %d", partition, group, last.To, s.From)
			repeated = 0
		}
		sum := sums[s.From/blockOffsets]
		sum.Count, sum.Sum, sum.End = sum.Count+s.To-s.From-repeated, sum.Sum+s.Sum, s.To
		for _, term := range last.Terms[int64(len(last.Terms))-repeated:] {
			sum.Sum -= term
		}
		sums[s.From/blockOffsets], last = sum, s
	}
	return sums, skips
}

// skippedIn is how many of a block's offsets lie in the skips.
func skippedIn(block int64, skips []stretch) (offsets int64) {
	for _, skip := range skips {
		offsets += max(0, min(skip.To, (block+1)*blockOffsets)-max(skip.From, block*blockOffsets))
	}
	return offsets
}
