package sim

import (
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/part"
)

// This file is a producer that begins its next transaction while the last one's markers are not committed, as an earlier
// build's answer to EndTxn lets it. It does so just when a new owner may have inherited a part without its marker.

const hastePatience = 3 * time.Second

// noteCommit sees when a commit is first told to a partition, which shows that it has been recorded.
// A part that never landed may have had the same first offset, under an earlier owner, and its transaction's commit shows nothing.
func (w *world) noteCommit(m part.Message) {
	if m.Part.IsGroup() {
		return
	}
	ts, start := w.transactions, partStart{m.Part.Partition, m.Producer.ID, m.Part.First}
	ts.lastOpened[start] = max(ts.lastOpened[start], int64(m.Part.Opened))
	if m.Kind != part.Commit || int64(m.Part.Opened) < ts.lastOpened[start] {
		return
	}
	if open := ts.openPart(m.Part.Partition, m.Producer.ID); open != nil && open.first == m.Part.First {
		if x := open.writes[0].txn; x.toldAt == 0 {
			x.toldAt = w.now
		}
	}
}

type partStart struct {
	partition       format.Partition
	producer, first int64
}

// changedHands reports whether a place's owner has come since a commit was recorded.
func (x *txn) changedHands(place part.Place) bool {
	has := holding(place.Partition)
	if place.Group != "" {
		has = hosting(format.ShardOf(place.Group))
	}
	return x.worker.claimant(func(t *ownership) bool { return t.ownedFrom > x.toldAt && has(t) }, false) != nil
}

// repeatsEnd says whether to send a transaction's EndTxn. A worker goes on without an answer only after its first, since a copy could end its next transaction.
func (k *worker) repeatsEnd(x *txn) func() bool {
	const asksBeforeTheFirst = 2
	asks := 0
	return func() bool {
		asks++
		if asks != asksBeforeTheFirst+1 || x.toldAt == 0 || !k.faulty || !k.transactions.mix.restless {
			return true
		}
		inherited := func(b *write) bool { return x.changedHands(part.Place{Partition: b.partition}) }
		for until := k.now + hastePatience; k.now < until && x.ends == 0; k.wait(20 * ms) {
			if x.outrun = x.changedHands(part.Place{Group: k.job.name}) || slices.ContainsFunc(x.writes, inherited); x.outrun {
				break
			}
		}
		return !x.outrun
	}
}

// caughtUp is for an Add that an owner has taken. Only a live one shows that the last transaction's markers are committed. Until then the worker
// writes only to places that have changed hands: an earlier build answered EndTxn only once the others' owners had heard of the commit.
func (k *worker) caughtUp(x *txn, at *ownership) bool {
	if k.outran != nil && x.number > k.outran.number && at != nil && !at.superseded() {
		k.outran = nil
	}
	return k.outran == nil
}
