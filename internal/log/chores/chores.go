package chores

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/fold"
	"driftlog/internal/store"
)

// Topics is the catalog, as retention sees it.
type Topics interface {
	// Retention sets no limits for a topic that is not known.
	Retention(format.TopicID) archive.Retention
	// RefreshTopics returns once Retention knows every change made before the call.
	RefreshTopics(context.Context) error
	TopicDeleted(format.TopicID) bool
}

// A Host is the owner that chores work for: a laneio.Lane, or the simulator.
type Host struct {
	Index  archive.Index
	Topics Topics
	Bounds format.Bounds
	// State is the owner's, and is only read under Lock.
	State *fold.State
	Lock  sync.Locker
	// Commit waits for [lane.Owner.Keep].
	Commit func(context.Context, format.Upkeep) error
	// Freeze waits for [lane.Owner.Freeze].
	Freeze func(context.Context, fold.Cargo) error
	// Body returns a committed segment's body if it is in memory, and Loaded puts one there.
	Body   func(format.Position) []byte
	Loaded func(format.Position, []byte)
	// HeldUp reports whether appends are waiting for packing. It may be nil.
	HeldUp func() bool
	// Briefly returns a context that ends once appends have been held up for a few round trips. It may be nil.
	Briefly func(context.Context) (context.Context, context.CancelFunc)
	// Latest is the time that packs, spills and tombstones are stamped with, and Earliest the one that
	// they expire by. They may be nil if the store's is never in doubt.
	Latest, Earliest func() time.Time
	// Floor is as in [archive.Packer].
	Floor func() time.Time
	// PackSpan is longer than events wait for their pack as a rule. Any that have waited longer are dated by their segments, unless it is nil.
	PackSpan func() time.Duration
	// RootBytes is the memory that a partition's root may take, on average. Nil sets no limit.
	RootBytes func() int64
	// MergeBytes is as in [archive.Packer].
	MergeBytes func() int64
}

// Chores are an owner's background work, for one epoch. Each is a sequential procedure that may
// fail or stop for good at any step, and none has a clock: when to run them is up to the host.
// All may run side by side, one call of each at a time, so one that is held up delays no other.
// Only writing a pack takes turns: the host calls Pack and Release in turn, and Merge and Rewrite
// ask for theirs once they have read all that they need.
//
// Their requests are [store.Impatient]. A chore does what it can without what has failed, returns the
// error, and leaves the rest to its next call or to a sweep. A read that has failed proves nothing dead.
//
// Whatever changes the lane is committed like an append, so a zombie's chores are fenced. Whatever
// is deleted is dead in a committed state, and so in every later one.
type Chores struct {
	host   Host
	client store.Client
	stamp  func() time.Time
	lane   format.LaneID
	epoch  format.Epoch
	packer *archive.Packer

	// These belong to whoever has the turn to pack.
	readBack   readBack
	packFailed bool
	// attempted is the position of Checkpoint's last attempt, and series what the next may build on.
	attempted format.Position
	series    fold.PartSeries
	spiller   spiller
	// collected is the first of its own slots that Collect has not tried to delete, and inheritedListed
	// says that it has tried all of earlier owners'.
	collected       format.Position
	inheritedListed bool
	// undated says that Pack's last attempt to date its segments has failed.
	undated bool
	// ages and gapFailures are Expire's.
	ages        archive.Ages
	gapFailures int
	// soundTo is Rewrite's, for [archive.Keeper.Misdated].
	soundTo map[format.Partition]int64
	// sweepStep is how many packs the next Sweep looks at.
	sweepStep int
	// unannounced is the first pack that earlier owners may have left without a notice, until Sweep has looked for those.
	unannounced *format.PackID
	// hintsFrom is the key after which Reclaim goes on, and noHints says that it last found none.
	hintsFrom string
	noHints   bool
	// resting has the partitions whose last pass failed, and when they may have another.
	resting map[format.Partition]time.Time

	// mu guards what one chore leaves for another.
	mu sync.Mutex
	// checkpoints are the last two that this owner wrote, the older first. Superseded are the keys of earlier ones.
	checkpoints []fold.StoredCheckpoint
	superseded  []string
	// freed are the packs that Expire has left for Bury.
	freed []format.PackID
	// merged are the merges since Expire last began, and overtaken those that it has left for Bury.
	merged, overtaken []format.PackNotice
	// sparse are the heads of the packs that are left for Rewrite.
	sparse []*format.Pack
	// stampedAhead is Expire's word to Rewrite.
	stampedAhead bool
	// unpackedSince is zero until Pack or Expire knows that no unpacked event is older.
	unpackedSince time.Time
}

