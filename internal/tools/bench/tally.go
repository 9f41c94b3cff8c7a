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

const (
	// blockOffsets is how many offsets share one sum.
	blockOffsets = 1 << 14
	// maxRecentEvents bounds a share's excerpts. At Kestrel's size they reach back about 40 s.
	maxRecentEvents = 1 << 19
)

// A tally is the checker of a run that is one share of many. An event's ack and its reads are then
// on different machines, and a ledger of 360 million is too much to bring together. So each
// event becomes a term that depends on its offset and all its bytes, and terms are summed by block.
// Over all shares, each group's sum must be that of the acks: see [auditTallies].
//
// An append that failed may be in the log, and has no ack to put its term in the sum. Nearly all fail as a
// run ends. So a share also keeps excerpts of what it read last, among which the merge can find them.
// The others come out of the shares' sketches.
type tally struct {
	verdicts
	partitions []partitionTally
	// liveGroups take the partitions in turn to keep excerpts of, since all read the same.
	liveGroups int
	// sketch has all acks, less the reads of the groups that keep excerpts.
	sketch sketch

	recentMu     sync.Mutex
	recent       []excerpt // the oldest first
	recentEvents int
}

// An excerpt is the events that were read from some offset on.
type excerpt struct {
	Partition int32
	From      int64
	Events    []fingerprint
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
	Acks     map[int64]*ackSum
	Reads    map[int][]stretch
	Excerpts []excerpt
}

func term(offset int64, event fingerprint) uint32 {
	high, low := bits.Mul64(uint64(event)^0xa0761d6478bd642f, uint64(offset)^0xe7037ed1a0b428db)
	return uint32(high ^ low>>32)
}

func newTally(partitions int32, producers, liveGroups int) *tally {
	t := &tally{liveGroups: max(1, liveGroups), sketch: newSketch(), verdicts: newVerdicts(producers), partitions: make([]partitionTally, partitions)}
	for i := range t.partitions {
		p := &t.partitions[i]
		p.acks, p.reads, p.next, p.terms = map[int64]*ackSum{}, map[int][]stretch{}, map[int]int64{}, map[int][]uint32{}
	}
	return t
}

func (t *tally) ack(r *kgo.Record, event fingerprint, due, now time.Duration) (gap time.Duration) {
	t.sketch.add(placeOf(r.Partition, r.Offset, event), putIn)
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
	if int(records[0].Partition)%t.liveGroups == group {
		t.keepExcerpts(records, events)
		for i, r := range records {
			t.sketch.add(placeOf(r.Partition, r.Offset, events[i]), takeOut)
		}
	}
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

func (t *tally) keepExcerpts(records []*kgo.Record, events []fingerprint) {
	t.recentMu.Lock()
	defer t.recentMu.Unlock()
	for from, to := 0, 1; to <= len(records); to++ {
		if to == len(records) || records[to].Offset != records[to-1].Offset+1 {
			t.recent = append(t.recent, excerpt{records[from].Partition, records[from].Offset, slices.Clone(events[from:to])})
			from = to
		}
	}
	for t.recentEvents += len(records); t.recentEvents > maxRecentEvents; t.recent = t.recent[1:] {
		t.recentEvents -= len(t.recent[0].Events)
	}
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
		all = append(all, history{Acks: t.partitions[i].acks, Reads: t.partitions[i].reads})
	}
	for _, e := range t.recent {
		all[e.Partition].Excerpts = append(all[e.Partition].Excerpts, e)
	}
	return all
}

// findFailed adds an excerpt for each failed append that only the sketches have. It reports whether that is all
// of them, as far as the groups that keep excerpts have read.
func findFailed(v *verdicts, outcomes []outcome) (all bool) {
	joined, known := newSketch(), map[placed]bool{}
	for _, o := range outcomes {
		joined.join(o.Sketch)
		for _, h := range o.Histories {
			for _, e := range h.Excerpts {
				for i, event := range e.Events {
					if p := placeOf(e.Partition, e.From+int64(i), event); v.unanswered[event] && !known[p] {
						known[p] = true
						joined.add(p, putIn) // to leave room for the others
					}
				}
			}
		}
	}
	surplus, all := joined.empty()
	for _, p := range surplus {
		if v.unanswered[p.event] { // or it was read twice, or is a wrong answer that the sums will show
			h := &outcomes[0].Histories[p.partition()]
			h.Excerpts = append(h.Excerpts, excerpt{p.partition(), p.offset(), []fingerprint{p.event}})
		}
	}
	return all
}

// readTo is how far a group has read without a break.
func readTo(group int, shares []history) (end int64) {
	var stretches []stretch
	for _, h := range shares {
		stretches = append(stretches, h.Reads[group]...)
	}
	slices.SortFunc(stretches, func(a, b stretch) int { return cmp.Compare(a.From, b.From) })
	for _, s := range stretches {
		if s.From <= end {
			end = max(end, s.To)
		}
	}
	return end
}

