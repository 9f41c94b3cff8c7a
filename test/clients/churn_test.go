//go:build clients

package clients

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/tools/bench"
	"driftlog/internal/tools/localcluster"
)

// journal/sessions.md has this test's figures for each of these.
var (
	churnFault = flag.String("churn-fault", "", "replace every group's coordinator in this way alone: kill, terminate or pause")
	churnEvery = flag.Duration("churn-every", 20*time.Second, "how often a group's coordinator is replaced")
)

// deadMemberBound is the stock session of 45 s and the 8.5 s that docs/guarantees.md allows beyond it.
const deadMemberBound = 53500 * time.Millisecond

// A rebalance that has not ended after endlessAfter is watched while the pauses go on. If it stands still, it must end within endsWithin of the last.
const endlessAfter, watchedFor, endsWithin = 3 * time.Minute, 25 * time.Second, 15 * time.Second

// The members have their stock session, so no coordinator lasts for one.
func TestADeadMembersPartitionsAreReadAgainWhileItsCoordinatorKeepsChanging(t *testing.T) {
	inEachShape(t, func(t *testing.T, s shape) { testChurn(t, s, cmp.Or(*churnFault, "kill"), speaksConsumerProtocol) })
	if *churnFault == "" {
		t.Run("paused", func(t *testing.T) { testChurn(t, oneCrew, "pause", speaksConsumerProtocol) })
	}
}

func testChurn(t *testing.T, s shape, fault string, able func(Client) bool) {
	t.Parallel()
	for protocol, settings := range map[string]Settings{"classic": nil, "consumer": consumerProtocol(nil)} {
		t.Run(protocol, func(t *testing.T) {
			forEachClient(t, able, func(t *testing.T, client Client) {
				r := newRig(t, fewPartitions, s)
				settings := settings
				if client.isJava() && protocol == "consumer" {
					settings = consumerProtocol(Settings{"seek.back": "true"})
				}
				first, second, dead := r.startConsumer(client, settings), r.startConsumer(client, settings), r.startConsumer(client, settings)
				r.waitForEqualShares(first, second, dead)
				r.writeEverywhere()
				before, epochsBefore := r.memberIDs(protocol), r.leaderEpochs()

				churn := r.newChurn(fault)
				r.waitFor("the first change of coordinator", func() bool { return churn.turn() > 0 })
				dead.stopped = true
				dead.Kill()
				died, changes := time.Now(), churn.changes
				var readAgain map[int32]time.Time
				stuck := standstill{before: before, live: []*recorder{first, second}}
				var healed time.Time // unless it is zero, the churn was ended for a rebalance that it kept from ending
				r.waitFor("the others to read every partition", func() bool {
					if healed.IsZero() {
						churn.turn()
						if fault == "pause" && protocol == "classic" && time.Since(died) > endlessAfter && stuck.shown(churn) {
							churn.heal()
							healed = time.Now()
						}
					}
					readAgain = firstReadSince(died.Add(time.Second), first, second)
					return len(readAgain) == fewPartitions
				})
				took := slices.MaxFunc(slices.Collect(maps.Values(readAgain)), time.Time.Compare).Sub(died)
				now := time.Now()
				took -= now.Round(0).Sub(died) - now.Sub(died) // drivers go by the wall clock, which runs on while the machine is suspended
				figure := fmt.Sprintf("every partition is read again after %.1f s and %d changes, and %v is promised", took.Seconds(), churn.changes-changes, deadMemberBound)
				switch {
				case took <= deadMemberBound:
					t.Log(figure)
				case !healed.IsZero() && time.Since(healed) > endsWithin:
					t.Errorf("%s, and that was %v after the last pause", figure, time.Since(healed))
				case !healed.IsZero():
					r.shows("joins-never-meet", "%s", figure)
				case fault == "pause": // a live member may have put a question to the frozen node, or read from that alone
					r.shows("dead-member-under-pauses", "%s", figure)
				default:
					t.Error(figure)
				}

				churn.heal()
				after := r.memberIDs(protocol)
				if len(after) != 2 || slices.ContainsFunc(after, func(id string) bool { return !slices.Contains(before, id) }) {
					t.Errorf("a live member was dropped: the group had %q, and has %q", before, after)
				}
				r.wantNothingSkipped(first, second, dead)
				r.showOvertakenPolls(first, second, dead)
				r.wantFewLeaderEpochs(epochsBefore, churn.changes)
			})
		})
	}
}

