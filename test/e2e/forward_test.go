package e2e

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch/batchtest"
	"driftlog/internal/serve/forward"
	"driftlog/internal/tools/localcluster"
	"driftlog/internal/tools/localstore"
	"driftlog/test/chaos/network"
)

// likeS3 is the latency for which the times that these tests log are meant.
var likeS3 = localstore.Span{Min: 30 * time.Millisecond, Max: 150 * time.Millisecond}

// An attached producer has one connection to one node, whatever Metadata says, and five requests in flight
// on it. It retries nothing, so it stops at the first error. If it is only told to look at its map, it begins afresh.
type attached struct {
	topic *topic
	node  *localcluster.Node
	// ends counts the connections that it has given up.
	ends atomic.Int32

	mu      sync.Mutex
	acks    int
	longest time.Duration
	err     error
}

const attachedInFlight, attachedVersion = 5, 8

var errNudged = errors.New("map is out of date")

func (tp *topic) attach(ctx context.Context, node *localcluster.Node) *attached {
	a := &attached{topic: tp, node: node}
	go func() {
		err := errNudged
		for ; err == errNudged; a.ends.Add(1) {
			err = a.run(ctx)
		}
		a.mu.Lock()
		defer a.mu.Unlock()
		a.err = err
	}()
	return a
}

// run is the life of one producer id, and of its connection.
func (a *attached) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	client, _ := kgo.NewClient(kgo.SeedBrokers(a.node.KafkaAddr)) // which fails only for its options
	id, _, err := client.ProducerID(ctx)
	if client.Close(); err != nil {
		return err
	}
	conn, err := net.Dial("tcp", a.node.KafkaAddr)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	// A client that gives no name is never nudged.
	conn.Write(new(kmsg.RequestFormatter).AppendRequest(nil, &kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: "librdkafka", ClientSoftwareVersion: "2.16.1"}, 0))
	if _, err := readReply(conn); err != nil {
		return err
	}
	inFlight := make(chan []*kgo.Record, attachedInFlight-2) // the sender and the receiver each have one more
	go a.send(ctx, conn, id, inFlight)
	for replies := bufio.NewReader(conn); err == nil; {
		err = a.receive(replies, <-inFlight)
	}
	return err
}

// send puts an event for each partition in each request.
func (a *attached) send(ctx context.Context, conn net.Conn, id int64, inFlight chan<- []*kgo.Record) {
	defer close(inFlight)
	name := rand.Text()
	for sequence := int32(0); ctx.Err() == nil; sequence++ {
		var events []*kgo.Record
		topic := kmsg.ProduceRequestTopic{Topic: a.topic.name}
		for partition := range a.topic.partitions {
			event := kgo.KeyStringRecord(name, fmt.Sprintf("%09d", sequence))
			event.Partition, event.Timestamp = partition, time.Now()
			draft := batchtest.Draft(kmsg.Record{Key: event.Key, Value: event.Value})
			draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = id, 0, sequence
			draft.FirstTimestamp, draft.MaxTimestamp = event.Timestamp.UnixMilli(), event.Timestamp.UnixMilli()
			events = append(events, event)
			topic.Partitions = append(topic.Partitions, kmsg.ProduceRequestTopicPartition{Partition: partition, Records: batchtest.Seal(draft)})
		}
		request := &kmsg.ProduceRequest{Version: attachedVersion, Acks: -1, Topics: []kmsg.ProduceRequestTopic{topic}}
		conn.Write(new(kmsg.RequestFormatter).AppendRequest(nil, request, sequence)) // its reader hears of a failure
		select {
		case inFlight <- events:
			time.Sleep(2 * poll)
		case <-ctx.Done():
		}
	}
}

func readReply(replies io.Reader) (body []byte, err error) {
	head := make([]byte, 8) // the length and the correlation id
	if _, err = io.ReadFull(replies, head); err == nil {
		body = make([]byte, (&kbin.Reader{Src: head}).Int32()-4)
		_, err = io.ReadFull(replies, body)
	}
	return body, err
}

