package archive

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

const (
	// headGuessBytes is enough for the head of most packs.
	headGuessBytes = 16 << 10
	// maxHeadsLoading bounds the gets that another chore may have to queue behind.
	maxHeadsLoading = 32
	// maxFailuresNamed keeps a line of the log short.
	maxFailuresNamed = 4
)

// A Keeper retires the packs of one lane.
//
// There is one rule. A pack is dead if its notice can no longer come, and no root points at it
// from the released offset on. That covers packs that have expired, been merged, cleaned or rewritten, or lost their
// topic, and those that a crash or a zombie never announced. A pack that is dead in one committed
// History is dead in all later ones, so a Keeper that has lost its lane still does no harm.
type Keeper struct {
	Index
	Lane  format.LaneID
	Epoch format.Epoch
	// Departed says which roots are those of partitions that have left the lane. It may be nil.
	// Other lanes delete pages below such a root before this one hears that they are dead, so it is
	// no failure to miss one. The packs that it may lead to are spared until the root is released.
	Departed func(format.Partition) bool
	// Retention is for Sweep.
	Retention func(format.Partition) Retention
	// Ages may be nil. It is for one call of Expire at a time.
	Ages *Ages
	// Backlogged has Expire move the logs' starts but free no packs, since those of earlier calls are still to be buried.
	Backlogged bool
}

// Ages is what one call of [Keeper.Expire] leaves for the next: how old each partition's first event may be. The pages above
// those of many partitions do not fit the cache, and would be read every few seconds.
type Ages struct{ oldest map[format.Partition]age }

// An age says that no event from a log's start on has a lower stamp, or will get one.
type age struct{ start, stamp int64 }

func (k Keeper) runEach(ctx context.Context, walks int, attempt func(*walk, int)) error {
	return k.Index.runEach(ctx, store.Collect, walks, func(w *walk, i int) {
		w.departed = k.Departed
		attempt(w, i)
	})
}

// A Log is what retention needs to know about a partition, besides its root.
type Log struct {
	Partition     format.Partition
	Start         int64
	UnpackedBytes int64
	Retention     Retention
}

// Expire returns the trims that retention calls for, and those that catch up with the logs'
// starts. Once they are committed, the freed packs can be given to [Keeper.Bury].
//
// Now is the store's clock as last seen, which is never ahead, so nothing goes early. A partition
// whose index cannot be read is trimmed less than it might be, so the trims hold even with an error.
func (k Keeper) Expire(ctx context.Context, h *History, logs []Log, now time.Time) (trims []format.Trim, freed []format.PackID, err error) {
	if k.Ages == nil || len(logs) <= few {
		k.Ages = &Ages{}
	}
	packs := &freeing{room: MaxFreedPacks, has: map[format.PackID]bool{}}
	if k.Backlogged {
		packs.room = 0
	}
	all, oldest := make([]format.Trim, len(logs)), make(map[format.Partition]age, len(k.Ages.oldest))
	err = k.runEach(ctx, len(logs), func(w *walk, i int) {
		log, kept := logs[i], h.roots[logs[i].Partition]
		if kept == nil {
			return
		}
		first, known := k.Ages.oldest[log.Partition]
		if !known || first.start != log.Start || now.UnixMilli()-first.stamp >= log.Retention.Millis {
			first, known = w.startByAge(kept, log, now.UnixMilli())
		}
		if known {
			oldest[log.Partition] = first
		}
		if first.start == log.Start && log.Start <= kept.KeptFrom && log.Retention.Bytes < 0 {
			return // as for most partitions, whose roots are not worth decoding
		}
		root := kept.Root()
		all[i] = format.Trim{Partition: log.Partition, Start: max(first.start, w.startBySize(root, log))}
		all[i].KeptFrom = w.free(root, all[i].Start, packs)
	})
	if k.Ages.oldest, packs.final = oldest, true; packs.ousted {
		err = cmp.Or(k.runEach(ctx, len(logs), func(w *walk, i int) {
			if root := h.Root(logs[i].Partition); root != nil && all[i].KeptFrom > root.KeptFrom {
				all[i].KeptFrom = w.free(root, all[i].Start, packs)
			}
		}), err)
	}
	for i, log := range logs {
		if root := h.roots[log.Partition]; root != nil && (all[i].Start > log.Start || all[i].KeptFrom > root.KeptFrom) {
			trims = append(trims, all[i])
		}
	}
	return trims, slices.SortedFunc(maps.Keys(packs.has), format.PackID.Compare), err
}

