package archive

import (
	"context"
	"slices"
	"sort"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// An event's age is counted from a stamp: a time by which it had surely been appended. It gets one with its first pack. A merge or a
// pass that joins it with younger events keeps that as a [format.Age] in the new head, and a rewrite copies those.
// A stamp is only ever lowered if it was given while the clock was in doubt, and then to a time that is believed.

const (
	// Events share an age if they came within ageGrain of each other, or within one ageShare of the time since.
	// So ten years of a partition take a few thousand.
	ageGrain = 15 * time.Second
	ageShare = 256
	// maxMergedSpan is how much older than its pack an event of the log can be.
	maxMergedSpan = maxMerges * maxMergeSpan
)

// A dating is what a new pack is to say of its events' ages.
type dating struct {
	stamp, floor int64
	// ages may go on to the end of each section, and have any number.
	ages map[format.Partition][]format.Age
}

// add dates a partition's next events, which end at an offset. None gets a lower stamp than one before it.
func (d *dating) add(p format.Partition, age format.Age) {
	if d.ages == nil {
		d.ages = map[format.Partition][]format.Age{}
	}
	if ages := d.ages[p]; len(ages) > 0 && age.Stamp <= ages[len(ages)-1].Stamp {
		ages[len(ages)-1].End = age.End
	} else {
		d.ages[p], d.stamp = append(ages, age), max(d.stamp, age.Stamp)
	}
}

// apply gives a pack its stamp, and the ages that tell more than that.
func (d dating) apply(pack *format.Pack) {
	pack.Stamp, pack.Floor, pack.Ages = d.stamp, d.floor, map[format.Partition][]format.Age{}
	for _, s := range pack.Sections {
		if ages := thinned(agesAfter(d.ages[s.Partition], s.Refs[0].Base), d.stamp); len(ages) > 0 {
			pack.Ages[s.Partition] = ages
		}
	}
}

// thinned drops ages, which gives their events the next one's stamp. Those came after the age before, so
// to measure from there bounds the error however often they are thinned.
func thinned(ages []format.Age, stamp int64) (kept []format.Age) {
	for i, age := range ages {
		next := stamp
		if i+1 < len(ages) {
			next = min(next, ages[i+1].Stamp)
		}
		if age.Stamp < stamp && (len(kept) == 0 || next-kept[len(kept)-1].Stamp > max(ageGrain.Milliseconds(), (stamp-next)/ageShare)) {
			kept = append(kept, age)
		}
	}
	return kept
}

// agesAfter returns those that cover offset or later ones.
func agesAfter(ages []format.Age, offset int64) []format.Age {
	return ages[sort.Search(len(ages), func(i int) bool { return ages[i].End > offset }):]
}

// agesOf covers a section or a chunk with the ages in its pack's head.
func (c *piece) agesOf(p format.Partition, ref format.Ref) []format.Age {
	ages, last := agesAfter(c.ages[p], ref.Base), format.Age{End: ref.End, Stamp: ref.Stamp}
	later := agesAfter(ages, ref.End-1)
	if len(later) > 0 {
		last.Stamp = later[0].Stamp
	}
	return append(slices.Clip(ages[:len(ages)-len(later)]), last)
}

// ages covers a section from an offset on, as exactly as it takes to tell which events were stamped by a time.
// None is older than oldest. If the head cannot be read, all have the pack's stamp.
func (w *walk) ages(root *format.Root, section format.Ref, from, by int64) (ages []format.Age, oldest int64) {
	whole := []format.Age{{End: section.End, Stamp: section.Stamp}}
	if section.Merges == 0 || section.Stamp <= by {
		return whole, section.Stamp
	}
	if oldest = section.Stamp - maxMergedSpan.Milliseconds(); oldest > by && !inBase(root, section.Pack, section.End) {
		return whole, oldest
	}
	head := w.open(section)
	if head == nil {
		return whole, by
	}
	ages = agesAfter(head.agesOf(root.Partition, section), from)
	return ages, ages[0].Stamp
}

// A Dated offset gets the Stamp by which its event had been appended. That stays 0 if the event is not in a pack yet.
type Dated struct {
	Root          *format.Root
	Offset, Stamp int64
}

// Date fills in stamps. Where the index cannot be read in time, an event gets the later stamp of the events that it is listed with.
func (x Index) Date(ctx context.Context, offsets []Dated) {
	_ = x.runEach(ctx, store.CatchUp, len(offsets), func(w *walk, i int) {
		d := &offsets[i]
		w.visit(d.Root, d.Offset, func(ref format.Ref) step {
			if d.Stamp = ref.Stamp; ref.Level > format.SectionLevel {
				return enter
			}
			ages, _ := w.ages(d.Root, ref, d.Offset, ref.Stamp-1)
			d.Stamp = ages[0].Stamp
			return stop
		})
	})
}

// StampedAhead reports whether the log of any root has a stamp in the future.
func (h *History) StampedAhead(now time.Time) bool {
	for _, root := range h.roots {
		if slices.ContainsFunc(root.Root().Refs, func(ref format.Ref) bool { return inFuture(ref.Stamp, now.UnixMilli()) }) {
			return true
		}
	}
	return false
}

// Misdated returns the heads of some packs that were stamped in doubt, with a time in the future. [Packer.Rewrite] mends those.
//
// A stamp that was believed stays, even if it seems to lie ahead: it may be today's clock that is wrong, and all events would
// expire once that was put right. Sound has the offset up to which each partition has no others, and is kept for the next call.
func (k Keeper) Misdated(ctx context.Context, h *History, now time.Time, sound map[format.Partition]int64) (packs []*format.Pack, err error) {
	var ids []format.PackID
	partitions := h.Partitions()
	err = k.runEach(ctx, len(partitions), func(w *walk, i int) {
		p, looked, unbroken := partitions[i], 0, true
		w.visitLog(h.Root(p), sound[p], func(ref format.Ref) step {
			switch {
			case !inFuture(ref.Stamp, now.UnixMilli()):
				return pass
			case len(ids) == maxHeadsLoading || looked == few:
				return stop
			case ref.Level > format.SectionLevel:
				return enter
			}
			head := w.open(ref)
			misdated := head != nil && mayLower(head.floor, now.UnixMilli())
			if looked, unbroken = looked+1, unbroken && head != nil && head.floor == 0; unbroken {
				sound[p] = ref.End
			} else if misdated && !slices.Contains(ids, ref.Pack) {
				ids = append(ids, ref.Pack)
			}
			return pass
		})
	})
	for _, failure := range k.readHeads(ctx, ids, func(pack *format.Pack) { packs = KeepHead(packs, pack) }) {
		err = failure
	}
	return packs, err
}

// mayLower reports whether a pack's stamp may become the present. One that is before all the clocks of that time is wrong itself.
func mayLower(floor, now int64) bool { return floor != 0 && now >= floor }

// inFuture allows for the ways in which nodes' views of a sound clock differ.
func inFuture(stamp, now int64) bool { return stamp-now > store.MaxDateAge.Milliseconds() }

// redated is for the rewrite of a pack.
func (p *Packer) redated(old *format.Pack) dating {
	if now := p.present(); mayLower(old.Floor, now.stamp) && now.stamp < old.Stamp {
		return dating{now.stamp, now.floor, old.Ages}
	}
	return dating{old.Stamp, old.Floor, old.Ages}
}