func (a *attached) receive(replies io.Reader, events []*kgo.Record) error {
	body, err := readReply(replies)
	response := kmsg.ProduceResponse{Version: attachedVersion}
	if err == nil {
		err = response.ReadFrom(body)
	}
	for i := 0; err == nil && i < len(events); i++ {
		outcome := response.Topics[0].Partitions[i]
		if outcome.ErrorCode == kerr.DuplicateSequenceNumber.Code && outcome.BaseOffset >= 0 {
			outcome.ErrorCode = 0 // it calls itself librdkafka, whose acks those are
		}
		if events[i].Offset, err = outcome.BaseOffset, kerr.ErrorForCode(outcome.ErrorCode); err == nil {
			a.topic.acknowledge(events[i])
		} else if outcome.ErrorMessage != nil && strings.Contains(*outcome.ErrorMessage, errNudged.Error()) {
			err = errNudged
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if err == nil && len(events) > 0 {
		a.acks, a.longest = a.acks+1, max(a.longest, time.Since(events[0].Timestamp))
	}
	return err
}

func (a *attached) failure() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.err
}

// wantProgress waits for more acks than were in flight. It returns the longest wait for one since it was last called.
func wantProgress(ctx context.Context, t *testing.T, producers ...*attached) (longest time.Duration) {
	t.Helper()
	for _, a := range producers {
		wanted := -1
		eventually(ctx, t, func() error {
			a.mu.Lock()
			defer a.mu.Unlock()
			if a.err != nil {
				t.Fatalf("a producer at %s was told: %v", a.node.Name, a.err)
			}
			if wanted < 0 {
				wanted = a.acks + 3*attachedInFlight
			}
			if longest, a.longest = max(longest, a.longest), 0; a.acks < wanted {
				return fmt.Errorf("a producer at %s has only %d acks", a.node.Name, a.acks)
			}
			return nil
		})
	}
	return longest.Round(time.Millisecond)
}

func TestProducersAtOtherNodesSeeNoErrorWhenAnOwnerGoes(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]func(*localcluster.Node){
		"killed":     (*localcluster.Node).Kill,
		"frozen":     (*localcluster.Node).Pause,
		"terminated": func(n *localcluster.Node) { _ = n.Terminate() },
	} {
		t.Run(name, func(t *testing.T) {
			ctx := begin(t)
			cluster := startCluster(ctx, t, localcluster.Config{Nodes: 4, InMemory: true})
			must(t, cluster.Admin.SetLatency(ctx, likeS3))
			payments := createTopic(ctx, t, cluster.Brokers(), "payments", 8)
			owner := ownerOf(ctx, t, cluster, payments.name)
			var producers []*attached // one of which is at the next owner
			for _, node := range cluster.Running() {
				if node != owner {
					producers = append(producers, payments.attach(ctx, node))
				}
			}
			wantProgress(ctx, t, producers...)
			strike(owner)
			t.Logf("the longest ack took %v", wantProgress(ctx, t, producers...))
			owner.Resume()
			wantProgress(ctx, t, producers...)
			for _, a := range producers {
				if a.ends.Load() > 0 {
					t.Errorf("a producer at %s was nudged", a.node.Name)
				}
			}
			payments.audit(ctx, cluster.Brokers())
		})
	}
}

func TestProducersSeeNoErrorWhilePartitionsMove(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, InMemory: true, Node: aLaneEach.Options})
	must(t, cluster.Admin.SetLatency(ctx, likeS3))
	payments := createTopic(ctx, t, cluster.Brokers(), "payments", 64)
	producers := []*attached{payments.attach(ctx, cluster.Running()[0])}
	added, err := cluster.AddNodes(ctx, 2)
	must(t, err)
	producers = append(producers, payments.attach(ctx, added[0]))
	waitForLeaders(ctx, t, cluster.Brokers(), payments.name, 3)
	t.Logf("the longest ack took %v", wantProgress(ctx, t, producers...))
	payments.audit(ctx, cluster.Brokers())
}

func TestAnyNodeDeletesRecords(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 2, InMemory: true})
	payments := createTopic(ctx, t, cluster.Brokers(), "payments", 1)
	payments.produce(ctx, cluster.Brokers(), 10)
	other := connect(t, []string{otherThan(ownerOf(ctx, t, cluster, payments.name), cluster).KafkaAddr}).SeedBrokers()[0]
	deleteBefore := func(offset int64) kmsg.DeleteRecordsResponseTopicPartition {
		request := kmsg.NewPtrDeleteRecordsRequest()
		request.Topics = []kmsg.DeleteRecordsRequestTopic{{Topic: payments.name, Partitions: []kmsg.DeleteRecordsRequestTopicPartition{{Offset: offset}}}}
		response, err := request.RequestWith(ctx, other)
		must(t, err)
		return response.Topics[0].Partitions[0]
	}
	eventually(ctx, t, func() error { return kerr.ErrorForCode(deleteBefore(4).ErrorCode) })
	if got := deleteBefore(2); got.ErrorCode != 0 || got.LowWatermark != 4 {
		t.Errorf("deleting before 4 and then before 2 gave %+v", got)
	}
	if got := deleteBefore(11); got.ErrorCode != kerr.OffsetOutOfRange.Code {
		t.Errorf("deleting past the end gave %+v", got)
	}
}

// A forwardCut stalls the connections to a node's peer port that carry appends, and no others.
type forwardCut struct {
	net.Conn
	cut               *sync.RWMutex
	greeted, forwards bool
}

func (c *forwardCut) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if !c.greeted {
		c.greeted, c.forwards = true, bytes.Contains(b[:n], []byte(forward.Service)) // TLS names it in the clear
	}
	if c.forwards {
		c.cut.RLock()
		defer c.cut.RUnlock()
	}
	return n, err
}

