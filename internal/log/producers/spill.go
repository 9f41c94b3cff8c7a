package producers

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sort"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/store"
)

const (
	// A spill is worth writing for MinSpilled producers, and rewriting if it grows by one part in
	// leastGrowth. Fewer wait until they have been idle overdueAfter times as long.
	MinSpilled, leastGrowth, overdueAfter = 64, 8, 8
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

// An Idle is the entries to be spilled from one partition: all that are before an offset.
type Idle struct {
	format.PartitionState
	LeaderEpoch int32
	below       int64
	Entries     []format.Producer
	// pressed says that memory is short, and overdueSeconds is since when a producer is overdue.
	pressed        bool
	overdueSeconds uint32
}

// A Rewrite is some of those entries, and the spill that they join, if any.
type Rewrite struct {
	Idle    *Idle
	Old     format.SpillRef
	Entries []format.Producer
}

// Idle copies the entries that are to be spilled. It goes by offsets, which order producers as their last appends do and are the same in every fold.
func (table *Table) Idle(p *format.PartitionState, nowSeconds, idleSeconds uint32, pressed bool) *Idle {
	t := &Idle{PartitionState: *p, pressed: pressed}
	t.overdueSeconds = uint32(max(0, int64(nowSeconds)-overdueAfter*int64(idleSeconds)))
	entries := &table.entries
	t.below = p.Spills.Below() // or a spill that grows could take the place of entries that it lacks
	for _, entry := range entries.from(0) {
		if nowSeconds-min(nowSeconds, entry.SeenSeconds) > idleSeconds {
			t.below = max(t.below, entry.Offset+1)
		}
	}
	if pressed && entries.len > 0 {
		const samples = 256
		var offsets []int64
		for i := 0; i < entries.len; i += 1 + entries.len/samples {
			offsets = append(offsets, entries.at(i).Offset)
		}
		slices.Sort(offsets)
		t.below = max(t.below, offsets[len(offsets)/2]+1)
	}
	count := 0
	for _, entry := range entries.from(0) {
		if entry.Offset < t.below {
			count++
		}
	}
	t.Entries = slices.Grow(t.Entries, count)
	for _, entry := range entries.from(0) {
		if entry.Offset < t.below {
			t.Entries = append(t.Entries, *entry)
		}
	}
	return t
}

// Rewrites gives each entry to the spill whose range it is in or, if that has room, that it follows.
// It returns those that are worth their put.
func (t *Idle) Rewrites(limits SpillLimits) (worthwhile []Rewrite) {
	slices.SortFunc(t.Entries, func(a, b format.Producer) int { return cmp.Compare(a.ID, b.ID) })
	refs := t.Spills.Refs
	hasRoom := func(ref format.SpillRef) bool { return int(ref.Producers) <= limits.Producers/2 && !ref.Partial }
	for rest := t.Entries; len(rest) > 0; {
		r, next := Rewrite{Idle: t}, t.Spills.Index(rest[0].ID)
		if next < len(refs) && refs[next].First <= rest[0].ID {
			r.Old, next = refs[next], next+1
		} else if next > 0 && hasRoom(refs[next-1]) {
			r.Old = refs[next-1]
		}
		last := int64(math.MaxInt64)
		if !hasRoom(r.Old) {
			last = r.Old.Last
		} else if next < len(refs) {
			last = refs[next].First - 1
		}
		overdue, n := false, 0
		for ; n < len(rest) && rest[n].ID <= last; n++ {
			overdue = overdue || rest[n].SeenSeconds < t.overdueSeconds
		}
		if r.Entries, rest = rest[:n], rest[n:]; t.pressed || overdue || n >= max(MinSpilled, int(r.Old.Producers)/leastGrowth) {
			worthwhile = append(worthwhile, r)
		}
	}
	return worthwhile
}

// Forgettable is the offset below which all events have left the log, and were spilled before a time.
// It stops at an open part, whose producer must stay known.
func (t *Idle) Forgettable(before time.Time) (below int64) {
	for _, ref := range t.Spills.Refs {
		if ref.Below <= t.Start && (len(t.Parts.Open) == 0 || ref.Below <= t.Parts.Open[0].First) && ref.Stamp < before.UnixMilli() {
			below = max(below, ref.Below)
		}
	}
	return below
}

// A Spiller writes one owner's spills.
type Spiller struct {
	Client store.Client
	// StillNeeds reports false if a spill may rightly have gone.
	StillNeeds func(context.Context, format.Partition, format.SpillRef) bool
	// Next is the number of the next spill.
	Next int64
}

// Write leaves out the rewrites that fail.
func (s *Spiller) Write(ctx context.Context, rewrites []Rewrite, limits SpillLimits) (written map[format.Partition][]format.SpillRef, err error) {
	gets := make([]store.Pending, len(rewrites))
	for i, r := range rewrites {
		if r.Old.Producers > 0 {
			gets[i] = s.Client.Start(ctx, store.Request{Op: store.Get, Class: store.Pack, Key: r.Old.Key(r.Idle.Partition)})
		}
	}
	refs, puts := make([][]format.SpillRef, len(rewrites)), make([][]store.Pending, len(rewrites))
	for i, r := range rewrites {
		var contents []spillContent
		if gets[i] == nil {
			contents = cutSpills(r.Entries, format.SpillRef{}, limits)
		} else if old, failure := spillIn(gets[i].Wait(), r.Idle.Partition, r.Old); failure == nil {
			contents = cutSpills(r.mergedWith(old), r.Old, limits)
		} else if !errors.Is(failure, chain.ErrCollected) || s.StillNeeds(ctx, r.Idle.Partition, r.Old) {
			contents, err = r.without(failure, limits), errors.Join(err, failure)
		}
		for _, content := range contents {
			ref := content.ref
			ref.LeaderEpoch, ref.Number, ref.Below, ref.Stamp = r.Idle.LeaderEpoch, s.Next, r.Idle.below, s.Client.Time().UnixMilli()
			s.Next++
			body := format.EncodeSpill(r.Idle.Partition, ref, content.entries)
			put := store.Request{Op: store.Put, Class: store.Pack, Key: ref.Key(r.Idle.Partition), Body: [][]byte{body}}
			refs[i], puts[i] = append(refs[i], ref), append(puts[i], s.Client.Start(ctx, put))
		}
	}
	written = map[format.Partition][]format.SpillRef{}
	for i, r := range rewrites {
		var failure error
		for _, put := range puts[i] {
			failure = errors.Join(failure, put.Wait().Err)
		}
		if err = errors.Join(err, failure); failure == nil {
			written[r.Idle.Partition] = append(written[r.Idle.Partition], refs[i]...)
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
func (r Rewrite) without(failure error, limits SpillLimits) (contents []spillContent) {
	within := sort.Search(len(r.Entries), func(i int) bool { return r.Entries[i].ID > r.Old.Last })
	if r.Old.Partial = true; errors.Is(failure, format.ErrDamaged) {
		contents = cutSpills(r.Entries[:within], r.Old, limits)
	}
	return append(contents, cutSpills(r.Entries[within:], format.SpillRef{}, limits)...)
}

// mergedWith prefers the table's entries, which are newer.
func (r Rewrite) mergedWith(old *format.Spill) []format.Producer {
	merged, newer := make([]format.Producer, 0, int(old.Ref.Producers)+len(r.Entries)), r.Entries
	for p := range old.From(0) {
		for len(newer) > 0 && newer[0].ID <= p.ID {
			merged, newer = append(merged, newer[0]), newer[1:]
		}
		if n := len(merged); p.Offset >= r.Idle.Spills.ForgottenBelow && (n == 0 || merged[n-1].ID != p.ID) {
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
	spill, err := chain.Decode(result, format.DecodeSpill)
	if err == nil && (spill.Partition != p || spill.Ref != ref) {
		err = format.Damaged("is not the spill that its name says")
	}
	return spill, format.InObject(ref.Key(p), err)
}
