package check

import (
	"maps"
	"slices"

	"driftlog/test/chaos/history"
)

// checkPositions holds each answer of OffsetFetch to the transactions that carried offsets.
func (f *features) checkPositions() {
	offers := map[groupKey][]history.Entry{}
	for _, t := range f.begun {
		for _, offer := range t.offers {
			if key := (groupKey{offer.Group, offer.Partition}); t.committed() {
				offers[key] = append(offers[key], offer)
			}
		}
	}
	for _, e := range f.positions {
		offered, least := e.Offset == noCommit, int64(noCommit)
		for _, offer := range offers[groupKey{e.Group, e.Partition}] {
			t := f.transactions[offer.ID]
			offered = offered || offer.Offset == e.Offset && t.committing.At < e.At
			if known := t.end.Outcome == history.WasCommitted && t.end.At < e.Asked; !e.Uncommitted && (known || e.Final) {
				least = max(least, offer.Offset)
			}
		}
		if !offered {
			f.broken(CommittedOffsets, e.At, "group %s is at %d in partition %d, which no transaction had committed", e.Group, e.Offset, e.Partition)
		} else {
			f.expect(CommittedOffsets, e.Offset >= least, e.At, "group %s is at %d in partition %d, and a transaction had committed %d", e.Group, e.Offset, e.Partition, least)
		}
	}
}

// checkBank takes only what the audit read, and where it found the groups.
func (f *features) checkBank() {
	positions, end := map[groupKey]int64{}, f.report.Duration
	for _, e := range f.positions {
		if e.Final {
			positions[groupKey{e.Group, e.Partition}] = e.Offset
		}
	}
	if len(positions) == 0 {
		return
	}
	type receipt struct {
		group   string
		posting history.EventID
	}
	receipts := map[receipt][]*write{}
	for _, w := range f.written {
		if w.final && w.Topic == history.Receipts {
			receipts[receipt{w.Group, w.Source}] = append(receipts[receipt{w.Group, w.Source}], w)
		}
	}
	// The total is the tellers' balances, and the postings that they have yet to take.
	var total int64
	due, balances := map[string]int64{}, map[string]int64{}
	for _, key := range slices.SortedFunc(maps.Keys(positions), compareGroupKeys) {
		for _, w := range f.logs[partitionKey{history.Postings, key.partition}] {
			taken, want := w.final && w.offset < positions[key], 0
			if taken {
				want = 1
			}
			got := receipts[receipt{key.group, w.Event}]
			f.expect(OffsetsWithEvents, len(got) == want, end, "group %s is at %d, and for %v has %d receipts: %v", key.group, positions[key], w, len(got), got)
			if key.group == history.Tellers && taken {
				due[w.Key] += w.Value
			} else if key.group == history.Tellers && w.final {
				total += w.Value
			}
		}
		for _, w := range f.logs[partitionKey{history.Balances, key.partition}] {
			if key.group == history.Tellers && w.final {
				balances[w.Key] = w.Value
				due[w.Key] += 0 // so that an account with no postings is judged too
			}
		}
	}
	for _, account := range slices.Sorted(maps.Keys(due)) {
		total += balances[account]
		f.expect(BankTotal, balances[account] == due[account], end, "%s has %d, and the postings that its teller has taken come to %d", account, balances[account], due[account])
	}
	f.expect(BankTotal, total == 0, end, "the balances and the postings that no teller has taken come to %d", total)
}

func compareGroupKeys(a, b groupKey) int {
	return compareKeys(partitionKey{a.group, a.partition}, partitionKey{b.group, b.partition})
}
