package chores

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/producers"
	"driftlog/internal/store"
)

const (
	// maxTableEntries is where a partition's table is spilled however much memory there is. A
	// release has to carry it whole, and the lane's lock is held to go through it.
	maxTableEntries = 1 << 18
	// maxSpillsAtOnce bounds the puts of one round.
	maxSpillsAtOnce = 32
	// looksPerExpiry is how often a table is gone through in the time that makes a producer idle.
	looksPerExpiry = 4
)

// A spiller is what [Chores.Spill] keeps between rounds.
type spiller struct {
	// looked is when each table was last gone through, on the lane's clock.
	looked map[format.Partition]uint32
	producers.Spiller
	// The spills before settled are committed, or never will be.
	settled int64
}

// Spill moves idle producers to the store, and the least recent of the others while the lane has
// more than there is room for. It reports whether there may be more to do at once.
func (c *Chores) Spill(ctx context.Context, limits producers.SpillLimits, room int) (more bool, err error) {
	tables, rewrites, more := c.idleTables(limits, room)
	slices.SortStableFunc(rewrites, func(a, b producers.Rewrite) int { return cmp.Compare(len(b.Entries), len(a.Entries)) })
	for i, entries := 0, 0; i < len(rewrites); i++ {
		if entries += int(rewrites[i].Old.Producers); i == maxSpillsAtOnce || i > 0 && entries > max(room, limits.Producers) {
			for _, left := range rewrites[i:] {
				delete(c.spiller.looked, left.Idle.Partition)
			}
			rewrites, more = rewrites[:i], true
		}
	}
	noneInDoubt := c.spiller.settled == c.spiller.Next
	written, err := c.spiller.Write(ctx, rewrites, limits)
	var upkeep format.Upkeep
	for _, table := range tables {
		notice := format.SpillNotice{Partition: table.Partition, LeaderEpoch: table.LeaderEpoch}
		notice.Refs, notice.ForgottenBelow = written[table.Partition], table.Forgettable(c.client.Time().Add(-limits.KeepFor))
		if slices.SortFunc(notice.Refs, func(a, b format.SpillRef) int { return cmp.Compare(a.First, b.First) }); len(notice.Refs) > 0 || notice.ForgottenBelow > 0 {
			upkeep.Spills = append(upkeep.Spills, notice)
		}
	}
	if len(upkeep.Spills) == 0 {
		if noneInDoubt {
			c.spiller.settled = c.spiller.Next // a put that was given up may have landed
		}
		return more && len(rewrites) == 0, err
	}
	if failure := c.host.Commit(ctx, upkeep); failure != nil {
		return false, failure
	}
	c.spiller.settled = c.spiller.Next
	var dead []string
	for _, table := range tables {
		for _, ref := range slices.Concat(table.Spills.Refs, written[table.Partition]) {
			if c.isDeadSpill(table.Partition, ref) {
				dead = append(dead, ref.Key(table.Partition))
			}
		}
	}
	_, failure := store.DeleteAll(ctx, c.client, dead)
	return true, errors.Join(err, failure)
}

