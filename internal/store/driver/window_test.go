package driver

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"driftlog/internal/store"
)

// A pipe is nodes that flush and catch up through one queue of bytes, in simulated milliseconds.
type pipe struct {
	random         *rand.Rand
	now, emptyAt   instant
	bytesPerSecond float64
	storeLatency   func() time.Duration
	nodes          []*pipeNode

	flushes []time.Duration
	read    int64
}

type pipeNode struct {
	window window
	// These have when each was sent, by when it is answered.
	gets, flushes map[instant][]instant
}

const pipeGetBytes = 2 << 20

func newPipe(nodes int, bytesPerSecond float64) *pipe {
	p := &pipe{random: rand.New(rand.NewPCG(1, 0)), bytesPerSecond: bytesPerSecond}
	p.storeLatency = func() time.Duration { return time.Duration(30+p.random.IntN(120)) * time.Millisecond }
	for range nodes {
		p.nodes = append(p.nodes, &pipeNode{newWindow(), map[instant][]instant{}, map[instant][]instant{}})
	}
	return p
}

// run returns the flushes' 99th percentile, and the share of the pipe that catching up used.
func (p *pipe) run(d time.Duration, catchingUp bool) (p99 time.Duration, used float64) {
	p.flushes, p.read = nil, 0
	for end := p.now + d; p.now < end; p.now += time.Millisecond {
		p.emptyAt = max(p.emptyAt, p.now)
		for _, n := range p.nodes {
			p.step(n, catchingUp)
		}
	}
	slices.Sort(p.flushes)
	return p.flushes[len(p.flushes)*99/100], float64(p.read) / d.Seconds() / p.bytesPerSecond
}

func (p *pipe) step(n *pipeNode, catchingUp bool) {
	n.window.advance(p.now)
	for _, sent := range n.gets[p.now] {
		n.window.leave(pipeGetBytes, sent)
	}
	delete(n.gets, p.now)
	for catchingUp && n.window.admits(pipeGetBytes) {
		n.window.enter(pipeGetBytes)
		p.emptyAt, p.read = p.emptyAt+store.TransferTime(pipeGetBytes, p.bytesPerSecond), p.read+pipeGetBytes
		p.send(n.gets)
	}
	if p.now%stormFlushInterval == 0 {
		p.send(n.flushes)
	}
	for _, sent := range n.flushes[p.now] {
		n.window.flushed(sent)
		p.flushes = append(p.flushes, p.now-sent)
	}
	delete(n.flushes, p.now)
}

func (p *pipe) send(waiting map[instant][]instant) {
	answered := (p.emptyAt + p.storeLatency()).Round(time.Millisecond)
	waiting[answered] = append(waiting[answered], p.now)
}

func TestCatchUpUsesMostOfAFullNetworkAndFlushesStayQuick(t *testing.T) {
	for _, c := range []struct {
		nodes          int
		bytesPerSecond float64
	}{{1, 100e6}, {1, 1e9}, {3, 300e6}, {10, 400e6}} {
		p := newPipe(c.nodes, c.bytesPerSecond)
		quiet, _ := p.run(10*time.Second, false)
		first, _ := p.run(20*time.Second, true)
		later, used := p.run(5*time.Minute, true)
		t.Logf("%+v: p99 %v, then %v, then %v with %.0f%% used", c, quiet, first, later, 100*used)
		if first > time.Second || later > 2*quiet || used < 0.5 {
			t.Errorf("%+v: flushes were late, or the network idle", c)
		}
	}
}

func TestAStoresOwnTailDoesNotHoldCatchUpBack(t *testing.T) {
	p := newPipe(1, 500e6)
	usual := p.storeLatency
	p.storeLatency = func() time.Duration {
		if p.random.Float64() < 0.02 {
			return time.Second
		}
		return usual()
	}
	p.run(10*time.Second, false)
	if _, used := p.run(2*time.Minute, true); used < 0.5 {
		t.Errorf("%.0f%% was used", 100*used)
	}
}

func TestCatchUpRecoversWhenTheStoreStaysSlower(t *testing.T) {
	p := newPipe(1, 500e6)
	p.run(time.Minute, true)
	usual := p.storeLatency
	p.storeLatency = func() time.Duration { return 2 * usual() }
	p.run(90*time.Second, true)
	if _, used := p.run(time.Minute, true); used < 0.5 {
		t.Errorf("%.0f%% was used", 100*used)
	}
}
