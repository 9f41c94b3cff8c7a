//go:build clients

package clients

import (
	"bufio"
	"context"
	"errors"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// As in own_faults_test.go, these pin what a client does by itself. Their brokers are faultless, but for those that die.

// Allowed for by the fault run's dialer for classic members, in test/chaos/refusals.go. The member looks for its coordinator at
// two brokers, picked by chance, and gives up if both refuse. It has then spoken to no living broker since the deaths.
func TestAFranzGoMemberGivesUpIfTwoBrokersRefuseIt(t *testing.T) {
	t.Parallel()
	const brokers, attempts = 8, 30
	givesUp := func(deaths int) bool {
		group, lost := startScriptedGroup(t, brokers, 1), atomic.Bool{}
		member, err := kgo.NewClient(kgo.SeedBrokers(group.seed), kgo.ConsumerGroup("ledger"), kgo.ConsumeTopics("payments"),
			kgo.HeartbeatInterval(50*time.Millisecond), kgo.RetryBackoffFn(func(int) time.Duration { return 10 * time.Millisecond }),
			kgo.OnPartitionsLost(func(context.Context, *kgo.Client, map[string][]int32) { lost.Store(true) }))
		if err != nil {
			t.Fatal(err)
		}
		defer member.Close()
		group.awaitHeartbeats(t, 1)
		group.kill(deaths)
		group.awaitHeartbeats(t, 1)
		return lost.Load()
	}
	if givesUp(1) {
		t.Error("it gave up when only its coordinator died")
	}
	for attempt := 1; !givesUp(brokers - 1); attempt++ {
		if attempt == attempts {
			t.Fatal("it never gave up when all brokers but one died")
		}
	}
}

// The fault run's expected failure refused-then-silent, and why a node answers franz-go at once after a death. The member
// would retry a timeout, but not one that follows a refusal: it then reports the refusal. Here it has only its seed left to ask.
func TestAFranzGoMemberGivesUpIfOneBrokerRefusesItAndTheNextIsSilent(t *testing.T) {
	t.Parallel()
	group, ended := startScriptedGroup(t, 2, 1), &sessionEnds{}
	group.listed.Store(1)
	member, err := kgo.NewClient(kgo.SeedBrokers(group.seed), kgo.ConsumerGroup("ledger"), kgo.ConsumeTopics("payments"), kgo.WithHooks(ended),
		kgo.HeartbeatInterval(50*time.Millisecond), kgo.RetryBackoffFn(func(int) time.Duration { return 10 * time.Millisecond }),
		kgo.RequestTimeoutOverhead(750*time.Millisecond))
	if err != nil {
		t.Fatal(err)
	}
	defer member.Close()
	group.awaitHeartbeats(t, 1)
	group.seedHeld.Store(true)
	defer group.seedHeld.Store(false)
	group.kill(1)
	group.await(t, "it to give up", ended.byRefusal.Load)
}

type sessionEnds struct{ byRefusal atomic.Bool }

func (s *sessionEnds) OnGroupManageError(err error) {
	if errors.Is(err, syscall.ECONNREFUSED) {
		s.byRefusal.Store(true)
	}
}

// Allowed for by the fault run's checker, as a stranded member. The coordinator has kept the group, and accepts its heartbeats.
// To start from its seeds the member empties its metadata, and takes that for a change of its topics if a poll begins before the
// seed has answered, and before it has missed its coordinator. So the seed answers only then, and only then does a heartbeat fail.
func TestAJavaMemberJoinsAnewOnceEveryBrokerThatItKnewIsGone(t *testing.T) {
	t.Parallel()
	var log sharedLog
	group := startScriptedGroup(t, 2, 1)
	group.listed.Store(1)
	consumer, err := Java.StartConsumer(t.Context(), "ledger", Config{
		Brokers: []string{group.seed}, Topic: "payments", Settings: Settings{"heartbeat.interval.ms": "100"}, OnReport: func(Report) {}, Log: &log,
	})
	if err != nil {
		t.Fatal(err)
	}
	defer consumer.Kill()
	group.awaitHeartbeats(t, 10)
	group.await(t, "a fetch", group.fetched.Load)
	before, logged := group.joins.Load(), len(log.String())
	group.lingers.Store(true)
	group.seedHeld.Store(true)
	defer group.seedHeld.Store(false)
	group.kill(1)
	group.await(t, "it to see its empty metadata", func() bool { return strings.Contains(log.String()[logged:], "cached metadata has changed") })
	group.seedHeld.Store(false)
	group.await(t, "it to join anew", func() bool { return group.joins.Load() > before })
}

// Allowed for by [patienceWith]. An answer that must cover all that was acknowledged before its question needs a round trip to the
// store that began after it. Questions can share one only if they are under way together, and on one connection Sarama's never are.
func TestSaramaAsksAboutOnePartitionAtATime(t *testing.T) {
	t.Parallel()
	const partitions = 16
	group := startScriptedGroup(t, 1, partitions)
	sarama := All()[slices.IndexFunc(All(), func(c Client) bool { return c.Name == "sarama" })]
	consumer, err := sarama.StartConsumer(t.Context(), "ledger", Config{Brokers: []string{group.seed}, Topic: "payments", OnReport: func(Report) {}})
	if err != nil {
		t.Fatal(err)
	}
	defer consumer.Kill()
	group.await(t, "its questions", func() bool { return group.partitionsAsked.Load() >= saramaQuestions*partitions })
	if alone := group.askedAlone.Load(); alone < saramaQuestions*partitions {
		t.Errorf("only %d of its questions were about one partition, and had no other behind them", alone)
	}
}

// Allowed for by hiding a commit's leader epoch from librdkafka's consumers: see internal/kafka/compat/positions.go. One that starts
// from such a commit can deadlock, and a broker cannot tell that from a program that only wants to see the commit.
func TestLibrdkafkaAsksForCommitsAlikeToLookAndToStart(t *testing.T) {
	t.Parallel()
	folder, err := Librdkafka.Folder()
	if err != nil {
		t.Fatal(err)
	}
	request := func(call string) string {
		group := startScriptedGroup(t, 1, 1)
		program := exec.CommandContext(t.Context(), filepath.Join(folder, "bin", "python"), "-c", strings.Join([]string{
			"import sys", "from confluent_kafka import Consumer, TopicPartition",
			"consumer = Consumer({'bootstrap.servers': sys.argv[1], 'group.id': 'ledger'})",
			"consumer." + call + "([TopicPartition('payments', 0)])", "consumer.poll(60)",
		}, "\n"), group.seed)
		if err := program.Start(); err != nil {
			t.Fatal(err)
		}
		defer program.Wait()
		defer program.Process.Kill()
		group.await(t, "OffsetFetch", func() bool { return group.lastOffsetFetch.Load() != nil })
		return *group.lastOffsetFetch.Load()
	}
	if look, start := request("committed"), request("assign"); look != start {
		t.Errorf("it looks with %q, and starts with %q", look, start)
	}
}

// A scriptedGroup is brokers that have one empty topic, and a group of one member that never loses its generation.
// The first living broker leads and coordinates. The seed never dies, and is not listed.
type scriptedGroup struct {
	seed       string
	listeners  []net.Listener
	partitions int32
	// The brokers below dead have died, and those from there up to listed are in Metadata.
	dead, listed                                   atomic.Int32
	joins, heartbeats, partitionsAsked, askedAlone atomic.Int32
	lastOffsetFetch                                atomic.Pointer[string]
	// seedHeld keeps the seed's answers waiting.
	seedHeld atomic.Bool
	// lingers has a dead broker hold heartbeats and commits for as long, before it closes their connection.
	lingers atomic.Bool
	fetched atomic.Bool
}

func startScriptedGroup(t *testing.T, brokers int, partitions int32) *scriptedGroup {
	g := &scriptedGroup{partitions: partitions}
	g.listed.Store(int32(brokers))
	for range brokers + 1 {
		g.listeners = append(g.listeners, listen(t))
	}
	g.seed = g.listeners[brokers].Addr().String()
	for id, listener := range g.listeners {
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				go g.serve(int32(id), conn)
			}
		}()
	}
	return g
}