// auditTallies checks one partition over all shares. In each block, what a group read must sum to the acks and to those
// failed appends that the excerpts show there, which below foundTo is all. If a block beyond that has more events, and is
// older than the excerpts, the groups can only be compared with each other: it is counted as unchecked.
// It returns how many events the groups read that were never acknowledged.
func auditTallies(v *verdicts, partition, groups int, shares []history, foundTo int64) (neverAcked int64) {
	acks := map[int64]ackSum{}
	for _, h := range shares {
		for block, sum := range h.Acks {
			acks[block] = ackSum{acks[block].Count + sum.Count, acks[block].Sum + sum.Sum, max(acks[block].End, sum.End)}
		}
	}
	known := joinExcerpts(v, shares)
	unchecked := map[int64]ackSum{} // what the first group read there
	for group := range groups {
		var stretches []stretch
		for _, h := range shares {
			stretches = append(stretches, h.Reads[group]...)
		}
		reads, skips := joinStretches(v, partition, group, stretches)
		var extra, end int64
		for block, read := range reads {
			extra, end = extra+max(0, read.Count-acks[block].Count), max(end, read.End)
		}
		neverAcked = max(neverAcked, extra)
		blocks := slices.Concat(slices.Collect(maps.Keys(acks)), slices.Collect(maps.Keys(reads)))
		slices.Sort(blocks)
		for _, block := range slices.Compact(blocks) {
			acked, read, from := acks[block], reads[block], block*blockOffsets
			// A group that stopped short or skipped has no sum to compare with the acks', but the excerpts may have its events.
			if whole := end >= acked.End && skippedIn(block, skips) == 0; !whole && known.contradict(block, stretches) {
				v.wrongf(mismatch, "partition %d: from offset %d on, group %d read other events than another reader", partition, from, group)
			}
			if end < acked.End {
				v.wrongf(unfinished, "partition %d: group %d stopped at offset %d, and never received the acknowledged offset %d", partition, group, end, acked.End-1)
				break
			}
			want, wrong := known.addFailed(acked, block, read.End), false
			if _, complete := known.sum(from, read.End); read.Count > want.Count && !complete && read.End > foundTo {
				first, compared := unchecked[block]
				if !compared {
					unchecked[block] = read
				}
				wrong = first.Count == read.Count && first.End == read.End && first.Sum != read.Sum
			} else if left := skippedIn(block, skips); left > 0 {
				// What a skip left out has been reported with the skip. Any further shortfall has not.
				wrong = read.Count+left < acked.Count || read.Count == want.Count && read.Sum != want.Sum && want == acked
			} else {
				wrong = read.Count != want.Count || read.Sum != want.Sum
			}
			if wrong {
				v.wrongf(mismatch, "partition %d: the %d events that group %d read from offset %d on are not the %d acknowledged there and %d that failed",
					partition, read.Count, group, from, acked.Count, want.Count-acked.Count)
			}
		}
	}
	v.add(WrongAnswers{UncheckedBlocks: int64(len(unchecked))})
	return neverAcked
}

// excerpts are all shares' of one partition.
type excerpts struct {
	events map[int64]fingerprint // by offset
	failed map[int64][]int64     // by block: the offsets that hold failed appends
}

// joinExcerpts strikes the failed appends that it finds from those unanswered, since each may be stored only once.
func joinExcerpts(v *verdicts, shares []history) excerpts {
	all := excerpts{map[int64]fingerprint{}, map[int64][]int64{}}
	for _, h := range shares {
		for _, e := range h.Excerpts {
			for i, event := range e.Events {
				offset := e.From + int64(i)
				if all.events[offset] != 0 {
					continue
				}
				if all.events[offset] = event; v.unanswered[event] {
					delete(v.unanswered, event)
					all.failed[offset/blockOffsets] = append(all.failed[offset/blockOffsets], offset)
				}
			}
		}
	}
	return all
}

// addFailed adds the failed appends that a block holds below some offset.
func (e excerpts) addFailed(sum ackSum, block, end int64) ackSum {
	for _, offset := range e.failed[block] {
		if offset < end {
			sum.Count, sum.Sum = sum.Count+1, sum.Sum+term(offset, e.events[offset])
		}
	}
	return sum
}

func (e excerpts) sum(from, to int64) (sum uint32, complete bool) {
	for offset := from; offset < to; offset++ {
		event := e.events[offset]
		if event == 0 {
			return 0, false
		}
		sum += term(offset, event)
	}
	return sum, true
}

func (e excerpts) contradict(block int64, stretches []stretch) bool {
	return slices.ContainsFunc(stretches, func(s stretch) bool {
		if s.From/blockOffsets != block {
			return false
		}
		sum, complete := e.sum(s.From, s.To)
		return complete && sum != s.Sum
	})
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
			v.wrongf(skipped, "partition %d: group %d skipped from offset %d to %d (lost, or expired before it was read)",
				partition, group, last.To, s.From)
			skips = append(skips, stretch{From: last.To, To: s.From})
			repeated = 0
		case repeated > 0 && int64(len(last.Terms)) != last.To-last.From:
			v.wrongf(wentBack, "partition %d: group %d went back from offset %d, which it had committed, to %d", partition, group, last.To, s.From)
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
