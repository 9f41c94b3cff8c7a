package driver

import (
	"math/rand/v2"
	"testing"
	"time"

	"driftlog/internal/store"
)

// A storm is nodes that flush and catch up against one token bucket, in simulated milliseconds.
type storm struct {
	random *rand.Rand
	now    instant
	nodes  []*stormNode

	limit      float64 // requests a second, of which a tenth may be saved up
	tokens     float64
	randomLoss float64 // the share that gets a 503 whatever the rate

	served, refused [classes]int
}

type stormNode struct {
	scheduler scheduler[store.Class]
	nextFlush instant
	answers   map[instant][]stormAnswer
}

type stormAnswer struct {
	class     store.Class
	sent      instant
	throttled bool
}

const stormFlushInterval = 23 * time.Millisecond

func newStorm(seed uint64, nodes int, limit float64) *storm {
	s := &storm{random: rand.New(rand.NewPCG(seed, 0)), limit: limit, tokens: limit / 10}
	for range nodes {
		s.nodes = append(s.nodes, &stormNode{
			scheduler: newScheduler[store.Class](),
			nextFlush: time.Duration(s.random.Int64N(int64(stormFlushInterval))),
			answers:   map[instant][]stormAnswer{},
		})
	}
	return s
}

// run counts afresh for a while, in which the backlogged classes always have requests waiting.
func (s *storm) run(d time.Duration, backlogged ...store.Class) {
	s.served, s.refused = [classes]int{}, [classes]int{}
	for end := s.now + d; s.now < end; s.now += time.Millisecond {
		s.tokens = min(s.tokens+s.limit/1000, 1+s.limit/10)
		for _, n := range s.nodes {
			s.step(n, backlogged)
		}
	}
}

func (s *storm) step(n *stormNode, backlogged []store.Class) {
	for _, c := range backlogged {
		for len(n.scheduler.queues[c]) < maxRequests[c] {
			n.scheduler.enqueue(c, c, 0)
		}
	}
	for _, c := range n.scheduler.dispatch(s.now) {
		s.send(n, c)
	}
	if s.now >= n.nextFlush {
		n.nextFlush += stormFlushInterval
		s.send(n, store.Flush)
	}
	for _, a := range n.answers[s.now] {
		n.scheduler.pacer.observe(a.sent, a.throttled)
		if a.throttled && a.class == store.Flush && s.randomLoss < 1 {
			s.send(n, store.Flush)
		}
	}
	delete(n.answers, s.now)
}

func (s *storm) send(n *stormNode, c store.Class) {
	throttled := s.tokens < 1 || s.random.Float64() < s.randomLoss
	if throttled {
		s.refused[c]++
	} else {
		s.tokens--
		s.served[c]++
	}
	due := s.now + time.Duration(30+s.random.IntN(120))*time.Millisecond
	n.answers[due] = append(n.answers[due], stormAnswer{c, s.now, throttled})
}

func (s *storm) flushesRefused() float64 {
	return float64(s.refused[store.Flush]) / float64(s.served[store.Flush])
}

func (s *storm) leftoverUsed(d time.Duration) float64 {
	return float64(s.served[store.CatchUp]) / (s.limit*d.Seconds() - float64(s.served[store.Flush]))
}

func TestCatchUpTakesWhatIsLeftAndFlushesAreSeldomRefused(t *testing.T) {
	for _, c := range []struct {
		nodes int
		limit float64
	}{{1, 100}, {3, 170}, {3, 500}, {8, 1500}} {
		s := newStorm(1, c.nodes, c.limit)
		s.run(time.Minute, store.CatchUp)
		if refused, used := s.flushesRefused(), s.leftoverUsed(time.Minute); refused > 0.004 || used < 0.8 {
			t.Errorf("%+v: %.2f%% of flushes were refused, and %.0f%% of the rest was used", c, 100*refused, 100*used)
		}
	}
}

func TestNoClassStarvesWhenFlushesAloneReachTheLimit(t *testing.T) {
	s := newStorm(1, 3, 135)
	s.run(time.Minute, store.Pack, store.CatchUp, store.Collect)
	if pack, catchUp, collect := s.served[store.Pack], s.served[store.CatchUp], s.served[store.Collect]; pack < catchUp || catchUp < collect || collect == 0 {
		t.Errorf("served %v", s.served)
	}
}

func TestPackingKeepsUpWithALaneWhateverThePace(t *testing.T) {
	s := newStorm(1, 1, 1000)
	s.nodes[0].scheduler.pacer.rate = minRate
	s.nodes[0].scheduler.pacer.cut()
	if s.run(time.Second, store.Pack, store.CatchUp); s.served[store.Pack] < minPackRate {
		t.Errorf("served %v", s.served)
	}
}

func TestThePaceRisesOnceAThrottleIsLifted(t *testing.T) {
	s := newStorm(1, 1, 60)
	s.run(time.Minute, store.CatchUp)
	s.limit = 1000
	s.run(time.Minute, store.CatchUp)
	s.run(time.Minute, store.CatchUp)
	if used := s.leftoverUsed(time.Minute); used < 0.7 {
		t.Errorf("%.0f%% is used", 100*used)
	}
}

func TestThePaceReturnsSoonAfterASpellOf503s(t *testing.T) {
	s := newStorm(1, 1, 300)
	s.run(time.Minute, store.CatchUp)
	s.randomLoss = 1
	s.run(20*time.Second, store.CatchUp)
	s.randomLoss = 0
	s.run(8*time.Second, store.CatchUp)
	s.run(10*time.Second, store.CatchUp)
	if used := s.leftoverUsed(10 * time.Second); used < 0.5 {
		t.Errorf("%.0f%% is used", 100*used)
	}
	s.run(time.Minute, store.CatchUp)
	if refused := s.flushesRefused(); refused > 0.004 {
		t.Errorf("the spell was taken for noise: %.2f%% of flushes are refused", 100*refused)
	}
}

func TestRandom503sDoNotStopCatchUp(t *testing.T) {
	for _, loss := range []float64{0.002, 0.01, 0.04} {
		s := newStorm(1, 1, 1000)
		s.randomLoss = loss
		s.run(20 * time.Second)
		s.run(time.Minute, store.CatchUp)
		if perSecond := s.served[store.CatchUp] / 60; perSecond < 20 {
			t.Errorf("with %v of all requests refused, catch-up gets %d a second", loss, perSecond)
		}
	}
}
