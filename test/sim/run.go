package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/timing"
)

// Bounds on progress, in virtual time.
const (
	// recoveryBound starts when the last fault ends. A crashed node may take half of it to be replaced.
	recoveryBound = maxFaultLength
	// A cluster is calm if no lane changes hands for calmPeriod, which must come within calmBound.
	calmPeriod, calmBound = 4 * time.Second, 20 * time.Second
	// garbageBound allows for the longest retention, and for a write that lands late.
	garbageBound = 60 * time.Second
	// readableBound is the promise: by then a live node serves what a failed one has acknowledged.
	readableBound = 2 * time.Second
	// staleBound is for nodes to learn that checkpoints fail, or work again.
	staleBound   = 12 * time.Second
	lookInterval = 250 * time.Millisecond
	// oneBatchBytes is a segment that its first batch fills.
	oneBatchBytes = 200
)

// Run simulates one seed. It writes what happens to trace, unless that is nil.
func Run(seed uint64, trace io.Writer) (Coverage, error) {
	reached, err := runDrawn(seed, trace)
	if err == nil {
		err = runAimed(seed, trace)
	}
	return reached, err
}

// runAimed gives some seeds a second, short run at a race that chance reaches about once in 10,000.
func runAimed(seed uint64, trace io.Writer) error {
	const aimShare = 50
	w := &world{Rand: rand.New(rand.NewPCG(seed, 1)), tracer: trace, faulty: true, loaded: true}
	w.scenario = w.drawScenario()
	s := &w.scenario
	s.limits.Bounds, s.nodes = lane.DefaultLimits.Bounds, 3
	switch seed % aimShare {
	case 1: // a batch is stuck on its way to an owner while its partition goes away and comes back
		s.faults, s.faultGap, s.intensity = [faultKinds]bool{cuts: true, whims: true}, 3*time.Second, 1
		s.latency, s.appendGap, s.traffic = span{ms, 10 * ms}, 200*ms, traffic{plainProducers: 8, roaming: 1}
	case 2: // a member asks for the latest offsets of an owner that is slow to learn of its successor
		s.faults, s.faultGap, s.intensity = [faultKinds]bool{usurpers: true, lostAnswers: true, heavyTail: true}, 2*time.Second, 3
		s.latency, s.appendGap, s.limits.Window, s.consumers = span{30 * ms, 150 * ms}, 60*ms, 1, 1
		s.demand, s.traffic = demand{laneLoad: ampleLaneLoad, firstLanes: 1, retireAfter: time.Second}, traffic{roaming: 0.3}
		s.limits.Bounds.HeadBytes, s.limits.Bounds.BodyBytes, s.limits.Bounds.CatalogSlotBytes = 2000, 500, 200 // so clients overreach, and owners hand over
	default:
		return nil
	}
	_, err := w.run(seed, func() {
		w.startNodes()
		w.startClients()
		w.startFaults()
		if s.has(usurpers) {
			w.every(20*ms, &w.faulty, w.listOffsetsAtReplica)
		}
		w.runFor(s.faultyFor)
	})
	return err
}

// runDrawn simulates the scenario that a seed draws.
func runDrawn(seed uint64, trace io.Writer) (reached Coverage, err error) {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), tracer: trace, faulty: true, loaded: true}
	w.scenario = w.drawScenario()
	w.scenario.limits.Bounds = drawBounds(seed)
	w.scenario.sendsReleases, w.scenario.staleUnderLoad = seed%4 == 0, seed%9 == 0
	w.scenario.demand, w.scenario.traffic = drawDemand(seed), drawTraffic(seed)
	w.scenario.slows = seed%7 == 0
	if seed%53 == 0 {
		w.scenario.aimAtIndexes()
	}
	return w.run(seed, w.play)
}

// RunPlanned simulates a cluster in which nothing fails: nodes join and are stopped, and partitions move. No batch may be left in doubt.
func RunPlanned(seed uint64, trace io.Writer) error {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), tracer: trace, faulty: true, loaded: true}
	w.scenario = w.drawScenario()
	s := &w.scenario
	s.planned, s.faults, s.faultGap = true, [faultKinds]bool{whims: true, resizing: true}, 3*time.Second
	s.limits, s.producerRoom = lane.DefaultLimits, 1000
	s.demand, s.traffic = drawDemand(seed), traffic{plainProducers: 3, roaming: 0.3, routed: 1}
	_, err := w.run(seed, func() {
		w.startNodes()
		w.startClients()
		w.startFaults()
		w.runFor(20 * time.Second)
	})
	return err
}

