package order

import (
	"cmp"
	"slices"
	"time"

	"driftlog/internal/format"
)

// The fence has one rule: a batch is taken only if its connection was made after the last batch of that client and
// partition that came another way. Then it was sent after that one, whatever has delayed it and whatever its timestamps say.
// Where the owner does not know that moment it takes a later one, which may cost a refusal, but never the order.
//
// A fence is the earliest that a connection may have been made, on the owner's clock. The zero one keeps nobody out.

// A fencedOrder is one client's routes. Each of its partitions is on one of them at most.
type fencedOrder struct {
	routes []*route
	// ended is the fence for a partition that is on none.
	ended time.Duration
}

// A route is a client's batches through one node.
type route struct {
	node       format.NodeID
	partitions partitionSet
	// fence is for its own connections, and leaves is the one that it leaves behind if it ends now.
	fence, leaves time.Duration
	// A door's route has a voucher for each node that it has led through, since their clocks cannot be compared.
	vouchers []voucher
}

// A member can say ever less of a connection's age. So the oldest that has passed is kept, and vouches for the newer.
type voucher struct {
	via                   format.NodeID
	connection, connected time.Duration
}

// maxVouchers is more than a crew. To forget one may cost a refusal.
const maxVouchers = 16

func (r *route) voucherFor(from *Sender) *voucher {
	if i := slices.IndexFunc(r.vouchers, func(v voucher) bool { return v.via == from.Via }); i >= 0 {
		return &r.vouchers[i]
	}
	return nil
}

// FenceAfter keeps out the connections that there were at a time.
func FenceAfter(now time.Duration) time.Duration { return now + 1 }

func (f *fencedOrder) place(cs *Clients, c *Past, a Batch, held []heldBatch) (index int, waits bool) {
	if _, clear := f.clears(cs, c, a); clear && f.rivalOf(a) >= 0 {
		return len(held), len(held) == 0
	}
	return 0, false
}

// pass ends the other route even if that fences this batch too. Otherwise a producer with the same id and an old map could keep it out for good.
func (f *fencedOrder) pass(cs *Clients, c *Past, h heldBatch) bool {
	a := h.Batch
	connected, clear := f.clears(cs, c, a)
	if i := f.rivalOf(a); clear && i >= 0 {
		f.ended = max(f.ended, f.routes[i].leaves)
		f.routes = slices.Delete(f.routes, i, i+1)
		connected, clear = f.clears(cs, c, a)
	}
	if !clear {
		return false
	}
	r := f.routeOf(a)
	if r == nil {
		r = &route{node: a.Sender.Node}
		f.routes = append(f.routes, r)
	}
	if r.partitions.add(a.Partition) {
		r.fence = max(r.fence, f.ended)
	}
	switch passed, v := (voucher{a.Sender.Via, a.Sender.Connection, connected}), r.voucherFor(a.Sender); {
	case v == nil:
		r.vouchers = append(slices.Delete(r.vouchers, 0, len(r.vouchers)/maxVouchers), passed)
	case passed.connection < v.connection || !Passes(v.connected, max(r.fence, c.Fence)):
		*v = passed
	}
	r.leaves = FenceAfter(cs.lane.Now())
	return true
}

// clears reports whether the batch's connection is newer than every fence for its partition.
func (f *fencedOrder) clears(cs *Clients, c *Past, a Batch) (connected time.Duration, clear bool) {
	connected, fence := a.Sender.Connected.Sub(cs.Began), f.ended
	if r := f.routeOf(a); r != nil {
		if v := r.voucherFor(a.Sender); v != nil && a.Sender.Connection >= v.connection {
			connected = max(connected, v.connected)
		}
		if r.partitions.has(a.Partition) {
			fence = r.fence
		}
	}
	return connected, Passes(connected, max(fence, c.Fence))
}

// Passes reports whether a connection was made late enough for a fence.
func Passes(connected, fence time.Duration) bool { return fence == 0 || connected >= fence }

func (f *fencedOrder) routeOf(a Batch) *route {
	for _, r := range f.routes {
		if r.node == a.Sender.Node {
			return r
		}
	}
	return nil
}

// rivalOf is the index of another node's route that has the batch's partition, or -1.
func (f *fencedOrder) rivalOf(a Batch) int {
	return slices.IndexFunc(f.routes, func(r *route) bool { return r.node != a.Sender.Node && r.partitions.has(a.Partition) })
}

func (f *fencedOrder) forget(*Past) time.Duration {
	fence := f.ended
	for _, r := range f.routes {
		fence = max(fence, r.leaves)
	}
	return fence
}

func (f *fencedOrder) bytes() int {
	const clientBytes, routeBytes, wordBytes, voucherBytes = 144, 88, 16, 24
	bytes := clientBytes
	for _, r := range f.routes {
		bytes += routeBytes + cap(r.partitions)*wordBytes + cap(r.vouchers)*voucherBytes
	}
	return bytes
}

// A partitionSet has a word for each 64 of a topic's partitions that it has any of, in order.
type partitionSet []partitionWord

type partitionWord struct {
	key, bits uint64
}

func (s partitionSet) find(p format.Partition) (word partitionWord, place int, found bool) {
	word = partitionWord{uint64(p.Topic)<<32 | uint64(p.Index/64), 1 << (p.Index % 64)}
	place, found = slices.BinarySearchFunc(s, word.key, func(w partitionWord, key uint64) int { return cmp.Compare(w.key, key) })
	return word, place, found
}

func (s partitionSet) has(p format.Partition) bool {
	word, place, found := s.find(p)
	return found && s[place].bits&word.bits != 0
}

func (s *partitionSet) add(p format.Partition) (isNew bool) {
	word, place, found := s.find(p)
	if !found {
		*s = slices.Insert(*s, place, word)
		return true
	}
	isNew = (*s)[place].bits&word.bits == 0
	(*s)[place].bits |= word.bits
	return isNew
}
