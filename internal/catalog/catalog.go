package catalog

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"driftlog/internal/audit"
	"driftlog/internal/format"
	"driftlog/internal/pause"
	"driftlog/internal/store"
)

const (
	// maxReadAhead bounds the slots that are read side by side.
	maxReadAhead = 256
	// maxChangesPerSlot keeps a slot small.
	maxChangesPerSlot = 256
)

// A Catalog is one node's copy, and its way to extend the chain.
type Catalog struct {
	// SlotBytes bounds a slot. A test may lower it before the first change.
	SlotBytes int
	// MemoryBytes bounds [Snapshot.Bytes] for this node's changes, unless it is 0. Set it before the first.
	MemoryBytes int
	// Audit has the record of each change before that is made. Set it before the first. Only tests leave it nil.
	Audit *audit.Log

	client  store.Client
	layout  func() Layout
	changed func()
	// node is what this node's flags offer. It is nil for someone who holds the bucket.
	node *format.Security

	snapshot atomic.Pointer[Snapshot]
	mu       sync.Mutex // held to replace the snapshot

	// listed says that the first reading is done, and metUncopied that some slot had no copy when it was read.
	listed, metUncopied atomic.Bool
	// expected is the catalog's least length. lostBy is its length with the last slot that was found lost.
	expected, lostBy atomic.Int64

	recent recentChanges

	refreshes rounds[struct{}]
	changes   rounds[Plan]
	checks    rounds[Plan]

	checkpointDue chan struct{}
}

// New returns an empty copy. It asks for the layout whenever it makes a change, and
// calls changed whenever it has a newer snapshot.
func New(client store.Client, layout func() Layout, changed func()) *Catalog {
	c := &Catalog{
		SlotBytes: format.DefaultBounds.CatalogSlotBytes,
		client:    client, layout: layout, changed: changed, checkpointDue: make(chan struct{}, 1),
	}
	c.snapshot.Store(&Snapshot{})
	c.checks.run, c.checks.limit = c.checkEach, 1
	c.refreshes.run = func(ctx context.Context, waiting []struct{}) []error {
		return slices.Repeat([]error{c.ReadToEnd(ctx)}, len(waiting))
	}
	c.changes.run, c.changes.limit = c.Commit, maxChangesPerSlot
	return c
}

// Snapshot is the newest that this node has.
func (c *Catalog) Snapshot() *Snapshot { return c.snapshot.Load() }

// Refresh returns once the snapshot has every slot that was in the store when it was called.
func (c *Catalog) Refresh(ctx context.Context) error { return c.refreshes.join(ctx, struct{}{}) }

// Change commits a plan, or returns its refusal of the newest catalog. A nil plan only makes
// sure that the layout's lanes exist. If the context ends first, the change may still be made.
//
// The context, its permit and what it is bound to are checked each time that the plan has been made. A put that lands after
// one of them has run out can win only the slot after the catalog that the plan saw.
func (c *Catalog) Change(ctx context.Context, plan Plan) error {
	if plan == nil {
		return c.changes.join(ctx, nil)
	}
	checked := func(s *Snapshot, lanes []format.LaneID) (format.CatalogChange, error) {
		change, err := plan(s, lanes)
		if err == nil {
			err = c.overtaken(ctx, change)
		}
		return change, cmp.Or(pause.PermitOf(ctx).Check(), ctx.Err(), err)
	}
	for {
		err := c.changeOnce(ctx, checked)
		if !lacksRoom(err) {
			return err
		}
		if err = c.makeRoom(ctx, checked, err); err != nil {
			return err
		}
	}
}

func (c *Catalog) changeOnce(ctx context.Context, plan Plan) error {
	if c.Audit == nil {
		return c.changes.join(ctx, plan)
	}
	return c.changeOnRecord(ctx, plan)
}

// Check returns what Change would, and changes nothing.
func (c *Catalog) Check(ctx context.Context, plan Plan) error {
	if err := c.Refresh(ctx); err != nil {
		return err
	}
	return c.checks.join(ctx, plan)
}

