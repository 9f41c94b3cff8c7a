package api

import (
	"context"

	"driftlog/internal/batch"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/log/lane"
)

// A read stops where its data stops being at hand: at a pack that is still loading, or where the packs end. So a reader that
// is a little behind on many partitions gets each in two or three scraps. Some clients commit after every one.
// Their fetches are topped up: the reads go on from where they stopped. See journal/suites-under-crews.md.

const (
	// maxTopUpBytes bounds what a fetch holds while it waits.
	maxTopUpBytes = 4 << 20
	// minScraps is how many unfinished reads make it worth waiting.
	minScraps = 16
)

// topUp keeps to the fetch's own limits.
func (f *fetch) topUp() {
	c := f.call
	if !f.client.WantsTopUp() || len(f.reads) < len(f.partitions) {
		return
	}
	charged, deadline := c.Charged(), c.Arrived()+min(f.MaxWait, compat.MaxTopUpWait)
	defer c.LowerCharge(charged)
	for least := minScraps; f.server.now() < deadline; least = 1 {
		scraps, held := f.scraps()
		room := min(f.MaxBytes, maxTopUpBytes) - held
		if len(scraps) < least || room <= 0 || !c.RaiseCharge(charged+held+len(scraps)*fetchPartitionBytes) {
			return
		}
		changed, gained, ok := f.readOn(scraps, room)
		if !ok || !gained && !f.await(context.Background(), changed, deadline-f.server.now()) {
			return
		}
	}
}

// scraps are the reads that stopped short of their partitions' ends. There are none if any has failed, or is
// so large that its reader is better served at once. held is the bytes of all reads.
func (f *fetch) scraps() (scraps []*lane.Read, held int) {
	for i := range f.reads {
		r := &f.reads[i]
		if r.Err != nil || r.Bytes > r.MaxBytes/2 {
			return nil, 0
		}
		if held += r.Bytes; compat.NextOffset(r) < r.Limit() && len(r.Aborts) == 0 { // lists of two moments need not agree
			scraps = append(scraps, r)
		}
	}
	return scraps, held
}

// readOn adds what follows each read. It reports whether it did add, and whether trying again may add more.
func (f *fetch) readOn(scraps []*lane.Read, room int) (changed <-chan struct{}, gained, ok bool) {
	sequels := make([]lane.Read, len(scraps))
	for i, r := range scraps {
		sequels[i] = lane.Read{Partition: r.Partition, LeaderEpoch: r.LeaderEpoch, Offset: compat.NextOffset(r), MaxBytes: r.MaxBytes - r.Bytes, Consumer: r.Consumer, Committed: r.Committed}
	}
	ctx, cancel := f.call.conn.storeContext()
	defer cancel()
	changed = f.server.backend.Reader.Read(ctx, sequels, room).Changed
	for i, r := range scraps {
		sequel := &sequels[i]
		if room -= sequel.Bytes; sequel.Err != nil || sequel.Bytes > sequel.MaxBytes || room < 0 {
			return nil, gained, false // the next fetch will meet that
		}
		if r.Bytes > 0 && sequel.Bytes > 0 && batch.First(sequel.Batches[0]).BaseOffset() < sequel.Offset {
			continue // a pass has stopped inside that batch, and no reply has an offset twice
		}
		if sequel.Bytes > 0 {
			stable := max(r.Stable(), sequel.Stable())
			r.Batches, r.Bytes, r.End = append(r.Batches, sequel.Batches...), r.Bytes+sequel.Bytes, max(r.End, sequel.End)
			r.Unstable, r.Aborts, gained = r.End-stable, sequel.Aborts, true
		}
		ok = ok || sequel.Bytes > 0 || sequel.Loading
	}
	return changed, gained, ok
}
