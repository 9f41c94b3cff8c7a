package verify

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/fold"
	"driftlog/internal/store"
)

// A laneAudit is the audit of one lane's open records, checkpoints and slots.
type laneAudit struct {
	*audit
	id    format.LaneID
	opens map[format.Epoch]format.Open // those that are sound
	slots map[format.Position]slot
	// lastEpoch is the newest that any object speaks of, and committed the furthest that one proves.
	lastEpoch format.Epoch
	committed format.Position

	// state is as far as the fold got, and whole says that that is the end.
	state *fold.State
	whole bool
	// overtaken says that a fold has come to a slot that was collected during the audit.
	overtaken bool
}

// A slot is what was found at a position.
type slot struct {
	segment *format.Segment // nil for a seal, or if the head is damaged
	err     error
	// badRuns has where in the body each damaged run starts.
	badRuns []int32
}

func (s slot) sealed() bool { return s.segment == nil && s.err == nil }

// checkLane begins with what running nodes delete soonest.
func (a *audit) checkLane(id format.LaneID) *laneAudit {
	c := &laneAudit{
		audit: a, id: id, opens: map[format.Epoch]format.Open{}, slots: map[format.Position]slot{},
		lastEpoch: format.NoEpoch, committed: format.Position{Epoch: format.NoEpoch},
	}
	c.readMilestones() // before all that they speak of
	checkpoints := a.list(format.CheckpointsPrefix(id))
	states := c.loadCheckpoints(checkpoints)
	// Packs come after segments, so they are listed before them.
	packed := len(states) == 0 && slices.ContainsFunc(a.list(format.PacksPrefix(id)), func(o store.Object) bool {
		_, ours := format.ParsePackKey(o.Key)
		return ours
	})
	parts, opens, slots := a.list(format.CheckpointPartsPrefix(id)), a.list(format.OpensPrefix(id)), a.list(format.SlotsPrefix(id))
	a.progress = Progress{Lane: int(id), Lanes: a.report.Lanes}
	c.expect(checkpoints, parts, opens, slots)
	a.checkEnvelopes(checkpoints, format.KindCheckpoint, format.KindFragments)
	c.readSlots(slots)
	c.readOpens(opens)
	a.checkEnvelopes(parts, format.KindCheckpointPart, format.KindFragment)
	c.checkEpochs()
	c.foldFrom(c.olderAndNewest(states))
	if packed && !c.hasSegment() && !c.isCollectable(format.Position{}) {
		c.problem(format.CheckpointsPrefix(id), chain.ErrStartLost)
	}
	packs := a.list(format.PacksPrefix(id))
	c.expect(packs)
	a.readPacks(packs)
	return c
}

func (c *laneAudit) readMilestones() {
	milestones := c.list(format.LaneMilestonesPrefix(c.id))
	for _, object := range milestones {
		if next, stray := format.ParseMilestoneKey(c.id, object.Key); stray == nil {
			c.proves(next)
		}
	}
	for key, data := range c.read(milestones) {
		if next, stray := format.ParseMilestoneKey(c.id, key); stray == nil && !bytes.Equal(data, format.EncodeMilestone(c.id, next)) {
			c.problem(key, format.Damaged("not this milestone: it may be deleted"))
		}
	}
}

func (c *laneAudit) hasSegment() bool {
	for _, s := range c.slots {
		if !s.sealed() {
			return true
		}
	}
	return false
}

func (c *laneAudit) expect(listings ...[]store.Object) {
	for _, object := range slices.Concat(listings...) {
		c.progress.LaneTotalBytes += object.Size
	}
}

// isCollectable reports whether the bucket now has two checkpoints past a position, so that nothing at it is needed.
func (c *laneAudit) isCollectable(at format.Position) bool {
	past := 0
	for _, object := range c.list(format.CheckpointsPrefix(c.id)) {
		if next, stray := format.ParseCheckpointKey(c.id, object.Key); stray == nil && at.Before(next) {
			past++
		}
	}
	return past >= 2
}

// follow moves the state on to where the lane is now, as a new node would.
func (c *laneAudit) follow() {
	if !c.whole {
		return
	}
	follower := fold.NewFollower(c.client, c.id)
	for behind := true; behind; {
		_, err := follower.CatchUp(c.ctx)
		if err == nil {
			behind, err = follower.Recheck(c.ctx)
		}
		if err != nil {
			key := format.SlotsPrefix(c.id)
			if failure, ok := errors.AsType[*format.ObjectError](err); ok {
				key = failure.Key
			}
			c.problem(key, err)
			c.whole = false
			return
		}
	}
	if state := follower.State(); c.state.Next.Before(state.Next) {
		c.state = state
	}
}