// wantNothingSkipped is for a group that has read each partition from its start.
func (r *rig) wantNothingSkipped(members ...*recorder) {
	r.Helper()
	offsets := map[int32][]int64{}
	for _, event := range eventsOf(members) {
		offsets[event.Partition] = append(offsets[event.Partition], event.Offset)
	}
	for partition, read := range offsets {
		slices.Sort(read)
		if read = slices.Compact(read); read[len(read)-1] != int64(len(read)-1) {
			r.Errorf("the group has read partition %d up to %d, but only %d of its events", partition, read[len(read)-1], len(read))
		}
	}
}

// showOvertakenPolls is for members that have had to stay, and to read on, through that race of Java's. It is too rare to come twice by chance.
func (r *rig) showOvertakenPolls(members ...*recorder) {
	r.Helper()
	overtaken := 0
	for _, member := range members {
		for _, failure := range member.all(Failure) {
			if failure.Error == "java.lang.IllegalStateException: "+overtakenPoll {
				overtaken++
				r.shows("java-poll-overtaken", "%s has sought back after %s", member.name, failure.Error)
			}
		}
	}
	if overtaken > 1 {
		r.Errorf("%d polls were overtaken", overtaken)
	}
}

// wantFewLeaderEpochs is for a node's part in that race: each new leader epoch is another chance of it.
func (r *rig) wantFewLeaderEpochs(before map[int32]int32, failures int) {
	r.Helper()
	const perFailure = 6 // for a silence, a takeover, a hand-back and a move, with some to spare
	var most int32
	for partition, epoch := range r.leaderEpochs() {
		most = max(most, epoch-before[partition])
	}
	figure := fmt.Sprintf("a partition has had %d new leader epochs in %d failures", most, failures)
	if int(most) > perFailure*failures {
		r.Error(figure)
	} else {
		r.Log(figure)
	}
}

// leaderEpochs is by partition.
func (r *rig) leaderEpochs() map[int32]int32 {
	epochs := map[int32]int32{}
	r.waitFor("every partition's leader epoch", func() bool {
		topics, _ := r.admin.ListTopics(r.ctx, r.name)
		for _, partition := range topics[r.name].Partitions {
			if partition.Err == nil {
				epochs[partition.Partition] = partition.LeaderEpoch
			}
		}
		return len(epochs) == r.partitions
	})
	return epochs
}

// firstReadSince is by partition.
func firstReadSince(since time.Time, consumers ...*recorder) map[int32]time.Time {
	first := map[int32]time.Time{}
	for _, event := range eventsOf(consumers) {
		at := time.UnixMilli(event.UnixMillis)
		if earlier, read := first[event.Partition]; at.After(since) && (!read || at.Before(earlier)) {
			first[event.Partition] = at
		}
	}
	return first
}

// writeEverywhere appends to each partition four times a second, until the test ends.
func (r *rig) writeEverywhere() {
	release := kgo.SoftwareNameAndVersion("kgo", "v1.22.4") // in a test's binary it would say "unknown"
	producer := r.connect(append(bench.RecommendedOptions(), release, kgo.RecordPartitioner(kgo.ManualPartitioner()))...)
	go func() {
		for ; r.ctx.Err() == nil; time.Sleep(250 * time.Millisecond) {
			for partition := range int32(r.partitions) {
				producer.Produce(r.ctx, &kgo.Record{Topic: r.name, Partition: partition, Key: []byte("key"), Value: []byte("paid")}, nil)
			}
		}
	}()
}

func (r *rig) memberIDs(protocol string) (ids []string) {
	r.waitFor("the group's description", func() bool {
		ids = nil
		if protocol == "consumer" {
			described, err := r.admin.DescribeConsumerGroups(r.ctx, r.name)
			for _, member := range described[r.name].Members {
				ids = append(ids, member.MemberID)
			}
			return err == nil && described.Error() == nil
		}
		described, err := r.admin.DescribeGroups(r.ctx, r.name)
		for _, member := range described[r.name].Members {
			ids = append(ids, member.MemberID)
		}
		return err == nil && described.Error() == nil
	})
	return ids
}

