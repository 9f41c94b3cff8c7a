package lane

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"

	"driftlog/internal/archive"
	"driftlog/internal/format"
	"driftlog/internal/store"
)

// Topics is the catalog, as retention sees it.
type Topics interface {
	// Retention sets no limits for a topic that is not known.
	Retention(format.TopicID) archive.Retention
	// RefreshTopics returns once Retention knows every change made before the call.
	RefreshTopics(context.Context) error
}

// A Host is the owner that chores work for: a [Lane], or the simulator.
type Host struct {
	Index  archive.Index
	Topics Topics
	Bounds format.Bounds
	// State is the owner's, and is only read under Lock.
	State *State
	Lock  sync.Locker
	// Commit waits for [Owner.Keep].
	Commit func(context.Context, format.Upkeep) error
	// Freeze waits for [Owner.Freeze].
	Freeze func(context.Context, Cargo) error
	// Body returns a committed segment's body if it is in memory, and Loaded puts one there.
	Body   func(format.Position) []byte
	Loaded func(format.Position, []byte)
}

// Chores are an owner's background work, for one epoch. Each is a sequential procedure that may
// fail or stop for good at any step, and none has a clock: when to run them is up to the host.
// They are in three groups, which may run side by side, each doing one thing at a time:
//
//	Pack, Merge, Release  write packs
//	Checkpoint, Collect   retire segments
//	Expire, LetGo, Sweep  retire packs, and whatever crashes and zombies have left behind
//
// Rewrite is one of the last group, and takes a turn among the first when it comes to write.
//
// Whatever changes the lane is committed like an append, so a zombie's chores are fenced. Whatever
// is deleted is dead in a committed state, and so in every later one.
type Chores struct {
	host   Host
	client store.Client
	lane   format.LaneID
	epoch  format.Epoch
	packer *archive.Packer
	keeper archive.Keeper

	// readBack is how many inherited segments the next Pack may take.
	readBack int
	// unreadable are those that the last attempt found missing or damaged.
	unreadable []format.Position
	// checkpoints are the last two that this owner wrote, the older first.
	checkpoints []StoredCheckpoint
	// collected is in this epoch once all the earlier ones' segments are gone. Those before it are, too.
	collected format.Position
	// sweepStep is how many packs the next Sweep looks at.
	sweepStep int
	// sparse are the heads of the packs that the last Sweep left for Rewrite.
	sparse []*format.Pack
}

func NewChores(host Host) *Chores {
	host.Lock.Lock()
	lane, epoch := host.State.Lane, host.State.Next.Epoch
	host.Lock.Unlock()
	return &Chores{
		host: host, client: host.Index.Client, lane: lane, epoch: epoch, readBack: firstReadBack, sweepStep: firstSweepPacks,
		packer:    archive.NewPacker(host.Index, lane, epoch),
		keeper:    archive.Keeper{Index: host.Index, Lane: lane, Epoch: epoch},
		collected: format.Position{Epoch: format.NoEpoch},
	}
}

// A snapshot is what chores need of the committed state, at one instant.
type snapshot struct {
	partitions []format.PartitionState
	history    *archive.History
	departed   []format.Departure
	retentions map[format.TopicID]archive.Retention
}

func (c *Chores) inspect(f func(*State)) {
	c.host.Lock.Lock()
	defer c.host.Lock.Unlock()
	f(c.host.State)
}

func (c *Chores) snapshot() (s snapshot) {
	c.inspect(func(state *State) {
		s.history, s.departed = state.history.Snapshot(), state.Departures()
		for _, p := range state.order {
			s.partitions = append(s.partitions, state.partitions[p].PartitionState)
		}
	})
	s.retentions = map[format.TopicID]archive.Retention{}
	for _, p := range s.partitions {
		s.retentions[p.Partition.Topic] = c.host.Topics.Retention(p.Partition.Topic)
	}
	return s
}

func (s snapshot) retention(p format.Partition) archive.Retention { return s.retentions[p.Topic] }

// ownHistory leaves out the roots of departed partitions, which are not this lane's to change.
func (s snapshot) ownHistory() *archive.History {
	own := s.history.Snapshot()
	for _, p := range s.departed {
		own.Drop(p.Partition)
	}
	return own
}

// rewritable is the roots in which a pack's sections may be replaced. That replaces the pages above
// them too, and the lanes that a partition has left still read those that it had when it came here.
// A section that ends later than that is below none of them.
func (s snapshot) rewritable(pack *format.Pack) *archive.History {
	ends := map[format.Partition]int64{}
	for _, section := range pack.Sections {
		ends[section.Partition] = section.Refs[len(section.Refs)-1].End
	}
	own := s.ownHistory()
	for _, p := range s.partitions {
		if ends[p.Partition] <= p.AdoptedAt {
			own.Drop(p.Partition)
		}
	}
	return own
}

// An unpackedRun is a run and its partition.
type unpackedRun struct {
	partition format.Partition
	*format.StoredRun
}