func (w *world) run(seed uint64, play func()) (reached Coverage, err error) {
	w.truth, w.bucket = newTruth(w), &bucket{world: w, objects: map[string]object{}}
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("seed %d, at %v: %s\n\t%v", seed, w.now.Round(ms), asViolation(cause), w.scenario)
			w.tracef("FAILED %v", err)
		}
		for _, p := range w.processes {
			p.kill()
		}
		reached = w.reached
	}()
	w.scenario.codecs = seed%mergingShare == 1
	w.tracef("seed %d: %v", seed, w.scenario)
	play()
	return reached, nil
}

func (w *world) startNodes() {
	w.size = w.scenario.nodes
	for at := range address(w.size) {
		w.startNode(at)
	}
}

func (w *world) play() {
	w.startNodes()
	w.after(oneOf(w, 0, time.Second), w.startClients)
	w.after(oneOf(w, 0, 3*time.Second), w.startFaults)
	w.startLulls()
	w.runFor(w.scenario.faultyFor)

	w.tracef("no more faults begin")
	w.faulty = false
	w.runFor(max(0, w.faultsOverAt-w.now))
	w.awaitRecovery()
	w.awaitCalm()
	if w.spoilOnce(); w.scenario.slows {
		w.slowOnce()
	}
	w.strikeOnce()
	if w.count(oneNodeLeft, !w.scenario.has(badClocks) && w.chance(0.25)) {
		w.awaitRecovery()
		w.awaitCalm()
		w.strikeAllButOne()
	} else if w.count(lanesStale, !w.scenario.has(badClocks) && w.scenario.staleUnderLoad) {
		w.awaitRecovery()
		w.awaitCalm()
		w.failCheckpoints()
	}

	w.tracef("the clients stop")
	w.loaded = false
	w.awaitRecovery()
	w.runUntil(garbageBound, 4*lookInterval, w.garbage)
	w.awaitOneLane()
	if w.count(lanesStale, !w.scenario.has(badClocks) && w.chance(0.1)) {
		w.awaitCalm()
		w.failCheckpoints()
	}
}

// strikeOnce fails one node of a calm cluster, and holds the rest to the promised time.
func (w *world) strikeOnce() {
	survivors := w.runningNodes()
	if len(survivors) < 2 || w.scenario.has(badClocks) {
		return
	}
	i := w.IntN(len(survivors))
	victim, partitions := survivors[i], w.truth.partitions()
	survivors = slices.Delete(survivors, i, i+1)
	w.spared, w.sparedUntil = survivors, w.now+readableBound
	oneOf(w, func() { w.crash(victim) }, func() { w.replaceGently(victim) }, func() { victim.pause(2 * readableBound) })()
	w.runUntil(readableBound, readableBound/100, func() string {
		partitions = slices.DeleteFunc(partitions, func(p format.Partition) bool {
			return w.unrouted(p, survivors) == ""
		})
		if len(partitions) > 0 {
			return fmt.Sprintf("%v cannot be read since %v failed", partitions[0], victim)
		}
		return ""
	})
}

func (w *world) runningNodes() []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.dead })
}

func (w *world) startClients() {
	gap := w.scenario.appendGap
	w.every(700*ms, &w.loaded, w.administer)
	w.every(300*ms, &w.loaded, w.hireClients)
	w.every(gap, &w.loaded, func() { w.askOwner((*ownership).fetch) })
	w.every(oneOf(w, 100*ms, 500*ms), &w.loaded, func() { w.askOwner((*ownership).listOffsets) })
	w.every(500*ms, &w.loaded, func() { w.askOwner((*ownership).fetchNearTheEdge) })
	w.every(time.Second, &w.loaded, func() { w.askOwner((*ownership).seek) })
	for id := range w.scenario.consumers {
		w.every(100*ms, &w.loaded, w.newConsumer(uint64(id)).fetch)
	}
	if w.scenario.consumers > 0 {
		w.every(300*ms, &w.loaded, w.listOffsetsAtReplica)
	}
	if w.scenario.hasTightBounds() {
		w.every(2*time.Second, &w.faulty, w.overreach)
	}
	if w.chance(0.5) {
		w.every(time.Second, &w.loaded, w.auditLive)
	}
	w.every(oneOf(w, 500*ms, 3*time.Second), &w.loaded, func() { w.askAnyNode((*node).fetchTraced) })
	w.every(oneOf(w, 300*ms, 2*time.Second), &w.loaded, func() { w.askAnyNode((*node).listOffsetsTraced) })
	if w.scenario.has(deletions) {
		w.every(2*time.Second, &w.loaded, w.askToDelete)
	}
}

