package e2e

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	"driftlog/internal/tools/localcluster"
	"driftlog/test/chaos/network"
)

// ownerOfGroup waits until all the running nodes name the same one.
func ownerOfGroup(ctx context.Context, t *testing.T, nodes []*localcluster.Node, dial func(*localcluster.Node) tool) (owner *localcluster.Node) {
	t.Helper()
	eventually(ctx, t, func() error {
		var named []string
		for _, node := range nodes {
			c := dial(node)
			found := send[*kmsg.FindCoordinatorResponse](c, &kmsg.FindCoordinatorRequest{Version: 2, CoordinatorKey: "ledger"})()
			c.Close()
			named = append(named, net.JoinHostPort(found.Host, strconv.Itoa(int(found.Port))))
		}
		i := slices.IndexFunc(nodes, func(node *localcluster.Node) bool { return node.KafkaAddr == named[0] })
		if i < 0 || len(slices.Compact(named)) > 1 {
			return fmt.Errorf("the nodes name %v", named)
		}
		owner = nodes[i]
		return nil
	})
	return owner
}

// startLedger returns a cluster with a topic, the owner of the group "ledger", and the other nodes.
func startLedger(ctx context.Context, t *testing.T, s shape, nodes int) (payments *topic, owner *localcluster.Node, others []*localcluster.Node) {
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: nodes, InMemory: true, Node: s.Options})
	payments = createTopic(ctx, t, cluster.Brokers(), "payments", 6)
	waitForLeaders(ctx, t, cluster.Brokers(), payments.name, s.owners(nodes))
	owner = ownerOfGroup(ctx, t, cluster.Running(), func(node *localcluster.Node) tool { return dialTool(ctx, t, node) })
	return payments, owner, slices.DeleteFunc(cluster.Running(), func(node *localcluster.Node) bool { return node == owner })
}

func commitTo(member string, generation int32, offset int64) *kmsg.OffsetCommitRequest {
	return &kmsg.OffsetCommitRequest{Version: 5, Group: "ledger", MemberID: member, Generation: generation, Topics: []kmsg.OffsetCommitRequestTopic{
		{Topic: "payments", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: offset}}},
	}}
}

func (c tool) commit(request *kmsg.OffsetCommitRequest) (outcome func() error) {
	answer := send[*kmsg.OffsetCommitResponse](c, request)
	return func() error {
		if answer := answer(); answer != nil {
			return kerr.ErrorForCode(answer.Topics[0].Partitions[0].ErrorCode)
		}
		return net.ErrClosed
	}
}

func (c tool) position(ctx context.Context) (offset int64) {
	eventually(ctx, c.t, func() error {
		fetched := send[*kmsg.OffsetFetchResponse](c, &kmsg.OffsetFetchRequest{Version: 5, Group: "ledger"})()
		if offset = -1; len(fetched.Topics) > 0 {
			offset = fetched.Topics[0].Partitions[0].Offset
		}
		return kerr.ErrorForCode(fetched.ErrorCode)
	})
	return offset
}

var joinLedger = &kmsg.JoinGroupRequest{
	Version: 3, Group: "ledger", SessionTimeoutMillis: 60_000, RebalanceTimeoutMillis: 60_000,
	ProtocolType: "consumer", Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range"}},
}

// joinAlone makes a stable group of one.
func (c tool) joinAlone(ctx context.Context) (beat *kmsg.HeartbeatRequest) {
	var joined *kmsg.JoinGroupResponse
	eventually(ctx, c.t, func() error {
		joined = send[*kmsg.JoinGroupResponse](c, joinLedger)()
		return kerr.ErrorForCode(joined.ErrorCode)
	})
	synced := send[*kmsg.SyncGroupResponse](c, &kmsg.SyncGroupRequest{
		Version: 2, Group: "ledger", MemberID: joined.MemberID, Generation: joined.Generation,
		GroupAssignment: []kmsg.SyncGroupRequestGroupAssignment{{MemberID: joined.MemberID, MemberAssignment: []byte("all")}},
	})()
	if synced.ErrorCode != 0 || string(synced.MemberAssignment) != "all" {
		c.t.Fatalf("the member was given %+v", synced)
	}
	return &kmsg.HeartbeatRequest{Version: 2, Group: "ledger", MemberID: joined.MemberID, Generation: joined.Generation}
}