func New(host Host) *Chores {
	host.Lock.Lock()
	lane, epoch, nextPack := host.State.Lane, host.State.Next.Epoch, host.State.History().NextPack()
	host.Lock.Unlock()
	host.Index.Client = store.Impatient(host.Index.Client)
	stamping := host.Index
	if host.Latest != nil {
		stamping.Client = store.Dated(stamping.Client, host.Latest)
	}
	client := host.Index.Client
	if host.Earliest != nil {
		client = store.Dated(client, host.Earliest)
	}
	c := &Chores{
		host: host, client: client, stamp: stamping.Client.Time, lane: lane, epoch: epoch, sweepStep: firstSweepPacks, unannounced: &nextPack,
		packer:   archive.NewPacker(stamping, lane, epoch),
		readBack: readBack{limit: firstReadBack}, attempted: chain.Nowhere, collected: format.Position{Epoch: epoch},
		resting: map[format.Partition]time.Time{}, soundTo: map[format.Partition]int64{},
	}
	c.packer.MergeBytes, c.packer.Floor = host.MergeBytes, host.Floor
	if host.RootBytes != nil {
		c.packer.RootBytes = func() (bytes int64) {
			c.inspect(func(s *fold.State) { bytes = int64(len(s.Partitions())) })
			return bytes * host.RootBytes()
		}
	}
	c.spiller.Client, c.spiller.StillNeeds = stamping.Client, c.stillNeeds
	return c
}

func (c *Chores) locked(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
}

// A snapshot is what chores need of the committed state, at one instant.
type snapshot struct {
	partitions []*format.PartitionState
	history    *archive.History
	departed   []format.Departure
	retentions map[format.TopicID]archive.Retention
}

func (c *Chores) inspect(f func(*fold.State)) {
	c.host.Lock.Lock()
	defer c.host.Lock.Unlock()
	f(c.host.State)
}

func (c *Chores) snapshot() (s snapshot) {
	c.inspect(func(state *fold.State) {
		s.partitions, s.history, s.departed = state.Share(), state.History().Snapshot(), state.Departures()
	})
	s.retentions = map[format.TopicID]archive.Retention{}
	for _, p := range s.partitions {
		s.retentions[p.Partition.Topic] = c.host.Topics.Retention(p.Partition.Topic)
	}
	return s
}

// afresh runs a step on a snapshot, and again on a newer one if an object is missing. Another chore may
// have deleted that meanwhile, or another lane, if its topic is deleted. It is damage only if a state
// that was committed after the first miss leads to it too. A zombie cannot get such a state.
func (c *Chores) afresh(ctx context.Context, step func(snapshot) error) error {
	return c.retried(ctx, func() error { return step(c.snapshot()) })
}

// retried is afresh for a step that looks at the state itself.
func (c *Chores) retried(ctx context.Context, step func() error) error {
	for missed := map[string]bool{}; ; {
		err := step()
		keys := missingIn(err)
		if len(keys) == 0 || slices.ContainsFunc(keys, func(key string) bool { return missed[key] }) {
			return err
		}
		for _, key := range keys {
			missed[key] = true
		}
		if err := c.host.Topics.RefreshTopics(ctx); err != nil {
			return err
		}
		if err := c.host.Commit(ctx, format.Upkeep{}); err != nil {
			return err
		}
	}
}

// missingIn returns the keys of the objects that an error says are missing.
func missingIn(err error) (keys []string) {
	switch err := err.(type) {
	case *format.ObjectError:
		if errors.Is(err, archive.ErrMissing) {
			return []string{err.Key}
		}
	case interface{ Unwrap() []error }:
		for _, part := range err.Unwrap() {
			keys = append(keys, missingIn(part)...)
		}
	}
	return keys
}

