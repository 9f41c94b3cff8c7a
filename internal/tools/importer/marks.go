package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
)

// progressGroup keeps in the target how far each partition has been compared, so that a cutover compares only the rest.
const progressGroup = "driftlog-import"

// marks say which of a partition's comparisons still hold.
//
// One may cease to. While the copy is behind, the source may delete a key and drop the tombstone, and the target still has the value.
// All that is left of that is an offset which was compacted away before it was copied. A comparison that meets one has *lapsed*:
// the partition is compared from its start, which shows that value as an orphan.
type marks struct {
	// reached is how far the last copy that reached its goal got. A compacted partition is compared no further, or each step would lapse.
	reached atomic.Int64
	// orphans are the values that only the target has, and that no later event has replaced so far. They are by their keys' hashes.
	orphans map[uint64]int64

	mu     sync.Mutex
	lapsed bool
	// settled is as far as it has been compared with no orphan left. vouched says that another run may go on from there.
	settled int64
	vouched bool
	// epochs has how far each of the source's leader epochs has been compared. Those in doubted have caused a lapse.
	epochs  map[int32]int64
	doubted []int32
}

func (p *partition) lapse() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lapsed, p.vouched = true, false
}

func (p *partition) hasLapsed() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.lapsed
}

func (p *partition) nextComparison(t *topic, count *atomic.Int64) *comparison {
	p.mu.Lock()
	defer p.mu.Unlock()
	to := p.copied.Load()
	if t.compacted || p.lapsed {
		to = p.reached.Load()
	}
	if p.lapsed && to >= p.compared.Load() {
		p.compared.Store(0)
		p.lapsed, p.orphans = false, nil
	}
	c := &comparison{partition: p, from: p.compared.Load(), to: to, sparse: t.compacted, cleanedTo: p.settled}
	c.resumes = c.from > 0
	c.advanced = func(offset int64, events int) {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.compared.Store(offset); len(p.orphans) == 0 && offset >= p.settled && !p.lapsed {
			p.settled, p.vouched = offset, true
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

// markFormat is of a mark's metadata, which has the newest epoch that it rests on. A mark without one vouches for nothing.
const markFormat = "epoch %d to %d"

// recall finds out how far earlier runs have got with some partitions.
func (im *importer) recall(ctx context.Context, partitions []*partition, finished func(topic string) bool) error {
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
	if err != nil {
		return err
	}
	for _, p := range partitions {
		p.first, p.start, p.trimTo = starts[p.place], starts[p.place], starts[p.place]
		mark, read := stored[progressGroup][p.place], epochEnd{}
		p.copied.Store(ends[p.place])
		p.settled = min(ends[p.place], mark.At)
		if _, err := fmt.Sscanf(mark.Metadata, markFormat, &read.epoch, &read.end); err == nil && !finished(p.topic) && max(mark.At, read.end) <= ends[p.place] {
			p.noteEpoch(read)
		}
	}
	holding, err := im.source.checkEpochs(ctx, partitions)
	for _, p := range partitions {
		if _, holds := holding[p.place]; holds && !p.lapsed {
			p.compared.Store(p.settled)
			p.vouched = true
		}
	}
	return err
}

// remember stores the partitions' marks, once the source has confirmed their epochs. Any goroutine may call it.
func (im *importer) remember(ctx context.Context, partitions []*partition) error {
	return im.insist(ctx, func() error {
		mark := func(p *partition) (settled int64, vouched bool) {
			p.mu.Lock()
			defer p.mu.Unlock()
			return p.settled, p.vouched
		}
		vouchedTo := map[place]int64{} // which is read first, so that the epochs cover it
		for _, p := range partitions {
			if settled, vouched := mark(p); vouched {
				vouchedTo[p.place] = settled
			}
		}
		holding, err := im.commits.source.checkEpochs(ctx, partitions)
		if err != nil {
			return err
		}
		var stored kadm.Offsets
		for _, p := range partitions {
			settled, vouched := mark(p)
			stands := kadm.Offset{Topic: p.topic, Partition: p.index, At: settled, LeaderEpoch: -1}
			if read, holds := holding[p.place]; holds && vouched && vouchedTo[p.place] > 0 {
				stands.At, stands.Metadata = min(settled, vouchedTo[p.place]), fmt.Sprintf(markFormat, read.epoch, read.end)
			}
			stored.Add(stands)
		}
		return im.commits.target.commit(ctx, progressGroup, stored)
	})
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
