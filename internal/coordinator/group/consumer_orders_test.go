package group

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/part"
)

// A terseClient says what it owns once, when its application has taken an assignment, and otherwise only after an error.
type terseClient struct {
	Identity
	topics []string
	slow   bool
	// skipsReturns says that it sees no change in an assignment that has come back to what it owns.
	skipsReturns bool
	// overlaps says that it may begin on an assignment before it has acknowledged the last.
	overlaps bool

	told, owned Assignment
	taking      *Assignment

	hasNews, owesAck, owesTopics, owesAll bool
	// disturbed says that a heartbeat has failed, or its coordinator has changed, since it last heard of a new partition.
	disturbed bool

	connection part.Connection
	// abandoned delivers a heartbeat that it gave up on, with the connection that it had then.
	abandoned func()
}

func (c *terseClient) reads(p TopicPartition) bool {
	return c.owned.has(p) || c.taking != nil && c.taking.has(p)
}

// poll is a step of its application.
func (c *terseClient) poll() {
	switch {
	case c.taking != nil:
		c.owned, c.taking, c.owesAck = *c.taking, nil, true
	case c.hasNews && (c.overlaps || !c.owesAck):
		if c.hasNews = false; !c.skipsReturns || !slices.Equal(c.told, c.owned) {
			c.taking = new(c.told)
		}
	}
}

func (c *terseClient) request() ConsumerHeartbeatRequest {
	request := ConsumerHeartbeatRequest{Group: testGroup, From: c.Identity, SlowToSettle: c.slow}
	if c.owesAll {
		request.RebalanceTimeout = 5 * time.Minute
	}
	if c.owesAll || c.owesTopics {
		request.Topics = c.topics
	}
	if c.owesAll || c.owesAck {
		request.Owned = new(c.owned)
	}
	c.owesAll, c.owesAck, c.owesTopics = false, false, false
	return request
}

// A crowd is terse clients that come, go, poll and send heartbeats in a random order.
type crowd struct {
	*rig
	random  *rand.Rand
	clients []*terseClient
	trace   []string

	joins, connections     int
	topicsChange, abandons bool
	// hasty applications subscribe anew while they are taking an assignment.
	hasty bool
}

func (w *crowd) fail(format string, args ...any) {
	w.t.Helper()
	w.t.Fatalf("%s, after:\n%s", fmt.Sprintf(format, args...), strings.Join(w.trace[max(len(w.trace)-40, 0):], ""))
}

func (w *crowd) oneIn(n int) bool { return w.random.IntN(n) == 0 }

func (w *crowd) someTopics() []string {
	return [][]string{{"payments"}, {"payments"}, {"refunds"}, {"payments", "refunds"}}[w.random.IntN(4)]
}

func brief(a *Assignment) string {
	if a == nil {
		return "-"
	}
	var names []string
	for _, p := range *a {
		names = append(names, fmt.Sprint(p.Topic[0], ".", p.Index))
	}
	return fmt.Sprint(names)
}

func (w *crowd) beat(c *terseClient, answerIsLost bool) {
	defer w.wantFenced(c.Member)()
	request := c.request()
	standing, err := outcome(w.rig, w.over(c.connection).ConsumerHeartbeat(request))
	news := standing.Assignment != nil && !slices.Equal(*standing.Assignment, c.told)
	if news || request.Owned != nil || request.Topics != nil || err != nil || c.Generation < 0 {
		w.trace = append(w.trace, fmt.Sprintln(w.machine().now, c.Identity, request.Topics, "owns", brief(request.Owned), "is told", brief(standing.Assignment), err, "lost:", answerIsLost))
	}
	if err != nil && !w.isStored(c.Member) {
		w.fail("%s was expelled", c.Member)
	}
	if c.owesAll = err != nil || answerIsLost; c.owesAll {
		c.disturbed = true
		return
	}
	if news && len(standing.Assignment.without(c.told)) > 0 {
		c.disturbed = false
	}
	if c.Generation = standing.Epoch; news {
		c.told, c.hasNews = *standing.Assignment, true
	}
}

// wantFenced returns a check that a member's present epoch cannot commit in any partition that it has lost by then.
func (w *crowd) wantFenced(id string) (check func()) {
	standing := func() (epoch int32, held Assignment) {
		if c, ok := w.machine().group(testGroup).membership.(*consumer); ok && c.members[id] != nil {
			return c.members[id].epoch, NewAssignment(slices.Concat(c.members[id].assigned, c.members[id].revoking))
		}
		return 0, nil
	}
	epoch, had := standing()
	return func() {
		_, has := standing()
		for _, p := range had.without(has) {
			lost := format.Partition{Topic: format.TopicID(p.Topic[0]), Index: p.Index}
			if _, err := outcome(w.rig, w.commit(Identity{Member: id, Generation: epoch}, lost, 1)); err == nil {
				w.fail("%s still commits in %v with epoch %d", id, lost, epoch)
			}
		}
	}
}

