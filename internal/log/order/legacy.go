package order

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"driftlog/internal/format"
)

// A new owner has not seen how the stored batches came. With nothing else to go by, it takes each for any client's, and refuses a spared
// batch that is no newer than they are. That is needless for a batch that only raced another producer's, and the refusal then reorders it.
// So an owner that releases a partition, or hands its lane over, leaves its trails in the chain.

// LegacyTrails is how many a partition keeps apart. Those with older timestamps count as any client's.
const LegacyTrails = 64

// A Past is what an owner knows of the routes by which a partition's earlier batches came.
type Past struct {
	// Fence covers what earlier owners have stored, by routes that this one cannot know.
	Fence time.Duration
	// unknown is for spared clients, and also covers those that the owner has forgotten.
	unknown horizon
	legacy  []format.Trail
}

// Inherit is for a partition that came to this owner at some time, with no event later than the greatest timestamp.
func (cs *Clients) Inherit(end int64, legacy *format.Legacy, arrivedAt time.Duration, greatest int64) (c Past) {
	if end > 0 {
		c.Fence = FenceAfter(arrivedAt)
	}
	c.unknown, c.legacy = cs.inherit(&c, legacy, arrivedAt, greatest)
	return c
}

// inherit covers whatever earlier owners have stored: a horizon for all clients, and trails that each count for one.
func (cs *Clients) inherit(c *Past, legacy *format.Legacy, arrivedAt time.Duration, greatest int64) (horizon, []format.Trail) {
	greatest = min(greatest, cs.Began.Add(arrivedAt+ClockSlack).UnixMilli())
	if legacy == nil {
		return horizon{c.Fence, greatest}, nil
	}
	trails := slices.Clone(legacy.Trails)
	for i := range trails {
		if isLead(trails[i]) {
			continue
		}
		if trails[i].Last = min(trails[i].Last, greatest); trails[i].Node == format.CountNode {
			trails[i].Client = legacy.Bind(trails[i].Client)
		}
	}
	return horizon{c.Fence, min(legacy.Rest, greatest)}, trails
}

// nodeOf is the lasting name of a [Sender.Node].
func (cs *Clients) nodeOf(sender format.NodeID) format.NodeID { return cmp.Or(sender, cs.lane.Node()) }

// behindLegacy reports whether an earlier owner may have stored a later batch of this client, by way of another node.
func (cs *Clients) behindLegacy(c *Past, a Batch, stamp int64) bool {
	return !Passes(a.Sender.Connected.Sub(cs.Began), c.Fence) && slices.ContainsFunc(c.legacy, func(t format.Trail) bool {
		return t.Client == a.Sender.Client && !isLead(t) && t.Node != cs.nodeOf(a.Sender.Node) && stamp <= t.Last
	})
}

// Legacies returns what gives the legacy of a partition that ends at an offset, if that has had a spared client.
func (cs *Clients) Legacies() func(c *Past, p format.Partition, end int64) (_ format.Legacy, has bool) {
	known := map[format.Partition][]knownClient{}
	for _, table := range []map[clientKey]*client{cs.spared.older, cs.spared.recent} {
		for key, k := range table { // in any order
			known[key.partition] = append(known[key.partition], knownClient{key.client, &k.order.(*sparedOrder).evidence})
		}
	}
	return func(c *Past, p format.Partition, end int64) (format.Legacy, bool) {
		if len(c.legacy)+len(known[p]) == 0 {
			return format.Legacy{}, false
		}
		return cs.legacyOf(c, p, end, known[p]), true
	}
}

type knownClient struct {
	client uint64
	*evidence
}

func (cs *Clients) legacyOf(c *Past, p format.Partition, end int64, clients []knownClient) format.Legacy {
	type ranked struct {
		format.Trail
		last int64
	}
	l := format.Legacy{Partition: p, End: end, Rest: c.unknown.last}
	var all []ranked
	counts, leads := map[uint64]int64{}, map[uint64]ranked{}
	for _, t := range c.legacy {
		if t.Node == format.CountNode {
			counts[t.Client] = t.Last
		} else if isLead(t) {
			leads[t.Client] = ranked{t, t.Last}
		} else {
			all = append(all, ranked{t, t.Last})
		}
	}
	for _, k := range clients {
		if k.fence == c.Fence {
			if delete(counts, format.CountName(k.client)); k.counted {
				counts[format.CountName(k.client)] = k.count
			}
			if k.lead.route != 0 && len(k.trails) > 0 {
				leads[k.client] = ranked{k.lead.trail(k.client), k.trails[len(k.trails)-1].last}
			}
		}
		l.Rest = max(l.Rest, k.unknown.last)
		for _, t := range k.trails {
			trail := format.Trail{Client: k.client, Node: cs.nodeOf(t.node), Last: t.last, Rising: k.rising && !k.untimed, Shared: k.shared}
			if !trail.Rising {
				trail.Last = math.MaxInt64 // an earlier batch may have any timestamp
			}
			all = append(all, ranked{trail, t.last})
		}
	}
	all = slices.AppendSeq(all, maps.Values(leads)) // in any order
	slices.SortStableFunc(all, func(a, b ranked) int {
		return cmp.Or(cmp.Compare(b.last, a.last), cmp.Compare(a.Client, b.Client), cmp.Compare(a.Node, b.Node))
	})
	for _, t := range all {
		if len(l.Trails) == LegacyTrails {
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
