package catalog

import (
	"context"
	"maps"
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

const (
	// slotsPerCheckpoint is few enough for a new node to read those after the newest in one trip.
	slotsPerCheckpoint = 32
	// keptCheckpoints leaves one to fall back on. After that there is the chain.
	keptCheckpoints = 2
)

// readAfresh takes three trips to the store however long the chain is, if it has a recent checkpoint.
func (c *Catalog) readAfresh(ctx context.Context) error {
	newest, err := c.readCheckpoint(ctx, store.Impatient(c.client))
	if err != nil {
		return err
	}
	c.leap(newest)
	if err := c.readAndList(ctx, min(int(newest.Slots())+1, slotsPerCheckpoint)); err != nil {
		return err
	}
	c.listed.Store(true)
	// The node that should have written one has died, or what it wrote cannot be read. Or one must stand in for copies.
	if c.Snapshot().Slots() > newest.Slots()+slotsPerCheckpoint || c.metUncopied.Load() {
		c.checkpointSoon()
	}
	return nil
}

func listCheckpoints(ctx context.Context, client store.Client, class store.Class, limit int) ([]store.Object, error) {
	return store.ListWanted(ctx, client, store.Request{Op: store.List, Class: class, Key: format.CatalogCheckpointsPrefix, Limit: limit}, format.IsCatalogCheckpointKey)
}

// readCheckpoint returns the newest that the store serves and that is sound, or else the empty catalog.
// Its failures only cost time, since the slots have all that a checkpoint has. The one error is an ErrTooLittleMemory.
func (c *Catalog) readCheckpoint(ctx context.Context, client store.Client) (*Snapshot, error) {
	listing, _ := listCheckpoints(ctx, client, store.Flush, keptCheckpoints)
	for _, object := range listing {
		if err := c.holds(int(object.Size) * (textCopies - 1)); err != nil { // it has more than text
			return nil, err
		}
		got := store.Do(ctx, client, store.Request{Op: store.Get, Class: store.Flush, Key: object.Key})
		stored, err := store.Decode(got, format.DecodeCatalogCheckpoint)
		if err != nil || object.Key != format.CatalogCheckpointKey(stored.Slots) {
			continue
		}
		var topicsBytes int
		for _, t := range stored.Topics {
			topicsBytes += weigh(t.Name, len(t.Lanes), t.Overrides)
		}
		if err := c.holds(topicsBytes); err != nil {
			return nil, err
		}
		if s, err := foldCheckpoint(stored); err == nil {
			return s, nil
		}
	}
	return &Snapshot{}, nil
}

// Take catches up from a peer's checkpoint. That is the fold of slots that are in the store, and
// so is as true as they are.
func (c *Catalog) Take(checkpoint []byte) error {
	s, err := restore(checkpoint)
	if err == nil {
		c.leap(s)
	}
	return err
}

func (c *Catalog) checkpointSoon() {
	select {
	case c.checkpointDue <- struct{}{}:
	default:
	}
}

// KeepCheckpoints writes each that falls to this node, until the context ends. Report runs each
// attempt, and one that fails is made again.
func (c *Catalog) KeepCheckpoints(ctx context.Context, report func(attempt func() error) error) {
	for retry := (<-chan time.Time)(nil); ; {
		select {
		case <-ctx.Done():
			return
		case <-c.checkpointDue:
		case <-retry:
		}
		if retry = nil; report(func() error { return c.WriteCheckpoint(ctx) }) != nil {
			retry = time.After(store.RetryLater)
		}
	}
}

// WriteCheckpoint stores the snapshot, and deletes all checkpoints but the newest. It needs no
// fence: however late it lands, it is true of the slots that its key names.
func (c *Catalog) WriteCheckpoint(ctx context.Context) error {
	s, client := c.Snapshot(), store.Impatient(c.client)
	put := store.Request{Op: store.Put, Class: store.Pack, Key: format.CatalogCheckpointKey(s.Slots()), Body: [][]byte{s.Checkpoint().Encode()}}
	if err := store.Do(ctx, client, put).Err; err != nil {
		return err
	}
	listing, err := listCheckpoints(ctx, client, store.Collect, store.MaxDeleteKeys)
	if len(listing) <= keptCheckpoints {
		return err
	}
	var old []string
	for _, object := range listing[keptCheckpoints:] {
		old = append(old, object.Key)
	}
	_, err = store.DeleteAll(ctx, client, old)
	return err
}

// Checkpoint is the snapshot as it is stored. The caller must not change it.
func (s *Snapshot) Checkpoint() *format.CatalogCheckpoint {
	c := &format.CatalogCheckpoint{
		Slots: s.slots, Lanes: s.lanes, Shards: s.shards, LastTopic: s.lastID, PartitionsMade: int64(s.placed),
		DeletedBy: s.deletedBy[:], Access: s.Policy().AsChange(), Version: s.version, Overrides: s.overrides,
	}
	ids := slices.AppendSeq(slices.Collect(maps.Keys(s.byID)), maps.Keys(s.trash))
	slices.Sort(ids)
	for _, id := range ids {
		t := s.Kept(id)
		c.Topics = append(c.Topics, format.CatalogTopic{ID: id, UUID: t.UUID, Name: t.Name, Stay: t.Stay, Lanes: t.Lanes, MadeIn: t.madeIn, Overrides: t.stored, Makers: t.makers})
		if t.EverCompacted {
			c.EverCompacted = append(c.EverCompacted, id)
		}
	}
	return c
}

func restore(object []byte) (*Snapshot, error) {
	c, err := format.DecodeCatalogCheckpoint(object)
	if err != nil {
		return nil, err
	}
	return foldCheckpoint(c)
}

// foldCheckpoint takes it as one slot that makes all that exists, so that it meets the same
// checks as the chain, and then puts back what only history tells.
func foldCheckpoint(c *format.CatalogCheckpoint) (*Snapshot, error) {
	all := &format.CatalogSlot{Lanes: c.Lanes, Shards: c.Shards, Changes: []format.CatalogChange{
		{Action: format.ChangeAccess, Access: c.Access}, {Action: format.ConfigureCluster, Overrides: c.Overrides},
	}}
	for _, t := range c.Topics {
		if len(t.MadeIn) != len(t.Lanes) {
			return nil, format.Damaged("does not say when each partition of topic %d was made", t.ID)
		}
		all.Changes = append(all.Changes, Trashing([]format.CatalogChange{{
			Action: format.CreateTopic, Topic: t.ID, UUID: t.UUID, Name: t.Name, Lanes: t.Lanes, Overrides: t.Overrides,
		}}, t.Stay)...)
	}
	s, err := new(Snapshot).With(all)
	if err != nil {
		return nil, err
	}
	if c.Slots == 0 || c.LastTopic < s.lastID || len(c.DeletedBy) != format.NameClasses {
		return nil, format.Damaged("is not the fold of any chain")
	}
	for _, t := range c.Topics {
		s.Kept(t.ID).madeIn = t.MadeIn
		s.restoreMakers(s.Kept(t.ID), t.Makers)
	}
	for _, id := range c.EverCompacted {
		if s.Kept(id) == nil {
			return nil, format.Damaged("says that topic %d was compacted, and does not have it", id)
		}
		s.Kept(id).EverCompacted = true
	}
	s.version = c.Version
	s.slots, s.lastID, s.placed, s.deletedBy = c.Slots, c.LastTopic, int(c.PartitionsMade), [format.NameClasses]int64(c.DeletedBy)
	return s, nil
}
