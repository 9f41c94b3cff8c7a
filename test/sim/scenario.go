package sim

import (
	"fmt"
	"strings"
	"time"

	"driftlog/internal/log/chain"
	"driftlog/internal/log/lane"
)

// A fault is one way in which things go wrong. A seed has a random subset: with all of them at
// once the cluster gets nothing done, and so has nothing to lose.
type fault int

const (
	heavyTail      fault = iota // a request takes seconds
	refusals                    // 503, 409 or 500, with no effect
	lostAnswers                 // a request takes effect, and then fails or is never answered
	lateWrites                  // a write, or a copy of it, lands long after it was sent
	twins                       // requests are sent again before they are overdue
	outages                     // of reads or writes or both, for one node or all
	pauses                      // at any time
	crashes                     // and a new node later, at that address or another
	ambushes                    // pauses and crashes just before or after a chosen request
	leaves                      // SIGTERM
	usurpers                    // takeovers of live owners
	cuts                        // between nodes: one way, partial or total
	badPeerLinks                // lost and delayed messages
	badClientLinks              // late requests and answers
	badClocks                   // fast, slow, jumping, or stopped by a pause
	slowTasks                   // one goroutine stalls while the others run
	throttling                  // appends wait for packing
	dyingProducers              // with batches in flight
	forgetting                  // lanes spill producers at once, and clients wait for long, so that retries find no entry
	topicChurn                  // topics are grown, configured, deleted and made again
	deletions                   // DeleteRecords
	resizing                    // nodes come and go for good
	whims                       // moves of any partitions and shards, to any lane
	blights                     // chores' requests of one kind fail for one key or one prefix
	blindStore                  // it fails requests of some size, key or kind, for one node or all
	clientCuts                  // only clients cannot reach a node
	faultKinds
)

var faultNames = strings.Fields(`heavyTail refusals lostAnswers lateWrites twins outages pauses crashes ambushes
	leaves usurpers cuts badPeerLinks badClientLinks badClocks slowTasks throttling dyingProducers forgetting topicChurn deletions resizing whims blights
	blindStore clientCuts`)

// A scenario is what a seed makes of all that can vary between runs.
type scenario struct {
	faults [faultKinds]bool
	// planned says that none of them is a failure.
	planned bool
	// intensity scales how often faults strike, and faultGap is the usual time between those of a kind.
	intensity           float64
	faultGap, faultyFor time.Duration

	nodes, producers       int
	latency                span
	clientDelay, appendGap time.Duration
	requestTimeout         time.Duration
	capacity               capacity
	limits                 lane.Limits
	packBytes              int64
	choreGap               time.Duration
	// merging is off as if packs were large, which lets indexes grow tall.
	merging bool
	// codecs has topics name one, so that their batches are merged.
	codecs bool
	// uncached leaves every node without a cache for indexes, and not only half of them.
	uncached bool
	// sendsReleases is off as if every such message were lost, so that each adoption needs the store's copy.
	sendsReleases bool
	// staleUnderLoad fails checkpoints while the clients still write, so what piles up must go within garbageBound.
	staleUnderLoad bool
	// slows makes a node slow once the cluster is calm, which takes a minute or two.
	slows bool
	// budgeted is off as if puts were free, which keeps more of them in flight.
	budgeted bool
	// consumers read on and on, and if nodes are zoned are steered to those in their racks.
	consumers int
	zoned     bool
	// loadWeight is how many batches each counts for with the balancer.
	loadWeight int
	demand     demand
	traffic    traffic
	// producerRoom is how many entries a lane has memory for.
	producerRoom int
	// auditChance is that of a cold audit just after a delete.
	auditChance float64
}

type span struct{ least, most time.Duration }

const ms = time.Millisecond

func (w *world) drawScenario() scenario {
	s := scenario{
		intensity: oneOf(w, 0.3, 1, 3), faultGap: oneOf(w, 3*time.Second, 8*time.Second), faultyFor: w.between(10*time.Second, 35*time.Second),
		nodes: oneOf(w, 1, 2, 2, 3, 3, 3, 4), producers: 2 + w.IntN(5),
		latency:     oneOf(w, span{ms, 10 * ms}, span{5 * ms, 60 * ms}, span{30 * ms, 150 * ms}, span{30 * ms, 150 * ms}),
		clientDelay: oneOf(w, 2*ms, 40*ms), appendGap: oneOf(w, 60*ms, 200*ms, 200*ms, 1000*ms),
		limits: lane.Limits{
			Limits: chain.Limits{
				FlushInterval: oneOf(w, 5*ms, 23*ms, 100*ms), Window: oneOf(w, 1, 2, 4, 64), SegmentBytes: oneOf(w, oneBatchBytes, 8<<20),
			},
			Spills: lane.DefaultLimits.Spills, RouteBytes: oneOf(w, 300, 1<<20, 1<<20),
		},
		packBytes: oneOf[int64](w, 300, 2000, 1<<20), choreGap: oneOf(w, 300*ms, 700*ms, 1500*ms),
		merging: w.chance(0.85), loadWeight: oneOf(w, 1, 30), auditChance: 0.03, producerRoom: 1000, requestTimeout: requestTimeout,
	}
	s.budgeted, s.consumers, s.zoned = w.chance(0.5), oneOf(w, 0, 1, 3, 5), oneOf(w, false, true)
	share := oneOf(w, 0.2, 0.4, 0.7)
	for f := range faultKinds {
		s.faults[f] = w.chance(share)
	}
	s.faults[whims] = w.chance(0.5)
	if s.has(resizing) && w.chance(0.1) {
		s.faultyFor += time.Minute // for which a node must have had two lanes before it merges them
	}
	if s.has(forgetting) {
		s.limits.Spills.IdleFor, s.limits.Spills.Producers = oneOf(w, 0, time.Second), oneOf(w, 1, 2, 4, 1000)
		s.producerRoom, s.producers = oneOf(w, 0, 3, s.producerRoom), s.producers+w.IntN(6)
	}
	return s
}

// aimAtIndexes makes them grow tall while their pages may be unreadable, which by chance is too rare.
func (s *scenario) aimAtIndexes() {
	s.merging, s.uncached, s.faults[blights], s.intensity = false, true, true, max(s.intensity, 1)
	s.packBytes, s.choreGap, s.appendGap = 300, 300*ms, min(s.appendGap, 200*ms)
	s.latency, s.faultyFor = span{ms, 10 * ms}, max(s.faultyFor, 45*time.Second)
}

func (s *scenario) has(f fault) bool { return s.faults[f] }

func (s scenario) String() string {
	var faults []string
	for f := range faultKinds {
		if s.has(f) {
			faults = append(faults, faultNames[f])
		}
	}
	return fmt.Sprintf("%d nodes, %d producers, store %v to %v, limits %+v, lane load %d, faults for %v: %s",
		s.nodes, s.producers, s.latency.least, s.latency.most, s.limits, s.demand.laneLoad, s.faultyFor.Round(ms), strings.Join(faults, " "))
}

// strikes reports whether a fault happens at one of its opportunities.
func (w *world) strikes(f fault, usualChance float64) bool {
	return w.faulty && w.scenario.has(f) && w.chance(usualChance*w.scenario.intensity)
}
