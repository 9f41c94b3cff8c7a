package sim

import (
	"io"
	"math/rand/v2"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/store"
)

// This file is a run in which the store fails every get of one kind of object, for longer than any retry lasts.
// It loses nothing, so a node that takes such an object for missing or damaged breaks some promise.

// unservedKinds are taken in turn by the seeds. Spills have a share of their own, since a retry has to meet them.
var unservedKinds = []string{
	format.SpillsPrefix, "segments/", "packs/", format.SpillsPrefix, "checkpoints/", "checkpoint-parts/", format.SpillsPrefix,
	format.EpochsPrefix, format.CatalogPrefix, format.SpillsPrefix, format.CatalogCheckpointsPrefix, format.HeartbeatsPrefix,
	format.SpillsPrefix, format.ClusterKey, format.KnockKey,
}

// RunUnserved simulates one seed. Its topics are cleaned and trimmed, its producers are spilled at once, and its nodes crash.
func RunUnserved(seed uint64, trace io.Writer) error {
	const stream, calmFor, unservedFor = 23, 5 * time.Second, 2*store.Patience + 5*time.Second
	w := &world{Rand: rand.New(rand.NewPCG(seed, stream)), tracer: trace, faulty: true, loaded: true}
	w.scenario = w.drawScenario()
	s := &w.scenario
	s.faults = [faultKinds]bool{forgetting: true, badClientLinks: true, crashes: true, deletions: w.chance(0.5), whims: w.chance(0.5)}
	s.limits.Bounds = format.DefaultBounds
	s.limits.Spills.IdleFor, s.producerRoom, s.producers = 0, oneOf(w, 0, 3), 6
	s.nodes, s.latency, s.appendGap, s.faultGap, s.intensity = 3, span{ms, 10 * ms}, time.Second, 8*time.Second, 3
	s.demand = drawDemand(seed)
	w.compaction = &compaction{keys: 3, tombstones: 0.3, room: archive.RoomOf(1 << 20), reached: CompactionCoverage{}}
	_, err := w.run(seed, func() {
		w.startNodes()
		w.startClients()
		// This gives checkpoints parts. Clients that began under it would try every bound, which at the default sizes takes seconds.
		s.limits.Bounds.RootProducers = 1
		w.runFor(calmFor)
		w.startFaults()
		for _, p := range w.truth.partitions() {
			w.startDeafProducer(p)
		}
		w.blightFor(unservedFor, &blight{op: store.Get, prefix: unservedKinds[seed%uint64(len(unservedKinds))], silent: w.chance(0.2), total: true})
		w.runFor(unservedFor)
		w.faulty, w.loaded = false, false
		w.runFor(max(0, w.faultsOverAt-w.now))
		w.awaitRecovery()
		w.audit()
	})
	return err
}

// startDeafProducer starts one that hears no answer, and so retries its first batch long after that has been spilled and cleaned.
func (w *world) startDeafProducer(partition format.Partition) {
	w.startProducer(partition, producerKind{})
	p := w.producers[len(w.producers)-1]
	p.gone = true
	w.every(4*time.Second, &w.faulty, func() {
		if p.refresh(); !p.served() || len(p.unacked) == 0 {
			return
		}
		if c := p.connect(); c != nil {
			p.send(c, p.unacked[0])
		}
	})
}
