package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/catalog"
	"driftlog/internal/coordinator/group"
	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/fold"
	"driftlog/internal/store"
)

const (
	// packBytes is about what one lane gathers before it writes a pack.
	packBytes = 32 << 20
	// slotsWithoutCheckpoint is how many of the catalog a node reads in a moment.
	slotsWithoutCheckpoint = 100
	// skippedIDBlocks is more blocks of producer ids than a cluster claims while a copy lags.
	skippedIDBlocks = 1 << 24
)

// A writer makes the new cluster.
type writer struct {
	*Plan
	recovery format.Recovery
	target   store.Client
	// histories has each lane's.
	histories []archive.History
}

// Apply stops the old cluster for good, and makes the bucket the new one's. If a node has written since the plan was made, the plan is made anew.
// Nothing reads what it writes until the recovery's record is there, so it can be stopped at any time.
func (p *Plan) Apply(ctx context.Context) error {
	if err := p.checkUnchanged(ctx); err != nil {
		return err
	}
	w := &writer{Plan: p, recovery: format.Recovery{Mark: p.mark.Successor(format.NewNonce())}}
	w.target = clientOf(p.bucket, w.recovery.Mark)
	steps := []func(context.Context) error{
		w.claimEpoch, w.fence, w.stopLanes, w.setAside, w.undelete, w.skipProducerIDs, w.writeCatalog, w.writeLogs, w.writeLanes, w.copyAuditLog, w.foundOnRecord,
	}
	for _, step := range steps {
		if err := step(ctx); errors.Is(err, ErrOvertaken) {
			return err
		} else if err != nil {
			return fmt.Errorf("%w; the recovery has begun, and no node may start until it has ended, so run it again", err)
		}
	}
	return nil
}

// claimEpoch gives each run epochs of its own, so that a put of one that was killed meets no key of the next.
func (w *writer) claimEpoch(ctx context.Context) error {
	last := w.packs.firstEpoch
	for _, l := range w.lanes {
		last = max(last, l.lastEpoch)
	}
	for epoch := (last/format.RecoveryEpochs + 2) * format.RecoveryEpochs; epoch < math.MaxInt32/2; epoch += format.RecoveryEpochs {
		key := format.SetAsidePrefix(epoch) + "claim"
		if earlier, err := w.history(ctx, key); err != nil {
			return err
		} else if len(earlier.Versions) > 0 { // a deleted claim may have deleted packs
			continue
		}
		if result := claim(ctx, w.raw, key, format.EncodeKnock(format.NewNonce())); result.Won || result.Err != nil {
			w.recovery.Epoch = epoch
			return result.Err
		}
	}
	return errors.New("the bucket has been recovered too often: its epochs are used up")
}

// setAside copies the packs that have events past a cut, which the new cluster will sweep.
func (w *writer) setAside(ctx context.Context) error {
	return each(w.cutPacks(), lanesAtOnce, func(_ int, id format.PackID) error {
		object, err := get(ctx, w.current, id.Key(), store.Range{}).Bytes()
		if err == nil {
			err = put(ctx, w.raw, format.SetAsidePrefix(w.recovery.Epoch)+w.mark.Stored(id.Key()), object)
		}
		return unlessUnusable(err)
	})
}

// cutPacks have events that the new cluster does not, and that nobody has deleted.
func (p *Plan) cutPacks() []format.PackID {
	cut := map[format.PackID]bool{}
	for name, sections := range p.packs.sections {
		if p.logs[name] == nil && !p.catalog.Deleted(name.Topic) {
			for _, ref := range sections {
				cut[ref.Pack] = true
			}
		}
	}
	for _, l := range p.order {
		for _, ref := range slices.Concat(l.sections, p.packs.sections[l.name]) {
			if ref.End > l.cut {
				cut[ref.Pack] = true
			}
		}
	}
	return slices.SortedFunc(maps.Keys(cut), format.PackID.Compare)
}

// undelete brings back the deleted packs that the new indexes lead to.
func (w *writer) undelete(ctx context.Context) error {
	return each(w.deletedPacks, lanesAtOnce, func(_ int, id format.PackID) error {
		object, err := get(ctx, w.source, id.Key(), store.Range{}).Bytes()
		if err == nil {
			err = put(ctx, w.current, id.Key(), object)
		}
		return format.InObject(id.Key(), err)
	})
}

// skipProducerIDs goes past every claim that may be missing. Blocks follow the clock, unless an earlier claim has put them ahead of it.
func (w *writer) skipProducerIDs(ctx context.Context) error {
	newest, err := catalog.NewestBlock(ctx, w.source)
	if err != nil {
		return err
	}
	now := time.UnixMilli(max(w.newest, time.Now().UnixMilli()))
	w.recovery.FirstIDBlock = max(newest, w.last.FirstIDBlock, catalog.BlockAt(now)) + skippedIDBlocks
	// A rival run may want the same block, and the nodes of one that has won may have it.
	object := format.EncodeIDBlock(format.Nonce{}, format.Anybody)
	if result := claim(ctx, w.raw, format.IDBlockKey(w.recovery.FirstIDBlock), object); !result.Won {
		return result.Err
	}
	return put(ctx, w.raw, format.IDBlockCopyKey(w.recovery.FirstIDBlock), object)
}