// Pack moves the oldest runs, up to about maxBytes, into packs of about packBytes.
func (c *Chores) Pack(ctx context.Context, packBytes, maxBytes int64) (packs int, err error) {
	upkeep, err := c.writePacks(ctx, c.snapshot(), packBytes, maxBytes, c.readBack)
	if err != nil || len(upkeep.Packs) == 0 {
		return 0, err
	}
	c.readBack = min(2*c.readBack, math.MaxInt32)
	return len(upkeep.Packs), c.host.Commit(ctx, upkeep)
}

// writePacks stores the oldest runs of the snapshot's partitions, and returns the records to commit.
func (c *Chores) writePacks(ctx context.Context, s snapshot, packBytes, maxBytes int64, maxInherited int) (format.Upkeep, error) {
	bySegment := map[format.Position][]unpackedRun{}
	for _, p := range s.partitions {
		for i := range p.Runs {
			bySegment[p.Runs[i].Segment] = append(bySegment[p.Runs[i].Segment], unpackedRun{p.Partition, &p.Runs[i]})
		}
	}
	segments := slices.SortedFunc(maps.Keys(bySegment), format.Position.Compare)
	if len(segments) > maxInherited && segments[maxInherited].Epoch < c.epoch {
		segments = segments[:maxInherited]
	}
	for i := 0; i < len(segments); i++ {
		for _, run := range bySegment[segments[i]] {
			maxBytes -= int64(run.Bytes)
		}
		if maxBytes <= 0 {
			segments = segments[:i+1]
		}
	}
	bodies, setAside, err := c.bodies(ctx, segments)
	if err != nil || len(segments) == 0 {
		return format.Upkeep{}, err
	}
	var runs []archive.Run
	for i, at := range segments {
		for _, run := range bySegment[at] {
			runs = append(runs, archive.Run{Partition: run.partition, Batches: c.packable(run, bodies[i])})
		}
	}
	notices, err := c.packer.Pack(ctx, s.history, runs, s.retention, packBytes)
	return format.Upkeep{Packs: notices, SetAside: setAside}, err
}

// Merge joins small packs for as long as there are enough of them.
func (c *Chores) Merge(ctx context.Context) (deleted int, err error) {
	for {
		s := c.snapshot()
		notice, sources, err := c.packer.Merge(ctx, s.ownHistory(), s.retention)
		if err != nil || len(sources) == 0 {
			return deleted, err
		}
		buried, err := c.commitAndBury(ctx, format.Upkeep{Packs: []format.PackNotice{notice}}, sources)
		if deleted += buried; err != nil {
			return deleted, err
		}
	}
}

// Rewrite copies some of what is left of a sparse pack, and deletes the pack if that was all.
// It reports whether there is more to do.
func (c *Chores) Rewrite(ctx context.Context, inTurnToPack func(func())) (deleted int, more bool, err error) {
	if len(c.sparse) == 0 {
		return 0, false, nil
	}
	old, s := c.sparse[0], c.snapshot()
	rewritable := s.rewritable(old)
	runs, err := c.keeper.Salvage(ctx, s.history, old, func(p format.Partition) bool { return rewritable.Root(p) != nil })
	var notice format.PackNotice
	if err == nil && len(runs) > 0 {
		inTurnToPack(func() {
			if notice, err = c.packer.Rewrite(ctx, c.snapshot().rewritable(old), old, runs); err == nil && len(notice.Entries) > 0 {
				err = c.host.Commit(ctx, format.Upkeep{Packs: []format.PackNotice{notice}})
			}
		})
	}
	if err == nil && len(notice.Entries) > 0 {
		deleted, err = c.keeper.Bury(ctx, c.snapshot().history, []format.PackID{old.ID})
	}
	if err != nil || deleted > 0 || len(notice.Entries) == 0 {
		c.sparse = slices.Delete(c.sparse, 0, 1)
	}
	return deleted, len(c.sparse) > 0, err
}

// Expire applies retention, and deletes some of the packs that it and DeleteRecords have freed.
func (c *Chores) Expire(ctx context.Context) (deleted int, err error) {
	s := c.snapshot()
	logs := make([]archive.Log, len(s.partitions))
	for i, p := range s.partitions {
		logs[i] = archive.Log{Partition: p.Partition, Start: p.Start, UnpackedBytes: bytesOf(p.Runs), Retention: s.retention(p.Partition)}
	}
	now := c.client.Time()
	trims, freed, damage := c.keeper.Expire(ctx, s.history, logs, now)
	if len(trims) == 0 {
		return 0, damage
	}
	// Retention may have been raised through another node, and this one not have heard.
	if err := c.host.Topics.RefreshTopics(ctx); err != nil {
		return 0, err
	}
	if c.client.Time().Before(now) {
		return 0, nil // one answer with a wrong date must not expire a fortnight
	}
	for topic, retention := range s.retentions {
		if c.host.Topics.Retention(topic) != retention {
			return 0, nil
		}
	}
	deleted, err = c.commitAndBury(ctx, format.Upkeep{Trims: trims}, freed)
	return deleted, errors.Join(damage, err)
}

func (c *Chores) commitAndBury(ctx context.Context, upkeep format.Upkeep, suspects []format.PackID) (deleted int, err error) {
	if err := c.host.Commit(ctx, upkeep); err != nil {
		return 0, err
	}
	return c.keeper.Bury(ctx, c.snapshot().history, suspects)
}
