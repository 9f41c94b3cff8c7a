package store

import (
	"math/rand/v2"
	"time"
)

// A storm is nodes that flush and catch up against one token bucket, in simulated milliseconds.
// Its nodes always have more to catch up on.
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
	scheduler scheduler[Class]
	nextFlush instant
	answers   map[instant][]stormAnswer
	served    int
}

type stormAnswer struct {
	class     Class
	sent      instant
	throttled bool
}

const stormFlushInterval = 23 * time.Millisecond

func newStorm(seed uint64, nodes int, limit float64) *storm {
	s := &storm{random: rand.New(rand.NewPCG(seed, 0)), limit: limit, tokens: limit / 10}
	for range nodes {
		s.nodes = append(s.nodes, &stormNode{
			scheduler: scheduler[Class]{pacer: newPacer()},
			nextFlush: time.Duration(s.random.Int64N(int64(stormFlushInterval))),
			answers:   map[instant][]stormAnswer{},
		})
	}
	return s
}

// run counts afresh for a while, in which the backlogged classes always have requests waiting.
func (s *storm) run(d time.Duration, backlogged ...Class) {
	s.served, s.refused = [classes]int{}, [classes]int{}
	for end := s.now + d; s.now < end; s.now += time.Millisecond {
		s.tokens = min(s.tokens+s.limit/1000, 1+s.limit/10)
		for _, n := range s.nodes {
			s.step(n, backlogged)
		}
	}
}

func (s *storm) step(n *stormNode, backlogged []Class) {
	for _, c := range backlogged {
		for len(n.scheduler.queues[c]) < maxRequests[c] {
			n.scheduler.enqueue(c, c)
		}
	}
	for _, c := range n.scheduler.release(s.now) {
		s.send(n, c)
	}
	if s.now >= n.nextFlush {
		n.nextFlush += stormFlushInterval
		s.send(n, Flush)
	}
	for _, a := range n.answers[s.now] {
		n.scheduler.pacer.observe(a.sent, a.throttled)
		if a.throttled && a.class == Flush && s.limit > 0 {
			s.send(n, Flush)
		}
	}
	delete(n.answers, s.now)
}

func (s *storm) send(n *stormNode, c Class) {
	throttled := s.tokens < 1 || s.random.Float64() < s.randomLoss
	if throttled {
		s.refused[c]++
	} else {
		s.tokens--
		s.served[c]++
		if c != Flush {
			n.served++
		}
	}
	due := s.now + time.Duration(30+s.random.IntN(120))*time.Millisecond
	n.answers[due] = append(n.answers[due], stormAnswer{c, s.now, throttled})
}

func (s *storm) flushesRefused() float64 { return float64(s.refused[Flush]) / float64(s.served[Flush]) }

func (s *storm) leftoverUsed(d time.Duration) float64 {
	return float64(s.served[CatchUp]) / (s.limit*d.Seconds() - float64(s.served[Flush]))
}
