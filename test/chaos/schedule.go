package chaos

import (
	"context"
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
	leastNodes = 3
	lossOfAll  = "loss of all nodes"
	// A fault lasts between these, unless it has a reason not to.
	shortest, longest = 1500 * time.Millisecond, 4 * time.Second
	// pastRefusal is long enough to see the 5 s refusal and /readyz.
	pastRefusal = 7 * time.Second
	zombieSleep = 20 * time.Second
	// ancientSleep outlasts packing, checkpoints and collection of all that the sleeper knew.
	ancientSleep = 150 * time.Second
	// How long after a cluster has grown, or shrunk, its partitions start to move.
	movesBegin, mergesBegin = 5 * time.Second, 61 * time.Second
	// Shares of episodes that meet an idle cluster, and that meet an unwell store.
	idleShare, troubledShare = 0.1, 0.15
	idleLead                 = 1500 * time.Millisecond
	// lastReplies is how long a busy machine may take to bring a reply to a client, and have it read.
	lastReplies = 300 * time.Millisecond
	// struckEvents is how many of a writer's last acks are then read by way of every healthy node.
	struckEvents = 2
	// crewShare is how many episodes are followed by one of the crews'.
	crewShare = 0.3
	// These are streams of draws that no producer has.
	scheduleStream, crewStream = 1 << 40, 1 << 41
)

// An episode is one bit of trouble, from a sound cluster to a sound cluster. Pauses may run on
// through later episodes.
type episode struct {
	name   string
	copies int // in the deck
	play   func(*turn)
}

// episodes are dealt from a shuffled deck, so that each comes up within about eight minutes: see deal.go.
var episodes = []episode{
	{"kill and restart", 8, func(t *turn) { t.endure(t.sigkill(t.owner())) }},
	{"terminate and restart", 5, func(t *turn) { t.endure(t.sigterm(t.owner())) }},
	{"kill and replace", 3, (*turn).killAndReplace},
	{"kill and restart at once", 2, func(t *turn) { t.sigkill(t.owner())() }},
	{"kill the instant after an ack", 4, func(t *turn) { t.endure(t.strike(t.sigkill)) }},
	{"freeze the instant after an ack", 4, func(t *turn) { t.endure(t.strike(t.sigstop)) }},
	{"the writer fails on a store that takes no puts", 2, (*turn).failWithoutPuts},
	{"all but one fail the instant after an ack", 2, (*turn).failAllButOne},
	{"stutter", 2, (*turn).stutter},
	{"zombie", 3, func(t *turn) { t.inBackground(zombieSleep, t.sigstop(t.owner())) }},
	{"ancient zombie", 1, func(t *turn) { t.inBackground(ancientSleep, t.sigstop(t.owner())) }},
	{"two zombies on one lane", 2, (*turn).twoZombies},
	{"kill the successor", 2, (*turn).killTheSuccessor},
	{"die with puts on their way", 2, (*turn).dieWithLatePuts},
	{"grow and shrink", 2, (*turn).growAndShrink},
	{"down to one node", 1, func(t *turn) { t.shrinkTo(1, pastRefusal) }},
	{"two nodes until lanes merge", 1, func(t *turn) {
		t.surge() // or there might be one lane already
		t.shrinkTo(2, between(t.random, mergesBegin, mergesBegin+5*time.Second))
	}},
	{"replace all", 1, (*turn).replaceAll},
	{"cut between nodes", 4, func(t *turn) { t.endure(t.cutPeers(oneOf(t.random, fullCut, oneWayCut, partialCut), t.random)) }},
	{"isolate the instant after an ack", 2, func(t *turn) {
		t.endure(t.strike(func(m *member) func() { return t.isolate(m, anyCut(t.random)) }))
	}},
	{"cut from clients", 1, (*turn).cutClients},
	{longClientCut, 1, func(t *turn) { t.cutForLong(t.settledOwner()) }},
	{"cut from the store", 3, func(t *turn) { t.outage(t.owner(), pastRefusal) }},
	{"one node's store is unwell", 2, func(t *turn) { t.endure(t.troubleStore(t.owner())) }},
	{noSegments, 2, (*turn).blockSegments},
	{"slow node", 3, func(t *turn) { t.slow(t.owner()) }},
	{"the store fails by size or key", 3, (*turn).failBySizeOrKey},
	{memberDies, 1, (*turn).killClassicMember},
	{"a server-side member dies in churn", 1, (*turn).killServerSideMember},
	{noDeletes.name, 1, func(t *turn) { t.failChore(noDeletes, pastRetention) }},
	{noPacks.name, 1, func(t *turn) { t.failChore(noPacks, withoutPacks) }},
	{noCheckpoints.name, 1, func(t *turn) { t.failChore(noCheckpoints, pastRetention) }},
	{"overload", 1, func(t *turn) { t.overload(t.awaitOwner(floodTopic, 0)) }},
	{storeOutage, 1, func(t *turn) { t.outage(nil, between(t.random, pastRefusal, zombieSleep)) }},
	{storeRestart, 1, (*turn).restartStore},
	{slowPuts, 1, (*turn).slowPuts},
}