func (w *crowd) join(instance string) {
	w.joins++
	c := &terseClient{Identity: Identity{Instance: instance}, topics: w.someTopics(), slow: w.oneIn(2), skipsReturns: w.oneIn(2), overlaps: w.oneIn(2), owesAll: true}
	c.connection = w.connect()
	c.Member = fmt.Sprintf("%d(slow=%t,skips=%t,overlaps=%t)", w.joins, c.slow, c.skipsReturns, c.overlaps)
	w.clients = append(w.clients, c)
	w.beat(c, false)
}

func (w *crowd) leave(c *terseClient) {
	w.clients = slices.DeleteFunc(w.clients, func(other *terseClient) bool { return other == c })
	if c.Generation = LeaveEpoch; c.Instance != "" && w.oneIn(2) {
		c.Generation = AwayEpoch
		defer w.join(c.Instance)
	}
	w.beat(c, false)
}

func (w *crowd) connect() part.Connection {
	w.connections++
	return nthConnection(w.connections)
}

func (w *crowd) abandon(c *terseClient) {
	request, old := c.request(), c.connection
	c.connection, c.owesAll, c.disturbed = w.connect(), true, true
	c.abandoned = func() {
		_, err := outcome(w.rig, w.over(old).ConsumerHeartbeat(request))
		w.trace = append(w.trace, fmt.Sprintln("abandoned:", request.From, request.Topics, "owns", brief(request.Owned), err))
		c.abandoned = nil
	}
}

// changeTopic grows one, deletes it, or makes it again.
func (w *crowd) changeTopic() {
	name := w.someTopics()[0]
	if topic := w.topics.TopicByName(name); topic != nil && w.oneIn(2) {
		topic.Lanes = append(topic.Lanes, 0)
	} else if w.topics.delete(name); topic == nil || w.oneIn(2) {
		w.topics.create(name, 1+w.random.IntN(4))
	}
	w.trace = append(w.trace, fmt.Sprintln(name, "is now", w.topics.TopicByName(name)))
}

// readsOnlyWhatExists is false while a client has a partition of a deleted topic.
func (w *crowd) readsOnlyWhatExists() bool {
	return !slices.ContainsFunc(w.clients, func(c *terseClient) bool {
		return slices.ContainsFunc(c.owned, func(p TopicPartition) bool { return w.topics.TopicByUUID(p.Topic) == nil })
	})
}

func (w *crowd) step(faults bool) {
	if len(w.clients) == 0 || len(w.clients) < 5 && w.oneIn(12) {
		w.join([]string{"", fmt.Sprint("till-", w.joins)}[w.random.IntN(2)])
		return
	}
	switch c := w.clients[w.random.IntN(len(w.clients))]; {
	case w.oneIn(25):
		w.leave(c)
	case w.oneIn(20) && (w.hasty || c.taking == nil && !c.hasNews):
		c.topics, c.owesTopics = w.someTopics(), true
	case faults && w.oneIn(40):
		w.takeOver()
		for _, c := range w.clients {
			c.abandoned, c.disturbed = nil, true // it went to the last owner
		}
		w.trace = append(w.trace, "takeover\n")
	case w.topicsChange && w.oneIn(15):
		w.changeTopic()
	case c.abandoned != nil && w.oneIn(8):
		c.abandoned()
	case w.abandons && w.oneIn(10):
		w.abandon(c)
	case w.oneIn(10):
		w.pass(maxTickGap)
	case w.oneIn(2):
		c.poll()
	default:
		w.beat(c, faults && w.oneIn(10))
	}
}

// settled fails if two clients read one partition.
func (w *crowd) settled() bool {
	settled := w.readsOnlyWhatExists()
	for _, topic := range w.topics.AllTopics() {
		wanted := slices.ContainsFunc(w.clients, func(c *terseClient) bool { return slices.Contains(c.topics, topic.Name) })
		for index := range topic.Partitions() {
			readers := slices.DeleteFunc(slices.Clone(w.clients), func(c *terseClient) bool { return !c.reads(TopicPartition{topic.UUID, index}) })
			if len(readers) > 1 {
				w.fail("%s and %s read %d.%d", readers[0].Member, readers[1].Member, topic.ID, index)
			}
			settled = settled && wanted == (len(readers) == 1)
		}
	}
	return settled && w.listings()[0].State != "Reconciling"
}