func (c tool) beat(request *kmsg.HeartbeatRequest) error {
	return kerr.ErrorForCode(send[*kmsg.HeartbeatResponse](c, request)().ErrorCode)
}

func TestAGroupWorksThroughANodeThatIsNotItsOwner(t *testing.T) {
	inEachShape(t, func(t *testing.T, s shape) {
		ctx := begin(t)
		_, owner, others := startLedger(ctx, t, s, 3)
		c := dialTool(ctx, t, others[0])
		beat := c.joinAlone(ctx)
		if first, second := c.beat(beat), c.beat(beat); first != kerr.NotCoordinator || second != nil {
			t.Errorf("a member is sent to the owner once, and served if it stays: its heartbeats got %v and %v", first, second)
		}
		must(t, c.commit(commitTo(beat.MemberID, beat.Generation, 7))())
		if err := c.commit(commitTo(beat.MemberID, beat.Generation+1, 8))(); err != kerr.IllegalGeneration {
			t.Errorf("a commit in another generation got %v", err)
		}

		var lists []string
		for _, node := range append(others, owner) {
			c := dialTool(ctx, t, node)
			described := send[*kmsg.DescribeGroupsResponse](c, &kmsg.DescribeGroupsRequest{Version: 4, Groups: []string{"ledger", "none"}})().Groups
			if members := described[0].Members; len(members) != 1 || members[0].ClientHost != "/"+c.LocalAddr().(*net.TCPAddr).IP.String() || described[1].State != "Dead" {
				t.Errorf("%s describes %+v", node.Name, described)
			}
			if at := c.position(ctx); at != 7 {
				t.Errorf("%s has the group at %d", node.Name, at)
			}
			for _, listed := range send[*kmsg.ListGroupsResponse](c, &kmsg.ListGroupsRequest{Version: 2})().Groups {
				lists = append(lists, listed.Group)
			}
		}
		if !slices.Equal(lists, []string{"ledger"}) {
			t.Errorf("the nodes list %q", lists)
		}

		// A newcomer waits for the first member, on the link that the first member's requests take too.
		newcomer := send[*kmsg.JoinGroupResponse](dialTool(ctx, t, others[0]), joinLedger)
		eventually(ctx, t, func() error {
			if err := c.beat(beat); err != kerr.RebalanceInProgress {
				return fmt.Errorf("a heartbeat got %v", err)
			}
			return nil
		})
		left := send[*kmsg.LeaveGroupResponse](c, &kmsg.LeaveGroupRequest{Version: 2, Group: "ledger", MemberID: beat.MemberID})()
		if joined := newcomer(); left.ErrorCode != 0 || joined.ErrorCode != 0 || joined.LeaderID != joined.MemberID {
			t.Errorf("the first member left with %d, and the newcomer got %+v", left.ErrorCode, joined)
		}
	})
}

// The member keeps one connection, to a node that stays up, and has several commits in flight all the time.
func TestAMemberAtADeputyOutlivesItsOwnerWithNoRebalanceAndNoCommitLostOrOutOfOrder(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]func(*localcluster.Node){
		"killed": (*localcluster.Node).Kill, "frozen": (*localcluster.Node).Pause, "stopped": func(node *localcluster.Node) { go node.Terminate() },
	} {
		t.Run(name, func(t *testing.T) {
			inEachShape(t, func(t *testing.T, s shape) {
				ctx := begin(t)
				_, owner, others := startLedger(ctx, t, s, 4)
				t.Cleanup(owner.Resume)
				member, reader := dialTool(ctx, t, others[0]), dialTool(ctx, t, others[1])
				beat := member.joinAlone(ctx)

				var sent, acknowledged, read, refusals int64
				commitMore := func() (err error) {
					var outcomes []func() error
					for range 5 {
						sent++
						outcomes = append(outcomes, member.commit(commitTo(beat.MemberID, beat.Generation, sent)))
					}
					if sent == 50 {
						strike(owner)
					}
					for i, outcome := range outcomes {
						switch err = outcome(); err {
						case nil:
							acknowledged = sent - int64(len(outcomes)-1-i)
						case kerr.NotCoordinator:
							refusals++
						default:
							t.Fatalf("a commit got %v", err)
						}
					}
					if at := reader.position(ctx); at < max(acknowledged, read) {
						t.Fatalf("the group is at %d, after %d was acknowledged and %d was read", at, acknowledged, read)
					} else {
						read = at
					}
					return err
				}
				commitOn := func(commits int64) {
					for until := sent + commits; acknowledged < until; {
						eventually(ctx, t, commitMore)
					}
				}
				commitOn(100)
				ownerOfGroup(ctx, t, others, func(node *localcluster.Node) tool { return dialTool(ctx, t, node) })
				owner.Resume()
				commitOn(100)

				if err := member.beat(beat); err != nil && (err != kerr.NotCoordinator || member.beat(beat) != nil) {
					t.Errorf("the member's heartbeat got %v", err)
				}
				t.Logf("%d of %d commits were refused", refusals, sent)
			})
		})
	}
}

