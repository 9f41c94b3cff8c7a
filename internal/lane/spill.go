package lane

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sort"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

const (
	// maxTableEntries is where a partition's table is spilled however much memory there is. A
	// release has to carry it whole, and the lane's lock is held to go through it.
	maxTableEntries = 1 << 18
	// maxSpillsAtOnce bounds the puts of one round.
	maxSpillsAtOnce = 32
	// A spill is worth writing for minSpilled producers, and rewriting if it grows by one part in
	// leastGrowth. Fewer wait until they have been idle overdueAfter times as long.
	minSpilled, leastGrowth, overdueAfter = 64, 8, 8
	// looksPerExpiry is how often a table is gone through in the time that makes a producer idle.
	looksPerExpiry = 4
)

// SpillLimits say when producers leave a lane's memory, and when the store.
type SpillLimits struct {
	// IdleFor is how long after its last append a producer is spilled, if there is room until then.
	IdleFor time.Duration
	// KeepFor is how long a spill is kept at least. It stays for as long as its events do.
	KeepFor time.Duration
	// Producers is the most that one spill holds.
	Producers int
}

// A spiller is what [Chores.Spill] keeps between rounds.
type spiller struct {
	// looked is when each table was last gone through, on the lane's clock.
	looked map[format.Partition]uint32
	// next is the number of the next spill. Those before settled are committed, or never will be.
	next, settled int64
}

// An idleTable is the entries to be spilled from one partition: all that are before an offset.
type idleTable struct {
	format.PartitionState
	leaderEpoch int32
	below       int64
	entries     []format.Producer
	// pressed says that memory is short, and overdueSeconds is since when a producer is overdue.
	pressed        bool
	overdueSeconds uint32
}

// A rewrite is some of those entries, and the spill that they join, if any.
type rewrite struct {
	table   *idleTable
	old     format.SpillRef
	entries []format.Producer
}