func (w *crowd) takesDropped(c *terseClient) bool {
	return c.taking != nil && slices.ContainsFunc(c.taking.without(c.owned), func(p TopicPartition) bool {
		topic := w.topics.TopicByUUID(p.Topic)
		return topic != nil && !slices.Contains(c.topics, topic.Name)
	})
}

// stall has one application stop polling, while its client's heartbeats go on.
func (w *crowd) stall(stalled *terseClient, d time.Duration) {
	for range d / ConsumerHeartbeatInterval {
		for _, c := range w.clients {
			if w.beat(c, false); c != stalled {
				c.poll()
			}
			w.settled()
		}
		w.pass(ConsumerHeartbeatInterval)
	}
}

// awaitsSilentClient is true while a client that will acknowledge nothing cannot be told from one whose application has stalled.
func (w *crowd) awaitsSilentClient() bool {
	g, _ := w.machine().group(testGroup).membership.(*consumer)
	return w.hasty && slices.ContainsFunc(w.clients, func(c *terseClient) bool {
		member := g.members[c.Member]
		return c.skipsReturns && c.taking == nil && !c.disturbed && member.heardOfGain && g.mayYetTake(member, member.revoking) && !g.mayYetClaim(member, member.revoking)
	})
}

func TestAGroupSettlesWithNoTimeoutWhateverTheOrderOfJoinsLeavesAndAcknowledgements(t *testing.T) {
	settleCrowds(t, false, revocationPatience-ConsumerHeartbeatInterval) // which is less than any timeout
}

func TestNoPartitionHasTwoReadersThoughMembersSubscribeWhileTheyTakeAssignments(t *testing.T) {
	settleCrowds(t, true, revocationPatience-ConsumerHeartbeatInterval+droppedPatience)
}

func settleCrowds(t *testing.T, hasty bool, limit time.Duration) {
	const seeds = 8000
	for seed := range uint64(seeds) {
		w := &crowd{rig: newRig(t), random: rand.New(rand.NewPCG(seed, 0)), hasty: hasty}
		w.topics.create("refunds", 2)
		faults, quarter := seed%2 == 1, seed/(seeds/4)
		w.topicsChange, w.abandons = quarter%2 == 1, quarter >= 2
		for range 1 + w.random.IntN(200) {
			w.step(faults)
			w.settled()
		}
		if i := slices.IndexFunc(w.clients, w.takesDropped); i >= 0 && !faults && !w.abandons && !w.topicsChange {
			w.stall(w.clients[i], 3*revocationPatience)
		}
		for waited := time.Duration(0); !w.settled(); waited += ConsumerHeartbeatInterval {
			if w.awaitsSilentClient() {
				waited = 0 // it is asked before it would be expelled, which fails the test
			} else if waited > limit {
				w.fail("seed %d: the group has not settled in %v", seed, limit)
			}
			for _, c := range w.clients {
				w.beat(c, false)
				c.poll()
				w.settled()
				if c.poll(); c.owesAck {
					w.beat(c, false)
				}
			}
			w.pass(ConsumerHeartbeatInterval)
		}
	}
}

func TestAnAcknowledgementCountsThoughItsMemberHasMoreToGiveUpAndIsSettling(t *testing.T) {
	r := newRig(t)
	a, b, c := r.newReader("a"), r.newReader("b"), r.newReader("c")
	a.slow = true
	wantEqual(r, []int{a.beat(), a.beat(), b.beat()}, []int{6, 6, 0})
	r.pass(settlingTime)
	wantEqual(r, []int{a.beat(), c.beat()}, []int{3, 0})
	a.accept(answer(r, r.ConsumerHeartbeat(ConsumerHeartbeatRequest{Group: testGroup, From: a.Identity, Owned: new(a.owned), SlowToSettle: true, AwaitsCommits: true})))
	wantEqual(r, []int{len(a.owned), b.beat() + c.beat()}, []int{3, 3})

	r.pass(settlingTime)
	a.accept(answer(r, a.sendBare()))
	a.acknowledge()
	wantEqual(r, []int{len(a.owned), b.beat(), c.beat()}, []int{2, 2, 2})
}

// Java takes the assignment that it was last told of, whenever its application polls.
func TestAMemberThatPollsLessOftenThanItSendsHeartbeatsLetsGoOfWhatItNeverTook(t *testing.T) {
	for _, beatsPerPoll := range []int{1, 2, 5, 10} {
		r := newRig(t)
		a, b := r.newReader("a"), r.newReader("b")
		a.Generation = answer(r, a.send()).Epoch
		b.beat()
		for range 3 {
			for range beatsPerPoll {
				r.pass(ConsumerHeartbeatInterval)
				a.accept(answer(r, a.sendBare()))
			}
			a.accept(a.acknowledge())
		}
		wantEqual(r, []int{a.beat(), b.beat()}, []int{3, 3})
	}
}