// A churn fails the group's coordinator again and again. A paused one sleeps until the next turn.
type churn struct {
	*rig
	fault   string
	next    time.Time
	changes int
	paused  *localcluster.Node
}

func (r *rig) newChurn(fault string) *churn {
	if r.cluster == nil {
		r.Skip("it needs a cluster of its own")
	}
	return &churn{rig: r, fault: fault}
}

// turn replaces the coordinator if that is due, and returns how often it has.
func (c *churn) turn() int {
	if time.Now().Before(c.next) {
		return c.changes
	}
	coordinator := c.currentCoordinator()
	if coordinator == nil {
		return c.changes
	}
	c.heal()
	c.Logf("%s: %s %s", time.Now().Format("15:04:05.000"), c.fault, coordinator.KafkaAddr)
	c.next, c.changes = time.Now().Add(*churnEvery), c.changes+1
	switch c.fault {
	case "pause":
		c.paused = coordinator
		coordinator.Pause()
		return c.changes
	case "terminate":
		c.must(coordinator.Terminate())
	default:
		coordinator.Kill()
	}
	c.must(coordinator.Start())
	return c.changes
}

func (c *churn) heal() {
	if c.paused != nil {
		c.paused.Resume()
		c.paused = nil
	}
}

// A standstill watches for the symptom of joins-never-meet: the dead member is gone and the live ones are kept,
// but one coordinator after another only waits for their joins, and neither has read anything for three turns.
type standstill struct {
	before       []string
	live         []*recorder
	since        time.Time
	coordinators map[*localcluster.Node]bool
	// disproved says that the group has once been seen otherwise.
	disproved bool
}

// shown takes one more look. A description makes the coordinator expel members that are overdue, so it is for after every bound has passed.
func (s *standstill) shown(c *churn) bool {
	if s.disproved {
		return false
	}
	coordinator := c.currentCoordinator()
	group := c.describeAt(coordinator)
	if group == nil {
		return false
	}
	if s.since.IsZero() {
		s.since, s.coordinators = time.Now(), map[*localcluster.Node]bool{}
	}
	s.coordinators[coordinator] = true
	s.disproved = group.State != "PreparingRebalance" || len(group.Members) != len(s.live) ||
		slices.ContainsFunc(group.Members, func(m kmsg.DescribeGroupsResponseGroupMember) bool { return !slices.Contains(s.before, m.MemberID) }) ||
		len(firstReadSince(time.Now().Add(-3**churnEvery), s.live...)) > 0
	return !s.disproved && len(s.coordinators) > 1 && time.Since(s.since) > watchedFor
}

// describeAt is nil if there is no such node, or it gives no description.
func (c *churn) describeAt(node *localcluster.Node) *kmsg.DescribeGroupsResponseGroup {
	if node == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	client, err := kgo.NewClient(kgo.SeedBrokers(node.KafkaAddr))
	c.must(err)
	defer client.Close()
	described, err := (&kmsg.DescribeGroupsRequest{Groups: []string{c.name}}).RequestWith(ctx, client.SeedBrokers()[0])
	if err != nil || described.Groups[0].ErrorCode != 0 {
		return nil
	}
	return &described.Groups[0]
}

// currentCoordinator is the node that answers for the group and names itself for it, or nil. Any node would answer.
func (c *churn) currentCoordinator() *localcluster.Node {
	// Unlike a description, this tells the coordinator nothing of who is waiting for the group.
	request := kmsg.NewPtrOffsetFetchRequest()
	request.Groups = []kmsg.OffsetFetchRequestGroup{{Group: c.name, MemberEpoch: -1}}
	for _, node := range c.cluster.Running() {
		if node == c.paused {
			continue
		}
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		client, err := kgo.NewClient(kgo.SeedBrokers(node.KafkaAddr))
		c.must(err)
		response, err := request.RequestWith(ctx, client.SeedBrokers()[0])
		var found *kmsg.FindCoordinatorResponse
		if err == nil && response.Groups[0].ErrorCode == 0 {
			found, err = (&kmsg.FindCoordinatorRequest{CoordinatorKeys: []string{c.name}}).RequestWith(ctx, client.SeedBrokers()[0])
		}
		client.Close()
		cancel()
		if err == nil && found != nil && fmt.Sprintf("%s:%d", found.Coordinators[0].Host, found.Coordinators[0].Port) == node.KafkaAddr {
			return node
		}
	}
	return nil
}