// startByAge passes the events that have been kept for long enough. The result has a stamp only if it found one that has not.
//
// A stamp in the future says nothing. Those events are older than any that follow them, and go with those at the latest.
func (w *walk) startByAge(kept *format.KeptRoot, log Log, now int64) (first age, found bool) {
	first = age{log.Start, now}
	if log.Retention.Millis < 0 || now < log.Retention.Millis {
		return first, false
	}
	root, by := kept.Root(), now-log.Retention.Millis
	w.visit(root, log.Start, func(ref format.Ref) step {
		ahead := inFuture(ref.Stamp, now)
		switch {
		case ref.Stamp <= by:
			first.start, found = ref.End, false
			return pass
		case ahead && found:
			return pass
		case ref.Level > format.SectionLevel:
			return enter
		}
		ages, oldest := w.ages(root, ref, first.start, by)
		for ; len(ages) > 0 && ages[0].Stamp <= by; ages = ages[1:] {
			first.start = ages[0].End
		}
		if first.stamp, found = min(oldest, now), len(ages) > 0; found && !ahead {
			return stop
		}
		return pass
	})
	return first, found
}

// startBySize passes chunks for as long as what follows them is still enough.
func (w *walk) startBySize(root *format.Root, log Log) int64 {
	if log.Retention.Bytes < 0 {
		return log.Start
	}
	keep := log.Retention.Bytes - log.UnpackedBytes
	refs := root.Refs
	if root.CleanTo() > 0 {
		var done bool
		if refs, done = w.counted(root); !done {
			return log.Start
		}
	}
	for {
		last := len(refs) - 1
		for ; last >= 0 && keep > refs[last].Bytes; last-- {
			keep -= refs[last].Bytes
		}
		switch {
		case last < 0 || refs[last].End <= log.Start:
			return log.Start
		case keep <= 0:
			return refs[last].End
		case refs[last].Level == format.ChunkLevel:
			return max(log.Start, refs[last].Base)
		}
		children, done := w.children(root.Partition, refs[last])
		if !done {
			return max(log.Start, refs[last].Base)
		}
		refs = children
	}
}

// counted returns refs that add up to what a root with a base holds, or a little less. It opens those of which a part does not count.
func (w *walk) counted(root *format.Root) (refs []format.Ref, done bool) {
	var from int64
	done = w.visit(root, 0, func(ref format.Ref) step {
		if ref.End > root.CleanTo() {
			from = max(from, root.CleanTo())
		}
		if ref.Base < from {
			if ref.Level > format.ChunkLevel {
				return enter
			}
			ref.Base, ref.Bytes = from, 0
		}
		refs, from = append(refs, ref), ref.End
		return pass
	})
	return refs, done
}

// Swept is what one step of a sweep did.
type Swept struct {
	// To is the key to start after next time, which is empty once every pack has been seen.
	To     string
	Buried int
	// Sparse are the heads of the packs that are worth a [Packer.Rewrite].
	Sparse []*format.Pack
}

// Sweep lists up to limit packs and buries the dead ones. It starts after a key.
func (k Keeper) Sweep(ctx context.Context, committed *History, afterKey string, limit int) (swept Swept, err error) {
	listed, err := store.Do(ctx, k.Client, store.Request{
		Op: store.List, Class: store.Collect, Key: format.PacksPrefix(k.Lane), After: afterKey, Limit: limit,
	}).Listing()
	if err != nil {
		return Swept{To: afterKey}, err
	}
	var packs []format.PackID
	for _, object := range listed {
		if id, ok := format.ParsePackKey(object.Key); ok {
			packs = append(packs, id)
		}
	}
	if len(listed) == limit {
		swept.To = listed[limit-1].Key
	}
	swept.Buried, err = k.bury(ctx, committed, packs, func(pack *format.Pack) {
		if committed.isSparse(pack) || k.strands(committed, pack) {
			swept.Sparse = KeepHead(swept.Sparse, pack)
		}
	})
	return swept, err
}

// KeepHead appends a head unless those before it fill their memory. A later sweep finds one that is left out.
func KeepHead(heads []*format.Pack, head *format.Pack) []*format.Pack {
	if headsBytes(heads) >= maxWalkBytes {
		return heads
	}
	return append(heads, head)
}

func headsBytes(heads []*format.Pack) (bytes int64) {
	for _, head := range heads {
		bytes += pieceOf(head).memoryBytes()
	}
	return bytes
}

// Bury deletes those of the suspects that are dead. One whose head or index cannot be read is left alone
// and reported. If Bury never runs, a sweep does its work.
func (k Keeper) Bury(ctx context.Context, committed *History, suspects []format.PackID) (buried int, err error) {
	return k.bury(ctx, committed, suspects, func(*format.Pack) {})
}

