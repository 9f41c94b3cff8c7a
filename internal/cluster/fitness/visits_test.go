package fitness

import (
	"testing"
	"time"
)

// A caller is a node whose neighbour always has clients. Its own calls take time, as a node's do.
type caller struct {
	Judge
	now, endsAt time.Duration
	calls       int
}

// A path is how it goes with a node's clients, and with its calls to itself.
type path struct {
	served, dismissed, answers bool
	callTime, overdue          time.Duration
}

// leavesAfter is how long the node stays in the maps, up to a limit.
func (c *caller) leavesAfter(p path, limit time.Duration) time.Duration {
	const tick, taskInterval = 25 * time.Millisecond, 100 * time.Millisecond
	began := c.now
	for ; c.now-began < limit && !c.Verdict().Unvisited; c.now += tick {
		work := Work{Awake: tick, Overdue: p.overdue, Ready: true, Named: true, Clients: Clients{Served: p.served, Dismissed: p.dismissed, Connected: true}}
		c.Tick(c.now, work, Company{Nodes: 2, Neighbours: []Neighbour{{Signs: Signs{Served: true, Delays: Delays{Stalled: time.Second}}}}})
		if c.endsAt == 0 && c.now%taskInterval == 0 && c.Verdict().CallSelf {
			c.endsAt = c.now + p.callTime + 1
			c.calls++
		}
		if c.endsAt != 0 && c.now+1 >= c.endsAt {
			c.CalledSelf(p.answers)
			c.endsAt = 0
		}
	}
	return c.now - began
}

func newCaller() *caller {
	c := new(caller)
	c.leavesAfter(path{served: true, answers: true}, 10*time.Second)
	return c
}

func TestANodeWhoseClientsAndOwnCallFailTogetherLeavesTheMapsWithinASecond(t *testing.T) {
	for name, c := range map[string]struct {
		path
		from, to time.Duration
	}{
		"by silence":                  {path{callTime: CallTimeout}, CallTimeout, time.Second},
		"by resets":                   {path{}, CallTimeout, time.Second},
		"only the clients":            {path{answers: true}, missedAfter - hush, missedAfter + hush},
		"it is starved":               {path{callTime: CallTimeout, overdue: 20 * time.Millisecond}, missedAfter - hush, missedAfter + hush},
		"only the call, which is odd": {path{served: true}, time.Minute, time.Minute},
	} {
		if got := newCaller().leavesAfter(c.path, time.Minute); got < c.from || got > c.to {
			t.Errorf("%s: it leaves after %v, and not %v to %v", name, got, c.from, c.to)
		}
	}
}

func TestANodeThatHasHungUpOnItsLastClientWaitsOutThatClientsPause(t *testing.T) {
	for name, c := range map[string]struct {
		path
		from, to time.Duration
	}{
		"it never comes back":     {path{answers: true}, reconnectPause, reconnectPause + missedAfter + hush},
		"its own call fails, too": {path{callTime: CallTimeout}, CallTimeout, time.Second},
	} {
		node := newCaller()
		node.leavesAfter(path{dismissed: true, answers: true}, time.Millisecond)
		if got := node.leavesAfter(c.path, time.Minute); got < c.from || got > c.to {
			t.Errorf("%s: it leaves after %v, and not %v to %v", name, got, c.from, c.to)
		}
	}
}

func TestANodeThatIsCutOffJustAfterItWakesLeavesTheMapsWithinASecond(t *testing.T) {
	c := newCaller()
	c.now += 2 * missedAfter
	c.Paused(c.now)
	c.leavesAfter(path{served: true, answers: true}, steadyClients/2)
	if got := c.leavesAfter(path{callTime: CallTimeout}, time.Minute); got > time.Second {
		t.Errorf("it leaves after %v", got)
	}
}

func TestACallThatFailedDuringAPauseShowsNothing(t *testing.T) {
	c := newCaller()
	c.leavesAfter(path{callTime: CallTimeout}, 2*hush)
	c.now += time.Second
	if c.Paused(c.now); c.leavesAfter(path{}, hush) < hush || c.leavesAfter(path{answers: true}, 2*time.Second) < 2*time.Second {
		t.Fatal("it has left the maps")
	}
}

func TestANodeWithGapsBetweenItsClientsCallsItselfOnceASecondAtMost(t *testing.T) {
	c := newCaller()
	c.calls = 0
	for range 100 {
		c.leavesAfter(path{served: true, answers: true}, hush/2)
		c.leavesAfter(path{answers: true}, 2*hush)
	}
	if c.calls > 50 || c.Verdict().Unvisited {
		t.Fatalf("it made %d calls in 50 s, and is unvisited: %v", c.calls, c.Verdict().Unvisited)
	}
}

// Its neighbour misses clients too, so only their asking there shows that they are still at work.
func TestClientsThatAreSentBackToANodeThatTheyCannotReachDoNotStartItsWaitAgain(t *testing.T) {
	const tick, broker = 25 * time.Millisecond, 3
	c := newCaller()
	began := c.now
	for ; !c.Verdict().Unvisited && c.now-began < time.Minute; c.now += tick {
		work := Work{Awake: tick, Ready: true, Named: true, Clients: Clients{Connected: true}}
		c.Tick(c.now, work, Company{Nodes: 2, Neighbours: []Neighbour{{Signs: Signs{Asked: true, Missing: true}}}})
		if c.now-began >= missedAfter-outdoneFor+tick {
			c.Referred(Referrals{Sought: 1 << broker}, broker)
		}
	}
	if took := c.now - began; took > missedAfter+outaskedFor {
		t.Errorf("it leaves the maps after %v", took)
	}
}

// Its groups move away after one question, so the next client that is sent here is a producer.
func TestANodeThatWasSoughtInVainWaitsLessForTheNextClient(t *testing.T) {
	const broker = 3
	c, cut := new(caller), path{answers: true}
	c.leavesAfter(path{served: true, answers: true}, steadyClients/4)
	c.leavesAfter(cut, 2*lately)
	c.Referred(Referrals{Sought: 1 << broker}, broker)
	c.TookOnWork()
	c.leavesAfter(cut, 2*steadyClients)
	c.Referred(Referrals{Sent: 1 << broker}, broker)
	if took := c.leavesAfter(cut, time.Minute); took < missedAfter-hush || took > missedAfter+hush {
		t.Errorf("it leaves the maps after %v", took)
	}
}