// fetchSlots reads those that the listing did not have: they may have landed since.
func (c *laneAudit) fetchSlots(positions ...format.Position) {
	var keys []string
	for _, at := range positions {
		if _, there := c.slots[at]; !there {
			keys = append(keys, format.SlotKey(c.id, at))
		}
	}
	c.readSlots(c.unlisted(keys...))
}

func (c *laneAudit) proves(committed format.Position) {
	if c.lastEpoch = max(c.lastEpoch, committed.Epoch); c.committed.Before(committed) {
		c.committed = committed
	}
}

func (c *laneAudit) readOpens(objects []store.Object) {
	for key, data := range c.read(objects) {
		_, epoch, _ := format.ParseOpenKey(key)
		c.proves(format.Position{Epoch: epoch})
		open, err := format.DecodeOpen(data)
		if err == nil && (open.Lane != c.id || open.Epoch != epoch) {
			err = format.Damaged("opens epoch %d of lane %d", open.Epoch, open.Lane)
		}
		if c.problem(key, err); err == nil {
			c.opens[epoch] = open
		}
	}
}

func (c *laneAudit) readSlots(objects []store.Object) {
	for key, data := range c.read(objects) {
		at, stray := format.ParseSlotKey(c.id, key)
		if stray != nil {
			continue
		}
		s := c.decodeSlot(at, data)
		c.slots[at] = s
		c.problem(key, s.err)
		if at.Slot = 0; s.segment != nil {
			at.Slot = s.segment.Committed
		}
		c.proves(at)
	}
}

func (c *laneAudit) decodeSlot(at format.Position, object []byte) (s slot) {
	kind, headBytes, _ := format.Peek(object)
	if kind == format.KindSeal {
		if !bytes.Equal(object, format.Seal{Lane: c.id, At: at}.Encode()) {
			s.err = format.Damaged("not this slot's seal")
		}
		return s
	}
	segment, err := format.DecodeSegment(object)
	if err != nil {
		return slot{err: err}
	}
	s.segment = segment
	_, s.err = format.SegmentBody(object, c.id, at)
	var from int32
	for _, run := range segment.Runs {
		ref := format.Ref{
			At: int64(headBytes) + int64(from), Length: int64(run.Bytes), Checksum: run.Checksum,
			Base: run.Base, End: run.Base + run.Count, MaxTimestamp: run.MaxTimestamp,
		}
		err := checkBatches(object, run.Partition, ref)
		if err == nil {
			err = cmp.Or(checkParts(&run, object[ref.At:][:ref.Length]), checkSequences(&run, object[ref.At:][:ref.Length]))
		}
		if err != nil {
			s.err, s.badRuns = err, append(s.badRuns, from)
		}
		from += run.Bytes
	}
	return s
}

// loadCheckpoints returns the states in the two newest, the newer first. One is nil if it is not sound, or no longer there.
func (c *laneAudit) loadCheckpoints(objects []store.Object) (states []*fold.State) {
	for _, object := range objects {
		next, stray := format.ParseCheckpointKey(c.id, object.Key)
		if stray != nil || len(states) == 2 {
			continue
		}
		c.proves(next)
		state, err := fold.LoadCheckpoint(c.ctx, c.client, c.id, next)
		if failure, ok := errors.AsType[*format.ObjectError](err); ok && !c.isCollectable(next) {
			c.problem(failure.Key, failure.Err)
		}
		states = append(states, state)
	}
	return states
}

// olderAndNewest takes what loadCheckpoints returned. Nothing is collected until there are two
// checkpoints, so till then the start of the chain counts as the older.
func (c *laneAudit) olderAndNewest(states []*fold.State) (older, newest *fold.State) {
	switch len(states) {
	case 0:
		return fold.NewState(c.id), nil
	case 2:
		return states[1], states[0]
	}
	var first format.Position
	if _, there := c.slots[first]; there || states[0] == nil || states[0].Next == first {
		return fold.NewState(c.id), states[0]
	}
	if !c.isUnserved(format.SlotKey(c.id, first)) && !c.isCollectable(first) {
		c.problem(format.CheckpointsPrefix(c.id), errors.New("one of the two checkpoints is missing, or else the lane's first segment"))
	}
	return nil, states[0]
}

