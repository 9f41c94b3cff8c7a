package budget

import (
	"testing"
	"time"

	"driftlog/internal/store"
)

const (
	testTarget  = 400 * time.Millisecond
	testLatency = 130 * time.Millisecond
	tick        = time.Millisecond
	// capacity and calmLoad are in bytes a tick.
	capacity, calmLoad = 50_000, 10_000
)

// A pipe is clients with a backlog, a window, a bottleneck, and then a store that takes any amount side by side.
type pipe struct {
	*Window
	now, latency            time.Duration
	backlog, underWay, done int64
	queued, storing         []work
	everShrank              bool
	longest                 time.Duration
}

type work struct {
	bytes       int64
	began, ends time.Duration
}

func newPipe() *pipe {
	return &pipe{Window: NewWindow(64<<10, func() time.Duration { return testTarget }), latency: testLatency}
}

// run returns the share of the capacity that was used. While the pipe is stalled, nothing is done.
func (p *pipe) run(d time.Duration, offered int64, stalled bool) float64 {
	p.done, p.longest = 0, 0
	for range d / tick {
		p.now += tick
		for p.backlog += offered; p.backlog >= calmLoad && p.underWay < p.Bytes(); p.backlog -= calmLoad {
			p.queued, p.underWay = append(p.queued, work{bytes: calmLoad, began: p.now}), p.underWay+calmLoad
		}
		for i := 0; i < capacity/calmLoad && len(p.queued) > 0; i++ {
			p.queued[0].ends = p.now + p.latency
			p.storing, p.queued = append(p.storing, p.queued[0]), p.queued[1:]
		}
		for ; !stalled && len(p.storing) > 0 && p.storing[0].ends <= p.now; p.storing = p.storing[1:] {
			w := p.storing[0]
			p.Done(p.now, p.now-w.began, w.bytes, p.underWay)
			p.underWay, p.done, p.longest = p.underWay-w.bytes, p.done+w.bytes, max(p.longest, p.now-w.began)
		}
		p.everShrank = p.everShrank || !p.Open()
	}
	return float64(p.done) / float64(capacity*d/tick)
}

func TestUnderOverloadAWindowKeepsWorkTimelyAtFullSpeedAndThenOpensAgain(t *testing.T) {
	for _, times := range []int64{2, 5} {
		p := newPipe()
		p.run(5*time.Second, calmLoad, false)
		p.run(10*time.Second, times*capacity, false)
		if used := p.run(10*time.Second, times*capacity, false); used < 0.99 || p.longest > testTarget*5/4 {
			t.Errorf("at %d times the capacity, %.2f of it was used, and work took up to %v", times, used, p.longest)
		}
		for p.backlog > 10*calmLoad {
			if used := p.run(time.Second, calmLoad, false); used < 0.99 && p.backlog > 10*calmLoad {
				t.Fatalf("the backlog drained at %.2f of the capacity", used)
			}
		}
		if p.run(5*time.Second, calmLoad, false); !p.Open() {
			t.Errorf("five seconds after the backlog, the window is %d", p.Bytes())
		}
	}
}

func TestAWindowWhoseClientsArePausedDoesNotOpenWideButStillGrows(t *testing.T) {
	p := newPipe()
	p.latency = 3 * testTarget
	p.run(10*time.Second, capacity, false)
	p.latency, p.backlog = testLatency, 0
	runHeld := func(offered int64) (used float64) {
		for range 1000 {
			p.HeldBack()
			used = p.run(20*time.Millisecond, offered, false)
		}
		return used
	}
	if runHeld(calmLoad / 10); p.Open() {
		t.Error("a lull has opened it wide")
	}
	if used := runHeld(2 * capacity); used < 0.99 {
		t.Errorf("when they come back, %.2f of the capacity is used", used)
	}
}

func TestNoStallShrinksAWindow(t *testing.T) {
	for _, stall := range []time.Duration{500 * time.Millisecond, 2 * time.Second, time.Minute} {
		p := newPipe()
		for range 10 {
			p.run(time.Second, calmLoad, false)
			p.run(stall, calmLoad, true)
		}
		if p.run(time.Second, calmLoad, false); p.everShrank {
			t.Errorf("stalls of %v have shrunk it", stall)
		}
	}
}

func TestABacklogDrainsAtFullSpeedAfterAStallUnderOverload(t *testing.T) {
	p := newPipe()
	p.run(10*time.Second, 2*capacity, false)
	p.run(3*time.Second, 2*capacity, true)
	p.run(2*testLatency, 0, false)
	if used := p.run(time.Second, 0, false); used < 0.99 {
		t.Errorf("it drained at %.2f of the capacity", used)
	}
}

func TestWorkThatIsLateByItselfIsAllowedItsTransferUntilThatIsOver(t *testing.T) {
	const bytes, pieces = 1 << 20, 20
	w, now := NewWindow(bytes, func() time.Duration { return testTarget }), time.Duration(0)
	// run begins up to so many pieces in each round trip, and returns how many were under way in the end.
	run := func(rounds int, took time.Duration) (underWay int64) {
		var began []time.Duration
		for range rounds * pieces {
			if now += took / pieces; len(began) > 0 && now-began[0] >= took {
				w.Done(now, now-began[0], bytes, int64(len(began))*bytes)
				began = began[1:]
			}
			if int64(len(began))*bytes < w.Bytes() {
				began = append(began, now)
			}
		}
		return int64(len(began))
	}
	if underWay := run(20, 2*testTarget); underWay < pieces {
		t.Errorf("%d pieces are under way, of %d", underWay, pieces)
	}
	if run(40, testLatency); !w.Open() || w.transfer != 0 {
		t.Errorf("on a quick store the window is %d, and allows %v for a transfer", w.Bytes(), w.transfer)
	}
}

type storeThatIs store.Health

func (*storeThatIs) Billed() int64          { return 0 }
func (s *storeThatIs) Health() store.Health { return store.Health(*s) }

func TestAStoreThatBecomesSlowShrinksNoWindow(t *testing.T) {
	p, health := newPipe(), &storeThatIs{Latency: testLatency}
	p.Window = NewWindow(1, New(23*time.Millisecond, store.TwinsAuto, health).Target)
	p.run(time.Second, calmLoad, false)
	p.latency = 2 * time.Second
	p.run(p.latency+300*time.Millisecond, calmLoad, false)
	health.LatestLatency = p.latency // long before the percentile follows
	if p.run(10*time.Second, calmLoad, false); p.everShrank {
		t.Errorf("it has shrunk, and is %d now", p.Bytes())
	}
}
