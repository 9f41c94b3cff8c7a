package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"driftlog/internal/coordinator/transaction"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/part"
	"driftlog/internal/serve/forward"
)

// This file is a run with transactions, and stands in for package courier. Its clients are in
// transactions_clients.go, and its judge is in transactions_truth.go.

const (
	// longestTimeout is for a transaction that no later instance of its producer may come to abort.
	longestTimeout = 10 * time.Second
	// commitBound is for each job to commit once the cluster has recovered, and closeBound for every part to close once they have stopped.
	commitBound, closeBound = longestTimeout + recoveryBound, longestTimeout + recoveryBound
)

// transactions is what such a run adds to a world.
type transactions struct {
	mix     mix
	clients *process
	jobs    []*job
	ids     []*transactionalID
	// producerIDs counts those that have been handed out, and lines the clients' connections.
	producerIDs int64
	lines       uint64
	// No message gets through before mutedUntil, and no node is ambushed before calmUntil.
	mutedUntil, calmUntil time.Duration

	ledger
	reached TransactionCoverage
}

// A mix is how a seed's transactions behave, and what befalls them beyond the scenario's faults.
type mix struct {
	jobs int
	// aborts is the share of transactions that do not try to commit, and gap the usual time between two.
	aborts float64
	gap    time.Duration
	// stragglers is the share of requests that arrive after their client has given up, and strays that of
	// messages which are lost, late, repeated or taken to a zombie.
	stragglers, strays float64
	patience           time.Duration
	// zombies has owners replaced without their knowing, and sends clients to them.
	zombies bool
	// narrow has nearly all transactions write to one partition, which so gets more aborts than its state keeps.
	narrow bool
	// restless aims at the rules of TV1, which each need several mishaps at once. Owners are replaced just as a transaction ends,
	// messages echo, and clients dawdle between a sweep and their next write.
	restless bool
	// ages has ids run out of epochs.
	ages bool
	// credulous has every part expected, as a zombie might, so that only its enlistment keeps a late one out.
	credulous bool
}

// RunTransactions simulates a cluster with transactional producers and read_committed readers beside its other clients.
func RunTransactions(seed uint64, trace io.Writer) (TransactionCoverage, error) {
	w := drawTransactions(seed, trace)
	_, err := w.run(seed, w.playTransactions)
	if err != nil {
		err = fmt.Errorf("%w\n\t%+v", err, w.transactions.mix)
	}
	return w.transactions.reached, err
}

func drawTransactions(seed uint64, trace io.Writer) *world {
	const stream = 16
	w := &world{Rand: rand.New(rand.NewPCG(seed, stream)), tracer: trace, faulty: true, loaded: true}
	w.scenario = w.drawScenario()
	s := &w.scenario
	s.limits.Bounds, s.sendsReleases = drawBounds(seed), seed%4 == 0
	// A transaction's end is one write, for which a real head always has room.
	s.limits.Bounds.HeadBytes, s.limits.Bounds.Offset = max(s.limits.Bounds.HeadBytes, 3000), format.DefaultBounds.Offset
	s.demand, s.traffic = drawDemand(seed), traffic{roaming: drawTraffic(seed).roaming, linkFaults: drawTraffic(seed).linkFaults}
	s.producers, s.consumers, s.appendGap = w.IntN(2), oneOf(w, 1, 3), max(s.appendGap, 200*ms)
	m := mix{
		jobs: 1 + w.IntN(4), aborts: oneOf(w, 0.1, 0.3, 0.6), gap: oneOf(w, 0, 0, 300*ms, 1500*ms), patience: oneOf(w, 700*ms, 1500*ms, 4*time.Second),
		stragglers: oneOf(w, 0, 0.02, 0.1), strays: oneOf(w, 0, 0.05, 0.3), zombies: w.chance(0.4), credulous: seed%2 == 0,
	}
	if m.narrow = seed%16 == 1; m.narrow {
		m.jobs, m.aborts, m.gap, m.stragglers, m.strays, m.patience = 4, 0.7, 0, 0, 0, 700*ms
		s.latency, s.clientDelay, s.limits.FlushInterval, s.intensity = span{ms, 10 * ms}, 2*ms, 23*ms, 0.3
		s.faultyFor, s.faults[topicChurn] = min(s.faultyFor, 15*time.Second), false
	}
	if m.restless = seed%4 == 2; m.restless {
		m.jobs, m.aborts, m.gap, m.stragglers, m.strays, m.patience, m.zombies = 4, oneOf(w, 0.1, 0.5), 0, oneOf(w, 0.02, 0.15), oneOf(w, 0.05, 0.3), 500*ms, true
		s.nodes, s.latency, s.clientDelay, s.limits.FlushInterval, s.limits.Window = 4, span{5 * ms, 30 * ms}, 2*ms, 23*ms, 4
		s.faults, s.demand = [faultKinds]bool{whims: true, usurpers: true}, demand{}
	}
	if m.ages = seed%21 == 3; m.ages {
		m.jobs, s.limits.Bounds = min(m.jobs, 2), format.DefaultBounds
	}
	w.transactions = &transactions{mix: m, producerIDs: 1 << 20, ledger: newLedger()}
	return w
}

