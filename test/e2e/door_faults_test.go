package e2e

import (
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	doorprotocol "driftlog/internal/door/protocol"
	"driftlog/internal/pause"
	"driftlog/internal/tools/localcluster"
	"driftlog/internal/tools/localstore"
	"driftlog/test/chaos/network"
)

// No node has paused, so none has a reason to doubt these requests.
func TestADoorThatWakesPassesOnNoRequestFromBefore(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, Door: true, InMemory: true})
	door, direct := cluster.Doors()[0], admin(t, cluster.Brokers())
	payments := createTopic(ctx, t, cluster.Brokers(), "payments", 1)
	payments.produce(ctx, cluster.Brokers(), 5)
	dial := func() tool {
		conn, err := net.Dial("tcp", door.KafkaAddr)
		must(t, err)
		t.Cleanup(func() { conn.Close() })
		return tool{conn, t}
	}
	requests := []kmsg.Request{
		appendPayment, deleteAllPayments,
		&kmsg.OffsetCommitRequest{Version: 5, Group: "ledger", Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{
			{Topic: "payments", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: 1}}},
		}},
	}
	var open []tool
	for range requests {
		open = append(open, dial().served())
	}

	door.Pause()
	t.Cleanup(door.Resume)
	time.Sleep(pause.Long + pause.Long/2)
	var answers []func() kmsg.Response
	for i, req := range requests {
		answers = append(answers, send[kmsg.Response](open[i], req), send[kmsg.Response](dial(), req)) // in a socket, and in the backlog
	}
	payments.produce(ctx, cluster.Brokers(), 5)
	commitAll(ctx, t, direct, "ledger", payments, 10)
	door.Resume()
	for i, answer := range answers {
		if resp := answer(); resp != nil {
			t.Errorf("%T was answered", requests[i/2])
		}
	}

	commits, err := direct.FetchOffsets(ctx, "ledger")
	if commit, _ := commits.Lookup("payments", 0); err != nil || commit.At != 10 {
		t.Errorf("the commit is at %d: %v", commit.At, err)
	}
	starts, err := direct.ListStartOffsets(ctx, "payments")
	if start, _ := starts.Lookup("payments", 0); err != nil || start.Offset != 0 {
		t.Fatalf("the events before %d are gone: %v", start.Offset, err)
	}
	if events := payments.audit(ctx, cluster.Seeds()); events != 10 {
		t.Errorf("there are %d events", events)
	}
}

// To the two it is an outage in which the others have frozen. No node ever moves a producer without idempotence, or a member.
func TestADoorsClientsLeaveTwoNodesThatAreCutFromTheStoreAndTheOthers(t *testing.T) {
	ctx, links := begin(t), new(network.Network)
	cluster := startBehindPeerProxies(ctx, t, links, 4)
	door, err := cluster.NewDoor(0)
	must(t, err)
	must(t, door.Restart(ctx))
	f := startFlow(ctx, t, cluster.Seeds(), kgo.DisableIdempotentWrite())
	for _, lost := range cluster.Nodes()[:2] {
		for _, other := range cluster.Nodes()[2:] {
			links.Cut(network.Blackhole, network.Path{From: lost.Name, To: other.Name}, network.Path{From: other.Name, To: lost.Name})
		}
	}
	for _, lost := range cluster.Nodes()[:2] {
		must(t, cluster.Admin.SetFaults(ctx, lost.Name, localstore.Faults{Outage: localstore.Hang}))
	}
	f.goesOn()
	f.stop()
	f.wantNoRebalance()
	for _, lost := range cluster.Nodes()[:2] {
		lost.Kill()
	}
}

// lostAppends counts the requests that were written to a connection, and got no answer there.
type lostAppends struct{ atomic.Int32 }

func (l *lostAppends) OnBrokerE2E(_ kgo.BrokerMetadata, key int16, e kgo.BrokerE2E) {
	if key == kmsg.Produce.Int16() && e.BytesWritten > 0 && e.Err() != nil {
		l.Add(1)
	}
}

// Each lost request would cost it a back-off. Clients that a door wants at another node are sent away in the same way.
func TestAQuietProducerLosesNoRequestWhenItsNodeStopsBehindADoor(t *testing.T) {
	ctx, lost := begin(t), new(lostAppends)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, Door: true, InMemory: true})
	createTopic(ctx, t, cluster.Brokers(), "payments", 1)
	producer, err := kgo.NewClient(kgo.SeedBrokers(cluster.Seeds()...), kgo.DefaultProduceTopic("payments"), kgo.WithHooks(lost))
	must(t, err)
	defer producer.Close()
	must(t, producer.ProduceSync(ctx, kgo.StringRecord("before")).FirstErr())
	node := cluster.Nodes()[0]
	must(t, node.Terminate())
	must(t, node.Restart(ctx))
	must(t, producer.ProduceSync(ctx, kgo.StringRecord("after")).FirstErr())
	if lost.Load() > 0 {
		t.Errorf("%d of its requests went to a connection that had ended", lost.Load())
	}
}

func TestADoorDoesNotTakeANodeThatHasStoppedForDead(t *testing.T) {
	ctx := begin(t)
	node := startCluster(ctx, t, localcluster.Config{Nodes: 1, Door: true, InMemory: true}).Nodes()[0]
	watch, err := net.Dial("tcp", node.DoorAddr)
	must(t, err)
	defer watch.Close()
	_, err = io.WriteString(watch, doorprotocol.WatchPrefix)
	must(t, errors.Join(err, doorprotocol.Write(watch, doorprotocol.Ping{Number: 1})))
	_, err = watch.Read(make([]byte, 1))
	must(t, errors.Join(err, node.Terminate()))
	if _, err := io.ReadAll(watch); err != nil {
		t.Errorf("its watch ended with %v", err)
	}
}
