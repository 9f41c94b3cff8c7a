package sim

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store/driver"
	"driftlog/internal/tools/verify"
)

// Simulated nodes tell each other nothing of their lanes' progress, which is the worst that lost notices can do.
func TestVerifyNamesEachPartOfACommitWhoseMarkerIsNotInTheCopy(t *testing.T) {
	const runs, copies = 4, 8
	var named atomic.Int64
	eachSeed(t, runs, func(seed uint64) error {
		w := drawTransactions(seed, nil)
		w.copies = &replication{}
		_, err := w.run(seed, func() {
			w.startNodes()
			w.startClients()
			w.startJobs()
			w.startFaults()
			w.runFor(w.scenario.faultyFor)
			told := slices.DeleteFunc(slices.Clone(w.transactions.txns), func(x *txn) bool { return x.toldAt == 0 })
			for some := range slices.Chunk(told, len(told)/copies+1) {
				named.Add(int64(w.judgeUnconfirmed(some[0])))
			}
		})
		return err
	})
	if named.Load() == 0 && !t.Failed() {
		t.Error("no copy lacked a marker")
	}
}

// judgeUnconfirmed takes a copy from just after a transaction's commit was recorded, and counts its batches that have no marker there.
func (w *world) judgeUnconfirmed(x *txn) (unmarked int) {
	report, err := verify.Run(background, unpaced{driver.NewDriver(w.copyAt(x.toldAt), driver.DriverOptions{})}, func(verify.Progress) {})
	if err != nil {
		w.failf("verify fails: %v", err)
	}
	for _, b := range x.writes {
		topic := w.truth.catalog.Kept(b.partition.Topic)
		if b.part == nil || topic == nil || b.part.fate != undecided && w.truth.log(b.partition).from(b.part.marker)[0].at <= x.toldAt {
			continue
		}
		want := verify.UnconfirmedPart{Producer: b.part.producer, Place: fmt.Sprintf("partition %d of %q", b.partition.Index, topic.Label())}
		if unmarked++; !slices.Contains(report.UnconfirmedParts, want) {
			w.failf("%v has no marker at %v, and verify names only %v", b, x.toldAt, report.UnconfirmedParts)
		}
	}
	return unmarked
}

// copyAt has every object that had been put by then.
func (w *world) copyAt(at time.Duration) *driver.Memory {
	bucket := driver.NewMemory()
	for _, change := range append([]objectChange{{key: format.ClusterKey, data: format.Cluster{}.Encode()}}, w.copies.changes...) {
		if change.at <= at && change.data != nil {
			_ = bucket.Put(background, change.key, [][]byte{change.data}) // memory does not fail
		}
	}
	return bucket
}