func (w *world) playTransactions() {
	ts := w.transactions
	w.startNodes()
	w.startClients()
	w.startJobs()
	w.every(100*ms, &w.loaded, func() { w.askOwner((*ownership).fetchCommitted) })
	w.after(oneOf(w, 0, 3*time.Second), w.startFaults)
	if ts.mix.zombies {
		w.every(w.scenario.faultGap, &w.faulty, func() { w.makeZombie(oneOf(w, w.nodes...), w.faultLength()) })
	}
	w.startLulls()
	w.runFor(w.scenario.faultyFor)

	w.tracef("no more faults begin")
	w.faulty = false
	w.runFor(max(0, w.faultsOverAt-w.now))
	w.awaitRecovery()
	recovered := w.now
	w.runUntil(commitBound, lookInterval, func() string {
		if i := slices.IndexFunc(ts.jobs, func(j *job) bool { return j.committedAt < recovered }); i >= 0 {
			return fmt.Sprintf("%s has committed nothing", ts.jobs[i].name)
		}
		return ""
	})

	w.tracef("the clients stop")
	w.loaded = false
	w.runUntil(closeBound, lookInterval, w.unfinished)
	w.awaitRecovery()
	w.runUntil(garbageBound, 4*lookInterval, w.garbage)
	w.runUntil(closeBound, 4*lookInterval, w.unforgotten)
}

// coordinate gives a node the tenant of transactional ids.
func (n *node) coordinate() {
	if n.transactions == nil {
		return
	}
	n.coordinator = transaction.NewCoordinator(n.shards, transaction.Config{Send: n.tell, TopicDeleted: n.TopicDeleted, Now: n.date, Seed: n.seed})
	var wake func() // for the answers that a tick gives
	wake = func() {
		n.answered.raise()
		n.after(shardTickInterval, wake)
	}
	wake()
}

func (n *node) date() time.Time { return clockZero.Add(n.clock()) }

// holder is the node's ownership that has a partition or a shard, if there is one.
func (n *node) holder(has func(*ownership) bool) *ownership {
	for id := range format.LaneID(n.truth.catalog.Lanes()) {
		if t := n.ownerships[id]; t != nil && has(t) {
			return t
		}
	}
	return nil
}

func holding(p format.Partition) func(*ownership) bool {
	return func(t *ownership) bool { return t.state().Held(p) != nil }
}

func hosting(id format.Shard) func(*ownership) bool {
	return func(t *ownership) bool { return t.state().HasShard(id) }
}

// claimant returns a node that has something from a lane which it has, or has not, lost unawares. It may be nil.
func (w *world) claimant(has func(*ownership) bool, zombie bool) *node {
	for _, n := range w.nodes {
		if t := n.holder(func(t *ownership) bool { return t.superseded() == zombie && has(t) }); t != nil && n.listening() {
			return n
		}
	}
	return nil
}

// makeZombie has some node take the victim's lanes, while that hears from neither its peers nor the store.
func (w *world) makeZombie(victim *node, length time.Duration) (made bool) {
	usurper := oneOf(w, w.nodes...)
	if victim == usurper || len(victim.ownerships) == 0 || !victim.awake() || !usurper.awake() || usurper.store.down[writes] > 0 {
		return false
	}
	w.tracef("FAULT %v takes the lanes of %v, which hears nothing for %v", usurper, victim, length)
	isolate := func(step int) {
		victim.store.down[reads] += step
		victim.store.down[writes] += step
		for other := range maxAddresses {
			w.cuts[victim.address][other] += step
			w.cuts[other][victim.address] += step
		}
	}
	isolate(1)
	w.after(length, func() { isolate(-1) })
	w.faultsOverAt = max(w.faultsOverAt, w.now+length)
	for id := range format.LaneID(len(usurper.view().Lanes)) {
		if victim.ownerships[id] != nil {
			usurper.laneLoop(id).usurpUntil = w.now + usurpPeriod
		}
	}
	return true
}