func (w *world) awaitRecovery() {
	began, stored := w.now, map[*producer]int{}
	for _, p := range w.producers {
		stored[p] = p.storedBatches
	}
	w.runUntil(2*recoveryBound, lookInterval, func() string {
		lack := w.unrecovered(began)
		if took := w.now - began; lack != "" && took >= recoveryBound && !w.onlyDrains(began, stored) {
			w.failf("no progress: after %v, %s", took, lack)
		}
		return lack
	})
}

// onlyDrains is for a scenario whose lanes put one batch at a time, so that its clients can hold more than recoveryBound has slots for.
// It reports whether all is well but for batches whose lanes have stored a new one in each round trip since some time.
func (w *world) onlyDrains(since time.Duration, storedThen map[*producer]int) bool {
	if w.scenario.limits.Window > 1 || w.scenario.limits.SegmentBytes > oneBatchBytes || w.unrecovered(timing.LongAgo) != "" {
		return false
	}
	laneOf := func(p *producer) format.LaneID {
		place, _ := w.runningNodes()[0].view().Places.Of(p.partition)
		return place.Lane
	}
	stored := map[format.LaneID]int{}
	for _, p := range w.producers {
		stored[laneOf(p)] += p.storedBatches - storedThen[p]
	}
	return !slices.ContainsFunc(w.producers, func(p *producer) bool {
		return p.awaitsAck(since) && stored[laneOf(p)] < int((w.now-since)/w.scenario.latency.most)
	})
}

func (p *producer) awaitsAck(sentBy time.Duration) bool {
	return !p.gone && p.served() && len(p.unacked) > 0 && p.unacked[0].madeAt <= sentBy
}

// unrecovered says what keeps the cluster from being whole, with all that was sent by some time acknowledged.
func (w *world) unrecovered(sentBy time.Duration) string {
	running := w.runningNodes()
	if len(running) != w.size {
		return "a node is down"
	}
	for _, n := range running {
		if !n.awake() || n.leaving || n.view().Self.Condition != format.Ready || len(n.view().Nodes) != len(running) {
			return fmt.Sprintf("%v is not ready, or does not reach all the others", n)
		}
	}
	for id := range format.LaneID(w.truth.catalog.Lanes()) {
		if lack := w.unowned(id, running); lack != "" {
			return lack
		}
	}
	for _, p := range w.truth.partitions() {
		if lack := w.unrouted(p, running); lack != "" {
			return lack
		}
	}
	for _, p := range w.producers {
		if p.awaitsAck(sentBy) {
			return fmt.Sprintf("%v is not acknowledged", p.unacked[0])
		}
	}
	return ""
}

// unowned is empty if the lane has exactly one owner, and every node sends clients to it.
func (w *world) unowned(id format.LaneID, running []*node) string {
	for _, n := range running {
		owner := w.reach(n.view().Lane(id).Owner)
		if owner == nil || owner.ownerships[id] == nil || owner.ownerships[id].superseded() || n.ownerships[id] != nil && n != owner {
			return fmt.Sprintf("%v does not know of a live owner of lane %d", n, id)
		}
	}
	return ""
}

func (w *world) unrouted(p format.Partition, running []*node) string {
	for _, n := range running {
		member, _ := n.view().Leader(p)
		if leader := w.reach(member); leader == nil || !leader.awake() || leader.leaving || leader.ownershipOf(p) == nil || leader.ownershipOf(p).state().Partition(p) == nil {
			return fmt.Sprintf("%v does not know where %v is", n, p)
		}
	}
	return ""
}

// releasing holds while a lane has begun to change hands, and has no new epoch to show for it.
func (n *node) releasing() bool {
	return n.core != nil && slices.ContainsFunc(n.view().Self.Claims, func(claim format.Claim) bool { return claim.HandingOver })
}

func (w *world) awaitCalm() {
	epochs, since := -1, w.now
	w.runUntil(calmBound+calmPeriod, lookInterval, func() string {
		opened := len(w.bucket.under(format.EpochsPrefix))
		if opened != epochs {
			epochs, since = opened, w.now
		}
		if w.now-since < calmPeriod || slices.ContainsFunc(w.runningNodes(), (*node).releasing) {
			return "lanes still change hands"
		}
		return ""
	})
}
