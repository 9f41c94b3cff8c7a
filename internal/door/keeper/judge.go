package keeper

import (
	"math"
	"slices"
	"time"

	"driftlog/internal/timing"
)

const (
	// TickInterval is how often Tick is to be called.
	TickInterval = timing.Tick / 2

	// A node that has sent no report for overdue gets no new clients. That is two pings, or one that TCP sent again.
	overdue = 3 * PingInterval
	// One that has sent nothing at all for patience loses its clients. If the cluster has lost it too, one missed ping is enough.
	// They back off for 100 to 300 ms, and so are at another node as its lanes get new owners. All grow with the node's recent round trips.
	patience   = 7 * PingInterval
	missedPing = PingInterval + 2*TickInterval

	// The longest round trip is remembered for about roundTripMemory, and counts for maxRoundTrip at most.
	roundTripMemory = 4 * time.Second
	maxRoundTrip    = time.Second

	// A node that comes back is avoided for probationFactor times its lapses of about the last lapseMemory, each of
	// which counts for maxLapse at most.
	probationFactor = 3
	lapseMemory     = 30 * time.Second
	maxLapse        = time.Second
)

// A record is how a node has answered on one path. Its lengths of time leave out the door's own pauses, and all but one
// PingInterval of the time in which it was not asked.
type record struct {
	// quiet is the time since its last report, or since it sent a client something while it owed none.
	quiet time.Duration
	// silence is the time since it sent anything, to a client too, during which another node did answer.
	// So a door whose own link has failed holds nothing against any node.
	silence time.Duration
	// lapse is the longest silence since its last report, and lapses the recent ones that made it overdue.
	lapse, lapses time.Duration
	trustedAt     time.Duration
	roundTrip     time.Duration

	// wasReset says how its last watch ended, and dead that the next was refused.
	wasReset, dead bool
}

func (r *record) heard(now time.Duration) {
	if r.lapse >= overdue+r.roundTrip {
		r.lapses += min(r.lapse, maxLapse)
		r.trustedAt = now + probationFactor*r.lapses
	}
	r.quiet, r.silence, r.lapse, r.wasReset, r.dead = 0, 0, 0, false, false
}

func (r *record) measured(roundTrip time.Duration) {
	r.roundTrip = max(r.roundTrip, min(roundTrip, maxRoundTrip))
}

func (p *Path) age(by time.Duration, witnessed bool) {
	p.unasked, p.dry, p.unheard = p.unasked+by, p.dry+by, p.unheard+by
	if p.quiet += by; witnessed {
		p.silence += by
	}
	if !p.owed {
		p.quiet, p.silence = min(p.quiet, PingInterval), min(p.silence, PingInterval)
	}
	p.lapse = max(p.lapse, p.silence)
	fade := func(d, memory time.Duration) time.Duration {
		return time.Duration(float64(d) * math.Exp(-float64(by)/float64(memory)))
	}
	p.roundTrip, p.lapses = fade(p.roundTrip, roundTripMemory), fade(p.lapses, lapseMemory)
}

func (p *Path) answers() bool { return p.connected && p.quiet < overdue+p.roundTrip }

// Flowed says that a path's node has just sent something to a client. On a full link, reports wait behind such bytes.
func (p *Path) Flowed() {
	if p.silence, p.dry, p.unheard = 0, 0, 0; !p.owed {
		p.quiet = 0
	}
}

// DialPatience is how long a client's dial may take before another node is tried.
func (p *Path) DialPatience() time.Duration { return overdue - PingInterval + 2*p.roundTrip }

// A Reason is why a path's clients are reset.
type Reason string

const (
	Dead     Reason = "dead"     // its watch was reset, and nothing listens there now
	Lost     Reason = "lost"     // it has missed a ping, and the cluster cannot reach it either
	Silent   Reason = "silent"   // it has been silent for long, while others answer
	Marooned Reason = "marooned" // it has lost the store, and a node that has the store cannot reach it
	Replaced Reason = "replaced" // another node, or another cluster, has taken its place
)

// A Cut is the order to reset all connections on a path. It is repeated for as long as there are any.
type Cut struct {
	Path   *Path
	Reason Reason
}

// Tick lets time pass. The draw is any random number.
func (k *Keeper) Tick(now time.Duration, draw uint64) (cuts []Cut) {
	passed := now - k.ticked
	if k.ticked = now; passed > timing.Hiccup {
		k.woke, passed = now, 0
	}
	witnesses := k.witnesses()
	for _, p := range k.paths {
		p.age(passed, len(witnesses) > 1 || len(witnesses) == 1 && witnesses[0] != p.Address)
	}
	k.chooseViewers(draw)
	k.chooseView()
	k.forget()
	if now-k.reviewed >= reviewInterval {
		k.reviewed = now
		k.review(now)
	}
	k.usual = k.usualRoundTrip()
	for _, p := range k.paths {
		if k.needsPing(p, len(witnesses) < 2) {
			p.due, p.owed = true, true
		}
		if reason := k.verdict(p, len(witnesses) > 0, max(k.usual, p.roundTrip)); reason != "" && len(p.seats) > 0 {
			cuts = append(cuts, Cut{p, reason})
		}
	}
	return cuts
}

// witnesses are the addresses of up to two paths that are answering on time, and so could take another's clients.
func (k *Keeper) witnesses() (addresses []string) {
	for _, p := range k.paths {
		if k.usable(p) && max(p.quiet, p.unheard) < 2*PingInterval && len(addresses) < 2 {
			addresses = append(addresses, p.Address)
		}
	}
	return addresses
}

// usualRoundTrip is the median over the nodes that answer. When most are slow, one that is slower still has not failed.
func (k *Keeper) usualRoundTrip() time.Duration {
	var all []time.Duration
	for _, p := range k.paths {
		if k.usable(p) {
			all = append(all, p.roundTrip)
		}
	}
	if slices.Sort(all); len(all) == 0 {
		return 0
	}
	return all[(len(all)-1)/2]
}

func (k *Keeper) verdict(p *Path, elsewhere bool, roundTrip time.Duration) Reason {
	switch {
	case p.dead:
		return Dead
	case k.Foreign(p):
		return Replaced
	case p.storeless && k.lost(p.Node) && k.viewIsOfAWellNode():
		return Marooned
	case !elsewhere || p.silence < missedPing+roundTrip:
		return ""
	case k.lost(p.Node):
		return Lost
	case p.silence >= patience+2*roundTrip:
		return Silent
	}
	return ""
}

func (k *Keeper) lost(node string) bool { return k.listed[node].Lost }

// viewIsOfAWellNode is what nodes that are cut off together cannot find out. To them it is an outage in which the others have frozen.
func (k *Keeper) viewIsOfAWellNode() bool {
	return slices.ContainsFunc(k.paths, func(p *Path) bool { return p.view == k.view && p.viewer && k.well(p) })
}