// keeper is for work on one snapshot.
func (c *Chores) keeper(s snapshot) archive.Keeper {
	retention := func(p format.Partition) archive.Retention { return c.host.Topics.Retention(p.Topic) }
	return archive.Keeper{Index: c.host.Index, Lane: c.lane, Epoch: c.epoch, Retention: retention, Departed: func(p format.Partition) bool {
		_, found := slices.BinarySearchFunc(s.departed, p, func(d format.Departure, p format.Partition) int { return d.Partition.Compare(p) })
		return found
	}}
}

func (s snapshot) retention(p format.Partition) archive.Retention { return s.retentions[p.Topic] }

// of leaves out all partitions but some, which are in order.
func (s snapshot) of(partitions []*format.PartitionState) snapshot {
	s.partitions = slices.DeleteFunc(s.partitions, func(p *format.PartitionState) bool {
		_, found := slices.BinarySearchFunc(partitions, p, func(a, b *format.PartitionState) int { return a.Partition.Compare(b.Partition) })
		return !found
	})
	return s
}

// ownHistory leaves out the roots of departed partitions, which are not this lane's to change.
func (s snapshot) ownHistory() *archive.History {
	own := s.history.Snapshot()
	for _, p := range s.departed {
		own.Drop(p.Partition)
	}
	return own
}

// An unpackedRun is a run and its partition.
type unpackedRun struct {
	partition format.Partition
	*format.StoredRun
	aborts []format.Abort
}

// Pack moves the oldest runs, up to about maxBytes, into packs of about packBytes.
func (c *Chores) Pack(ctx context.Context, packBytes, maxBytes int64) (packs int, err error) {
	began := c.stamp()
	upkeep, err := c.writePacks(ctx, c.snapshot(), packBytes, maxBytes, c.readBack.limit)
	if c.packFailed = errors.Is(err, store.ErrGivenUp); err == nil && len(upkeep.Packs) > 0 {
		c.readBack.limit = min(2*c.readBack.limit, math.MaxInt32)
		c.notePacked(time.UnixMilli(min(began.UnixMilli(), newestStamp(upkeep.Packs))))
	}
	return len(upkeep.Packs), c.announce(ctx, upkeep, err)
}

// announce ends a turn to pack. It commits the notices, and after a failure disowns what was begun.
func (c *Chores) announce(ctx context.Context, upkeep format.Upkeep, failure error) error {
	if failure != nil {
		c.inspect(func(s *fold.State) {
			if notice, needed := c.packer.Disown(s.History()); needed {
				upkeep.Packs = append(upkeep.Packs, notice)
			}
		})
	}
	if len(upkeep.Packs) > 0 {
		if err := c.host.Commit(ctx, upkeep); err != nil {
			return err
		}
	}
	return failure
}

// writePacks stores the oldest runs of the snapshot's partitions, and returns the records to commit.
// Those hold even with an error.
func (c *Chores) writePacks(ctx context.Context, s snapshot, packBytes, maxBytes int64, maxInherited int) (format.Upkeep, error) {
	bySegment := map[format.Position][]unpackedRun{}
	for _, p := range s.partitions {
		for i := range p.Runs {
			run := &p.Runs[i]
			bySegment[run.Segment] = append(bySegment[run.Segment], unpackedRun{p.Partition, run, format.AbortsIn(p.Parts.Aborts, run.Base, run.End)})
		}
	}
	segments := slices.SortedFunc(maps.Keys(bySegment), format.Position.Compare)
	if len(segments) > maxInherited && segments[maxInherited].Epoch < c.epoch {
		segments = segments[:maxInherited]
	}
	for i, room := 0, maxBytes; i < len(segments); i++ {
		for _, run := range bySegment[segments[i]] {
			room -= int64(run.Bytes)
		}
		if room <= 0 {
			segments = segments[:i+1]
		}
	}
	bodies, setAside, err := c.bodies(ctx, segments)
	if err == errFreed {
		return c.writePacks(ctx, c.snapshot().of(s.partitions), packBytes, maxBytes, maxInherited)
	} else if err != nil || len(segments) == 0 {
		return format.Upkeep{}, err
	}
	var runs []archive.Run
	stamps := c.stamps(ctx, segments, bodies)
	for i, at := range segments {
		for _, run := range bySegment[at] {
			runs = append(runs, archive.Run{Partition: run.partition, Batches: c.packable(run, bodies[i]), Aborts: run.aborts, Stamp: stamps[i]})
		}
	}
	notices, err := c.packer.Pack(ctx, s.history, runs, s.retention, packBytes)
	return format.Upkeep{Packs: notices, SetAside: setAside}, err
}