func (g *scriptedGroup) kill(brokers int) {
	for _, listener := range g.listeners[:brokers] {
		listener.Close()
	}
	g.listed.Store(int32(len(g.listeners) - 1))
	g.dead.Store(int32(brokers))
}

func (g *scriptedGroup) await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("timed out waiting for", what)
		}
	}
}

// awaitHeartbeats counts one more, which a broker may have taken as it died.
func (g *scriptedGroup) awaitHeartbeats(t *testing.T, count int32) {
	t.Helper()
	before := g.heartbeats.Load()
	g.await(t, "heartbeats", func() bool { return g.heartbeats.Load() > before+count })
}

func (g *scriptedGroup) serve(id int32, conn net.Conn) {
	input := bufio.NewReader(conn)
	// asked holds a question for about a round trip to a store, to see whether another request follows it.
	asked := func(partitions int) {
		_ = conn.SetReadDeadline(time.Now().Add(30 * time.Millisecond)) // if it has closed, so says the next read
		if _, err := input.Peek(1); err != nil && partitions == 1 {
			g.askedAlone.Add(1)
		}
		_ = conn.SetReadDeadline(time.Time{})
		g.partitionsAsked.Add(int32(partitions))
	}
	serveRequests(input, conn, func(request kmsg.Request) kmsg.Response {
		dead, key := id < g.dead.Load(), kmsg.Key(request.Key())
		lingers := dead && g.lingers.Load() && (key == kmsg.Heartbeat || key == kmsg.OffsetCommit)
		for g.seedHeld.Load() && (lingers || int(id) == len(g.listeners)-1) {
			time.Sleep(10 * time.Millisecond)
		}
		if dead {
			return nil
		}
		switch request := request.(type) {
		case *kmsg.OffsetFetchRequest:
			g.lastOffsetFetch.Store(new(string(request.AppendTo(nil))))
			topic := kmsg.OffsetFetchResponseTopic{Topic: "payments"}
			for _, index := range request.Topics[0].Partitions {
				topic.Partitions = append(topic.Partitions, kmsg.OffsetFetchResponseTopicPartition{Partition: index, LeaderEpoch: -1})
			}
			asked(len(topic.Partitions))
			return &kmsg.OffsetFetchResponse{Topics: []kmsg.OffsetFetchResponseTopic{topic}}
		case *kmsg.ListOffsetsRequest:
			topic := kmsg.ListOffsetsResponseTopic{Topic: "payments"}
			for _, p := range request.Topics[0].Partitions {
				topic.Partitions = append(topic.Partitions, kmsg.ListOffsetsResponseTopicPartition{Partition: p.Partition, LeaderEpoch: -1})
			}
			asked(len(topic.Partitions))
			return &kmsg.ListOffsetsResponse{Topics: []kmsg.ListOffsetsResponseTopic{topic}}
		}
		return g.answer(request)
	})
}