// checkEpochs is rule 4: every open record and every closing seal is kept for ever.
func (c *laneAudit) checkEpochs() {
	var first format.Epoch
	for epoch, open := range c.opens {
		if open.Founds() {
			first = max(first, epoch)
		}
	}
	for epoch := first; epoch <= c.lastEpoch; epoch++ {
		if _, listed := c.opens[epoch]; !listed {
			c.readOpens(c.unlisted(format.OpenKey(c.id, epoch)))
		}
		open, sound := c.opens[epoch]
		closing := format.Position{Epoch: epoch - 1, Slot: open.ClosingSeal}
		if sound && epoch > first {
			c.fetchSlots(closing)
		}
		switch s, there := c.slots[closing]; {
		case !sound:
			c.problem(format.OpenKey(c.id, epoch), errMissing)
		case epoch > first && !there:
			c.problem(format.SlotKey(c.id, closing), errors.New("missing: a closing seal, without which a zombie could write here"))
		case epoch > first && !s.sealed():
			c.problem(format.SlotKey(c.id, closing), format.Damaged("not the seal that the next epoch's open record names"))
		}
	}
}

// foldFrom folds from the older checkpoint to the newest, which must agree, and then on to the end.
func (c *laneAudit) foldFrom(older, newest *fold.State) {
	if older != nil && newest != nil && c.fold(older, newest.Next) && !older.SameAs(newest) {
		c.problem(format.CheckpointKey(c.id, newest.Next), format.Damaged("is not the fold of the segments before it"))
	}
	c.state, c.overtaken = cmp.Or(newest, older, fold.NewState(c.id)), false
	switch c.whole = c.fold(c.state, format.Position{Epoch: c.lastEpoch + 1}) || c.overtaken; {
	case c.overtaken:
		c.follow()
	case c.whole:
		c.checkEnd(c.state.Next)
	default:
		c.attributeGaps(c.state)
	}
}

// fold goes up to a position, or to the end of the chain. It reports false if damage stopped it,
// or if it was overtaken.
func (c *laneAudit) fold(state *fold.State, to format.Position) bool {
	for state.Next.Before(to) {
		at := state.Next
		if at.Epoch != format.NoEpoch && at.Before(c.committed) {
			c.fetchSlots(at)
		}
		open, closed := c.opens[at.Epoch+1]
		s, there := c.slots[at]
		var key string
		var err error
		switch {
		case closed && at.Slot >= open.ClosingSeal:
			key, err = format.OpenKey(c.id, open.Epoch), state.Open(open)
		case s.segment != nil:
			key, err = format.SlotKey(c.id, at), state.Apply(s.segment)
		case s.err != nil || c.isUnserved(format.SlotKey(c.id, at)) || !closed && at.Epoch < c.lastEpoch && (s.sealed() || at.Epoch == format.NoEpoch):
			return false // at something that has been reported
		case !at.Before(c.committed):
			return true
		case c.isCollectable(at):
			c.overtaken = true
			return false
		case there:
			key, err = format.SlotKey(c.id, at), format.Damaged("a seal where a committed segment belongs")
		default:
			key, err = format.SlotKey(c.id, at), errMissing
		}
		if c.problem(key, err); err != nil {
			return false
		}
	}
	return true
}

// checkEnd notes an empty slot that has others after it, when nothing proves that it was committed.
func (c *laneAudit) checkEnd(next format.Position) {
	if _, there := c.slots[next]; there || c.isUnserved(format.SlotKey(c.id, next)) {
		return
	}
	for at := range c.slots {
		if next.Before(at) {
			if c.fetchSlots(next); c.slots[next].segment != nil || c.isCollectable(next) {
				return // its put was under way
			}
			c.doubt("%s is empty and later slots are not, as after a crash with puts in flight; nothing from there on shows as acknowledged", format.SlotKey(c.id, next))
			return
		}
	}
}

// attributeGaps goes on where the fold could not. It names the rest of the missing segments, and
// learns what offsets they held from the runs that follow them.
func (c *laneAudit) attributeGaps(state *fold.State) {
	ends := map[format.Partition]int64{}
	for _, p := range state.Partitions() {
		ends[p] = state.Partition(p).End
	}
	var culprit string
	for at, missing := state.Next, 0; missing < maxMissingNamed; {
		open, closed := c.opens[at.Epoch+1]
		s, there := c.slots[at]
		switch {
		case at.Epoch < c.lastEpoch && (at.Epoch == format.NoEpoch || closed && at.Slot >= open.ClosingSeal || !closed && s.segment == nil):
			at = format.Position{Epoch: at.Epoch + 1}
			continue
		case s.segment != nil:
			for _, run := range s.segment.Runs {
				if end, known := ends[run.Partition]; known && culprit != "" {
					c.lose(culprit, errMissing, run.Partition, end, run.Base)
				}
				ends[run.Partition] = run.Base + run.Count
			}
		case s.err == nil && !at.Before(c.committed):
			return
		default:
			if culprit = format.SlotKey(c.id, at); !there {
				missing++
			}
			c.problem(culprit, errMissing)
		}
		at.Slot++
	}
}
