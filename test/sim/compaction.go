package sim

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch/batchtest"
	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/chores"
	"driftlog/internal/log/lane"
)

// This file is a run with compacted topics. Its judge is in compaction_truth.go.

// compaction is what such a run adds to a world.
type compaction struct {
	// keys is how many a partition has, and tombstones the share of events that are those.
	keys       int
	tombstones float64
	// room is so small that a pass writes many packs, and its map fills. gap is the usual time between two passes.
	room archive.Room
	gap  time.Duration

	reached CompactionCoverage
}

// CompactionCoverage is how often each of the CompactionPaths was reached.
type CompactionCoverage map[string]int

const (
	valueDropped     = "a superseded event is dropped"
	tombstoneDropped = "a tombstone is dropped"
	abortedCleaned   = "an aborted event is dropped"
	stoppedAtPart    = "a base ends at an open part"
	basePackKept     = "a pass keeps a pack of the base"
	cutInsideBase    = "a pack of the base is partly replaced"
	cutInsideBatch   = "a base ends inside a batch of the log"
	markerKept       = "a base ends with a marker"
	passOvertaken    = "a pack of a base is announced without its notice"
	noticeIgnored    = "the fold ignores a notice"
	baseMoved        = "a partition is released with a base"
	baseCopied       = "a lane copies a departed partition's root"
	baseRead         = "a batch of a base is read"
	baseExpired      = "retention trims a base"
	sparseReclaimed  = "a lane deletes a pack that others have rewritten"
	policyUnheard    = "a topic stops being compacted, and its owner is not told"
)

// CompactionPaths are what a set of seeds has to reach.
var CompactionPaths = []string{
	valueDropped, tombstoneDropped, abortedCleaned, stoppedAtPart, basePackKept, cutInsideBase, cutInsideBatch, markerKept,
	passOvertaken, noticeIgnored, baseMoved, baseCopied, baseRead, baseExpired, sparseReclaimed, policyUnheard,
}

func (w *world) reachPath(path string, reached bool) bool {
	if reached && w.compaction != nil {
		w.compaction.reached[path]++
	}
	return reached
}

// RunCompaction simulates a cluster in which most topics are compacted. One seed in three has transactions too.
func RunCompaction(seed uint64, trace io.Writer) (CompactionCoverage, error) {
	w, play := drawCompaction(seed, trace)
	c := w.compaction
	_, err := w.run(seed, play)
	if err == nil && seed%policyShare == 1 {
		return c.reached, runUnheardPolicy(seed, trace, c.reached)
	}
	if err != nil {
		err = fmt.Errorf("%w\n\t%d keys, %+v", err, c.keys, c.room)
	}
	return c.reached, err
}

func drawCompaction(seed uint64, trace io.Writer) (*world, func()) {
	const stream = 17
	w := &world{Rand: rand.New(rand.NewPCG(seed, stream)), tracer: trace, faulty: true, loaded: true}
	w.scenario = w.drawScenario()
	s, play := &w.scenario, w.play
	s.limits.Bounds, s.sendsReleases = format.DefaultBounds, seed%4 == 0
	s.demand, s.traffic = drawDemand(seed), drawTraffic(seed)
	if s.faults[whims] = w.chance(0.8); seed%31 == 0 {
		s.aimAtIndexes()
	}
	if seed%3 == 0 {
		s.producers, s.consumers, s.appendGap = w.IntN(2), oneOf(w, 1, 3), max(s.appendGap, 200*ms)
		s.traffic = traffic{roaming: s.traffic.roaming, linkFaults: s.traffic.linkFaults}
		m := mix{jobs: 1 + w.IntN(4), aborts: oneOf(w, 0.3, 0.6), gap: oneOf(w, 0, 300*ms), patience: oneOf(w, 1500*ms, 4*time.Second), strays: oneOf(w, 0, 0.05)}
		w.transactions, play = &transactions{mix: m, producerIDs: 1 << 20, ledger: newLedger()}, w.playTransactions
	}
	c := &compaction{
		keys: oneOf(w, 3, 20, 200), tombstones: oneOf(w, 0.05, 0.3, 0.7), gap: oneOf(w, 0, 0, 4*time.Second), reached: CompactionCoverage{},
		room: archive.Room{MapBytes: oneOf[int64](w, 250, 1<<20), PackBytes: oneOf[int64](w, 150, 500, 1<<20), ReadBytes: oneOf[int64](w, 400, 1<<20)},
	}
	w.compaction = c
	return w, play
}

// One seed in policyShare has a second, short run, which is aimed at a race that chance does not reach.
const policyShare = 20

