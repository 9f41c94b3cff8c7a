package group

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/coordinator/shard"
)

const (
	randomSeeds   = 40
	stormySteps   = 2000
	calmSteps     = 100_000 // at most
	randomClients = 4
)

// A storm runs clients against a shard whose owner changes at any moment, with writes in flight
// that may or may not land, zombies that go on serving, and clients that stall or restart.
// It checks each reply, at the instant it is given, against what is then in the store.
type storm struct {
	*rig
	random  *rand.Rand
	calm    bool
	zombie  owner
	sealed  *fakeChain
	clients []*stormClient

	lastOffset int64
	acked      int64            // the newest commit that was acknowledged
	leaders    map[int32]string // of each generation, by instance if it has one
	trace      []string
}

type stormClient struct {
	reader
	static     string
	restarts   int
	needsJoin  bool
	needsSync  []MemberDescription // not nil after a join
	stalledFor int
	poll       func() bool // takes the reply to its one request, if that has come
}

func TestDurabilityRulesHoldThroughTakeoversAtAnyMoment(t *testing.T) {
	for name, act := range map[string]func(*storm, *stormClient){
		"classic": (*storm).actClassic, "consumer": (*storm).actConsumer,
	} {
		for seed := range uint64(randomSeeds) {
			t.Run(fmt.Sprintf("%s/seed=%d", name, seed), func(t *testing.T) {
				trace := runStorm(t, seed, act)
				if seed%10 == 0 && !slices.Equal(trace, runStorm(t, seed, act)) {
					t.Fatal("one seed gave two traces")
				}
			})
		}
	}
}

func runStorm(t *testing.T, seed uint64, act func(*storm, *stormClient)) []string {
	s := &storm{rig: newRig(t), random: rand.New(rand.NewPCG(seed, 0)), leaders: map[int32]string{}}
	for i := range randomClients {
		c := &stormClient{}
		if i%2 == 1 {
			c.static = fmt.Sprint("static-", i)
		}
		s.clients = append(s.clients, c)
		s.restart(c)
	}
	for range stormySteps {
		s.disturb()
		s.step(act)
	}
	s.calm = true
	for steps := 0; !s.converged(); steps++ {
		if steps == calmSteps {
			t.Fatalf("no convergence; the last replies were %q", s.trace[len(s.trace)-10:])
		}
		s.step(act)
	}
	return s.trace
}

func (s *storm) disturb() {
	switch c := s.clients[s.random.IntN(len(s.clients))]; s.random.IntN(300) {
	case 0, 1, 2, 3, 4:
		if s.sealed != nil {
			s.zombie.Close(testShard)
		}
		for range s.random.IntN(len(s.chain.calls) + 1) {
			s.chain.storeOne() // it lands, and its writer never learns
		}
		s.zombie, s.sealed = s.takeOver()
	case 5:
		c.stalledFor = s.random.IntN(100)
	case 6:
		s.restart(c)
	}
}

func (s *storm) restart(c *stormClient) {
	*c = stormClient{static: c.static, restarts: c.restarts + 1, needsJoin: true}
	c.Instance = c.static
}

func (s *storm) step(act func(*storm, *stormClient)) {
	switch c := s.clients[s.random.IntN(len(s.clients))]; s.random.IntN(10) {
	case 0:
		s.storeTime = s.storeTime.Add(maxTickGap)
		s.Tick(maxTickGap)
	case 1, 2, 3, 4:
		if len(s.chain.calls) > 0 {
			s.chain.storeOne()(nil)
		}
	case 5:
		if s.sealed != nil && (s.calm || s.random.IntN(3) == 0) {
			s.zombie.Close(testShard)
			s.sealed = nil
		}
	default:
		if c.stalledFor > 0 {
			c.stalledFor--
		} else if c.poll == nil {
			act(s, c)
		}
	}
	for _, c := range s.clients {
		if c.poll != nil && c.poll() {
			c.poll = nil
		}
	}
}