// Whatever address the member is given, it reaches one node, which does not own its group.
func TestAStockMemberThatReachesOnlyADeputyReadsAndCommitsThroughItsOwnersDeath(t *testing.T) {
	t.Parallel()
	for name, protocol := range map[string][]kgo.Opt{"classic": {kgo.HeartbeatInterval(200 * time.Millisecond)}, "consumer": {kgo.ServerSideBalancer()}} {
		t.Run(name, func(t *testing.T) {
			const events = 60
			ctx := begin(t)
			payments, owner, others := startLedger(ctx, t, oneCrew, 3)
			only := []string{others[0].KafkaAddr}
			versions := kversion.Stable()
			versions.SetMaxKeyVersion(kmsg.ApiVersions.Int16(), 4) // in the next it says whom it meant to reach, and is turned away
			var assigned atomic.Int32
			member := connect(t, only, append(protocol, kgo.ConsumerGroup("ledger"), kgo.ConsumeTopics(payments.name), kgo.MaxVersions(versions),
				kgo.Dialer(func(ctx context.Context, network, _ string) (net.Conn, error) {
					return new(net.Dialer).DialContext(ctx, network, only[0])
				}),
				kgo.OnPartitionsAssigned(func(_ context.Context, _ *kgo.Client, got map[string][]int32) { assigned.Add(int32(len(got))) }))...)
			readMore := func() {
				payments.produce(ctx, only, events)
				for read := 0; read < events; {
					read += len(receive(ctx, t, member))
				}
				must(t, member.CommitUncommittedOffsets(ctx))
			}
			readMore()
			owner.Kill()
			readMore()

			commits, err := admin(t, only).FetchOffsets(ctx, "ledger")
			var committed int64
			commits.Each(func(c kadm.OffsetResponse) { committed += c.At })
			if err != nil || committed != 2*events || assigned.Load() != 1 {
				t.Errorf("%d events are committed, and the member was assigned its partitions %d times: %v", committed, assigned.Load(), err)
			}
		})
	}
}

func TestAGroupsACLsHoldThroughADeputy(t *testing.T) {
	s := startSecured(t, "--sasl", "scram-sha-512,plain")
	s.asRoot("topic create payments -p 4")
	s.asRoot("topic create payroll -p 1")
	clerk, stranger := s.addUser("clerk"), s.addUser("stranger")
	s.asRoot("acl allow clerk --topic payments --operation read")
	s.asRoot("acl allow clerk --group ledger --operation read")
	owner := ownerOfGroup(s.ctx, t, s.Running(), func(node *localcluster.Node) tool { return s.toolOf(node, "root", rootPassword) })
	deputy := otherThan(owner, s.Cluster)

	allowed, denied := s.toolOf(deputy, "clerk", clerk), s.toolOf(deputy, "stranger", stranger)
	eventually(s.ctx, t, func() error { return allowed.commit(commitTo("", -1, 3))() })
	if err := denied.commit(commitTo("", -1, 4))(); err != kerr.GroupAuthorizationFailed && err != kerr.TopicAuthorizationFailed {
		t.Errorf("a stranger's commit got %v", err)
	}
	wantCode(t, "a stranger's join", send[*kmsg.JoinGroupResponse](denied, joinLedger)().ErrorCode, kerr.GroupAuthorizationFailed)
	wantCode(t, "a stranger's fetch", send[*kmsg.OffsetFetchResponse](denied, &kmsg.OffsetFetchRequest{Version: 5, Group: "ledger"})().ErrorCode, kerr.GroupAuthorizationFailed)
	deleted := send[*kmsg.DeleteGroupsResponse](allowed, &kmsg.DeleteGroupsRequest{Groups: []string{"ledger"}})()
	wantCode(t, "the clerk's deletion", deleted.Groups[0].ErrorCode, kerr.GroupAuthorizationFailed)
	if at := allowed.position(s.ctx); at != 3 {
		t.Errorf("the group is at %d", at)
	}

	// It is the owner that matches a pattern, and it must go by the client's rights.
	broker := s.connect(kgo.SASL(plain.Auth{User: "clerk", Pass: clerk}.AsMechanism()), kgo.SeedBrokers(deputy.KafkaAddr)).SeedBrokers()[0]
	join := &kmsg.ConsumerGroupHeartbeatRequest{
		Group: "ledger", MemberID: "clerk-1", RebalanceTimeoutMillis: 60_000,
		SubscribedTopicRegex: new("pay.*"), Topics: []kmsg.ConsumerGroupHeartbeatRequestTopic{},
	}
	eventually(s.ctx, t, func() error {
		standing, err := join.RequestWith(s.ctx, broker)
		must(t, err)
		if standing.Assignment == nil || len(standing.Assignment.Topics) == 0 {
			return fmt.Errorf("the member has %+v", standing)
		}
		if topics := standing.Assignment.Topics; len(topics) != 1 || len(topics[0].Partitions) != 4 {
			t.Errorf("the member was assigned %+v", topics)
		}
		return nil
	})
}

