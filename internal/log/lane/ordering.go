package lane

import (
	"cmp"
	"math"
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/order"
)

// legacyBytes is the most that the legacies in one segment take. Partitions that find no room have none.
const legacyBytes = 1 << 20

// A Sender is where a batch came from.
type Sender = order.Sender

// An orderedLane is an Owner as an [order.Lane].
type orderedLane struct{ o *Owner }

func (l orderedLane) Node() format.NodeID                 { return l.o.state.Owner }
func (l orderedLane) Now() time.Duration                  { return l.o.now }
func (l orderedLane) RouteBytes() int                     { return l.o.limits.RouteBytes }
func (l orderedLane) Past(p format.Partition) *order.Past { return pastOf(l.o.cursors[p]) }
func (l orderedLane) PastFor(b order.Batch) *order.Past   { return pastOf(l.o.cursorFor(appendOf(b))) }
func (l orderedLane) Take(b order.Batch)                  { l.o.take(l.o.cursors[b.Partition], appendOf(b)) }
func (l orderedLane) Refuse(b order.Batch)                { l.o.turnAway(appendOf(b), ErrOldRoute) }

func (l orderedLane) Admits(b order.Batch) bool {
	err := l.o.broken.behindRefusal(appendOf(b))
	if err != nil {
		l.o.turnAway(appendOf(b), err)
	}
	return err == nil
}

func appendOf(b order.Batch) *Append { return b.Append.(*Append) }

func pastOf(c *cursor) *order.Past {
	if c == nil {
		return nil
	}
	return &c.past
}

// route takes a batch without idempotence, holds it or refuses it.
func (o *Owner) route(c *cursor, a *Append) {
	o.clients.Route(&c.past, order.Batch{Partition: a.Partition, Sender: &a.Sender, FirstTimestamp: a.Batch.FirstTimestamp(), Append: a})
}

// inherit covers whatever earlier owners have stored.
func (o *Owner) inherit(c *cursor) order.Past {
	greatest := int64(math.MinInt64)
	for _, run := range c.committed.Runs {
		greatest = max(greatest, run.MaxTimestamp)
	}
	if root := o.state.History().Root(c.committed.Partition); root != nil {
		for _, ref := range slices.Concat(root.Base.Refs, root.Refs) {
			greatest = max(greatest, ref.MaxTimestamp)
		}
	}
	return o.clients.Inherit(c.committed.End, c.committed.Legacy, o.arrivedAt, greatest)
}

// HandOver is [chain.Owner.HandOver], with legacies in the last segment.
func (o *Owner) HandOver() {
	if o.Accepting() {
		o.bequeath(o.legacies(o.state.Partitions()))
	}
	o.Owner.HandOver()
}

// bequeathMoved is for upkeep that has just been drafted.
func (o *Owner) bequeathMoved(u format.Upkeep) {
	if u.Release != nil {
		var partitions []format.Partition
		for _, moved := range u.Release.Parcel.Partitions {
			partitions = append(partitions, moved.State.Partition)
		}
		o.bequeath(o.legacies(partitions))
	}
	for _, adoption := range u.Adoptions {
		o.bequeath(adoption.Legacies)
	}
}

// bequeath adds to the draft as many as it has room for.
func (o *Owner) bequeath(legacies []format.Legacy) {
	most := min(o.limits.Bounds.HeadRoom(), o.draft.headBytes+legacyBytes)
	for _, l := range legacies {
		if headBytes := o.draft.headBytes + l.HeadBytes(); headBytes <= most {
			o.draft.headBytes, o.draft.upkeep = headBytes, cmp.Or(o.draft.upkeep, &format.Upkeep{})
			o.draft.upkeep.Legacies = append(o.draft.upkeep.Legacies, l)
		}
	}
}

// legacies are for those of some partitions that have had a spared client. They must take no more batches here.
func (o *Owner) legacies(partitions []format.Partition) (legacies []format.Legacy) {
	legacyOf := o.clients.Legacies()
	for _, p := range partitions {
		if c := o.cursors[p]; c != nil {
			if legacy, has := legacyOf(&c.past, p, c.end); has {
				legacies = append(legacies, legacy)
			}
		} else if held := o.state.Held(p); held != nil && held.Legacy != nil {
			legacies = append(legacies, *held.Legacy)
		}
	}
	return legacies
}