// coordinator is the one that a client believes in.
func (s *storm) coordinator() *Coordinator {
	if s.sealed != nil && s.random.IntN(2) == 0 {
		return s.zombie.Coordinator
	}
	return s.Coordinator
}

// storedGroup is what a new owner would know.
func (s *storm) storedGroup() *group {
	m := s.open(nil).machine()
	s.require(m != nil, "what is stored does not load")
	return m.group(testGroup)
}

func (s *storm) require(ok bool, format string, args ...any) {
	if !ok {
		s.t.Helper()
		s.t.Fatalf(format, args...)
	}
}

// await has the client wait for a reply. A refusal is dealt with as Kafka's clients do.
func await[A any](s *storm, c *stormClient, p shard.Pending[A], accept func(A)) {
	c.poll = func() bool {
		if !p.Ready() {
			return false
		}
		a, err := p.Wait(context.Background())
		s.trace = append(s.trace, fmt.Sprint(c.Identity, reflect.TypeOf(a), err))
		switch {
		case err == nil:
			accept(a)
		case errors.Is(err, kerr.RebalanceInProgress), errors.Is(err, kerr.IllegalGeneration):
			c.needsJoin = true
		case errors.Is(err, kerr.UnknownMemberID), errors.Is(err, kerr.FencedInstanceID):
			s.require(c.Member == "" || !s.isStored(c.Member), "%s was told %v, but is a member", c.Member, err)
			s.restart(c)
		default:
			s.require(errors.Is(err, kerr.NotCoordinator) || errors.Is(err, kerr.UnreleasedInstanceID) ||
				errors.Is(err, kerr.StaleMemberEpoch), "%+v got %v", c.Identity, err)
		}
		return true
	}
}

// commitOrFetch uses one rising series of offsets, so that a lost or reordered commit shows.
func (s *storm) commitOrFetch(c *stormClient, checkCommitter func(*group)) {
	if s.random.IntN(2) == 0 {
		acked := s.acked
		await(s, c, s.coordinator().Fetch(FetchRequest{Group: testGroup, From: outsider, All: true}), func(got []Commit) {
			offset := append(got, Commit{})[0].Offset
			s.require(offset >= acked, "fetched %d after %d was acknowledged", offset, acked)
			s.require(offset == s.storedGroup().commits[payments(0)].Offset, "fetched %d, which is not stored", offset)
		})
		return
	}
	s.lastOffset++
	commit := Commit{Partition: payments(0), Offset: s.lastOffset}
	await(s, c, s.coordinator().Commit(CommitRequest{Group: testGroup, From: c.Identity, Commits: []Commit{commit}}), func([]error) {
		stored := s.storedGroup()
		s.require(stored.commits[commit.Partition].Commit == commit, "commit %d was acknowledged, but is not stored", commit.Offset)
		s.require(s.isStored(c.Member), "%s committed, but is no member", c.Member)
		checkCommitter(stored)
		s.acked = commit.Offset
	})
}

func (s *storm) actClassic(c *stormClient) {
	switch {
	case c.Generation > 0 && s.random.IntN(3) == 0: // also on its way to join again, as real clients do
		s.commitOrFetch(c, func(stored *group) {
			s.require(c.Generation == stored.generation, "generation %d committed in %d", c.Generation, stored.generation)
		})
	case c.needsJoin:
		request := joinRequest(c.Identity)
		request.TakesOffer, request.CanSkipAssignment = true, true
		await(s, c, s.coordinator().Join(request), func(joined Joined) { s.acceptJoin(c, joined) })
	case c.needsSync != nil:
		request := SyncRequest{Group: testGroup, From: c.Identity, Assignments: map[string][]byte{}}
		for _, member := range c.needsSync {
			request.Assignments[member.ID] = fmt.Append(nil, c.Generation)
		}
		await(s, c, s.coordinator().Sync(request), func(synced Synced) {
			stored := s.storedGroup().membership.(*classic)
			s.require(stored.phase == stable && slices.Equal(stored.members[c.Member].assignment, synced.Assignment),
				"%s was shown an assignment that is not stored", c.Member)
			s.require(string(synced.Assignment) == fmt.Sprint(c.Generation), "an assignment from another generation")
			c.needsSync = nil
		})
	default:
		await(s, c, s.coordinator().Heartbeat(HeartbeatRequest{Group: testGroup, From: c.Identity}), func(struct{}) {})
	}
}

