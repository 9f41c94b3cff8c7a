package keeper

import (
	"slices"
	"time"
)

// A node makes under two thousand TLS handshakes a second, and a failure can send it five thousand clients at once. So while
// new clients queue at a node, later ones go to others, which forward for them. balance.go brings them back. See journal/quicker-doors.md.

// A node is swamped while it owes minQueue clients their first answers, and the first has waited queueTime more than a round trip.
const (
	minQueue  = 16
	queueTime = PingInterval / 5
)

// A Queue is the new clients of a path that have had no answer yet.
type Queue struct {
	Clients int
	// Since is when the first was seated.
	Since time.Duration
}

func (k *Keeper) swamped(now time.Duration, p *Path) bool {
	return p.Queue.Clients >= minQueue && now-p.Queue.Since >= queueTime+k.usual
}

// relief is a node of the broker's crew that has a short queue, or else one of another crew. It is nil if all are about as busy.
// Nodes outside the crews are kept free for lanes.
func (k *Keeper) relief(now time.Duration, broker int, paths map[string]*Path, draw uint64) *Path {
	spare := func(broker int) []candidate {
		crew := slices.DeleteFunc(k.crew(now, broker, paths), func(c candidate) bool { return c.path.Queue.Clients >= minQueue })
		for i := range crew {
			crew[i].clients = crew[i].path.Queue.Clients
		}
		return crew
	}
	candidates := spare(broker)
	if len(candidates) == 0 && k.view != nil {
		for other := range min(len(k.view.Lanes), laneBrokers) {
			candidates = append(candidates, spare(other)...)
		}
	}
	return k.emptiest(candidates, draw)
}