func (w *writer) writeCatalog(ctx context.Context) error {
	slots, folded, err := w.newCatalog(w.recovery.Epoch)
	if err != nil {
		return err
	}
	w.recovery.CatalogSlots, w.recovery.CatalogMillis = int64(len(slots)), max(w.catalogTime.UnixMilli(), 0)
	if len(slots) > slotsWithoutCheckpoint {
		if err := put(ctx, w.target, format.CatalogCheckpointKey(folded.Slots()), folded.Checkpoint().Encode()); err != nil {
			return err
		}
	}
	return each(slots, requestsAtOnce, func(_ int, slot *format.CatalogSlot) error {
		object := slot.Encode()
		if err := format.Within("a catalog slot", len(object), format.DefaultBounds.CatalogSlotBytes); err != nil {
			return err
		}
		return errors.Join(put(ctx, w.target, format.CatalogKey(slot.Slot), object), put(ctx, w.target, format.CatalogCopyKey(slot.Slot), object))
	})
}

// A lanePacker gathers the tails of one lane's logs into packs.
type lanePacker struct {
	*writer
	packer  *archive.Packer
	history *archive.History

	mu    sync.Mutex
	runs  []archive.Run
	bytes int
}

func (w *writer) writeLogs(ctx context.Context) error {
	w.histories = make([]archive.History, len(w.lanes))
	// A stamp that errs late only keeps events for longer.
	dated := store.Dated(w.target, w.bucket.Time)
	return each(w.lanes, lanesAtOnce, func(_ int, lane *lane) error {
		index := archive.Index{Client: dated, Cache: archive.NewIndexCache(0)}
		k := &lanePacker{writer: w, packer: archive.NewPacker(index, lane.id, w.recovery.Epoch), history: &w.histories[lane.id]}
		logs := slices.DeleteFunc(slices.Clone(w.order), func(l *log) bool { return l.lane != lane.id })
		for _, l := range logs {
			k.history.Adopt(l.kept)
		}
		if err := each(logs, lanesAtOnce, func(_ int, l *log) error { return k.writeLog(ctx, l) }); err != nil {
			return err
		}
		return k.add(ctx, archive.Run{}, 0)
	})
}

// add packs what has been gathered if that is at least so many bytes. Its lock is held meanwhile, which bounds the memory.
func (k *lanePacker) add(ctx context.Context, run archive.Run, atLeast int) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(run.Batches) > 0 {
		k.runs, k.bytes = append(k.runs, run), k.bytes+len(run.Batches)
	}
	if k.bytes < max(atLeast, 1) {
		return nil
	}
	retention := func(p format.Partition) archive.Retention { return k.catalog.Retention(p.Topic) }
	notices, err := k.packer.Pack(ctx, k.history, k.runs, retention, archive.PackBytes)
	for _, notice := range notices {
		k.history.AddPack(notice, func(format.Partition) bool { return true })
	}
	k.runs, k.bytes = nil, 0
	return err
}

// writeLog packs the events from the end of the old index up to the cut, and then the batches that close the log.
func (k *lanePacker) writeLog(ctx context.Context, l *log) error {
	from, aborts := max(l.start, l.kept.End()), l.aborts()
	pieces, err := k.piecesFrom(ctx, l, from)
	if err != nil {
		return err
	}
	// A log may begin inside a batch, at its start or at the end of its base. That batch is kept whole.
	next, first := from, true
	pack := func(data []byte) error {
		for b := range batch.All(data) {
			if b.BaseOffset() != next && !(first && next == l.logFrom() && b.BaseOffset() < next) {
				return format.Damaged("partition %d of %s has no batch at offset %d", l.name.Index, l.topic.Label(), next)
			}
			next, first = b.NextOffset(), false
		}
		return k.add(ctx, archive.Run{Partition: l.name, Batches: data, Aborts: format.AbortsIn(aborts, batch.First(data).BaseOffset(), next)}, packBytes)
	}
	if from < l.cut {
		if err := k.packs.read(ctx, l.name, pieces, from, l.cut, pack); err != nil {
			return err
		}
	}
	for _, b := range l.closing() {
		if err := pack(b); err != nil {
			return err
		}
	}
	if next != l.end {
		return format.Damaged("partition %d of %s can be read up to offset %d, and not %d", l.name.Index, l.topic.Label(), next, l.end)
	}
	return nil
}