// opening names the episodes that some promise needs in order to be put to the test. Every run
// begins with them, on a busy cluster and a sound store, before its duration starts to count.
var opening = []string{noSegments, "terminate and restart", "kill the instant after an ack", "cut from the store", memberDies, longClientCut, slowPuts}

// These episodes have the whole store to themselves.
const storeOutage, storeRestart = "store outage", "store restart"

// A turn is one playing of an episode, with draws of its own.
type turn struct {
	*schedule
	ctx    context.Context
	random *rand.Rand
}

// A schedule plays episodes one after another. The seed fixes their order and their lengths. Which
// node each one strikes also depends on who owns what by then.
type schedule struct {
	*rig
	background sync.WaitGroup
	dealt      map[string]uint64 // how often each list of variants has been dealt from
}

// restoreSize leaves every episode enough healthy nodes, however many zombies there are.
func (s *schedule) restoreSize() {
	healthy := s.healthy()
	s.add(max(leastNodes, s.config.Nodes-1) - len(healthy))
	for _, m := range healthy[:max(0, len(healthy)-max(leastNodes, s.config.Nodes)-1)] {
		s.sigterm(m)
	}
	if len(s.healthy()) < leastNodes {
		s.must(fmt.Errorf("nodes do not stay up; their logs are in %s", s.LogDir()))
	}
}

func (t *turn) play(e episode) {
	switch draw := t.random.Float64(); {
	case draw < idleShare:
		t.idle.Store(true)
		defer t.idle.Store(false)
		sleep(t.ctx, idleLead)
	case draw < idleShare+troubledShare && e.name != storeOutage && e.name != storeRestart:
		// The trouble ends by itself, since a node that starts meanwhile may have to wait for that.
		mend, length, over := t.troubleStore(nil), between(t.random, shortest, pastRefusal), make(chan struct{})
		time.AfterFunc(length, func() {
			mend()
			close(over)
		})
		defer func() { <-over }()
	}
	e.play(t)
}

// endure waits a short while, and ends a fault.
func (t *turn) endure(end func()) {
	sleep(t.ctx, between(t.random, shortest, longest))
	end()
}

// inBackground ends a fault after a long while, and lets the next episode begin after a short one.
func (t *turn) inBackground(after time.Duration, end func()) {
	t.background.Go(func() {
		sleep(t.ctx, after)
		end()
	})
	t.endure(func() {})
}

// owner returns a healthy node, and one that has something to lose if it can be found.
func (t *turn) owner() *member { return t.awaitOwner(history.Main, t.random.Int32N(mainPartitions)) }

func (t *turn) killAndReplace() {
	t.sigkill(t.owner())
	t.endure(func() { t.add(1) })
}

// strike fails a writer as soon as it has acknowledged, and times how long its last events are out of reach.
func (t *turn) strike(fault func(*member) func()) (end func()) {
	m := t.owner()
	return t.strikeAfter(m, t.partitionsOf(m), func() func() { return fault(m) })
}

// partitionsOf are those that a node says it owns, in any order. If it names none, they are all.
func (t *turn) partitionsOf(m *member) []int32 {
	owned := partitionsOwned(t.routesBy(m, history.Main), m.kafkaProxy.Address)
	if len(owned) == 0 {
		return somePartitions(mainPartitions)
	}
	rand.Shuffle(len(owned), func(i, j int) { owned[i], owned[j] = owned[j], owned[i] })
	return owned
}

// strikeAfter is a strike that follows one node's acks for some partitions, whoever owns them.
func (t *turn) strikeAfter(m *member, partitions []int32, fault func() func()) (end func()) {
	acks := t.knock(t.life, m.target(), partitions)
	heal := fault()
	for _, a := range acks[:min(len(acks), struckEvents)] {
		for _, entry := range t.healthyTargets() {
			t.probes.Go(func() { t.timeUntilReadable(entry, a) })
		}
	}
	return func() {
		sleep(t.ctx, time.Second) // so that it is never the writer's return that keeps the bound
		heal()
	}
}

// failWithoutPuts leaves no way to take the writer's lane over for well past the bound.
func (t *turn) failWithoutPuts() {
	faults := t.failing(localstore.Faults{Kinds: puts})
	var mend func()
	end := t.strike(func(m *member) func() {
		heal := oneOf(t.random, t.sigkill, t.sigstop)(m)
		mend = t.spoilStore("no writes", nil, faults)
		return heal
	})
	sleep(t.ctx, between(t.random, history.ReadableBound+time.Second, pastRefusal))
	mend()
	end()
}

// failAllButOne kills or freezes the writer, its standby and all others at once, but for one.
func (t *turn) failAllButOne() {
	sleep(t.ctx, history.Recovery) // so that the one that is left is healthy
	t.endure(t.strike(func(writer *member) func() {
		others := slices.DeleteFunc(t.healthy(), func(m *member) bool { return m == writer })
		t.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		return t.failTogether(append(others[min(1, len(others)):], writer))
	}))
}

