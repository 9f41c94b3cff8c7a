package importer

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
)

// progressGroup keeps in the target how far each partition has been compared, so that a cutover compares only the rest.
const progressGroup = "driftlog-import"

// marks say which of a partition's comparisons still hold.
//
// One may cease to. If the copy falls behind for longer than a compacted source keeps its tombstones, the source may delete a key
// without a trace, and the target still has its value. The partition is then compared from its start, which shows that value as an orphan.
type marks struct {
	// caughtUp is when the last copy that reached its goal began, in Unix milliseconds. lapsed says that it ended too long after the one before began.
	caughtUp atomic.Int64
	lapsed   atomic.Bool
	// reached is how far that copy got. A compacted partition is compared no further, since the next may yet lapse.
	reached atomic.Int64
	// settled is as far as it has been compared with no orphan left, and settledAsOf is caughtUp as of that comparison.
	settled, settledAsOf atomic.Int64
	// orphans are the values that only the target has, and that no later event has replaced so far. They are by their keys' hashes.
	orphans map[uint64]int64
}

func (p *partition) noteCaughtUp(t *topic, began, now time.Time) {
	if t.compacted && p.compared.Load() < p.copied.Load() && now.Sub(time.UnixMilli(p.caughtUp.Load())) > t.tombstonesLast {
		p.lapsed.Store(true)
	}
	p.caughtUp.Store(began.UnixMilli())
	p.reached.Store(p.copied.Load())
}

func (p *partition) nextComparison(t *topic, count *atomic.Int64) *comparison {
	to := p.copied.Load()
	if t.compacted {
		to = p.reached.Load()
	}
	asOf := p.caughtUp.Load() // these three are read in the opposite order to that in which they are set
	if p.lapsed.Swap(false) {
		p.compared.Store(0)
		p.orphans = nil
	}
	c := &comparison{partition: p, from: p.compared.Load(), to: to, sparse: t.compacted, cleanedTo: p.settled.Load()}
	c.advanced = func(offset int64, events int) {
		if p.compared.Store(offset); len(p.orphans) == 0 && offset >= p.settled.Load() {
			p.settled.Store(offset)
			p.settledAsOf.Store(asOf)
		}
		count.Add(int64(events))
	}
	return c
}

// checkOrphans is for when all that the source has has been compared.
func (im *importer) checkOrphans() error {
	_, partitions := im.list(false)
	for _, p := range partitions {
		if len(p.orphans) > 0 {
			return Mismatch{position{p.place, slices.Min(slices.Collect(maps.Values(p.orphans)))},
				"the source has deleted that event's key, and dropped the tombstone before it was copied"}
		}
	}
	return nil
}

// recall finds out how far earlier runs have got with some partitions.
func (im *importer) recall(ctx context.Context, partitions []*partition) error {
	if len(partitions) == 0 {
		return nil
	}
	ends, err := im.target.offsets(ctx, placesOf(partitions), latest, uncommitted)
	if err != nil {
		return err
	}
	starts, err := im.source.offsets(ctx, placesOf(partitions), earliest, uncommitted)
	if err != nil {
		return err
	}
	stored, err := im.target.commits(ctx, []string{progressGroup}, ends)
	for _, p := range partitions {
		p.first, p.start, p.trimTo = starts[p.place], starts[p.place], starts[p.place]
		mark := stored[progressGroup][p.place]
		asOf, _ := strconv.ParseInt(mark.Metadata, 10, 64) // with none, it was long ago
		if ends[p.place] == 0 {
			asOf = time.Now().UnixMilli()
		}
		p.copied.Store(ends[p.place])
		p.compared.Store(min(ends[p.place], mark.At))
		p.settled.Store(p.compared.Load())
		p.caughtUp.Store(asOf)
		p.settledAsOf.Store(asOf)
	}
	return err
}

// remember stores the partitions' marks. Any goroutine may call it.
func (im *importer) remember(ctx context.Context, partitions []*partition) error {
	var stored kadm.Offsets
	for _, p := range partitions {
		stored.Add(kadm.Offset{Topic: p.topic, Partition: p.index, At: p.settled.Load(), LeaderEpoch: -1, Metadata: strconv.FormatInt(p.settledAsOf.Load(), 10)})
	}
	return im.insist(ctx, func() error { return im.commits.target.commit(ctx, progressGroup, stored) })
}

// forget deletes those marks, and their group unless another import uses it.
func (im *importer) forget(ctx context.Context, partitions []*partition) error {
	var places kadm.TopicsSet
	for _, p := range partitions {
		places.Add(p.topic, p.index)
	}
	admin := kadm.NewClient(im.target.Client)
	return im.insist(ctx, func() error {
		stored, err := admin.FetchOffsets(ctx, progressGroup)
		if slices.ContainsFunc(stored.Sorted(), func(o kadm.OffsetResponse) bool { return !places.Lookup(o.Topic, o.Partition) }) {
			var deleted kadm.DeleteOffsetsResponses
			deleted, err = admin.DeleteOffsets(ctx, progressGroup, places)
			err = cmp.Or(err, deleted.Error())
		} else if err == nil {
			_, err = admin.DeleteGroup(ctx, progressGroup)
		}
		if errors.Is(err, kerr.GroupIDNotFound) {
			return nil
		}
		return im.target.groupFailure(progressGroup, err)
	})
}
