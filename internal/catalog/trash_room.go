package catalog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"
)

// A topic in the trash costs a node what any other does, and counts against the same bounds. But a deletion has always
// made room at once, as in Kafka. So a change that needs the room purges some, and so does a node that is out of work for want of it.

// lacksRoom reports whether a refusal may be for one of the bounds on all topics together.
func lacksRoom(err error) bool {
	return isAnyOf(err, ErrFull, ErrBadPartitions, ErrBadSetting)
}

// makeRoom purges as few topics as a plan needs. If none would help, it returns the plan's refusal.
func (c *Catalog) makeRoom(ctx context.Context, plan Plan, refusal error) error {
	s := c.Snapshot()
	trash := s.expendable()
	if len(trash) == 0 {
		return refusal
	}
	if err := c.draftOn(s.without(trash), plan).err; err != nil {
		return err
	}
	count := sort.Search(len(trash), func(n int) bool { return !lacksRoom(c.draftOn(s.without(trash[:n]), plan).err) })
	return c.PurgeEach(ctx, purgesForRoom(trash[:count]))
}

// Shed plans the fewest purges that bring [Snapshot.Bytes] within a node's share, of topics that were deleted since a time. It plans none if all of those are not enough.
func (s *Snapshot) Shed(share int, since time.Time) []Plan {
	if s.Bytes() <= share || s.inUse().bytes > share {
		return nil
	}
	trash := slices.DeleteFunc(s.expendable(), func(t *Topic) bool { return t.Stay.FromMillis < since.UnixMilli() })
	count := sort.Search(len(trash)+1, func(n int) bool { return s.without(trash[:n]).Bytes() <= share })
	if count > len(trash) {
		return nil
	}
	return purgesForRoom(trash[:count])
}

func purgesForRoom(trash []*Topic) (purges []Plan) {
	for _, t := range trash {
		purges = append(purges, purge(t.ID, purgedForRoom, func(now *Topic) bool { return now.Stay == t.Stay }))
	}
	return purges
}

// expendable orders the trash by who has most there, so that a user who churns through topics pushes out only its own.
// Of one user's topics, those whose stays would end first come first.
func (s *Snapshot) expendable() []*Topic {
	makerOf := func(t *Topic) string {
		if len(t.makers) == 0 {
			return ""
		}
		return t.makers[0].User
	}
	trash, bytes := s.Trash(), map[string]int{}
	for _, t := range trash {
		bytes[makerOf(t)] += t.bytes()
	}
	slices.SortStableFunc(trash, func(a, b *Topic) int { return cmp.Compare(bytes[makerOf(b)], bytes[makerOf(a)]) })
	return trash
}

// without has the room that some topics in the trash take. It is only for trying plans on.
func (s *Snapshot) without(trash []*Topic) *Snapshot {
	roomier := *s
	for _, t := range trash {
		roomier.count(t, -1)
	}
	return &roomier
}

// PurgeEach commits purges side by side, so that they share their slots. It is no error if one has nothing to do any more.
func (c *Catalog) PurgeEach(ctx context.Context, purges []Plan) error {
	var all errgroup.Group
	all.SetLimit(maxChangesPerSlot)
	for _, plan := range purges {
		all.Go(func() error {
			if err := c.Change(ctx, plan); !Made(err) && !errors.Is(err, ErrNotInTrash) {
				return err
			}
			return nil
		})
	}
	return all.Wait()
}