// failTogether kills or freezes each of some nodes, all at once.
func (t *turn) failTogether(victims []*member) (end func()) {
	ends := make([]func(), len(victims))
	var striking sync.WaitGroup
	for i, m := range victims {
		fault := oneOf(t.random, t.sigkill, t.sigstop)
		striking.Go(func() { ends[i] = fault(m) })
	}
	striking.Wait()
	return func() { together(ends, func(end func()) { end() }) }
}

// stutter pauses a node for about as long as others take to give up on it, so that it wakes in mid-takeover.
func (t *turn) stutter() {
	m := t.owner()
	for range 4 {
		resume := t.sigstop(m)
		sleep(t.ctx, between(t.random, 200*time.Millisecond, shortest))
		resume()
		sleep(t.ctx, between(t.random, 10*time.Millisecond, 500*time.Millisecond))
	}
}

func (t *turn) twoZombies() {
	partition := t.random.Int32N(mainPartitions)
	owner := t.awaitOwner(history.Main, partition)
	epoch := t.leaderEpoch(owner, partition)
	first := t.sigstop(owner)
	t.awaitEpochAfter(epoch, partition) // until then Metadata may name a node that only serves readers
	second := t.sigstop(t.awaitOwner(history.Main, partition))
	t.inBackground(between(t.random, longest, zombieSleep), func() {
		first()
		second()
	})
}

// killTheSuccessor strikes a second node at about the time that it may be taking over from the first.
func (t *turn) killTheSuccessor() {
	first := t.sigkill(t.owner())
	sleep(t.ctx, between(t.random, 0, 800*time.Millisecond))
	second := oneOf(t.random, t.sigkill, t.sigstop)(oneOf(t.random, t.healthy()...))
	t.endure(func() { together([]func(){first, second}, func(end func()) { end() }) })
}

// dieWithLatePuts has a node's last writes land after its successor has started, some after collection.
func (t *turn) dieWithLatePuts() {
	m := t.owner()
	mend := t.spoilStore("late writes", m, localstore.Faults{LateWriteShare: 1, LateWriteDelay: span(0, oneOf(t.random, longest, ancientSleep))})
	sleep(t.ctx, between(t.random, 50*time.Millisecond, 500*time.Millisecond))
	restart := t.sigkill(m)
	mend()
	t.endure(restart)
}

// growAndShrink has more nodes and more load for long enough that partitions move, and fails an owner at about that time.
func (t *turn) growAndShrink() {
	const extra = 3
	t.surge()
	t.add(extra)
	sleep(t.ctx, between(t.random, movesBegin, movesBegin+2*time.Second))
	t.endure(oneOf(t.random, t.sigkill, t.sigstop)(t.owner()))
	together(t.healthy()[:extra], func(m *member) { t.sigterm(m) })
}

func (t *turn) shrinkTo(survivors int, length time.Duration) {
	healthy := t.healthy()
	t.random.Shuffle(len(healthy), func(i, j int) { healthy[i], healthy[j] = healthy[j], healthy[i] })
	down := oneOf(t.random, t.sigkill, t.sigterm)
	together(healthy[survivors:], func(m *member) { down(m) })
	sleep(t.ctx, length)
	t.add(len(healthy) - survivors)
}

// replaceAll spares the zombies, which wake among strangers. The others' connections end only once clients have read their last
// replies: see TestLibrdkafkaReturnsToItsSeedThoughItsLastBrokerDiesBehindMetadata.
func (t *turn) replaceAll() {
	healthy := t.healthy()
	heal := t.inflict(lossOfAll, history.Down, nil, func() {
		together(healthy, (*member).Pause)
		time.Sleep(lastReplies)
		together(healthy, t.kill)
	})
	t.endure(func() { heal(func() { t.add(len(healthy)) }) })
}

func (t *turn) cutClients() {
	m := t.owner()
	paths := bothWays([]string{m.Name}, []string{network.Clients})
	t.endure(t.cut("cut from clients", history.ClientCut, m, anyCut(t.random), paths[t.random.IntN(2):]))
}

func (t *turn) outage(m *member, length time.Duration) {
	name := storeOutage
	if m != nil {
		name = "cut from the store"
	}
	mend := t.spoilStore(name, m, localstore.Faults{Outage: oneOf(t.random, localstore.Hang, localstore.Reset)})
	sleep(t.ctx, length)
	mend()
}

func (t *turn) troubleStore(m *member) (mend func()) {
	trouble := inTurn(t.schedule, "store trouble", storeTroubles)
	return t.spoilStore(trouble.name, m, trouble.faults)
}

func (t *turn) restartStore() {
	heal := t.inflict(storeRestart, history.Storeless, nil, t.killStore)
	t.endure(func() { heal(t.reviveStore) })
}
