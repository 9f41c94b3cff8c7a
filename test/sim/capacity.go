package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/lane"
	"driftlog/internal/store"
)

// This file is how much a node can do, and a load that is more than that.

const (
	// linkBuffer is the longest that a small message waits on a full link. It has a connection of its own.
	linkBuffer = 100 * time.Millisecond
	// runQueue is the same for a full processor.
	runQueue = 50 * time.Millisecond
	// batchBytes is about what a producer's batch has.
	batchBytes = 120
	// stockTimeout is a request's, for a client with no settings.
	stockTimeout = 30 * time.Second
	floodFor     = 20 * time.Second
	// After idleFor with no client, a node cannot tell clients that have finished from clients that are cut off.
	idleFor = 3500*time.Millisecond - cluster.TickInterval
)

// A capacity is the same for all nodes. The zero capacity has no limit.
type capacity struct {
	// A node sends bytesPerSecond at most. Batches are far smaller here than in life, so each of their bytes counts for 1+padding.
	bytesPerSecond, padding int64
	// perAppend is the time that an owner's processor needs for one.
	perAppend time.Duration
}

func (c capacity) weigh(bytes int) int64 { return int64(bytes) * (1 + c.padding) }

func (c capacity) appendsPerSecond() float64 {
	if c.perAppend > 0 {
		return 1 / c.perAppend.Seconds()
	}
	return float64(c.bytesPerSecond) / float64(c.weigh(batchBytes))
}

// upload books a node's link for so many bytes, and returns how long they take to leave.
func (n *node) upload(bytes int64) time.Duration {
	limit := n.scenario.capacity.bytesPerSecond
	if n.moved += bytes; limit == 0 {
		return 0
	} else if bytes == 0 {
		return min(max(0, n.linkFreeAt-n.now), linkBuffer)
	}
	n.linkFreeAt = max(n.linkFreeAt, n.now) + store.TransferTime(bytes, float64(limit))
	return n.linkFreeAt - n.now
}

func (n *node) uploaded() int64 {
	return n.moved - int64(max(0, n.linkFreeAt-n.now).Seconds()*float64(n.scenario.capacity.bytesPerSecond))
}

// bulkOf leaves out packs and checkpoints, since chores are far busier here than in life.
func (c capacity) bulkOf(r store.Request) int64 {
	switch kindOf(r) {
	case format.KindSegment:
		return c.weigh(int(r.Size()) - len(r.Body[0]))
	case format.KindProbe:
		return r.Size()
	}
	return 0
}

// A turn is how long an event waits for a busy processor.
type turn uint8

const (
	shortTurn turn = iota // for runQueue at most
	lastTurn              // until all that was before it is done, as a client's request does
	hadTurn
)

// compute keeps a process busy for a time.
func (p *process) compute(d time.Duration) (doneAt time.Duration) {
	if d > 0 {
		p.busyUntil = max(p.busyUntil, p.now) + d
	}
	p.booked += d
	return p.busyUntil
}

func (p *process) computed() time.Duration { return p.booked - max(0, p.busyUntil-p.now) }

// A Limit is what a flood makes nodes run out of.
type Limit string

const Link, Processor Limit = "link", "processor"

// Flood offers a sound cluster so many times what it can carry. Clients may wait, and nothing else may change.
// With everyNode, each has a lane and is offered that much.
func Flood(limit Limit, times float64, everyNode bool, seed uint64, trace io.Writer) (err error) {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), tracer: trace, loaded: true}
	w.scenario = scenario{
		nodes: 3 + w.IntN(3), producers: 4, consumers: 3, appendGap: time.Second, clientDelay: 2 * ms, requestTimeout: stockTimeout,
		latency: span{30 * ms, 150 * ms}, packBytes: 1 << 20, choreGap: 1500 * ms, merging: true, loadWeight: 1, producerRoom: 1000,
		limits:   lane.Limits{Limits: chain.Limits{FlushInterval: 23 * ms, Window: 64, SegmentBytes: 8 << 20}, Spills: lane.DefaultLimits.Spills, RouteBytes: lane.DefaultLimits.RouteBytes},
		demand:   demand{laneLoad: ampleLaneLoad, firstLanes: 1},
		capacity: map[Limit]capacity{Link: {bytesPerSecond: 30e6, padding: 2000}, Processor: {perAppend: 4 * ms}}[limit],
	}
	w.scenario.limits.Bounds = lane.DefaultLimits.Bounds
	if everyNode {
		w.scenario.demand, times = demand{}, times*float64(w.scenario.nodes)
	}
	_, err = w.run(seed, func() { w.flood(times) })
	return err
}

func (w *world) flood(times float64) {
	const floodProducers, batchesInBurst = 96, 2.4
	w.startNodes()
	w.startClients()
	w.runFor(30 * time.Second)
	w.awaitRecovery()
	w.awaitCalm()
	spare := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool {
		return w.scenario.demand.laneLoad != 0 || !n.view().Self.Seat.Serving || n.ownsPartitions()
	})
	idle := map[*node]bool{}
	before, quiet := w.roles(spare, idle), w.scenario
	watch := func() string {
		for _, n := range w.nodes {
			idle[n] = idle[n] || n.clock()-n.askedAt >= idleFor && !(w.loaded && slices.Contains(spare, n))
		}
		if now := w.roles(spare, idle); now != before {
			w.failf("overload has changed\n\t%s to\n\t%s", before, now)
		}
		return ""
	}

	w.tracef("FAULT the load is %v times the capacity", times)
	w.scenario.appendGap = time.Duration(floodProducers * batchesInBurst / (times * quiet.capacity.appendsPerSecond()) * float64(time.Second))
	for range floodProducers {
		w.startProducer(oneOf(w, w.truth.partitions()...), producerKind{})
	}
	for end := w.now + floodFor; w.now < end; w.runFor(cluster.TickInterval) {
		watch()
	}
	w.scenario, w.loaded = quiet, false
	ended := w.now
	w.runUntil(2*time.Minute, cluster.TickInterval, func() string { return watch() + w.unrecovered(ended) })
}

// roles is all that overload is to leave as it is. With a lane a node, one of the spare members may be
// given partitions to even the load, and then serves clients as their owner.
// A node may leave the maps only if it has been idle, and a spare member only once the load has ended. See journal/bugs/idle-after-a-flood.md.
func (w *world) roles(spare []*node, idle map[*node]bool) (roles string) {
	for _, n := range w.nodes {
		self := n.view().Self
		promoted := slices.Contains(spare, n) && n.ownsPartitions()
		roles += fmt.Sprintf("%v is %v, serves in its seat: %v, is in the maps: %v; ", n, self.Condition, self.Seat.Serving || promoted, !self.Unvisited || idle[n])
	}
	return fmt.Sprintf("%s%d epochs", roles, len(w.bucket.under(format.EpochsPrefix)))
}

func (n *node) ownsPartitions() bool {
	return slices.ContainsFunc(n.view().Self.Claims, func(c format.Claim) bool { return len(c.Holdings.Partitions) > 0 })
}