func TestADeputyThatWakesPassesOnNoOldCommit(t *testing.T) {
	inEachShape(t, func(t *testing.T, s shape) {
		ctx := begin(t)
		_, owner, others := startLedger(ctx, t, s, 3)
		deputy := others[0]
		open := dialTool(ctx, t, deputy)
		eventually(ctx, t, func() error { return open.commit(commitTo("", -1, 1))() })

		freeze(t, deputy)
		inSocket, inBacklog := open.commit(commitTo("", -1, 2)), dialTool(ctx, t, deputy).commit(commitTo("", -1, 3))
		eventually(ctx, t, func() error { return dialTool(ctx, t, owner).commit(commitTo("", -1, 10))() })
		deputy.Resume()

		if first, second := inSocket(), inBacklog(); first != kerr.NotCoordinator || second != kerr.NotCoordinator {
			t.Errorf("the old commits got %v and %v", first, second)
		}
		if at := open.position(ctx); at != 10 {
			t.Errorf("the group is at %d", at)
		}
		eventually(ctx, t, func() error { return dialTool(ctx, t, deputy).commit(commitTo("", -1, 11))() }) // open is older than the last commit
	})
}

func TestAnOwnerThatClientsCannotReachKeepsItsGroupsAndTheyAreListedOnce(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{InMemory: true})
	var links network.Network
	owner, address := startBehindProxy(ctx, t, cluster, &links)
	createTopic(ctx, t, cluster.Brokers(), "first", 1) // for an empty cluster has no lane
	waitToSay(ctx, t, owner, "/metrics", "driftlog_lanes_owned 1")
	others, err := cluster.AddNodes(ctx, 2)
	must(t, err)
	waitToMeet(ctx, t, cluster)
	seeds := []string{others[0].KafkaAddr}
	traffic := startLoad(ctx, createTopic(ctx, t, seeds, "payments", 16), seeds)
	defer traffic.stop()
	traffic.waitForProgress(ctx)
	waitToSay(ctx, t, owner, "/metrics", "driftlog_advertised_address_answers 1")

	links.Cut(network.Reset, network.Path{From: network.Clients, To: owner.Name})
	deputy := ownerOfGroup(ctx, t, others, func(node *localcluster.Node) tool { return dialTool(ctx, t, node) })
	c := dialTool(ctx, t, deputy)
	found := send[*kmsg.FindCoordinatorResponse](c, &kmsg.FindCoordinatorRequest{Version: 2, CoordinatorKey: "ledger"})()
	if found.ErrorMessage == nil || !strings.HasSuffix(*found.ErrorMessage, address) {
		t.Fatalf("the group has left its owner: %+v", found)
	}
	beat := c.joinAlone(ctx)
	must(t, c.beat(beat))
	must(t, c.commit(commitTo(beat.MemberID, beat.Generation, 7))())
	for _, node := range cluster.Running() {
		listed := send[*kmsg.ListGroupsResponse](dialTool(ctx, t, node), &kmsg.ListGroupsRequest{Version: 2})()
		if want := node == deputy; listed.ErrorCode != 0 || (len(listed.Groups) == 1) != want {
			t.Errorf("%s lists %+v, and the deputy is %s", node.Name, listed, deputy.Name)
		}
	}
}