func (s *storm) acceptJoin(c *stormClient, joined Joined) {
	s.require(s.isStored(joined.Member), "id %s was shown, but is not stored", joined.Member)
	if c.Member = joined.Member; joined.Offer {
		return
	}
	stored := s.storedGroup().membership.(*classic)
	s.require(joined.Generation == stored.generation, "generation %d was shown, %d is stored", joined.Generation, stored.generation)
	leader := stored.members[joined.Leader].instance
	if leader == "" {
		leader = joined.Leader
	}
	earlier, seen := s.leaders[joined.Generation]
	s.require(!seen || earlier == leader, "generation %d had two leaders", joined.Generation)
	s.leaders[joined.Generation] = leader
	c.Generation, c.needsJoin, c.needsSync = joined.Generation, false, append([]MemberDescription{}, joined.Members...)
}

func (s *storm) actConsumer(c *stormClient) {
	if c.Member == "" {
		c.Member = fmt.Sprint(slices.Index(s.clients, c), "-", c.restarts)
	}
	if c.Generation != JoinEpoch && s.random.IntN(3) == 0 {
		s.commitOrFetch(c, func(stored *group) {
			member := stored.membership.(*consumer).members[c.Member]
			s.require(c.Generation == member.epoch || member.assigned.has(TopicPartition{[16]byte{1}, 0}),
				"epoch %d committed in a partition that it has lost", c.Generation)
		})
		return
	}
	await(s, c, s.coordinator().ConsumerHeartbeat(c.request()), func(standing Standing) {
		member := s.storedGroup().membership.(*consumer).members[c.Member]
		s.require(member.epoch == standing.Epoch && slices.Equal(member.assigned, *standing.Assignment),
			"%s was shown a standing that is not stored", c.Member)
		s.require(standing.Epoch >= c.Generation, "%s went back to epoch %d", c.Member, standing.Epoch)
		c.accept(standing)
		c.needsJoin = false
		for _, other := range s.clients {
			shared := slices.ContainsFunc(other.owned, c.owned.has)
			s.require(other == c || !shared || !s.isStored(other.Member), "%s and %s own one partition", c.Member, other.Member)
		}
	})
}

// converged says that the clients, and nobody else, are settled in the stored generation.
func (s *storm) converged() bool {
	if slices.ContainsFunc(s.clients, func(c *stormClient) bool { return c.needsJoin || c.needsSync != nil }) {
		return false
	}
	stored, owned := s.storedGroup(), 0
	for _, c := range s.clients {
		if c.Generation != stored.generation || !s.isStored(c.Member) {
			return false
		}
		owned += len(c.owned)
	}
	if c, ok := stored.membership.(*classic); ok {
		return c.phase == stable && len(c.members) == randomClients
	}
	return owned == 6
}

func FuzzRecords(f *testing.F) {
	for _, fill := range []func(*rig){
		func(r *rig) { r.stablePair("a", "") },
		func(r *rig) { r.reconciledPair("b") },
	} {
		r := newRig(f)
		answer(r, r.commit(outsider, payments(0), 5))
		fill(r)
		for key, value := range r.stored {
			f.Add(r.stored[groupKey(testGroup)], key, value)
		}
	}
	f.Fuzz(func(t *testing.T, groupValue []byte, key string, value []byte) {
		r := newRig(t)
		r.stored[groupKey(testGroup)], r.stored[key] = groupValue, value
		r.takeOver()
		// Whatever loads must also run.
		r.Describe(DescribeRequest{testGroup})
		r.DeleteCommits(DeleteCommitsRequest{Group: testGroup})
		r.join(Identity{Instance: "a"})
		r.newReader("a").send()
		r.pass(expiryInterval + time.Second)
	})
}