func (g *scriptedGroup) answer(request kmsg.Request) kmsg.Response {
	const member = "the-member"
	first := g.dead.Load()
	port := func(id int32) int32 { return int32(g.listeners[id].Addr().(*net.TCPAddr).Port) }
	switch request := request.(type) {
	case *kmsg.ApiVersionsRequest:
		versions := &kmsg.ApiVersionsResponse{}
		for key, most := range map[kmsg.Key]int16{
			kmsg.Produce: 7, kmsg.Fetch: 6, kmsg.ListOffsets: 3, kmsg.Metadata: 6, kmsg.OffsetCommit: 5, kmsg.OffsetFetch: 7,
			kmsg.FindCoordinator: 2, kmsg.JoinGroup: 3, kmsg.Heartbeat: 2, kmsg.LeaveGroup: 2, kmsg.SyncGroup: 2, kmsg.ApiVersions: 5,
		} {
			versions.ApiKeys = append(versions.ApiKeys, kmsg.ApiVersionsResponseApiKey{ApiKey: key.Int16(), MaxVersion: most})
		}
		return versions
	case *kmsg.MetadataRequest:
		metadata := &kmsg.MetadataResponse{ClusterID: new("scripted"), ControllerID: first, Topics: []kmsg.MetadataResponseTopic{{Topic: new("payments")}}}
		for id := first; id < g.listed.Load(); id++ {
			metadata.Brokers = append(metadata.Brokers, kmsg.MetadataResponseBroker{NodeID: id, Host: "127.0.0.1", Port: port(id)})
		}
		for index := range g.partitions {
			metadata.Topics[0].Partitions = append(metadata.Topics[0].Partitions,
				kmsg.MetadataResponseTopicPartition{Partition: index, Leader: first, Replicas: []int32{first}, ISR: []int32{first}})
		}
		return metadata
	case *kmsg.FindCoordinatorRequest:
		return &kmsg.FindCoordinatorResponse{NodeID: first, Host: "127.0.0.1", Port: port(first)}
	case *kmsg.JoinGroupRequest:
		chosen := request.Protocols[0]
		return &kmsg.JoinGroupResponse{
			Generation: g.joins.Add(1), Protocol: &chosen.Name, LeaderID: member, MemberID: member,
			Members: []kmsg.JoinGroupResponseMember{{MemberID: member, ProtocolMetadata: chosen.Metadata}},
		}
	case *kmsg.SyncGroupRequest:
		return &kmsg.SyncGroupResponse{MemberAssignment: request.GroupAssignment[0].MemberAssignment}
	case *kmsg.HeartbeatRequest:
		g.heartbeats.Add(1)
	case *kmsg.FetchRequest:
		g.fetched.Store(true)
		time.Sleep(10 * time.Millisecond)
		topic := kmsg.FetchResponseTopic{Topic: "payments"}
		for _, p := range request.Topics[0].Partitions {
			topic.Partitions = append(topic.Partitions, kmsg.FetchResponseTopicPartition{Partition: p.Partition, RecordBatches: []byte{}})
		}
		return &kmsg.FetchResponse{Topics: []kmsg.FetchResponseTopic{topic}}
	}
	return request.ResponseKind()
}
