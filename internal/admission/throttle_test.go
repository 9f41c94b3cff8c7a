package admission

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestThrottleFollowsALastingQueueAmongManyClients(t *testing.T) {
	of := func(connections int64) *throttle {
		r := new(throttle)
		r.connections.Store(connections)
		return r
	}
	after := func(r *throttle, d time.Duration, queue bool) time.Duration {
		for range d / time.Millisecond {
			r.observe(r.observedAt+time.Millisecond, queue, 0)
		}
		return time.Duration(r.mean.Load())
	}
	if got := after(of(10), time.Minute, true); got > 10*time.Millisecond {
		t.Errorf("a few clients are asked to wait %v", got)
	}
	if got := after(of(10_000), 100*time.Millisecond, true); got != 0 {
		t.Errorf("a moment's queue brings a throttle of %v", got)
	}
	r := of(10_000)
	if r.observe(time.Minute, true, time.Minute); r.mean.Load() != 0 {
		t.Error("a pause brings a throttle")
	}
	if got := after(r, time.Second, true); got < time.Second {
		t.Errorf("after a second, the throttle of %v is shorter than the queue", got)
	}
	if got := after(r, time.Minute, true); got != MaxThrottle {
		t.Errorf("after a minute it is %v", got)
	}
	if got := after(r, 2*time.Second, false); got != 0 {
		t.Errorf("two seconds after the queue it is still %v", got)
	}
	after(r, time.Minute, true)
	for i := range 10_000 { // busy for a third of ten seconds
		r.observe(r.observedAt+time.Millisecond, false, time.Duration(i%3)*longUnseen)
	}
	if got := time.Duration(r.mean.Load()); got != 0 {
		t.Errorf("a server that is only busy still asks for %v", got)
	}
}

func TestAPatientClientGetsAThrottleInAFloodButNotAfterATakeover(t *testing.T) {
	var g Gate
	r := &g.throttle
	r.connections.Store(10_000)
	r.queued.Store(int64(MaxThrottle))
	pass := func(d time.Duration, queue bool) (hasty, patient bool) {
		for range d / time.Millisecond {
			r.observe(r.observedAt+time.Millisecond, queue, 0)
			hasty, patient = hasty || g.ThrottleTime(time.Second, rand.N) > 0, patient || g.ThrottleTime(10*time.Second, rand.N) > 0
		}
		return hasty, patient
	}
	for range 3 {
		hasty, during := pass(time.Second, true)
		if _, after := pass(5*time.Second, false); !hasty || during || after {
			t.Fatalf("a second's queue: a hasty client waits: %v; a patient one: %v, and afterwards: %v", hasty, during, after)
		}
	}
	if _, patient := pass(3*time.Second, true); !patient {
		t.Error("it gets none in a flood")
	}
	pass(3*time.Second/2, false)
	if _, patient := pass(time.Second/4, true); !patient {
		t.Error("it gets none after a lull in the flood")
	}
}

func TestAPatientClientIsAskedToWaitNoLongerThanTheQueueTakes(t *testing.T) {
	const hasty, patient = time.Second, 10 * time.Second
	var g Gate
	g.window = shutWindow{}
	g.admitted = LeastAdmitted
	g.throttle.connections.Store(10_000)
	for queued, want := range map[time.Duration]time.Duration{0: 0, 100 * time.Millisecond: 100 * time.Millisecond, 5 * time.Second: briefThrottle} {
		waiter := new(Place)
		waiter.moveTo(&g.fresh)
		for range time.Minute / time.Millisecond {
			now := g.throttle.observedAt + time.Millisecond
			waiter.since = now - queued
			g.TryEnter(1, now, 0)
		}
		if got := g.ThrottleTime(patient, rand.N); got < want/2 || got > want*3/2 || g.ThrottleTime(hasty, rand.N) < MaxThrottle/2 {
			t.Errorf("a queue of %v: a patient client waits for %v, and a hasty one for %v", queued, got, g.ThrottleTime(hasty, rand.N))
		}
		waiter.moveTo(nil)
	}
}

type shutWindow struct{ noWindow }

func (shutWindow) Bytes() int64 { return 0 }