// ambushEnd may see to it that what the node is about to record is lost, and that its successor hears nothing for a while.
func (n *node) ambushEnd() {
	if ts := n.transactions; ts.mix.restless && n.faulty && n.now >= ts.calmUntil && n.chance(0.2) && n.makeZombie(n, n.between(time.Second, 3*time.Second)) {
		ts.calmUntil = n.now + 2*time.Second
		n.world.after(20*ms, func() { ts.mutedUntil = n.now + oneOf(n.world, 0, n.between(0, 2*time.Second)) })
	}
}

// tell sends a message to the owner that the node's view names. One that strays, or is a zombie's or for
// one, also gets through cuts and past a wrong view, as if it had been long on its way.
func (n *node) tell(m part.Message) {
	if m.Kind == part.HangUp {
		n.forwarding.intake.HangUpOn(m.Producer.ID)
		n.hangUpOn(m.Producer.ID)
		return
	}
	if m.Kind == part.Inquire && n.transactions.mix.credulous {
		n.after(0, func() { n.hear(m.Answer(part.Expected, m.Term)) })
		return
	}
	owner, has := forward.ViewRoutes{View: n.view()}.Destination(m.Part.Partition).Owner, holding(m.Part.Partition)
	if id, isForShard := m.Shard(); isForShard {
		owner, has = n.view().ShardOwner(id), hosting(id)
	}
	to, mix := n.reach(owner), n.transactions.mix
	carry := func(to *node, delay time.Duration) {
		if to != nil {
			n.schedule(delay, to.process, func() { to.hear(m) })
		}
	}
	if n.now < n.transactions.mutedUntil {
		return
	}
	if n.faulty && mix.zombies {
		if carry(n.claimant(has, true), n.peerDelay()); n.store.down[writes] > 0 {
			carry(n.claimant(has, false), n.peerDelay())
		}
	}
	if n.faulty && mix.restless && (m.Kind == part.Swept || m.Kind == part.Abort) {
		for range 4 {
			carry(to, n.between(0, 2*time.Second))
		}
		if n.chance(0.5) {
			return
		}
	}
	if n.faulty && mix.restless && m.Kind == part.Enlist {
		carry(to, n.between(0, 400*ms))
	}
	if n.faulty && n.chance(mix.strays) {
		if n.chance(0.7) {
			carry(to, n.faultLength()/3)
		}
		if n.chance(0.6) {
			return
		}
	}
	if to != nil && (to == n || !n.isCut(n, to)) {
		carry(to, n.peerDelay())
	}
}

// hangUpOn spares the lines that the producer has abandoned, as if they had brought no batch yet. So only the fence keeps their requests out.
func (n *node) hangUpOn(producerID int64) {
	for _, j := range n.transactions.jobs {
		for _, k := range j.workers {
			for _, l := range k.lines {
				if k.epoch.ProducerID == producerID && k.reuses && !k.ownEpochs && l.purpose == forBatches && l.node == n {
					l.reset()
				}
			}
		}
	}
}

var kindNames = []string{"", "Enlist", "Enlisted", "Commit", "Abort", "", "Closed", "Check", "Open", "Sweep", "Swept", "HangUp", "Inquire", "Expected", "Unexpected", "Unadded", "Ending"}

func (n *node) hear(m part.Message) {
	n.tracef("%v hears %s of %+v, for %+v, in term %d; fenced: %v", n, kindNames[m.Kind], m.Part, m.Producer, m.Term, m.Fenced)
	n.noteCommit(m)
	if n.noteMessage(m); m.Kind == part.Commit || m.Kind == part.Abort {
		n.ambushEnd()
	}
	switch id, isForShard := m.Shard(); {
	case m.Kind.ToShard():
		n.coordinator.Hear(id, m)
	case isForShard:
		n.groups.Hear(id, m)
	default:
		if t := n.holder(holding(m.Part.Partition)); t != nil {
			t.step(func(o *lane.Owner) { o.Hear(m) })
		}
	}
	n.answered.raise()
}

// transactionShards are those of the jobs' groups and of their newest ids.
func (w *world) transactionShards() (shards []format.Shard) {
	if w.transactions != nil {
		for _, j := range w.transactions.jobs {
			shards = append(shards, format.ShardOf(j.name), format.ShardOf(j.id.name))
		}
	}
	return shards
}
