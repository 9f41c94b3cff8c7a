package group

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
)

// A reader is a client of the consumer protocol. It owns whatever it was last told.
type reader struct {
	r *rig
	Identity
	owned   Assignment
	pattern *string // instead of the name "payments"
	maySee  func(string) bool
	slow    bool
}

func (r *rig) newReader(id string) *reader { return &reader{r: r, Identity: Identity{Member: id}} }

// request is complete, as a client's is after an error.
func (c *reader) request() ConsumerHeartbeatRequest {
	request := ConsumerHeartbeatRequest{
		Group: testGroup, From: c.Identity, RebalanceTimeout: rebalanceTimeout, Pattern: c.pattern, Owned: new(c.owned),
		MaySee: c.maySee, SlowToSettle: c.slow,
	}
	if c.pattern == nil {
		request.Topics = []string{"payments"}
	}
	return request
}

func (c *reader) send() shard.Pending[Standing] { return c.r.ConsumerHeartbeat(c.request()) }

// sendBare leaves out all that may be left out.
func (c *reader) sendBare() shard.Pending[Standing] {
	return c.r.ConsumerHeartbeat(ConsumerHeartbeatRequest{Group: testGroup, From: c.Identity})
}

func (c *reader) accept(standing Standing) {
	c.Generation = standing.Epoch
	if standing.Assignment != nil {
		c.owned = *standing.Assignment
	}
}

// beat sends a heartbeat, and returns how many partitions the reader then owns.
func (c *reader) beat() int {
	c.r.t.Helper()
	c.accept(answer(c.r, c.send()))
	return len(c.owned)
}

func (r *rig) reconciledPair(instanceOfB string) (a, b *reader) {
	a, b = r.newReader("a"), r.newReader("b")
	b.Instance = instanceOfB
	for _, c := range []*reader{a, b, a, a, b} {
		c.beat()
	}
	wantEqual(r, r.listings()[0].State, "Stable")
	return a, b
}

func TestAPartitionMovesOnlyAfterItsHolderHasLetGo(t *testing.T) {
	r := newRig(t)
	a, b := r.newReader("a"), r.newReader("b")
	wantEqual(r, a.beat(), 6)
	wantEqual(r, b.beat(), 0)
	wantEqual(r, a.beat(), 3) // told to let go of three
	r.takeOver()
	wantEqual(r, b.beat(), 0)
	wantEqual(r, r.listings()[0].State, "Reconciling")

	wantEqual(r, a.beat(), 3) // says that it has
	wantEqual(r, b.beat(), 3)
	wantEqual(r, []int32{a.Generation, b.Generation}, []int32{2, 2})
}

func TestAMemberThatIsSlowToSettleKeepsNewPartitionsForAWhile(t *testing.T) {
	r := newRig(t)
	a, b := r.newReader("a"), r.newReader("b")
	a.slow = true
	wantEqual(r, a.beat(), 6)
	wantEqual(r, b.beat(), 0)
	r.pass(settlingTime - maxTickGap)
	wantEqual(r, []int{a.beat(), b.beat()}, []int{6, 0})
	answer(r, r.commit(a.Identity, payments(5), 1))

	r.pass(maxTickGap)
	a.accept(answer(r, a.sendBare()))
	wantEqual(r, len(a.owned), 3)
	wantEqual(r, []int{a.beat(), b.beat()}, []int{3, 3})
}

func TestAMemberThatDoesNotLetGoIsExpelled(t *testing.T) {
	r := newRig(t)
	a, b := r.newReader("a"), r.newReader("b")
	a.beat()
	b.beat()
	answer(r, a.sendBare())
	r.pass(rebalanceTimeout)
	wantEqual(r, b.beat(), 6)
	wantRefusal(r, a.send(), kerr.UnknownMemberID)
}

func TestTheOthersInheritFromOneThatLeavesOrFallsSilent(t *testing.T) {
	r := newRig(t)
	a, b := r.reconciledPair("")
	b.Generation = LeaveEpoch
	b.beat()
	wantEqual(r, a.beat(), 6)

	c := r.newReader("c")
	r.pass(ConsumerSessionTimeout / 2)
	c.beat()
	r.pass(ConsumerSessionTimeout / 2)
	wantEqual(r, c.beat(), 6)
}