func TestAMemberThatCannotReachItsOwnerRefusesAppendsUntilItCan(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{InMemory: true})
	owner, err := cluster.NewNode()
	must(t, err)
	front, err := cluster.FreeAddress()
	must(t, err)
	var cut sync.RWMutex
	proxy, err := new(network.Network).Listen(ctx, network.Proxy{
		Address: front, Target: func() string { return owner.PeerAddr }, Caller: func(net.Conn) string { return "" },
		Wrap: func(caller, callee net.Conn) (net.Conn, net.Conn) {
			return &forwardCut{Conn: caller, cut: &cut}, callee
		},
	})
	must(t, err)
	defer proxy.Close()
	owner.Flags = []string{"--peer-advertise", front}
	must(t, localcluster.StartNodes(ctx, owner))
	payments := createTopic(ctx, t, cluster.Brokers(), "payments", 8)
	members, err := cluster.AddNodes(ctx, 1)
	must(t, err)
	clientOfMember(ctx, t, cluster, payments.name)
	stranded, direct := payments.attach(ctx, members[0]), payments.attach(ctx, owner)
	wantProgress(ctx, t, stranded, direct)

	cut.Lock()
	cutAt := time.Now()
	eventually(ctx, t, func() error {
		if err := stranded.failure(); !errors.Is(err, kerr.NotLeaderForPartition) && !errors.Is(err, kerr.RequestTimedOut) {
			return fmt.Errorf("the member's producer was told: %v", err)
		}
		return nil
	})
	// Those that were on their way are in doubt. Only the other code makes Java and librdkafka look for another node.
	eventually(ctx, t, func() error {
		if _, err := routeTo(t, members[0]).send(ctx, inSequence(0, []byte("next"))); !errors.Is(err, kerr.NotLeaderForPartition) {
			return fmt.Errorf("its next batch was told: %v", err)
		}
		return nil
	})
	t.Logf("the member refused after %v", time.Since(cutAt).Round(time.Millisecond))
	payments.produce(ctx, cluster.Brokers(), 100) // which must be sent elsewhere
	t.Logf("a client had got round it after %v", time.Since(cutAt).Round(time.Millisecond))
	wantProgress(ctx, t, direct)

	cut.Unlock()
	clientOfMember(ctx, t, cluster, payments.name)
	wantProgress(ctx, t, payments.attach(ctx, members[0]))
	payments.audit(ctx, cluster.Brokers())
}

// Without a refusal, a stock franz-go finds out only by failing to dial, and backs off.
func TestAMemberThatIsStoppedSendsItsProducersAwayFirst(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 3, InMemory: true})
	must(t, cluster.Admin.SetLatency(ctx, likeS3))
	payments := createTopic(ctx, t, cluster.Brokers(), "payments", 8)
	id, member := clientOfMember(ctx, t, cluster, payments.name)
	var failures connectionFailures
	client, err := kgo.NewClient(kgo.SeedBrokers(otherThan(member, cluster).KafkaAddr), withRelease, kgo.ClientID(id), kgo.WithHooks(&failures),
		kgo.DefaultProduceTopic(payments.name), kgo.RecordPartitioner(kgo.ManualPartitioner()))
	must(t, err)
	t.Cleanup(client.Close)
	stock := &producer{Client: client, topic: payments, name: id}
	inBackground(ctx, t, func(ctx context.Context) {
		stock.send(ctx)
		time.Sleep(poll / 2)
	})
	awaitAcks := func(more int) {
		wanted := len(payments.acknowledged()) + more
		eventually(ctx, t, func() error {
			if acked := len(payments.acknowledged()); acked < wanted {
				return fmt.Errorf("only %d acks", acked)
			}
			return nil
		})
	}
	awaitAcks(600) // which takes longer than franz-go leaves between two requests for Metadata
	last := payments.attach(ctx, member)
	wantProgress(ctx, t, last)
	before, stoppedAt := len(payments.acknowledged()), time.Now()
	must(t, member.Terminate())
	t.Logf("the member exited after %v", time.Since(stoppedAt).Round(time.Millisecond))
	if err := last.failure(); !errors.Is(err, kerr.NotLeaderForPartition) {
		t.Errorf("a producer at the member was told: %v", err)
	}
	awaitAcks(600)

	payments.mu.Lock()
	var longest time.Duration
	for i, event := range payments.acked[before:] {
		longest = max(longest, payments.ackedAt[before+i].Sub(event.Timestamp))
	}
	payments.mu.Unlock()
	t.Logf("the longest ack took %v, and %d requests met a closed connection", longest.Round(time.Millisecond), failures.Load())
	payments.audit(ctx, cluster.Brokers())
}

type connectionFailures struct{ atomic.Int32 }

func (f *connectionFailures) OnBrokerE2E(_ kgo.BrokerMetadata, key int16, e2e kgo.BrokerE2E) {
	if key == kmsg.Produce.Int16() && e2e.Err() != nil {
		f.Add(1)
	}
}
