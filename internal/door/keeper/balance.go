package keeper

import (
	"math"
	"slices"
	"time"

	"driftlog/internal/door/protocol"
)

const (
	reviewInterval = time.Second
	// A node must have had too many of a lane's clients for settleReviews, and then sheds them over spreadReviews.
	// A takeover is over by then, and so is the dealing of seats that follows.
	settleReviews, spreadReviews = 5, 15
	// A node has too many if it would still have tolerance times the load of the emptiest in its crew after giving that one a client.
	tolerance = 1.2
	// In a largeCrew it must have tolerance times its share too. So nobody is moved for one member that comes back: the next failure fills that.
	largeCrew = 7
	// A node has moveTime to end a connection. If it keeps it, it is not asked about it again for askInterval.
	moveTime, askInterval = 3 * time.Second, time.Minute
)

// A surplus is a time during which a path has had too many of a lane's clients.
type surplus struct{ reviews, most int }

// takeMoves returns clients that the path's next ping should name, each once.
func (p *Path) takeMoves() (clients []protocol.Connection) {
	n := min(len(p.moves), protocol.MaxMoves)
	clients, p.moves = p.moves[:n:n], p.moves[n:]
	return clients
}

// review finds the clients that are no longer where they would be led. Without it, all whom a failure has displaced
// would have their appends forwarded for good, and a new member of a crew would get nobody.
func (k *Keeper) review(now time.Duration) {
	if k.view == nil || len(k.view.Lanes) == 0 {
		return
	}
	paths, lanes := k.bestPaths(nil), min(len(k.view.Lanes), laneBrokers)
	crews := make([][]candidate, lanes)
	for lane := range crews {
		crews[lane] = k.servers(now, lane, paths)
	}
	for _, p := range k.paths {
		before := p.surpluses
		if p.surpluses, p.moves = nil, nil; !k.usable(p) {
			continue
		}
		for lane, seats := range p.seatsByLane(lanes) {
			excess := k.excess(now, p, lane, crews[lane], len(seats))
			if excess <= 0 {
				continue
			}
			if p.surpluses == nil {
				p.surpluses = map[int]surplus{}
			}
			s := surplus{before[lane].reviews + 1, max(before[lane].most, excess)}
			if p.surpluses[lane] = s; s.reviews > settleReviews {
				p.ask(now, seats, excess, (s.most+spreadReviews-1)/spreadReviews)
			}
		}
	}
}

func (p *Path) seatsByLane(lanes int) [][]*Seat {
	byLane := make([][]*Seat, lanes)
	for _, seat := range p.seats {
		if seat.broker >= 0 && seat.broker < laneBrokers {
			byLane[seat.broker%lanes] = append(byLane[seat.broker%lanes], seat)
		}
	}
	return byLane
}

// excess is how many of a lane's clients should leave a path. It is 0 if they would only come back.
func (k *Keeper) excess(now time.Duration, p *Path, lane int, crew []candidate, clients int) int {
	if clients == 0 || len(crew) == 0 {
		return 0
	}
	own := slices.IndexFunc(crew, func(c candidate) bool { return c.path == p })
	if own < 0 {
		if !k.sound(now, p) && slices.ContainsFunc(k.laneOf(lane).Crew, func(s protocol.Share) bool { return s.Node == p.Node }) {
			return 0 // that will pass, or else the node ends its connections itself
		}
		return clients
	}
	var all, weights float64
	emptiest := math.Inf(1)
	for _, c := range crew {
		all, weights = all+float64(c.clients), weights+float64(c.weight)
		emptiest = min(emptiest, float64(c.clients+1)/float64(c.weight))
	}
	c := crew[own]
	if load := float64(c.clients-1) / float64(c.weight); load < tolerance*emptiest || len(crew) >= largeCrew && load < tolerance*all/weights {
		return 0
	}
	return c.clients - int(math.Ceil(all*float64(c.weight)/weights))
}

// ask has up to quota more clients moved, so that no more than excess are on their way.
func (p *Path) ask(now time.Duration, seats []*Seat, excess, quota int) {
	for _, seat := range seats {
		if seat.asked != 0 && now-seat.asked < moveTime {
			excess--
		}
	}
	quota = min(quota, excess)
	for _, seat := range seats {
		if quota > 0 && (seat.asked == 0 || now-seat.asked >= askInterval) {
			seat.asked, p.moves = now, append(p.moves, protocol.Connection{Client: seat.client, Broker: seat.broker})
			quota--
		}
	}
}
