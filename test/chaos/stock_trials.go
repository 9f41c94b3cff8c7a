package chaos

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"driftlog/internal/tools/localstore"
	"driftlog/test/chaos/history"
	"driftlog/test/chaos/network"
)

const (
	// A failure lasts until all that was due in its first stockLeast has been acknowledged and read, so that its end is not what cures it.
	stockLeast = 4 * time.Second
	// stockRest follows each failure. The two make over the 10 s after which librdkafka forgets that it had to reconnect.
	stockRest = 7 * time.Second
	// inFlight is more than an ack takes while nothing fails.
	inFlight = 500 * time.Millisecond
	// A node refuses appends within refusalTime of losing the store, and after longOutage lists to direct clients even the nodes that it has lost.
	refusalTime, longOutage = 5 * time.Second, 50 * time.Second
	// All connections are reset about every resetInterval, while a guest is in each group for a visit, and then away for a while.
	resetInterval, visit, away, visits = 2 * time.Second, 6 * time.Second, 4 * time.Second, 4
)

// StockVictims are the nodes that can be struck: the owner of the groups' lane, the owner of the other, and a node that owns none.
var StockVictims = []string{"coordinator", "owner", "member"}

// A stockTrial has one of its two ways to begin. An event's wait does not count before countFrom.
type stockTrial struct {
	name, victim string
	doors        int // that it needs
	strike       func(*rig, *member) (end func())
	begin        func(*stockRun) (end func(), countFrom time.Time)
}

// usualTrials is how many of stockTrials are tried if none is named.
const usualTrials = 7

const noFailure = "none"

var stockTrials = []stockTrial{
	{name: "stop", strike: (*rig).sigterm},
	{name: "kill", strike: (*rig).sigkill},
	{name: "freeze", strike: (*rig).sigstop},
	{name: "client-cut", strike: func(r *rig, m *member) func() { return r.cutFromClients(m, network.Blackhole) }},
	{name: "peer-cut", strike: (*rig).cutFromPeers},
	{name: "store-cut", strike: (*rig).cutFromStore},
	{name: "slow-store", strike: (*rig).farFromStore},
	{name: "client-reset", strike: func(r *rig, m *member) func() { return r.cutFromClients(m, network.Reset) }},
	{name: "kill-two", strike: killAfter((*rig).sigkill, 0)},
	{name: "kill-after-a-freeze", strike: killAfter((*rig).sigstop, 2*time.Second)},
	{name: "marooned", begin: (*stockRun).maroonAllButOne},
	{name: "outage-with-a-freeze", begin: (*stockRun).freezeInOutage},
	{name: "replace-all", begin: replaceAllAfter((*rig).sigkill)},
	{name: "replace-all-in-silence", begin: replaceAllAfter((*rig).sigstop)},
	{name: "door-stop", doors: 1, begin: onADoor((*rig).stopDoor)},
	{name: "door-kill", doors: 1, begin: onADoor((*rig).killDoor)},
	{name: "door-freeze", doors: 2, begin: onADoor((*rig).freezeDoor)},
	{name: "resets", doors: 2, begin: (*stockRun).resetAgainAndAgain},
	{name: noFailure, begin: func(*stockRun) (func(), time.Time) { return func() {}, time.Time{} }},
}

// StockTrialNames lists what Stock.Only may name.
func StockTrialNames() (names []string) {
	for _, t := range stockTrials {
		names = append(names, t.name)
	}
	return names
}

func (s Stock) trials(doors int) (trials []stockTrial, err error) {
	for _, name := range slices.Concat(s.Only, s.Victims) {
		if !slices.Contains(StockTrialNames(), name) && !slices.Contains(StockVictims, name) {
			return nil, fmt.Errorf("there is no trial or victim %q; choose from %v and %v", name, StockTrialNames(), StockVictims)
		}
	}
	for i, t := range stockTrials {
		switch {
		case !s.includes(t.name) || len(s.Only) == 0 && i >= usualTrials:
		case doors < t.doors:
			return nil, fmt.Errorf("%s needs --doors %d", t.name, t.doors)
		case t.strike != nil:
			for _, t.victim = range s.Victims {
				trials = append(trials, t)
			}
		default:
			trials = append(trials, t)
		}
	}
	return slices.Repeat(trials, s.Repeats), nil
}

// try charges a trial with the end of its failure too.
func (s *stockRun) try(t stockTrial) {
	var victim *member
	if t.strike != nil {
		if victim = s.awaitVictim(t.victim); victim == nil {
			s.fail(errors.Join(s.ctx.Err(), fmt.Errorf("no node is the %s", t.victim)))
			return
		}
	}
	s.starved.Store(0)
	result := StockTrial{Name: t.name, Victim: t.victim, Began: time.Now()}
	from, countFrom := result.Began.Add(-inFlight), time.Time{}
	var end func()
	if victim != nil {
		result.Connections = s.connectionsOf(victim)
		fmt.Fprintln(s.progress, result.Began.Format(clockTime), t.name, t.victim, victim.Name, "with", result.Connections, "connections")
		end = t.strike(s.rig, victim)
	} else {
		fmt.Fprintln(s.progress, result.Began.Format(clockTime), t.name)
		end, countFrom = t.begin(s)
	}
	s.awaitSettled(from, time.Now().Add(stockLeast), mostFailure)
	result.Ended = time.Now()
	fmt.Fprintln(s.progress, " ", result.Ended.Format(clockTime), "it ends")
	end()
	to := time.Now().Add(stockRest - inFlight + between(s.random, 0, inFlight))
	s.awaitSettled(from, to, mostFailure)
	result.Costs, result.Starved = s.ledger.costs(from, to, countFrom), time.Duration(s.starved.Load())
	result.explain(s.progress, s.report.Libraries)
	s.report.Trials = append(s.report.Trials, result)
}

