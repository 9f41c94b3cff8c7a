package recovery

import (
	"errors"
	"sync"
	"testing"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/fold"
	"driftlog/internal/store/driver"
)

// compactedPastALoss has a checkpoint and packs, and no segment. One partition has a base, and a transaction's batch after
// that. The other has lost an event from before the base was made, so the base may hold the rest of its transaction.
func compactedPastALoss(t *testing.T) *driver.Memory {
	ctx, other, wider := t.Context(), format.Partition{Topic: 1, Index: 1}, create
	wider.Lanes, wider.Overrides = []format.LaneID{0, 0}, map[string]string{"cleanup.policy": "compact"}
	bucket, state := bucketWith(t, wider), fold.NewState(0)
	client := driver.NewDriver(bucket, driver.DriverOptions{})
	packer := archive.NewPacker(archive.Index{Client: client, Cache: archive.NewIndexCache(0)}, 0, 0)
	must(t, errors.Join(state.Open(format.Open{Owner: 7}), put(ctx, client, format.OpenKey(0, 0), format.Open{Owner: 7}.Encode())))
	commit := func(s format.Segment) {
		s.At, s.Committed = state.Next, state.Next.Slot
		must(t, state.Apply(&s))
	}
	appendTo := func(p format.Partition, b batch.Batch, packed bool) {
		b.Place(state.Partition(p).End, 0)
		commit(format.Segment{Runs: []format.Run{{Partition: p, Base: b.BaseOffset(), Count: 1, MaxTimestamp: b.MaxTimestamp(), Bytes: int32(len(b))}}})
		if packed {
			notices, err := packer.Pack(ctx, state.History(), []archive.Run{{Partition: p, Batches: b}}, func(format.Partition) archive.Retention { return archive.Retention{} }, 1<<20)
			must(t, err)
			commit(format.Segment{Upkeep: format.Upkeep{Packs: notices}})
		}
	}
	placement := format.Placement{CatalogSlots: 2, Partitions: []format.Partition{payments, other}, Version: 2}
	for shard := range format.Shard(format.Shards) {
		placement.Shards = append(placement.Shards, shard)
	}
	commit(format.Segment{Placement: placement})

	appendTo(other, batchtest.Of([]byte("debit")), false)
	appendTo(payments, batchtest.Of([]byte("credit")), true)
	base := format.Base{Version: 1, End: 1, Refs: state.History().Root(payments).Refs}
	commit(format.Segment{Upkeep: format.Upkeep{Bases: []format.BaseNotice{{Partition: payments, Base: base}}}})
	const transactional = 0x10
	later := batchtest.Draft(batchtest.Events([]byte("fee"))...)
	later.Attributes, later.ProducerID, later.ProducerEpoch, later.FirstSequence = transactional, 9, 0, 0
	appendTo(payments, batchtest.Seal(later), true)
	_, err := fold.WriteCheckpoint(ctx, client, format.DefaultBounds, new(sync.Mutex), state)
	must(t, err)
	return bucket
}

func TestABaseThatMayHoldHalfOfATransactionIsKeptOnlyOnTheOperatorsWord(t *testing.T) {
	bucket := compactedPastALoss(t)
	if _, err := Examine(t.Context(), bucket, Options{MaxLag: DefaultMaxLag}); !errors.Is(err, ErrUnproven) {
		t.Errorf("got %v", err)
	}
	plan, err := Examine(t.Context(), bucket, Options{MaxLag: DefaultMaxLag, KeepUnproven: true})
	must(t, err)
	must(t, plan.Apply(t.Context()))
	if r := plan.Report; !r.Unproven || r.Partitions[0].End != 2 || r.Partitions[1].End != 0 || r.Partitions[1].KnownEnd != 1 {
		t.Errorf("the report is %+v", r)
	}
}
