package sim

import (
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

const (
	// maxFaultLength is enough for a zombie's successor to have deleted all that the zombie knew.
	maxFaultLength = 15 * time.Second
	maxAddresses   = 6
)

// startFaults begins those that are events of their own. The rest strike where they apply.
func (w *world) startFaults() {
	injectors := [faultKinds]func(*node){
		outages:    w.startOutage,
		pauses:     func(n *node) { n.pause(w.faultLength()) },
		crashes:    w.crash,
		leaves:     w.replaceGently,
		usurpers:   w.usurp,
		cuts:       w.cutOff,
		badClocks:  w.jumpClock,
		resizing:   w.resize,
		blights:    w.startBlight,
		blindStore: w.startBlindSpot,
		clientCuts: func(n *node) { w.lasting(w.clientCutOf(n)) },
	}
	for f, inject := range injectors {
		if inject != nil && w.scenario.has(fault(f)) {
			w.every(w.scenario.faultGap, &w.faulty, func() { inject(oneOf(w, w.nodes...)) })
		}
	}
	if w.scenario.has(whims) {
		w.every(oneOf(w, 300*ms, 1500*ms), &w.faulty, func() { w.moveAtRandom(oneOf(w, w.nodes...)) })
	}
}

// faultLength draws how long a fault that begins now will last.
func (w *world) faultLength() time.Duration {
	length := oneOf(w, w.upTo(maxFaultLength), w.between(0, maxFaultLength))
	w.faultsOverAt = max(w.faultsOverAt, w.now+length)
	return length
}

// lasting applies a fault now, and takes it back later.
func (w *world) lasting(counters []*int) {
	add := func(step int) {
		for _, counter := range counters {
			*counter += step
		}
	}
	add(1)
	w.after(w.faultLength(), func() {
		w.tracef("a cut or an outage ends")
		add(-1)
	})
}

func (w *world) startOutage(victim *node) {
	var counters []*int
	directions := oneOf(w, []int{reads, writes}, []int{reads, writes}, []int{writes}, []int{reads})
	for _, n := range oneOf(w, []*node{victim}, []*node{victim}, w.nodes) {
		w.tracef("FAULT %v loses the store in directions %v", n, directions)
		for _, d := range directions {
			counters = append(counters, &n.store.down[d])
		}
	}
	w.lasting(counters)
}

func (w *world) cutOff(victim *node) {
	var counters []*int
	out, in := w.chance(0.8), w.chance(0.8)
	for _, other := range oneOf(w, w.nodes, []*node{oneOf(w, w.nodes...)}) {
		w.tracef("FAULT %v is cut from %v; outwards: %v, inwards: %v", victim, other, out, in)
		if out {
			counters = append(counters, &w.cuts[victim.address][other.address])
		}
		if in {
			counters = append(counters, &w.cuts[other.address][victim.address])
		}
	}
	w.lasting(counters)
}

func (w *world) crash(n *node) {
	if !n.dead && !n.leaving {
		n.exit(w.chance(0.7))
		w.replace(n)
	}
}

func (w *world) replaceGently(n *node) {
	if n.awake() && !n.leaving {
		n.leave()
		w.replace(n)
	}
}

// replace starts another node once one has gone, at its address or at a new one.
func (w *world) replace(old *node) {
	w.after(w.upTo(maxFaultLength/2), func() {
		switch {
		case !old.dead:
			w.replace(old)
		case len(w.nodes) < maxAddresses && w.chance(0.3):
			w.startNode(address(len(w.nodes)))
		default:
			w.startNode(old.address)
		}
	})
}

func (w *world) resize(n *node) {
	switch {
	case w.chance(0.5) && len(w.nodes) < maxAddresses:
		w.size++
		w.startNode(address(len(w.nodes)))
	case w.size > 1 && n.awake() && !n.leaving:
		w.size--
		n.leave()
	}
}

func (w *world) usurp(n *node) {
	if n.awake() && len(n.view().Lanes) > 0 {
		id := format.LaneID(w.IntN(len(n.view().Lanes)))
		w.tracef("FAULT %v tries to take lane %d for no reason", n, id)
		n.laneLoop(id).usurpUntil = w.now + usurpPeriod
	}
}

func (w *world) jumpClock(n *node) {
	if !n.paused {
		jump := w.upTo(time.Minute)
		w.tracef("FAULT the clock of %v jumps by %v", n, jump)
		n.skew += jump
	}
}

// ambush may stop a node at a request. It favours the rare ones, which a random moment would miss.
func (n *node) ambush(r store.Request) {
	chance := 0.0003
	switch kind := kindOf(r); {
	case kind == format.KindOpen:
		chance = 0.1
	case kind == format.KindSeal:
		chance = 0.02
	case r.Op == store.Delete || slices.Contains([]format.Kind{format.KindCheckpoint, format.KindPack, format.KindCatalog}, kind):
		chance = 0.004
	}
	if n.strikes(ambushes, chance) {
		n.waylay(oneOf(n.world, 0, n.between(0, n.scenario.latency.most)))
	}
}

func (n *node) waylay(delay time.Duration) {
	n.world.after(delay, func() {
		switch {
		case !n.faulty:
		case n.chance(0.25):
			n.crash(n)
		default:
			n.pause(n.faultLength())
		}
	})
}