// leaderEpoch is above any that a client can have heard of.
func (l *log) leaderEpoch() int32 { return l.latest.leaderEpoch + int32(format.RecoveryEpochs) }

// aborts are those that the scan has found, and then the recovery's own, in the order of their markers.
func (l *log) aborts() (aborts []format.Abort) {
	for _, p := range l.parts {
		if p.fate == aborted && p.marker < l.cut {
			// The events of a marker that is alone are before the start.
			aborts = append(aborts, format.Abort{Producer: p.producer, First: min(p.first, p.marker-1), Marker: p.marker})
		}
	}
	for i, p := range l.openAtCut() {
		if !p.commits() {
			aborts = append(aborts, format.Abort{Producer: p.producer, First: p.first, Marker: l.cut + int64(i)})
		}
	}
	return slices.SortedFunc(slices.Values(aborts), func(a, b format.Abort) int { return cmp.Compare(a.Marker, b.Marker) })
}

// writeLanes gives each lane the shape of one whose owner has died while idle: two checkpoints with an empty segment between them, and a milestone.
func (w *writer) writeLanes(ctx context.Context) error {
	return each(w.lanes, lanesAtOnce, func(_ int, l *lane) error {
		root := w.checkpointOf(l.id)
		open := format.Open{Lane: l.id, Epoch: w.recovery.Epoch, Nonce: root.Nonce}
		segment := &format.Segment{Lane: l.id, At: root.Next, Nonce: root.Nonce}
		state := fold.FromRoot(root)
		checkpoint := func() error {
			_, err := fold.WriteCheckpoint(ctx, w.target, format.DefaultBounds, new(sync.Mutex), state)
			return err
		}
		return errors.Join(
			put(ctx, w.target, format.OpenKey(l.id, open.Epoch), open.Encode()), checkpoint(),
			put(ctx, w.target, format.SlotKey(l.id, segment.At), segment.Head()), state.Apply(segment), checkpoint(),
			store.Do(ctx, w.target, state.Milestone(store.Live)).Err,
		)
	})
}

func (w *writer) checkpointOf(id format.LaneID) *format.Checkpoint {
	c := &format.Checkpoint{
		Lane: id, Next: format.Position{Epoch: w.recovery.Epoch}, Nonce: format.NewNonce(), CatalogSlots: w.recovery.CatalogSlots, Version: w.writeVersion(),
		Trash: w.trash(),
	}
	history := w.histories[id].Snapshot()
	for _, l := range w.order {
		if root := w.histories[l.lane].Root(l.name); l.lane == id {
			c.Partitions = append(c.Partitions, new(l.state(w.recovery.Epoch, root)))
			if len(l.producers.Producers) > 0 {
				c.Producers = append(c.Producers, l.producers)
			}
		} else if l.keepers[id] && len(root.Refs)+len(root.Base.Refs) > 0 {
			// As after a move, this keeps the lane's packs until the partition no longer needs them.
			history.Adopt(root)
			c.Departures = append(c.Departures, format.Departure{Partition: l.name, To: l.lane})
		}
	}
	c.History = history.Save()
	for shard, h := range w.shards {
		if h.lane == id {
			records := map[string][]byte{}
			for name, commits := range h.commits {
				group.AddVacant(records, name, commits)
			}
			c.Shards = append(c.Shards, format.ShardState{Shard: format.Shard(shard), Records: records})
		}
	}
	return c
}

// state leaves all aborts to the packs.
func (l *log) state(epoch format.Epoch, root *format.Root) format.PartitionState {
	s := format.PartitionState{
		Partition: l.name, Start: l.start, End: l.end, PlacedIn: format.NoEpoch, AdoptedAt: l.end, EpochShift: l.leaderEpoch() - int32(epoch),
		Epochs: slices.DeleteFunc(slices.Clone(l.latest.Epochs), func(e format.EpochStart) bool { return e.Offset >= l.cut }),
	}
	if slices.ContainsFunc(root.Refs, func(ref format.Ref) bool { return ref.AbortReach > 0 }) {
		s.Parts.AbortsFrom = l.end
	}
	s.Parts.MarkedTo, s.Parts.Gap = l.lastMarker()+1, l.gaps[l.start]
	if l.end > l.cut {
		s.Epochs = append(s.Epochs, format.EpochStart{LeaderEpoch: l.leaderEpoch() - 1, Offset: l.cut})
	}
	return s
}

// lastMarker is the offset of the last that is known to be kept, or -1.
func (l *log) lastMarker() int64 {
	if l.end > l.cut {
		return l.end - 1
	}
	last := int64(-1)
	for _, s := range l.states {
		if s.Parts.MarkedTo <= l.cut {
			last = max(last, s.Parts.MarkedTo-1)
		}
	}
	for _, p := range l.parts {
		if p.marker < l.cut {
			last = max(last, p.marker)
		}
	}
	return last
}