// idleTables copies what is to be spilled from the tables that are due, the largest first. It
// takes only so many that folding the result holds no append up for long.
func (c *Chores) idleTables(limits producers.SpillLimits, room int) (tables []*producers.Idle, rewrites []producers.Rewrite, more bool) {
	type candidate struct {
		name    format.Partition
		entries int
	}
	var due []candidate
	var excess int
	if c.spiller.looked == nil {
		c.spiller.looked = map[format.Partition]uint32{}
	}
	looked, idleSeconds := c.spiller.looked, fold.Seconds(limits.IdleFor.Milliseconds())
	c.inspect(func(s *fold.State) {
		maps.DeleteFunc(looked, func(name format.Partition, last uint32) bool {
			return s.Held(name) == nil || fold.Seconds(s.ClockMillis)-last > idleSeconds/looksPerExpiry
		})
		excess = s.ProducerEntries() - room
		for _, p := range s.AllHeld() {
			entries := p.Producers.Len()
			if entries+len(p.Spills.Refs) == 0 {
				continue
			}
			if _, rests := looked[p.Partition]; !rests || excess > 0 || entries > maxTableEntries {
				due = append(due, candidate{p.Partition, entries})
			}
		}
	})
	slices.SortStableFunc(due, func(a, b candidate) int { return cmp.Compare(b.entries, a.entries) })
	entriesLeft := min(maxTableEntries, max(room/2, limits.Producers))
	for _, d := range due {
		pressed := excess > 0 && d.entries > 0 || d.entries > maxTableEntries
		if _, rests := looked[d.name]; rests && !pressed {
			continue
		}
		if entriesLeft <= 0 || len(tables) == maxSpillsAtOnce {
			return tables, rewrites, true
		}
		var table *producers.Idle
		c.inspect(func(s *fold.State) {
			if p := s.Held(d.name); p != nil {
				table = p.Producers.Idle(p.PartitionState, fold.Seconds(s.ClockMillis), idleSeconds, pressed)
				table.LeaderEpoch, looked[d.name] = s.LeaderEpochOf(p), fold.Seconds(s.ClockMillis)
			}
		})
		if table == nil {
			continue
		}
		entriesLeft, excess = entriesLeft-max(d.entries, 1), excess-len(table.Entries)
		// Most tables of a wide lane have nothing to do. If they filled the round, every few would cost a look at them all.
		if worthwhile := table.Rewrites(limits); len(worthwhile) > 0 || table.Forgettable(c.client.Time().Add(-limits.KeepFor)) > 0 {
			tables, rewrites = append(tables, table), append(rewrites, worthwhile...)
		}
	}
	return tables, rewrites, false
}

// stillNeeds reports false if a spill may rightly have gone, with its topic or after its partition.
func (c *Chores) stillNeeds(ctx context.Context, partition format.Partition, ref format.SpillRef) (needs bool) {
	c.inspect(func(s *fold.State) {
		p := s.Held(partition)
		needs = p != nil && slices.Contains(p.Spills.Refs, ref)
	})
	return needs && c.host.Topics.RefreshTopics(ctx) == nil && !c.host.Topics.TopicDeleted(partition.Topic)
}

// isDeadSpill goes by the ref's name. Only a partition's owner can tell, and not of what a successor
// has written, or of its own spills whose notice may yet be committed.
func (c *Chores) isDeadSpill(partition format.Partition, ref format.SpillRef) (dead bool) {
	c.inspect(func(s *fold.State) {
		if p := s.Held(partition); p != nil {
			settled := ref.LeaderEpoch < s.LeaderEpochOf(p) || ref.LeaderEpoch == s.LeaderEpochOf(p) && ref.Number < c.spiller.settled
			dead = settled && !slices.ContainsFunc(p.Spills.Refs, func(live format.SpillRef) bool {
				return live.LeaderEpoch == ref.LeaderEpoch && live.Number == ref.Number
			})
		}
	})
	return dead
}

// SweepSpills deletes those that crashes, zombies and deleted topics have left. It belongs with Spill.
func (c *Chores) SweepSpills(ctx context.Context) (deleted int, err error) {
	for after := ""; ; {
		page, unlisted := store.Do(ctx, c.client, store.Request{Op: store.List, Class: store.Collect, Key: format.SpillsPrefix, After: after, Limit: store.MaxListKeys}).Listing()
		var dead []string
		for _, object := range page {
			p, ref, ours := format.ParseSpillKey(object.Key)
			if after = object.Key; ours && (c.host.Topics.TopicDeleted(p.Topic) || c.isDeadSpill(p, ref)) {
				dead = append(dead, object.Key)
			}
		}
		n, failure := store.DeleteAll(ctx, c.client, dead)
		if deleted, err = deleted+n, errors.Join(err, unlisted, failure); len(page) < store.MaxListKeys {
			return deleted, err
		}
		if p, _, ours := format.ParseSpillKey(after); ours && !c.host.Topics.TopicDeleted(p.Topic) {
			after = max(after, format.PartitionSpillsPrefix(c.nextHeld(p)))
		}
	}
}

// nextHeld is the lane's first partition of a topic from a given one on, or else one past the topic's last.
func (c *Chores) nextHeld(from format.Partition) format.Partition {
	next := format.Partition{Topic: from.Topic, Index: math.MaxInt32}
	c.inspect(func(s *fold.State) {
		if i, _ := slices.BinarySearchFunc(s.Partitions(), from, format.Partition.Compare); i < len(s.Partitions()) && s.Partitions()[i].Topic == from.Topic {
			next = s.Partitions()[i]
		}
	})
	return next
}