// awaitVictim gives a node that has lately come back the time to get clients.
func (s *stockRun) awaitVictim(role string) (victim *member) {
	s.waitFor(mostFailure, func() bool {
		victim = s.find(role)
		return victim != nil && s.connectionsOf(victim) >= len(s.libraries)*(s.Producers+s.Members)/2
	})
	return victim
}

// find returns nil until each lane has an owner of its own.
func (s *stockRun) find(victim string) *member {
	owners, coordinator := s.owners(), s.coordinatorOf(s.groups[0])
	fit := slices.DeleteFunc(s.healthy(), func(m *member) bool {
		return (m == coordinator) != (victim == "coordinator") || slices.Contains(owners, m) == (victim == "member")
	})
	if len(owners) < stockLanes || coordinator == nil || len(fit) == 0 {
		return nil
	}
	return slices.MaxFunc(fit, func(a, b *member) int { return s.connectionsOf(a) - s.connectionsOf(b) })
}

func (r *rig) connectionsOf(m *member) int { return r.gauge(m, "driftlog_kafka_connections") }

func (r *rig) gauge(m *member, name string) (count int) {
	for _, metric := range r.metricsOf(r.life, m.target())[name].GetMetric() {
		count += int(metric.GetGauge().GetValue())
	}
	return count
}

func (r *rig) cutFromClients(m *member, cut network.Cut) (mend func()) {
	if len(r.doors) > 0 {
		return r.cutFromDoors(m, cut)
	}
	return r.cut("cut from clients", history.ClientCut, m, cut, bothWays([]string{m.Name}, []string{network.Clients}))
}

func (r *rig) cutFromPeers(m *member) (mend func()) {
	return r.cut("cut from peers", history.PeerCut, m, network.Blackhole, bothWays([]string{m.Name}, namesOf(r.running())))
}

// cutFromStore is an outage if m is nil.
func (r *rig) cutFromStore(m *member) (mend func()) {
	return r.spoilStore("cut from the store", m, localstore.Faults{Outage: localstore.Hang})
}

func inOrder(ends ...func()) func() {
	return func() {
		for _, end := range ends {
			end()
		}
	}
}

// killAfter fails some other node first.
func killAfter(fault func(*rig, *member) func(), wait time.Duration) func(*rig, *member) func() {
	return func(r *rig, m *member) func() {
		others := slices.DeleteFunc(r.healthy(), func(other *member) bool { return other == m })
		first := fault(r, others[rand.N(len(others))])
		time.Sleep(wait)
		return inOrder(first, r.sigkill(m))
	}
}

// maroonAllButOne has the others lose the store, and some seconds later the one node that still has it. To them that is an outage in which it froze.
func (s *stockRun) maroonAllButOne() (end func(), countFrom time.Time) {
	nodes := s.healthy()
	s.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	var ends []func()
	for _, m := range nodes[1:] {
		ends = append(ends, s.cutFromStore(m))
	}
	sleep(s.ctx, refusalTime)
	return inOrder(append(ends, s.cutFromPeers(nodes[0]))...), time.Now()
}

// freezeInOutage freezes the groups' coordinator just as a long outage begins, and counts from the store's return.
func (s *stockRun) freezeInOutage() (end func(), countFrom time.Time) {
	victim := cmp.Or(s.coordinatorOf(s.groups[0]), s.healthy()[0])
	mend, resume := s.cutFromStore(nil), s.sigstop(victim)
	sleep(s.ctx, longOutage)
	mend()
	return resume, time.Now()
}

// replaceAllAfter has new nodes start at new addresses, and counts from when every partition has an owner among them.
func replaceAllAfter(fault func(*rig, *member) func()) func(*stockRun) (func(), time.Time) {
	return func(s *stockRun) (end func(), owned time.Time) {
		old := s.running()
		together(old, func(m *member) { fault(s.rig, m) })
		var starting sync.WaitGroup
		starting.Go(func() { s.add(len(old)) })
		defer starting.Wait()
		s.waitFor(patience, func() bool { owned = time.Now(); return len(s.owners()) > 0 })
		fmt.Fprintln(s.progress, " ", owned.Format(clockTime), "every partition has an owner")
		return func() { together(old, s.kill) }, owned
	}
}

// onADoor starts a lone door again at once, since nothing works without it. A frozen one wakes after stockLeast: only their own timeouts move its clients.
func onADoor(fault func(*rig, *door) func()) func(*stockRun) (func(), time.Time) {
	return func(s *stockRun) (func(), time.Time) {
		end := fault(s.rig, oneOf(s.random, s.doors...))
		if len(s.doors) > 1 {
			sleep(s.ctx, stockLeast)
		}
		end()
		return func() {}, time.Time{}
	}
}

func (s *stockRun) resetAgainAndAgain() (end func(), _ time.Time) {
	var guests sync.WaitGroup
	for library := range s.ledger.groups {
		guests.Go(func() {
			for i := range visits {
				if guest := s.startMember(library, fmt.Sprint("guest-", len(s.report.Trials), "-", i)); guest != nil {
					sleep(s.ctx, visit)
					go guest.Stop()
					sleep(s.ctx, away)
				}
			}
		})
	}
	for over := time.Now().Add(visits * (visit + away)); time.Now().Before(over) && sleep(s.ctx, between(s.random, resetInterval/10, 2*resetInterval)); {
		s.resetClients()
	}
	guests.Wait()
	return func() {}, time.Time{}
}
