package keeper

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"driftlog/internal/door/protocol"
	"driftlog/internal/format"
)

// laneBrokers is how many virtual brokers lead to lanes. The one after them leads to any node, as the seed does.
const laneBrokers = format.SoloBroker

// A candidate is a path, with the clients that it has of some kind and the share of those that it should have.
type candidate struct {
	path            *Path
	clients, weight int
}

// A Seat is one client's place on a path.
type Seat struct {
	Path   *Path
	client netip.AddrPort
	broker int
	index  int // in its path's seats
	// asked is when its node was last asked to move it, or 0.
	asked time.Duration
}

// Choose seats a client of a virtual broker, or of the seed if that is -1, on a path that is not among those tried.
// It returns nil if no node answers. The draw is any random number.
func (k *Keeper) Choose(now time.Duration, client netip.AddrPort, broker int, tried []*Path, draw uint64) *Seat {
	paths := k.bestPaths(tried)
	p := k.choose(now, broker, paths, draw)
	if p == nil {
		return nil
	} else if k.swamped(now, p) {
		p = cmp.Or(k.relief(now, broker, paths, draw), p)
	}
	seat := &Seat{Path: p, client: client, broker: broker, index: len(p.seats)}
	p.seats = append(p.seats, seat)
	p.byBroker[1+broker]++
	return seat
}

// Leave undoes [Keeper.Choose].
func (s *Seat) Leave() {
	p, last := s.Path, len(s.Path.seats)-1
	p.seats[s.index], p.seats[last].index = p.seats[last], s.index
	p.seats = slices.Delete(p.seats, last, last+1)
	p.byBroker[1+s.broker]--
}

func (k *Keeper) sound(now time.Duration, p *Path) bool {
	return p != nil && p.open && !k.lost(p.Node) && now >= p.trustedAt
}

func (k *Keeper) laneOf(broker int) protocol.Lane {
	if k.view == nil {
		return protocol.Lane{}
	}
	return k.view.LaneOf(broker, k.LanesPerBroker)
}

// crew has the sound nodes of a virtual broker's crew.
func (k *Keeper) crew(now time.Duration, broker int, paths map[string]*Path) (crew []candidate) {
	for _, share := range k.laneOf(broker).Crew {
		if p := paths[share.Node]; k.sound(now, p) && share.Weight > 0 {
			crew = append(crew, candidate{p, p.clientsOfLane(broker, len(k.view.Lanes)), share.Weight})
		}
	}
	return crew
}

func (k *Keeper) choose(now time.Duration, broker int, paths map[string]*Path, draw uint64) *Path {
	open := func(p *Path) bool { return p.open }
	found := func(p *Path) bool { return p.open && !k.lost(p.Node) }
	sound := func(p *Path) bool { return k.sound(now, p) }

	candidates, lane := k.servers(now, broker, paths), k.laneOf(broker)
	if len(candidates) > 0 {
		return k.emptiest(candidates, draw)
	}
	if i := slices.IndexFunc(lane.Next, func(node string) bool { return sound(paths[node]) }); i >= 0 {
		return paths[lane.Next[i]]
	}
	for _, will := range []func(*Path) bool{sound, found, open, k.usable} {
		for _, p := range k.paths {
			if paths[p.Node] == p && will(p) {
				candidates = append(candidates, candidate{p, len(p.seats), 1})
			}
		}
		if len(candidates) > 0 {
			return k.emptiest(candidates, draw)
		}
	}
	return nil
}

// bestPaths has one for each node that clients can be given. A seed at another address than its node's own may be a
// balancer, which would lead a client to some other node. So it is a last resort, as for a site behind NAT.
func (k *Keeper) bestPaths(except []*Path) map[string]*Path {
	own := func(p *Path) bool { return k.listed[p.Node].Address == p.Address }
	ownWillDo := slices.ContainsFunc(k.paths, func(p *Path) bool {
		justLearnt := !p.seed && p.Cluster == "" && p.quiet < overdue
		return justLearnt || own(p) && k.usable(p) && p.open
	})
	paths := make(map[string]*Path, len(k.paths))
	for _, p := range k.paths {
		if k.usable(p) && !slices.Contains(except, p) && (own(p) || !ownWillDo && paths[p.Node] == nil) {
			paths[p.Node] = p
		}
	}
	return paths
}

func (p *Path) clientsOfLane(broker, lanes int) (clients int) {
	for b := broker % lanes; b < laneBrokers; b += lanes {
		clients += int(p.byBroker[1+b])
	}
	return clients
}

// emptiest counts the new client as a random fraction, or else many doors with a few clients each would all choose the same node.
func (k *Keeper) emptiest(candidates []candidate, draw uint64) (best *Path) {
	var least float64
	for _, c := range k.nearest(candidates) {
		hash := xxhash.NewWithSeed(draw)
		hash.WriteString(c.path.Node)
		fraction := float64(hash.Sum64()>>11) / (1 << 53)
		if load := (float64(c.clients) + fraction) / float64(c.weight); best == nil || load < least {
			best, least = c.path, load
		}
	}
	return best
}