// Merge joins small packs for as long as there are enough of them.
func (c *Chores) Merge(ctx context.Context, inTurnToPack func(func())) (deleted int, err error) {
	for {
		var merger *archive.Merger
		unread := c.afresh(ctx, func(s snapshot) (err error) {
			merger, err = c.packer.Gather(ctx, s.ownHistory(), s.retention)
			return err
		})
		if merger == nil {
			return deleted, unread
		}
		var sources []format.PackID
		var notice format.PackNotice
		inTurnToPack(func() {
			s := c.snapshot()
			notice, sources, err = c.packer.Merge(ctx, s.ownHistory(), s.retention, merger)
			err = c.announceOne(ctx, notice, err)
		})
		if err != nil || len(sources) == 0 {
			return deleted, errors.Join(unread, err)
		}
		c.locked(func() { c.merged = appendUpTo(maxMergesKept, c.merged, []format.PackNotice{notice}) })
		buried, err := c.bury(ctx, sources, notice)
		if deleted += buried; err != nil {
			return deleted, err
		}
	}
}

// maxMergesKept is more than follow each other in one round of Expire, as a rule. A sweep finds the rest.
const maxMergesKept = 4

// spent returns those of the merged packs that trims have passed. A trim that was worked out before a merge
// was committed frees only its sources, so whichever of the two is committed later asks.
func (s snapshot) spent(merges []format.PackNotice) (packs []format.PackID) {
	kept := func(e format.PackEntry) bool {
		root := s.history.Root(e.Partition)
		return root == nil || root.KeptFrom < e.Ref.End // whoever drops a root sees to its packs
	}
	for _, notice := range merges {
		if !slices.ContainsFunc(notice.Entries, kept) {
			packs = append(packs, notice.Pack)
		}
	}
	return packs
}

func (c *Chores) announceOne(ctx context.Context, notice format.PackNotice, failure error) error {
	var upkeep format.Upkeep
	if failure == nil && len(notice.Entries) > 0 {
		upkeep.Packs = []format.PackNotice{notice}
	}
	return c.announce(ctx, upkeep, failure)
}

// rewritesAtOnce keeps a backlog from draining at the pace of the host's rounds, and a round from seeming overdue.
const rewritesAtOnce = 8

// Rewrite copies what is left of a few sparse or misdated packs, and deletes those. What departed partitions have there it leaves to their lanes.
// It reports whether there is more to do.
func (c *Chores) Rewrite(ctx context.Context, inTurnToPack func(func())) (deleted int, more bool, err error) {
	unread := c.findMisdated(ctx)
	for range rewritesAtOnce {
		var some int
		some, more, err = c.rewriteNext(ctx, inTurnToPack)
		if deleted += some; !more || err != nil {
			break
		}
	}
	return deleted, more, errors.Join(unread, err)
}

