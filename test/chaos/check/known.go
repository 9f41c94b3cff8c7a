package check

import (
	"slices"
	"strings"
	"time"

	"driftlog/test/chaos/history"
)

// This file has the symptoms of the open bugs that a fault run can show. A breach with exactly such a symptom is
// counted and reported as any other. It fails only a strict run, for as long as test/known lists its bug.

const (
	lateDelivery       = "late-delivery"        // see late_delivery.go
	behindAHeartbeat   = "behind-a-heartbeat"   // likewise
	heldForAnOwner     = "held-for-an-owner"    // likewise
	lateAfterAKill     = "late-after-a-kill"    // likewise
	librdkafkaBacksOff = "librdkafka-backs-off" // see redials.go
	namedWhileCut      = "named-while-cut"
	namedWhileSlow     = "named-while-slow"
	silentSeed         = "silent-seed"
	refusedThenSilent  = "refused-then-silent"
	refusedAtAnAlias   = "refused-at-an-alias" // for this and the next two, see lookups.go
	refusedTwice       = "refused-twice"
	killedWhileAsked   = "killed-while-asked"
	longJoin           = "long-join" // see mortals.go
)

// expectedOf has the promise that each of those bugs breaks. In a group where a member is made to die, a
// session that is lost as in lookups.go breaks LiveMembersStay instead.
var expectedOf = map[string]Promise{
	lateDelivery: DeliveredInTime, behindAHeartbeat: DeliveredInTime, heldForAnOwner: DeliveredInTime, lateAfterAKill: DeliveredInTime,
	librdkafkaBacksOff: DeliveredInTime,
	silentSeed:         NoRebalance, refusedThenSilent: NoRebalance,
	refusedAtAnAlias: NoRebalance, refusedTwice: NoRebalance, killedWhileAsked: NoRebalance,
	longJoin:      LiveMembersStay,
	namedWhileCut: ReadableInTime, namedWhileSlow: ReadableInTime,
}

// misledBy names the bug by which Metadata sent a probe's readers to a node that could not serve them, if it did.
func (c *conditions) misledBy(probe history.Entry, during span) (bug string) {
	named := func(f *fault) bool { return f.hidesReaders && slices.Contains(probe.Named, f.node) }
	switch {
	case c.any(during, func(f *fault) bool { return named(f) && f.effect == history.ClientCut }):
		return namedWhileCut
	case c.any(during, named):
		return namedWhileSlow
	}
	return ""
}

// resembles names an open bug that has broken a promise in this way. The run fails all the same.
func resembles(p Promise, example string) (bug string) {
	switch {
	case p == ReadableInTime, p == GivesWay:
		return "late-under-load"
	case p == NoNeedlessAborts && strings.Contains(example, "unknown broker"):
		return "old-transactions-fail"
	}
	return ""
}

const (
	// Stock librdkafka waits seedWait for its seed's first answer, and its session outlasts silentDials such waits.
	seedWait, silentDials = 10 * time.Second, 4
	// seedWaitSlack allows for its timers, which it looks at once a second, and its pause before the next dial.
	seedWaitSlack = 2 * time.Second
)

// A seeker is a consumer with one seed. It is followed from the latest loss of all nodes on.
type seeker struct {
	// heard says that a node that was not frozen has had a dial or a request of its.
	heard    bool
	dials    int
	timeouts []time.Duration
}

// seekers tells the sessions that were lost to a silent seed from all others.
type seekers struct {
	byClient map[string]*seeker // nil until all nodes are lost
	// rejoining has the clients that have lost one so, and have not been assigned partitions since.
	rejoining map[string]bool
}

func (s *seekers) take(c *checker, e history.Entry) {
	if e.Kind == history.Fault && e.Effect == history.Down && e.Node == "" {
		s.byClient = map[string]*seeker{}
	}
	if s.byClient == nil || e.Client == "" {
		return
	}
	if s.byClient[e.Client] == nil {
		s.byClient[e.Client] = &seeker{}
	}
	switch client := s.byClient[e.Client]; e.Kind {
	case history.Dialled:
		client.dials++
		fallthrough
	case history.Requested:
		client.heard = client.heard || !c.conditions.frozen(e.Node, e.At)
	case history.SeedSilent:
		client.timeouts = append(client.timeouts, e.At)
	case history.Lapsed:
		s.rejoining[e.Client] = client.metOnlySilence() && strings.Contains(e.Text, "(broker -1,")
		client.heard = true // one loss of all nodes explains one session
	}
}

// metOnlySilence says that the client is in its fifth dial in a row of a frozen node, and has tried no other node.
func (s *seeker) metOnlySilence() bool {
	if s.heard || len(s.timeouts) != silentDials || s.dials < silentDials {
		return false
	}
	for i, at := range s.timeouts[1:] {
		if (at - s.timeouts[i] - seedWait).Abs() > seedWaitSlack {
			return false
		}
	}
	return true
}

// rejoinedBy names the bug that explains a client's new assignment, if any. It does so once.
func (s *seekers) rejoinedBy(client string) (bug string) {
	if !s.rejoining[client] {
		return ""
	}
	delete(s.rejoining, client)
	return silentSeed
}

// franzTimeout is how long the run's franz-go members wait for FindCoordinator.
const franzTimeout = 750 * time.Millisecond

// rejoinedAfter names the bug that explains a member's new assignment, if its group's last complaint was franz-go's
// when it has asked a dead node for its coordinator, and then waited on a frozen one. It does so once for each member.
func (c *checker) rejoinedAfter(drop, assigned history.Entry) (bug string) {
	if !c.metSilence(drop) || assigned.At-drop.At >= rejoinTime || c.rejoined[assigned.Client] == drop.At {
		return ""
	}
	c.rejoined[assigned.Client] = drop.At
	return refusedThenSilent
}

func (c *checker) metSilence(drop history.Entry) bool {
	waited := span{drop.At - franzTimeout, drop.At}
	refused := drop.Kind == history.Dropped && drop.Code == 0 && strings.Contains(drop.Text, "unable to dial") && strings.HasSuffix(drop.Text, "connection refused")
	justDied := c.conditions.any(waited, func(f *fault) bool {
		return f.effect == history.Down && f.outer.from <= waited.from && f.outer.from >= drop.At-recovery
	})
	frozen := c.conditions.any(waited, func(f *fault) bool { return f.effect == history.Frozen && f.inner.covers(waited) })
	classic := drop.Group != history.ServerSideGroup
	return classic && refused && justDied && frozen && !c.keptWaiting(drop)
}

// keptWaiting says that a node that was not frozen had the lookup for which a member gave up, and no reason to hold it.
// The one reason is that the group's owner may have just frozen.
func (c *checker) keptWaiting(drop history.Entry) bool {
	midway := drop.At - franzTimeout/2
	return slices.ContainsFunc(c.lostLookups, func(e history.Entry) bool {
		justFroze := func(f *fault) bool { return f.effect == history.Frozen && f.outer.from >= e.Asked-recovery }
		return e.Client == drop.Client && e.Asked <= midway && midway <= e.At &&
			!c.conditions.frozen(e.Node, e.Asked) && !c.conditions.any(span{e.Asked, e.Asked}, justFroze)
	})
}

// frozen says that a node was certainly stopped at a moment.
func (c *conditions) frozen(node string, at time.Duration) bool {
	return slices.ContainsFunc(c.faults, func(f *fault) bool {
		return f.effect == history.Frozen && f.node == node && f.inner.covers(span{at, at})
	})
}