// runUnheardPolicy has topics stop being compacted while their owners are not told, and events go on superseding one another.
func runUnheardPolicy(seed uint64, trace io.Writer, reached CompactionCoverage) error {
	const stream, rounds, roundFor = 18, 3, 5 * time.Second
	w := &world{Rand: rand.New(rand.NewPCG(seed, stream)), tracer: trace, loaded: true}
	w.scenario = w.drawScenario()
	s := &w.scenario
	s.limits, s.faults = lane.DefaultLimits, [faultKinds]bool{}
	s.nodes, s.producers, s.appendGap, s.latency = 3, 3, 60*ms, span{ms, 10 * ms}
	s.demand = demand{laneLoad: ampleLaneLoad, firstLanes: 1}
	w.compaction = &compaction{keys: 3, room: archive.RoomOf(1 << 20), reached: reached}
	_, err := w.run(seed, func() {
		w.startNodes()
		w.startClients()
		w.runFor(roundFor)
		for range rounds {
			w.setPolicy("compact")
			w.runFor(roundFor)
			for _, n := range w.nodes {
				n.untold = n.leads()
			}
			w.setPolicy("delete")
			w.runFor(roundFor)
			for _, n := range w.nodes {
				n.untold = false
			}
		}
	})
	return err
}

// setPolicy changes every topic, through a node that owns no partition.
func (w *world) setPolicy(policy string) {
	i := slices.IndexFunc(w.nodes, func(n *node) bool { return !n.leads() })
	if i < 0 {
		return
	}
	n := w.nodes[i]
	w.ask(n, func() {
		for _, topic := range n.AllTopics() {
			err := n.catalog.Commit(background, []catalog.Plan{catalog.Configure(topic.ID, func(overrides map[string]string) {
				clear(overrides)
				overrides["cleanup.policy"], overrides["max.compaction.lag.ms"] = policy, "1"
			})})[0]
			n.tracef("%v sets the policy of %s to %s: %v", n, topic.Name, policy, err)
			n.reachPath(policyUnheard, err == nil && slices.ContainsFunc(w.nodes, func(n *node) bool { return n.untold }))
		}
	})
}

// events gives values keys, and makes tombstones of some. Their headers still tell one batch from another.
func (w *world) events(values [][]byte) []kmsg.Record {
	events := batchtest.Events(values...)
	for i := 0; i < len(events) && w.compaction != nil; i++ {
		e := &events[i]
		if !w.chance(0.01) { // as a topic may have from before it was compacted
			e.Key = fmt.Append(nil, w.IntN(w.compaction.keys))
		}
		if w.chance(w.compaction.tombstones) {
			e.Value, e.Headers = nil, []kmsg.Header{{Key: "was", Value: e.Value}}
		}
	}
	return events
}

// withCleaning adds to a topic's settings.
func (w *world) withCleaning(overrides map[string]string) map[string]string {
	if w.compaction != nil {
		overrides["cleanup.policy"] = oneOf(w, "compact", "compact", "compact", "compact,delete", "delete")
		overrides["max.compaction.lag.ms"] = fmt.Sprint(oneOf(w, 1, 1, 3000))
		overrides["delete.retention.ms"] = fmt.Sprint(oneOf(w, 0, 0, 3000, 8000))
	}
	return overrides
}

func (t *ownership) startCleaning() {
	if t.compaction == nil {
		return
	}
	t.repeatChore("reclaim", packsLetGo, func(ctx context.Context) (int, error) {
		deleted, _, err := t.chores.Reclaim(ctx)
		t.reachPath(sparseReclaimed, deleted > 0)
		return deleted, err
	})
	t.repeatChores(t.clean)
}

func (t *ownership) clean() {
	room := t.compaction.room
	cleaner := chores.Cleaner{
		InTurn: func(pass func(archive.Room)) { pass(room) }, GiveWay: func() {}, Freed: t.packsFreed.raise, Done: func(archive.Work) {},
		InTurnToPack: func(put func(context.Context)) { t.inTurnToPack(func() { put(t.ctx) }) },
	}
	if t.loaded {
		t.wait(t.between(0, 2*t.compaction.gap), &t.over)
	} else { // so that the backlog goes in a time that can be bounded
		room = archive.RoomOf(1 << 20)
	}
	survey, err := t.chores.Survey(t.ctx)
	t.choreDone("survey", packed, 0, err)
	for _, i := range t.Perm(len(survey.Due)) {
		t.ambushMove()
		t.choreDone("clean", packed, 0, t.chores.Clean(t.ctx, cleaner, survey.Due[i]))
	}
}
