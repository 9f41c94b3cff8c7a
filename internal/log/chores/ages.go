package chores

import (
	"cmp"
	"context"
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/store"
)

// A pack is stamped with the present, which is close enough to its events' appends as a rule. After downtime, a pause or an outage it
// is not. Events then get the time at which the store took their segments, if the writers of those trusted the store's clock.

// maxStretches bounds the stamps, and so the packs, that one round divides its segments among.
const maxStretches = 32

// slotsInFlight is more than an owner puts at once.
const slotsInFlight = 256

// A stretch is segments that were committed at about one time.
type stretch struct {
	// last is the place of its last segment among those to be packed, and took the store's time for that one.
	last int
	took time.Time
	// All slots from unbroken up to the last were in the store by landed.
	unbroken format.Slot
	landed   time.Time
}

// stamps has one for each segment, which is 0 if the present will do or nothing better is known.
// No failure holds up packing for good: it only has those events kept for longer.
func (c *Chores) stamps(ctx context.Context, segments []format.Position, bodies [][]byte) []int64 {
	stamps := make([]int64, len(segments))
	if c.host.PackSpan == nil {
		return stamps
	}
	now, span := c.stamp(), c.host.PackSpan()
	recent := now.Add(-span)
	var prompt bool
	c.locked(func() { prompt = c.unpackedSince.Sub(now).Abs() < span })
	heldUp := func() bool { return c.host.HeldUp != nil && c.host.HeldUp() }
	if c.undated = c.undated && !prompt; prompt || c.undated && heldUp() {
		return stamps
	}
	if c.host.Briefly != nil {
		var cancel context.CancelFunc
		ctx, cancel = c.host.Briefly(ctx)
		defer cancel()
	}
	// A commit waits for the end of an outage, as the pack would have to. Appends do not wait for a second attempt.
	if c.undated = c.date(ctx, segments, bodies, recent, stamps) != nil; c.undated && !heldUp() && c.host.Commit(ctx, format.Upkeep{}) == nil {
		c.undated = c.date(ctx, segments, bodies, recent, stamps) != nil
	}
	return stamps
}

// notePacked says that no event which is still to be packed came much before a time.
func (c *Chores) notePacked(by time.Time) { c.locked(func() { c.unpackedSince = by }) }

func newestStamp(notices []format.PackNotice) (stamp int64) {
	for _, notice := range notices {
		stamp = max(stamp, notice.Entries[0].Ref.Stamp)
	}
	return stamp
}

// noteAges tells Pack and Rewrite what a snapshot shows, which was taken after a time.
func (c *Chores) noteAges(s snapshot, after time.Time) {
	if !slices.ContainsFunc(s.partitions, func(p *format.PartitionState) bool { return len(p.Runs) > 0 }) {
		c.notePacked(after)
	}
	now := c.believed()
	ahead := !now.IsZero() && s.history.StampedAhead(now)
	c.locked(func() { c.stampedAhead = ahead })
}

// date fills in the stamps of the segments that are not recent.
func (c *Chores) date(ctx context.Context, segments []format.Position, bodies [][]byte, recent time.Time, stamps []int64) error {
	first := slices.IndexFunc(bodies, func(body []byte) bool { return body != nil })
	if first < 0 {
		return nil
	}
	oldest, err := store.Decode(c.heads(ctx, store.Pack, segments[first:first+1])[0], format.DecodeSegment)
	if err != nil || oldest.Date.Millis == 0 || time.UnixMilli(oldest.Date.Millis+oldest.Date.BehindMillis).After(recent) {
		return err
	}
	stretches, err := c.stretches(ctx, segments, bodies, recent)
	var lasts []format.Position
	for _, s := range stretches {
		lasts = append(lasts, segments[s.last])
	}
	var dated int
	var stamp int64
	for i, got := range c.heads(ctx, store.Pack, lasts) {
		s := stretches[i]
		head, failure := store.Decode(got, format.DecodeSegment)
		// The store's clock may have been set back just then. And a segment counts only once those before it have landed too.
		if err = cmp.Or(err, failure); failure != nil || head.Date.Millis == 0 ||
			s.took.Add(store.DateGrain).UnixMilli() < head.Date.Millis || head.Committed < s.unbroken {
			continue
		}
		stamp = max(stamp, s.landed.Add(store.DateGrain).UnixMilli()+head.Date.BehindMillis)
		for ; dated <= s.last; dated++ {
			stamps[dated] = stamp
		}
	}
	return err
}

// stretches divides the segments that are not recent. None ends with one that cannot be read.
func (c *Chores) stretches(ctx context.Context, segments []format.Position, bodies [][]byte, recent time.Time) (stretches []stretch, err error) {
	var each []stretch
	var s stretch
	from, next := segments[0], chain.Nowhere
	from.Slot = max(from.Slot-slotsInFlight, 0)
	err = chain.Lister{Client: c.client, Lane: c.lane}.Slots(ctx, store.Pack, from, segments[len(segments)-1], func(slot chain.Listed) {
		if slot.At != next {
			s.unbroken = slot.At.Slot
		}
		next = format.Position{Epoch: slot.At.Epoch, Slot: slot.At.Slot + 1}
		if s.took = slot.Modified; s.took.After(s.landed) {
			s.landed = s.took
		}
		var wanted bool
		if s.last, wanted = slices.BinarySearchFunc(segments, slot.At, format.Position.Compare); wanted && bodies[s.last] != nil && s.landed.Before(recent) {
			each = append(each, s)
		}
	})
	ends, span := time.Time{}, c.host.PackSpan()
	for _, s := range each {
		if s.landed.Before(ends) {
			stretches[len(stretches)-1] = s
		} else {
			stretches, ends = append(stretches, s), s.landed.Add(max(span, each[len(each)-1].landed.Sub(each[0].landed)/maxStretches))
		}
	}
	return stretches, err
}

// heads reads, side by side, at least the head of what is in each of a few slots.
func (c *Chores) heads(ctx context.Context, class store.Class, slots []format.Position) (results []store.Result) {
	get := func(at format.Position, length int) store.Pending {
		return c.client.Start(ctx, store.Request{Op: store.Get, Class: class, Key: format.SlotKey(c.lane, at), Range: store.Range{Length: int64(length)}})
	}
	var gets []store.Pending
	for _, at := range slots {
		gets = append(gets, get(at, chain.HeadGuessBytes))
	}
	for i, at := range slots {
		got := gets[i].Wait()
		if headBytes, lacks := got.LacksHead(); lacks {
			got = get(at, headBytes).Wait()
		}
		results = append(results, got)
	}
	return results
}

// believed is the latest that the time may be, or zero while the clock is in doubt.
func (c *Chores) believed() time.Time {
	if c.client.Time().IsZero() {
		return time.Time{}
	}
	return c.stamp()
}

// StampedAhead reports whether Expire has last met stamps in the future. Rewrite sees to those.
func (c *Chores) StampedAhead() (ahead bool) {
	c.locked(func() { ahead = c.stampedAhead })
	return ahead
}

// findMisdated leaves for Rewrite some packs that a wrong clock has stamped.
func (c *Chores) findMisdated(ctx context.Context) error {
	now := c.believed()
	if !c.StampedAhead() || now.IsZero() {
		clear(c.soundTo)
		return nil
	}
	return c.afresh(ctx, func(s snapshot) error {
		packs, err := c.keeper(s).Misdated(ctx, s.ownHistory(), now, c.soundTo)
		c.leaveForRewrite(packs)
		return err
	})
}