// rewriteNext copies some of one pack, and deletes the pack if that was all.
func (c *Chores) rewriteNext(ctx context.Context, inTurnToPack func(func())) (deleted int, more bool, err error) {
	var old *format.Pack
	c.locked(func() {
		if len(c.sparse) > 0 {
			old = c.sparse[0]
		}
	})
	// The fold counts no rewrite until a lane of format 1 has committed the raise, which is in its first segment.
	var counted bool
	c.inspect(func(s *fold.State) { counted = s.Version.Has(format.Compaction) })
	if old == nil || !counted {
		return 0, false, nil
	}
	var notice format.PackNotice
	err = c.afresh(ctx, func(s snapshot) error {
		own := s.ownHistory()
		runs, pinned, err := c.keeper(s).Salvage(ctx, s.history, old, func(p format.Partition) bool { return own.Root(p) != nil })
		if err == nil && pinned && old.ID.Lane == c.lane {
			err = c.keeper(s).Hint(ctx, old.ID)
		}
		if err == nil && len(runs) > 0 {
			inTurnToPack(func() {
				notice, err = c.packer.Rewrite(ctx, c.snapshot().ownHistory(), old, runs)
				err = c.announceOne(ctx, notice, err)
			})
		}
		return err
	})
	if err == nil && len(notice.Entries) > 0 {
		deleted, err = c.bury(ctx, []format.PackID{old.ID})
	}
	c.locked(func() {
		if err != nil || deleted > 0 || len(notice.Entries) == 0 || old.ID.Lane != c.lane { // Reclaim finds what is left of that
			c.sparse = slices.DeleteFunc(c.sparse, func(pack *format.Pack) bool { return pack == old })
		}
		more = len(c.sparse) > 0
	})
	return deleted, more, err
}

// Expire applies retention. It leaves for Bury some of the packs that it and DeleteRecords have freed.
func (c *Chores) Expire(ctx context.Context) (freed int, err error) {
	var s snapshot
	var trims []format.Trim
	var packs []format.PackID
	now, latest := c.client.Time(), c.stamp()
	var backlogged bool
	c.locked(func() { c.merged, backlogged = nil, len(c.freed) >= archive.MaxFreedPacks })
	damage := c.afresh(ctx, func(fresh snapshot) (err error) {
		s = fresh
		keeper := c.keeper(s)
		keeper.Ages, keeper.Backlogged = &c.ages, backlogged
		trims, packs, err = keeper.Expire(ctx, s.history, s.logs(), now)
		var unread error
		trims, unread = c.findGaps(ctx, s, trims)
		return errors.Join(err, unread)
	})
	if c.noteAges(s, latest); len(trims) == 0 {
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
	if err := c.host.Commit(ctx, format.Upkeep{Trims: trims}); err != nil {
		return 0, err
	}
	c.locked(func() {
		c.freed, c.overtaken = appendUpTo(maxLeftFor, c.freed, packs), appendUpTo(maxMergesKept, c.overtaken, c.merged)
	})
	return len(packs), damage
}

func (s snapshot) logs() []archive.Log {
	logs := make([]archive.Log, len(s.partitions))
	for i, p := range s.partitions {
		logs[i] = archive.Log{Partition: p.Partition, Start: p.Start, UnpackedBytes: format.BytesOf(p.Runs), Retention: s.retention(p.Partition)}
	}
	return logs
}

// Bury deletes the packs that Expire has freed, unless another partition needs them.
func (c *Chores) Bury(ctx context.Context) (deleted int, err error) {
	var suspects []format.PackID
	var merges []format.PackNotice
	if c.locked(func() { suspects, merges, c.freed, c.overtaken = c.freed, c.overtaken, nil, nil }); len(suspects) == 0 {
		return 0, nil
	}
	slices.SortFunc(suspects, format.PackID.Compare)
	return c.bury(ctx, slices.Compact(suspects), merges...)
}

func (c *Chores) bury(ctx context.Context, suspects []format.PackID, merges ...format.PackNotice) (deleted int, err error) {
	err = c.afresh(ctx, func(s snapshot) error {
		spent := slices.DeleteFunc(s.spent(merges), func(id format.PackID) bool { return slices.Contains(suspects, id) })
		buried, err := c.keeper(s).Bury(ctx, s.history, slices.Concat(suspects, spent))
		deleted += buried
		return err
	})
	return deleted, err
}

// maxLeftFor bounds the garbage that one chore keeps for another. A sweep finds the rest.
const maxLeftFor = 1024

func appendUpTo[T any](limit int, list, more []T) []T {
	return append(list, more[:min(len(more), limit-len(list))]...)
}
