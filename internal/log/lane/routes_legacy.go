package lane

import (
	"cmp"
	"math"
	"slices"

	"driftlog/internal/format"
)

// A new owner has not seen how the stored batches came. With nothing else to go by, it takes each for any client's, and refuses a spared
// batch that is no newer than they are. That is needless for a batch that only raced another producer's, and the refusal then reorders it.
// So an owner that releases a partition, or hands its lane over, leaves its trails in the chain.

const (
	// legacyTrails is how many a partition keeps apart. Those with older timestamps count as any client's.
	legacyTrails = 64
	// legacyBytes is the most that the legacies in one segment take. Partitions that find no room have none.
	legacyBytes = 1 << 20
)

// inherit covers whatever earlier owners have stored: a horizon for all clients, and trails that each count for one.
func (o *Owner) inherit(c *cursor) (horizon, []format.Trail) {
	greatest := int64(math.MinInt64)
	for _, run := range c.committed.Runs {
		greatest = max(greatest, run.MaxTimestamp)
	}
	if root := o.state.History().Root(c.committed.Partition); root != nil {
		for _, ref := range slices.Concat(root.Base.Refs, root.Refs) {
			greatest = max(greatest, ref.MaxTimestamp)
		}
	}
	greatest = min(greatest, o.clients.began.Add(o.arrivedAt+ClockSlack).UnixMilli())
	legacy := c.committed.Legacy
	if legacy == nil {
		return horizon{c.fence, greatest}, nil
	}
	trails := slices.Clone(legacy.Trails)
	for i := range trails {
		if trails[i].Last = min(trails[i].Last, greatest); trails[i].Node == format.CountNode {
			trails[i].Client = legacy.Bind(trails[i].Client)
		}
	}
	return horizon{c.fence, min(legacy.Rest, greatest)}, trails
}

// nodeOf is the lasting name of a [Sender.Node].
func (o *Owner) nodeOf(sender format.NodeID) format.NodeID { return cmp.Or(sender, o.state.Owner) }

// behindLegacy reports whether an earlier owner may have stored a later batch of this client, by way of another node.
func (o *Owner) behindLegacy(c *cursor, a *Append, stamp int64) bool {
	return !passes(a.Sender.Connected.Sub(o.clients.began), c.fence) && slices.ContainsFunc(c.legacy, func(t format.Trail) bool {
		return t.Client == a.Sender.Client && t.Node != o.nodeOf(a.Sender.Node) && stamp <= t.Last
	})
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
	known := map[format.Partition][]knownClient{}
	for _, table := range []map[clientKey]*client{o.clients.spared.older, o.clients.spared.recent} {
		for key, k := range table { // in any order
			known[key.partition] = append(known[key.partition], knownClient{key.client, &k.order.(*sparedOrder).evidence})
		}
	}
	for _, p := range partitions {
		if c := o.cursors[p]; c != nil && len(c.legacy)+len(known[p]) > 0 {
			legacies = append(legacies, o.legacyOf(c, known[p]))
		} else if held := o.state.Held(p); c == nil && held != nil && held.Legacy != nil {
			legacies = append(legacies, *held.Legacy)
		}
	}
	return legacies
}

type knownClient struct {
	client uint64
	*evidence
}

func (o *Owner) legacyOf(c *cursor, clients []knownClient) format.Legacy {
	type ranked struct {
		format.Trail
		last int64
	}
	l := format.Legacy{Partition: c.committed.Partition, End: c.end, Rest: c.unknown.last}
	var all []ranked
	counts := map[uint64]int64{}
	for _, t := range c.legacy {
		if t.Node == format.CountNode {
			counts[t.Client] = t.Last
		} else {
			all = append(all, ranked{t, t.Last})
		}
	}
	for _, k := range clients {
		if k.fence == c.fence {
			if delete(counts, format.CountName(k.client)); k.counted {
				counts[format.CountName(k.client)] = k.count
			}
		}
		l.Rest = max(l.Rest, k.unknown.last)
		for _, t := range k.trails {
			trail := format.Trail{Client: k.client, Node: o.nodeOf(t.node), Last: t.last, Rising: k.rising && !k.untimed, Shared: k.shared}
			if !trail.Rising {
				trail.Last = math.MaxInt64 // an earlier batch may have any timestamp
			}
			all = append(all, ranked{trail, t.last})
		}
	}
	slices.SortStableFunc(all, func(a, b ranked) int {
		return cmp.Or(cmp.Compare(b.last, a.last), cmp.Compare(a.Client, b.Client), cmp.Compare(a.Node, b.Node))
	})
	for _, t := range all {
		if len(l.Trails) == legacyTrails {
			l.Rest = max(l.Rest, t.last)
			break
		}
		l.Trails = append(l.Trails, t.Trail)
	}
	for _, t := range l.Trails {
		key := format.CountName(t.Client)
		if count, found := counts[key]; found {
			l.Trails = append(l.Trails, format.Trail{Client: l.Bind(key), Node: format.CountNode, Last: count})
			delete(counts, key)
		}
	}
	return l
}