func TestAnOperatorRemovesAMemberOfTheConsumerProtocol(t *testing.T) {
	for _, away := range []bool{false, true} {
		for _, who := range []Identity{{Member: "b"}, {Instance: "till-7"}, {Member: "b", Instance: "till-7"}} {
			r := newRig(t)
			a, b := r.reconciledPair("till-7")
			if away {
				answer(r, r.ConsumerHeartbeat(ConsumerHeartbeatRequest{Group: testGroup, From: Identity{Member: "b", Generation: AwayEpoch}}))
			}
			errs := answer(r, r.Leave(LeaveRequest{testGroup, []Identity{{}, {Instance: "till-8"}, {Member: "a", Instance: "till-7"}, who, who}}))
			wantEqual(r, errs, []error{kerr.UnknownMemberID, kerr.UnknownMemberID, kerr.FencedInstanceID, nil, kerr.UnknownMemberID})
			r.takeOver()
			wantEqual(r, a.beat(), 6)
			wantRefusal(r, b.send(), kerr.UnknownMemberID)
			wantRefusal(r, r.commit(b.Identity, payments(0), 1), kerr.UnknownMemberID)

			answer(r, r.Leave(LeaveRequest{testGroup, []Identity{{Member: "a"}}}))
			wantEqual(r, answer(r, r.commit(outsider, payments(0), 1)), []error{nil})
		}
	}
}

func TestARoutineConsumerHeartbeatTouchesNoStore(t *testing.T) {
	r := newRig(t)
	a, _ := r.reconciledPair("")
	wantEqual(r, a.sendBare().Ready(), true)
	r.pass(5 * ConsumerHeartbeatInterval)
	wantEqual(r, answer(r, a.sendBare()), Standing{Member: "a", Epoch: a.Generation})
}

func TestAMemberSurvivesLostRepliesButNotAWrongEpoch(t *testing.T) {
	r := newRig(t)
	a := r.newReader("a")
	a.beat()
	for partitions := 7; partitions <= 8; partitions++ {
		r.topics.TopicByName("payments").Lanes = make([]format.LaneID, partitions)
		r.pass(ConsumerHeartbeatInterval)
		a.send()
		r.chain.storeOne()
		r.takeOver()
	}
	wantEqual(r, a.beat(), 8)

	a.Generation++
	wantRefusal(r, a.send(), kerr.FencedMemberEpoch)
}

func TestThePreviousEpochMayCommitOnlyWhatItStillHas(t *testing.T) {
	r := newRig(t)
	a, b := r.reconciledPair("")
	previous := Identity{Member: "a", Generation: 1}
	answer(r, r.commit(previous, payments(a.owned[0].Index), 1))
	wantRefusal(r, r.commit(previous, payments(b.owned[0].Index), 1), kerr.StaleMemberEpoch)
	wantRefusal(r, r.commit(Identity{Member: "b", Generation: 1}, payments(b.owned[0].Index), 1), kerr.StaleMemberEpoch)
	wantRefusal(r, r.commit(outsider, payments(0), 1), kerr.UnknownMemberID)
}

func TestAStaticMembersPartitionsWaitForIt(t *testing.T) {
	r := newRig(t)
	a, b := r.reconciledPair("till-7")
	restarted := r.newReader("c")
	restarted.Instance = b.Instance
	wantRefusal(r, restarted.send(), kerr.UnreleasedInstanceID)

	before := b.Identity
	answer(r, r.ConsumerHeartbeat(ConsumerHeartbeatRequest{Group: testGroup, From: Identity{Member: "b", Generation: AwayEpoch}}))
	r.takeOver()
	wantEqual(r, a.beat(), 3)
	wantRefusal(r, r.commit(before, payments(0), 1), kerr.StaleMemberEpoch)

	restarted.beat()
	wantEqual(r, restarted.owned, b.owned)
	wantEqual(r, restarted.Generation, before.Generation)
	wantRefusal(r, b.send(), kerr.FencedInstanceID)
}

func TestAPatternFollowsTopicsAsTheyComeAndGo(t *testing.T) {
	r := newRig(t)
	a := r.newReader("a")
	for _, bad := range []string{"pay(", "a)(b", strings.Repeat("x{1000}", 20)} {
		a.pattern = &bad
		wantRefusal(r, a.send(), kerr.InvalidRegularExpression)
	}
	a.pattern = new("pay.*")
	wantEqual(r, a.beat(), 6)

	r.topics.create("repayments", 1)
	r.topics.create("payouts", 2)
	r.pass(ConsumerHeartbeatInterval)
	wantEqual(r, a.beat(), 8)

	r.topics.delete("payouts")
	r.pass(ConsumerHeartbeatInterval)
	wantEqual(r, a.beat(), 6)
}