func (k Keeper) bury(ctx context.Context, committed *History, suspects []format.PackID, spare func(*format.Pack)) (buried int, err error) {
	suspects = slices.DeleteFunc(slices.Clone(suspects), func(id format.PackID) bool { return !k.decided(committed, id) })
	var packs []*format.Pack
	var packsBytes int64
	var dead []string
	judge := func() {
		needed, failure := k.needed(ctx, committed, packs)
		for i, pack := range packs {
			if needed[i] {
				spare(pack)
			} else {
				dead = append(dead, pack.ID.Key())
				k.Cache.forgetHead(pack.ID)
			}
		}
		packs, packsBytes, err = nil, 0, cmp.Or(failure, err)
	}
	var failures []error
	for some := range slices.Chunk(suspects, maxHeadsLoading) {
		failures = append(failures, k.readHeads(ctx, some, func(pack *format.Pack) {
			packs = append(packs, pack)
			if packsBytes += headsBytes(packs[len(packs)-1:]); packsBytes >= maxWalkBytes {
				judge()
			}
		})...)
	}
	judge()
	damage := errors.Join(failures[:min(len(failures), maxFailuresNamed)]...)
	buried, failure := store.DeleteAll(ctx, k.Client, dead)
	return buried, errors.Join(damage, err, failure)
}

// needed says which packs an index points into, or may do so. One section is enough to spare a pack, so
// the first few are tried in turn. All must be tried to bury it, so the others go side by side.
func (k Keeper) needed(ctx context.Context, h *History, packs []*format.Pack) (needed []bool, err error) {
	needed = make([]bool, len(packs))
	var most int
	err = k.runEach(ctx, len(packs), func(w *walk, i int) {
		sections := packs[i].Sections
		most = max(most, len(sections))
		needed[i] = slices.ContainsFunc(sections[:min(len(sections), few)], func(s format.Section) bool { return w.needs(h, packs[i].ID, s) })
	})
	failure := k.runEach(ctx, max(most-few, 0), func(w *walk, j int) {
		for i, pack := range packs {
			if lacked := len(w.missing); !needed[i] && few+j < len(pack.Sections) {
				needed[i] = w.needs(h, pack.ID, pack.Sections[few+j]) && len(w.missing) == lacked // or else it is tried again
			}
		}
	})
	return needed, cmp.Or(failure, err)
}

// decided reports whether h has seen a pack's notice, if there will ever be one. Packs that came
// with a moved partition are for their own lane to decide.
func (k Keeper) decided(h *History, id format.PackID) bool {
	return id.Lane == k.Lane && (id.Epoch < k.Epoch || id.Compare(h.next) < 0)
}

// needs reports whether an index points into a pack on the way to one of its sections, or may do so. A pack's pages are all above
// its sections, and those of a rewrite can outlast them.
func (w *walk) needs(h *History, pack format.PackID, s format.Section) bool {
	root, last := h.Root(s.Partition), s.Refs[len(s.Refs)-1].End-1
	found := inBase(root, pack, last+1)
	done := found || w.visitLog(root, last, func(ref format.Ref) step {
		if found = ref.Pack == pack; found || ref.Base > last || ref.Level == format.SectionLevel {
			return stop
		}
		return enter
	})
	return found || !done
}

// readHeads shows a visitor the heads of those packs that exist and can be read. It decodes each only then.
func (k Keeper) readHeads(ctx context.Context, ids []format.PackID, visitor func(*format.Pack)) (failures []error) {
	get := func(id format.PackID, length int) store.Pending {
		return k.Client.Start(ctx, getRequest(format.Ref{Pack: id, Length: int64(length)}, store.Collect))
	}
	gets := make([]store.Pending, len(ids))
	for i, id := range ids {
		gets[i] = get(id, headGuessBytes)
	}
	completed := 0
	for i, id := range ids {
		if i == completed { // a wide lane's heads are long, so only some are read at once
			for bytes := 0; completed < len(ids) && bytes < maxWalkBytes/2; completed++ {
				if headBytes, lacks := gets[completed].Wait().LacksHead(); lacks {
					gets[completed], bytes = get(ids[completed], headBytes), bytes+headBytes
				}
			}
		}
		got := gets[i].Wait()
		if gets[i] = nil; got.Absent() {
			continue
		}
		pack, err := store.Decode(got, format.DecodePack)
		if err == nil && pack.ID != id {
			err = format.Damaged("calls itself %s", pack.ID.Key())
		}
		if err != nil {
			failures = append(failures, format.InObject(id.Key(), err))
			continue
		}
		visitor(pack)
	}
	return failures
}