// checkEach takes one plan at a time, since each is tried on a copy of the whole catalog.
func (c *Catalog) checkEach(_ context.Context, plans []Plan) (outcomes []error) {
	for _, plan := range plans {
		s := c.Snapshot()
		_, refusals := c.propose(s.without(s.Trash()), []Plan{plan}, format.Nonce{})
		outcomes = append(outcomes, refusals[0])
	}
	return outcomes
}

// Commit is one round of Change, as a sequential procedure. It takes as many slots as the plans need.
func (c *Catalog) Commit(ctx context.Context, plans []Plan) (outcomes []error) {
	for len(outcomes) < len(plans) {
		outcomes = append(outcomes, c.claimSlot(ctx, plans[len(outcomes):])...)
	}
	return outcomes
}

// claimSlot claims the next slot for as many of the plans as it holds, and returns their outcomes.
// Winning it shows that they saw the newest catalog; if there is nothing to write, a refresh has to.
func (c *Catalog) claimSlot(ctx context.Context, plans []Plan) []error {
	for fresh := !c.listed.Load() || c.Short(); ; fresh = true {
		if fresh {
			if err := c.ReadToEnd(ctx); err != nil {
				return slices.Repeat([]error{err}, len(plans))
			}
		}
		base := c.Snapshot()
		slot, refusals := c.propose(base, plans, format.NewNonce())
		worthWriting := slices.Contains(refusals, nil) && (len(slot.Changes) > 0 || int(slot.Lanes) > base.Lanes())
		if !worthWriting && fresh {
			return refusals
		}
		if worthWriting {
			if won, err := c.writeSlot(ctx, slot); won {
				c.won(base, slot)
				return refusals
			} else if err != nil {
				return slices.Repeat([]error{err}, len(plans))
			}
		}
	}
}

// won folds a slot of this node's own. Each slot has one winner, so one node writes each checkpoint.
func (c *Catalog) won(base *Snapshot, slot *format.CatalogSlot) {
	next, err := c.advance(base, slot)
	if err != nil {
		panic("catalog: own slot does not fold: " + err.Error())
	}
	if (slot.Slot+1)%slotsPerCheckpoint == 0 || shrankMuch(base.Bytes(), next.Bytes()) {
		c.checkpointSoon()
	}
}

// ReadToEnd is one round of Refresh.
func (c *Catalog) ReadToEnd(ctx context.Context) error {
	if !c.listed.Load() {
		return c.readAfresh(ctx)
	}
	return c.readForward(ctx, 1)
}

// readForward reads twice as far each time, until it finds an empty slot.
func (c *Catalog) readForward(ctx context.Context, width int) error {
	for ; ; width = min(2*width, maxReadAhead) {
		base, expected := c.Snapshot(), c.expected.Load()
		read, err := c.readSlots(ctx, store.Flush, base.Slots(), width, func(slots []*format.CatalogSlot) (err error) {
			if base, err = c.advance(base, slots...); err != nil {
				return err
			}
			return c.holds(base.Bytes())
		})
		if err != nil {
			return err
		}
		if read < width {
			return c.checkEnd(base.Slots(), expected)
		}
	}
}

func (c *Catalog) advance(base *Snapshot, slots ...*format.CatalogSlot) (*Snapshot, error) {
	next, err := base.With(slots...)
	if err == nil {
		c.recent.note(slots)
		c.offer(next)
	}
	return next, err
}

// leap is advance for a checkpoint.
func (c *Catalog) leap(next *Snapshot) {
	if next.Slots() > c.Snapshot().Slots() {
		c.recent.skip(next.Slots())
		c.offer(next)
	}
}

// offer replaces the snapshot, unless that would go back.
func (c *Catalog) offer(next *Snapshot) {
	c.mu.Lock()
	newer := next.Slots() > c.Snapshot().Slots()
	if newer {
		c.snapshot.Store(next)
	}
	c.mu.Unlock()
	if newer {
		c.changed()
	}
}