func TestAPatternCoversOnlyWhatItsMemberMaySee(t *testing.T) {
	r := newRig(t)
	r.topics.create("payouts", 2)
	visible := []string{"payouts"}
	a := r.newReader("a")
	a.pattern, a.maySee = new("pay.*"), func(topic string) bool { return slices.Contains(visible, topic) }
	wantEqual(r, a.beat(), 2)

	r.takeOver()
	r.pass(ConsumerHeartbeatInterval)
	wantEqual(r, r.newReader("b").beat(), 6) // the new owner shares none of them with a
	a.beat()

	r.topics.create("payroll", 1)
	r.pass(ConsumerHeartbeatInterval)
	wantEqual(r, a.beat(), 2)
	visible = append(visible, "payroll")
	a.accept(answer(r, r.ConsumerHeartbeat(ConsumerHeartbeatRequest{Group: testGroup, From: a.Identity, MaySee: a.maySee})))
	wantEqual(r, len(a.owned), 3)
}

func TestANewOwnerWhoseCatalogIsBehindRevokesNothing(t *testing.T) {
	r := newRig(t)
	r.topics.create("payouts", 2)
	a := r.newReader("a")
	a.pattern = new("pay.*")
	a.beat()

	r.topics = &fakeTopics{}
	r.topics.create("payments", 4)
	r.takeOver()
	r.pass(5 * time.Second)
	wantEqual(r, a.beat(), 8)
	wantEqual(r, a.Generation, 1)
}

func TestOnlyAnEmptyGroupChangesProtocol(t *testing.T) {
	r := newRig(t)
	leader, follower := r.stablePair("", "")
	r.commit(leader, payments(0), 5)
	a := r.newReader("a")
	wantRefusal(r, a.send(), kerr.GroupIDNotFound)

	r.Leave(LeaveRequest{testGroup, []Identity{leader, follower}})
	a.beat()
	wantEqual(r, a.Generation, 3)
	wantRefusal(r, r.join(Identity{}), kerr.InconsistentGroupProtocol)

	a.Generation = LeaveEpoch
	a.beat()
	r.takeOver()
	leader, _ = r.stablePair("", "")
	wantEqual(r, leader.Generation, 5)
	wantEqual(r, len(answer(r, r.fetch())), 1)
}

func shapes(partitions ...int32) (topics []topicShape) {
	for i, n := range partitions {
		topics = append(topics, topicShape{format.TopicID(i + 1), [16]byte{byte(i + 1)}, n})
	}
	return topics
}

func TestRangesSplitTopicsOfOneSizeAlike(t *testing.T) {
	topics := shapes(3, 3)
	got := assignRanges([]claim{{instance: "b", topics: topics}, {instance: "a", topics: topics}})
	if want := (Assignment{{topics[0].uuid, 2}, {topics[1].uuid, 2}}); !slices.Equal(got[0], want) || len(got[1]) != 4 {
		t.Fatalf("got %v", got)
	}
}

func TestUniformAssignmentMovesPartitionsOnlyToANewMember(t *testing.T) {
	topics := shapes(100, 7, 1)
	var claims []claim
	for members := 1; members <= 120; members++ {
		claims = append(claims, claim{topics: topics})
		for i, target := range assignUniformly(claims) {
			if even := 108 / members; len(target) != even && len(target) != even+1 {
				t.Fatalf("one of %d members has %d partitions", members, len(target))
			}
			if gained := target.without(claims[i].previous); i < members-1 && len(gained) > 0 {
				t.Fatalf("one of %d members gained %v", members, gained)
			}
			claims[i].previous = target
		}
	}
}

func TestEveryClaimedPartitionGoesToOneOfItsClaimants(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		claims := make([]claim, 1+random.IntN(8))
		for _, name := range []string{"uniform", "range", "uniform", "uniform"} {
			topics := shapes(1+random.Int32N(20), 1+random.Int32N(5), 1)
			for i := range claims {
				claims[i].topics = slices.DeleteFunc(slices.Clone(topics), func(topicShape) bool { return random.IntN(3) == 0 })
			}
			claimed, byTopic := claimants(claims)
			var got, want Assignment
			for i, target := range assignors[name](claims) {
				claims[i].previous = target
				got = append(got, target.filter(func(p TopicPartition) bool { return slices.Contains(byTopic[p.Topic], i) })...)
			}
			for _, topic := range claimed {
				for index := range topic.partitions {
					want = append(want, TopicPartition{topic.uuid, index})
				}
			}
			if slices.SortFunc(got, TopicPartition.compare); !slices.Equal(got, want) {
				t.Fatalf("seed %d, %s: assigned %v, want %v", seed, name, got, want)
			}
		}
	}
}