// Spill moves idle producers to the store, and the least recent of the others while the lane has
// more than there is room for. It reports whether there may be more to do at once.
func (c *Chores) Spill(ctx context.Context, limits SpillLimits, room int) (more bool, err error) {
	if !c.canSpill() {
		return false, nil
	}
	tables, more := c.idleTables(limits, room)
	var rewrites []rewrite
	for _, table := range tables {
		rewrites = append(rewrites, table.rewrites(limits)...)
	}
	slices.SortStableFunc(rewrites, func(a, b rewrite) int { return cmp.Compare(len(b.entries), len(a.entries)) })
	for i, entries := 0, 0; i < len(rewrites); i++ {
		if entries += int(rewrites[i].old.Producers); i == maxSpillsAtOnce || i > 0 && entries > max(room, limits.Producers) {
			for _, left := range rewrites[i:] {
				delete(c.spiller.looked, left.table.Partition)
			}
			rewrites, more = rewrites[:i], true
		}
	}
	written, err := c.writeSpills(ctx, rewrites, limits)
	var upkeep format.Upkeep
	for _, table := range tables {
		notice := format.SpillNotice{Partition: table.Partition, LeaderEpoch: table.leaderEpoch}
		notice.Refs, notice.ForgottenBelow = written[table.Partition], table.forgettable(c.client.Time().Add(-limits.KeepFor))
		if slices.SortFunc(notice.Refs, func(a, b format.SpillRef) int { return cmp.Compare(a.First, b.First) }); len(notice.Refs) > 0 || notice.ForgottenBelow > 0 {
			upkeep.Spills = append(upkeep.Spills, notice)
		}
	}
	if len(upkeep.Spills) == 0 {
		return more && len(rewrites) == 0, err
	}
	if failure := c.host.Commit(ctx, upkeep); failure != nil {
		return false, failure
	}
	c.spiller.settled = c.spiller.next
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

func (c *Chores) canSpill() (can bool) {
	c.inspect(func(s *State) { can = s.Version.Has(format.ProducerSpills) })
	return can
}

// idleTables copies what is to be spilled from the tables that are due, the largest first. It
// takes only so many that folding the result holds no append up for long.
func (c *Chores) idleTables(limits SpillLimits, room int) (tables []*idleTable, more bool) {
	type candidate struct {
		name    format.Partition
		entries int
	}
	var due []candidate
	var excess int
	looked, idleSeconds := map[format.Partition]uint32{}, seconds(limits.IdleFor.Milliseconds())
	c.inspect(func(s *State) {
		excess = s.ProducerEntries() - room
		for _, name := range s.order {
			p := s.partitions[name]
			entries := len(p.producers.entries)
			last, known := c.spiller.looked[name]
			if known && seconds(s.clockMillis)-last <= idleSeconds/looksPerExpiry {
				looked[name] = last
			}
			if _, rests := looked[name]; entries+len(p.Spills.Refs) > 0 && (!rests || excess > 0 || entries > maxTableEntries) {
				due = append(due, candidate{name, entries})
			}
		}
	})
	c.spiller.looked = looked
	slices.SortStableFunc(due, func(a, b candidate) int { return cmp.Compare(b.entries, a.entries) })
	budget := min(maxTableEntries, max(room/2, limits.Producers))
	for _, d := range due {
		pressed := excess > 0 && d.entries > 0 || d.entries > maxTableEntries
		if _, rests := looked[d.name]; rests && !pressed {
			continue
		}
		if budget <= 0 || len(tables) == maxSpillsAtOnce {
			return tables, true
		}
		c.inspect(func(s *State) {
			if p := s.partitions[d.name]; p != nil {
				table := p.idle(seconds(s.clockMillis), idleSeconds, pressed)
				table.leaderEpoch, looked[d.name] = s.leaderEpoch(p), seconds(s.clockMillis)
				tables, budget, excess = append(tables, table), budget-d.entries, excess-len(table.entries)
			}
		})
	}
	return tables, false
}

// idle goes by offsets, which order producers as their last appends do and are the same in every fold.
func (p *partition) idle(nowSeconds, idleSeconds uint32, pressed bool) *idleTable {
	t := &idleTable{PartitionState: p.PartitionState, pressed: pressed}
	t.overdueSeconds = uint32(max(0, int64(nowSeconds)-overdueAfter*int64(idleSeconds)))
	entries := p.producers.entries
	t.below = p.Spills.Below() // or a spill that grows could take the place of entries that it lacks
	for i := range entries {
		if nowSeconds-min(nowSeconds, entries[i].SeenSeconds) > idleSeconds {
			t.below = max(t.below, entries[i].Offset+1)
		}
	}
	if pressed && len(entries) > 0 {
		const samples = 256
		var offsets []int64
		for i := 0; i < len(entries); i += 1 + len(entries)/samples {
			offsets = append(offsets, entries[i].Offset)
		}
		slices.Sort(offsets)
		t.below = max(t.below, offsets[len(offsets)/2]+1)
	}
	for i := range entries {
		if entries[i].Offset < t.below {
			t.entries = append(t.entries, entries[i])
		}
	}
	return t
}

// rewrites gives each entry to the spill whose range it is in or, if that has room, that it follows.
// It returns those that are worth their put.
func (t *idleTable) rewrites(limits SpillLimits) (worthwhile []rewrite) {
	slices.SortFunc(t.entries, func(a, b format.Producer) int { return cmp.Compare(a.ID, b.ID) })
	refs := t.Spills.Refs
	hasRoom := func(ref format.SpillRef) bool { return int(ref.Producers) <= limits.Producers/2 && !ref.Partial }
	for rest := t.entries; len(rest) > 0; {
		r, next := rewrite{table: t}, t.Spills.Index(rest[0].ID)
		if next < len(refs) && refs[next].First <= rest[0].ID {
			r.old, next = refs[next], next+1
		} else if next > 0 && hasRoom(refs[next-1]) {
			r.old = refs[next-1]
		}
		last := int64(math.MaxInt64)
		if !hasRoom(r.old) {
			last = r.old.Last
		} else if next < len(refs) {
			last = refs[next].First - 1
		}
		overdue, n := false, 0
		for ; n < len(rest) && rest[n].ID <= last; n++ {
			overdue = overdue || rest[n].SeenSeconds < t.overdueSeconds
		}
		if r.entries, rest = rest[:n], rest[n:]; t.pressed || overdue || n >= max(minSpilled, int(r.old.Producers)/leastGrowth) {
			worthwhile = append(worthwhile, r)
		}
	}
	return worthwhile
}

// forgettable is the offset below which all events have left the log, and were spilled before a time.
func (t *idleTable) forgettable(before time.Time) (below int64) {
	for _, ref := range t.Spills.Refs {
		if ref.Below <= t.Start && ref.Stamp < before.UnixMilli() {
			below = max(below, ref.Below)
		}
	}
	return below
}

// writeSpills leaves out the rewrites that fail.
func (c *Chores) writeSpills(ctx context.Context, rewrites []rewrite, limits SpillLimits) (written map[format.Partition][]format.SpillRef, err error) {
	gets := make([]store.Pending, len(rewrites))
	for i, r := range rewrites {
		if r.old.Producers > 0 {
			gets[i] = c.client.Start(ctx, store.Request{Op: store.Get, Class: store.Pack, Key: r.old.Key(r.table.Partition)})
		}
	}
	refs, puts := make([][]format.SpillRef, len(rewrites)), make([][]store.Pending, len(rewrites))
	for i, r := range rewrites {
		var contents []spillContent
		if gets[i] == nil {
			contents = cutSpills(r.entries, format.SpillRef{}, limits)
		} else if old, failure := spillIn(gets[i].Wait(), r.table.Partition, r.old); failure == nil {
			contents = cutSpills(r.mergedWith(old), r.old, limits)
		} else if !errors.Is(failure, errCollected) || c.stillNeeds(ctx, r.table.Partition, r.old) {
			contents, err = r.without(failure, limits), errors.Join(err, failure)
		}
		for _, content := range contents {
			ref := content.ref
			ref.LeaderEpoch, ref.Number, ref.Below, ref.Stamp = r.table.leaderEpoch, c.spiller.next, r.table.below, c.client.Time().UnixMilli()
			c.spiller.next++
			body := format.EncodeSpill(r.table.Partition, ref, content.entries)
			put := store.Request{Op: store.Put, Class: store.Pack, Key: ref.Key(r.table.Partition), Body: [][]byte{body}}
			refs[i], puts[i] = append(refs[i], ref), append(puts[i], c.client.Start(ctx, put))
		}
	}
	written = map[format.Partition][]format.SpillRef{}
	for i, r := range rewrites {
		var failure error
		for _, put := range puts[i] {
			failure = errors.Join(failure, put.Wait().Err)
		}
		if err = errors.Join(err, failure); failure == nil {
			written[r.table.Partition] = append(written[r.table.Partition], refs[i]...)
		}
	}
	return written, err
}

// A spillContent is a spill to be written. Its ref says only which ids it is for.
type spillContent struct {
	ref     format.SpillRef
	entries []format.Producer
}

// cutSpills divides entries evenly. Those that replace a partial spill cover all its range between them.
func cutSpills(entries []format.Producer, old format.SpillRef, limits SpillLimits) (contents []spillContent) {
	if len(entries) == 0 {
		return nil
	}
	spills := (len(entries) + limits.Producers - 1) / limits.Producers
	for some := range slices.Chunk(entries, (len(entries)+spills-1)/spills) {
		ref := format.SpillRef{First: some[0].ID, Last: some[len(some)-1].ID, Producers: int32(len(some)), Partial: old.Partial}
		if old.Partial {
			ref.First, old.First = old.First, ref.Last+1
		}
		contents = append(contents, spillContent{ref, some})
	}
	if old.Partial {
		contents[len(contents)-1].ref.Last = old.Last
	}
	return contents
}

// without is what can be spilled although the old spill cannot be read. Or else one object would
// keep a table from ever shrinking, and in the end hold up all the lane's appends.
func (r rewrite) without(failure error, limits SpillLimits) (contents []spillContent) {
	within := sort.Search(len(r.entries), func(i int) bool { return r.entries[i].ID > r.old.Last })
	if r.old.Partial = true; errors.Is(failure, format.ErrDamaged) {
		contents = cutSpills(r.entries[:within], r.old, limits)
	}
	return append(contents, cutSpills(r.entries[within:], format.SpillRef{}, limits)...)
}

// stillNeeds reports false if a spill may rightly have gone, with its topic or after its partition.
func (c *Chores) stillNeeds(ctx context.Context, partition format.Partition, ref format.SpillRef) (needs bool) {
	c.inspect(func(s *State) {
		p := s.partitions[partition]
		needs = p != nil && slices.Contains(p.Spills.Refs, ref)
	})
	return needs && c.host.Topics.RefreshTopics(ctx) == nil && !c.host.Topics.TopicDeleted(partition.Topic)
}

// mergedWith prefers the table's entries, which are newer.
func (r rewrite) mergedWith(old *format.Spill) []format.Producer {
	merged, newer := make([]format.Producer, 0, int(old.Ref.Producers)+len(r.entries)), r.entries
	for p := range old.From(0) {
		for len(newer) > 0 && newer[0].ID <= p.ID {
			merged, newer = append(merged, newer[0]), newer[1:]
		}
		if n := len(merged); p.Offset >= r.table.Spills.ForgottenBelow && (n == 0 || merged[n-1].ID != p.ID) {
			merged = append(merged, p)
		}
	}
	return append(merged, newer...)
}

// ReadSpill gets a spill from the store.
func ReadSpill(ctx context.Context, client store.Client, class store.Class, p format.Partition, ref format.SpillRef) (*format.Spill, error) {
	return spillIn(store.Do(ctx, client, store.Request{Op: store.Get, Class: class, Key: ref.Key(p)}), p, ref)
}

func spillIn(result store.Result, p format.Partition, ref format.SpillRef) (*format.Spill, error) {
	spill, err := decodeResult(result, format.DecodeSpill)
	if err == nil && (spill.Partition != p || spill.Ref != ref) {
		err = format.Damaged("is not the spill that its name says")
	}
	return spill, format.InObject(ref.Key(p), err)
}

// isDeadSpill goes by the ref's name. Only a partition's owner can tell, and not of what a successor
// has written, or of its own spills whose notice may yet be committed.
func (c *Chores) isDeadSpill(partition format.Partition, ref format.SpillRef) (dead bool) {
	c.inspect(func(s *State) {
		if p := s.partitions[partition]; p != nil {
			settled := ref.LeaderEpoch < s.leaderEpoch(p) || ref.LeaderEpoch == s.leaderEpoch(p) && ref.Number < c.spiller.settled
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
		page := store.Do(ctx, c.client, store.Request{Op: store.List, Class: store.Collect, Key: format.SpillsPrefix, After: after, Limit: store.MaxListKeys})
		var dead []string
		for _, object := range page.Objects {
			p, ref, ours := format.ParseSpillKey(object.Key)
			if after = object.Key; ours && (c.host.Topics.TopicDeleted(p.Topic) || c.isDeadSpill(p, ref)) {
				dead = append(dead, object.Key)
			}
		}
		n, failure := store.DeleteAll(ctx, c.client, dead)
		if deleted, err = deleted+n, errors.Join(err, page.Err, failure); len(page.Objects) < store.MaxListKeys {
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
	c.inspect(func(s *State) {
		if i, _ := slices.BinarySearchFunc(s.order, from, format.Partition.Compare); i < len(s.order) && s.order[i].Topic == from.Topic {
			next = s.order[i]
		}
	})
	return next
}

// applySpills skips a partition that has left, even if it has come back: its spills may have changed.
func (s *State) applySpills(notices []format.SpillNotice) {
	for _, notice := range notices {
		if p := s.partitions[notice.Partition]; p != nil && s.leaderEpoch(p) == notice.LeaderEpoch {
			p.Spills = p.Spills.With(notice)
			p.producers.dropSpilled(p.Spills)
		}
	}
}
