package sim

import (
	"errors"
	"fmt"
	"slices"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/store"
)

// suspect picks a partition, and any node that takes itself for its owner. Clients with old
// routes find zombies only by luck, so readers seek them out, paused or not.
func (w *world) suspect() (p format.Partition, n *node) {
	partitions := w.truth.partitions()
	if len(partitions) == 0 {
		return p, nil
	}
	p = oneOf(w, partitions...)
	claimants := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return !n.listening() || n.ownershipOf(p) == nil })
	if len(claimants) == 0 {
		return p, nil
	}
	return p, oneOf(w, claimants...)
}

// askOwner runs a request on the ownership that has some partition, as far as its node knows.
func (w *world) askOwner(serve func(*ownership, format.Partition)) {
	if p, n := w.suspect(); n != nil {
		w.ask(n, func() {
			if t := n.ownershipOf(p); t != nil {
				t.visited = true
				serve(t, p)
			}
		})
	}
}

// fetch reads near the end of a partition, or anywhere in it. Like a real one it is not confirmed.
func (t *ownership) fetch(p format.Partition) {
	live := t.state().Partition(p)
	if live == nil || live.Start == live.End {
		return
	}
	state := *live
	t.truth.told(p, state.Start, state.End)
	offset := oneOf(t.world, state.End-1, state.Start+t.Int64N(state.End-state.Start))
	reader := partitionReader{t.index, t.lane, state, t.state().History().Root(p), t.bodies}
	err := reader.read(offset, offset+1, func(data []byte, inPack bool) {
		t.count(packRead, inPack)
		t.truth.kept(p, offset, data)
	})
	if err != nil && !t.count(collectedUnderReader, errors.Is(err, archive.ErrMissing)) {
		t.failf("wrong read: %v cannot read offset %d of %v: %v", t.node, offset, p, err)
	}
}

// A partitionReader reads the events that one state of a lane leads to.
type partitionReader struct {
	index  archive.Index
	lane   format.LaneID
	state  format.PartitionState
	root   *format.Root
	bodies map[format.Position][]byte // those that are in memory
}

// read shows, in order, the chunks and then the runs that hold some of the offsets from base up to end.
func (r partitionReader) read(base, end int64, show func(data []byte, inPack bool)) (err error) {
	if r.root != nil && base < r.root.End() {
		r.index.EachSection(background, r.root, func(section format.Ref, failure error) {
			if err == nil && section.End > base && max(base, section.Base) < end {
				if err = failure; err == nil && section.Level == format.SectionLevel {
					err = r.readSection(section, base, end, show)
					base = section.End // the next may begin earlier, if a pass has stopped inside it
				}
			}
		})
	}
	for _, run := range r.state.Runs {
		if err == nil && run.End > base && max(base, run.Base) < end {
			err = r.readRun(run, show)
		}
	}
	return err
}

func (r partitionReader) get(key string) ([]byte, error) {
	got := store.Do(background, r.index.Client, store.Request{Op: store.Get, Class: store.CatchUp, Key: key})
	if got.Absent() {
		return nil, format.InObject(key, archive.ErrMissing)
	}
	return got.Bytes()
}

func (r partitionReader) readSection(ref format.Ref, base, end int64, show func([]byte, bool)) error {
	object, err := r.get(ref.Pack.Key())
	if err != nil {
		return err
	}
	for _, section := range must(format.DecodePack(object)).Sections {
		if section.Partition != r.state.Partition {
			continue
		}
		for _, chunk := range section.Refs {
			if chunk.End <= base || chunk.Base >= end {
				continue
			}
			data := object[chunk.At:][:chunk.Length]
			if format.IsStandIn(data) {
				if data, err = archive.NewResolver(r.index.Client, store.CatchUp).Follow(background, must(format.DecodeStandIn(data))); err != nil {
					return err
				}
			}
			show(data, true)
		}
		return nil
	}
	return fmt.Errorf("pack %s has nothing of the partition", ref.Pack.Key())
}

func (r partitionReader) readRun(run format.StoredRun, show func([]byte, bool)) error {
	body := r.bodies[run.Segment]
	if body == nil {
		object, err := r.get(format.SlotKey(r.lane, run.Segment))
		if kind, _, _ := format.Peek(object); kind == format.KindSeal {
			return archive.ErrMissing // it was collected, and then sealed by a node that was behind
		} else if err != nil {
			return err
		}
		body = must(format.SegmentBody(object, r.lane, run.Segment))
	}
	show(body[run.From:][:run.Bytes], false)
	return nil
}

func readerOf(index archive.Index, state *fold.State, p format.Partition) partitionReader {
	return partitionReader{index: index, lane: state.Lane, state: *state.Partition(p), root: state.History().Root(p)}
}

// judgeRead checks what an owner or a replica has given, reads on in packs if it is left to them, and returns the next offset.
func (n *node) judgeRead(r *lane.Read) (next int64) {
	if next = r.Offset; r.Err != nil {
		return next
	}
	if n.truth.told(r.Partition, r.Start, r.End); !n.inRange(r) {
		n.failf("wrong range: %v holds offsets %d to %d of %v, and serves %d", n, r.Start, r.End, r.Partition, r.Offset)
	}
	if slices.ContainsFunc(r.Batches, batch.HasMerged) {
		n.failf("wrong read: %v gives a client the rows of a merged batch of %v", n, r.Partition)
	}
	if r.Offset < r.Start {
		return n.judgeCrossing(r)
	} else if r.Committed {
		return n.judgeCommitted(r)
	}
	for _, data := range r.Batches {
		next = n.truth.shown(r.Partition, next, data)
	}
	if !r.Cold() {
		return next
	}
	reader := partitionReader{index: n.index, state: format.PartitionState{Partition: r.Partition}, root: r.Packs()}
	err := reader.read(r.Offset, r.Offset+1, func(data []byte, _ bool) { next = n.truth.kept(r.Partition, r.Offset, data) })
	if err != nil && !errors.Is(err, archive.ErrMissing) {
		n.failf("wrong read: %v cannot read offset %d of %v from packs: %v", n, r.Offset, r.Partition, err)
	}
	return next
}
