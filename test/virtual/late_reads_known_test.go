//go:build synctests

package virtual_test

import (
	"encoding/binary"
	"io"
	"net"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/store"
	"driftlog/test/known"
	"driftlog/test/virtual"
)

// librdkafka sends both on one connection. The lookup comes before anybody has noticed the failure, and the takeover is slow.
func TestAFetchIsNotHeldBehindALookupOfACoordinatorThatHasJustFrozen(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		nodes := c.Start(3, shapes["one-lane"])
		c.CreateTopic(orders, 3)
		time.Sleep(5 * time.Second)
		appendToEach(t, placingProducer(c), orders, 1, "", []byte("paid"))
		owner := c.Owner(orders, 0)
		conn, err := c.ClientHost().Dial(t.Context(), "tcp", nodes[(slices.Index(nodes, owner)+1)%len(nodes)].Address)
		if err != nil {
			t.Fatal(err)
		}
		partition := kmsg.NewFetchRequestTopicPartition()
		partition.PartitionMaxBytes = 1 << 20
		fetch := &kmsg.FetchRequest{Version: 11, ReplicaID: -1, MaxBytes: 1 << 20, SessionEpoch: -1, Topics: []kmsg.FetchRequestTopic{
			{Topic: orders, Partitions: []kmsg.FetchRequestTopicPartition{partition}},
		}}
		c.Await("the member has the event at hand", func() bool {
			return len(pipeline(t, conn, fetch).(*kmsg.FetchResponse).Topics[0].Partitions[0].RecordBatches) > 0
		})

		c.Store.Fault(func(r virtual.Request, fate *virtual.Fate) { fate.Lost = r.Op != store.Get && r.Op != store.List })
		owner.Freeze()
		asked := time.Now()
		reply := pipeline(t, conn, &kmsg.FindCoordinatorRequest{Version: 2, CoordinatorKey: "readers"}, fetch).(*kmsg.FetchResponse)
		if got := reply.Topics[0].Partitions[0]; len(got.RecordBatches) == 0 {
			t.Fatalf("the fetch got no event, and code %d", got.ErrorCode)
		} else if took := time.Since(asked); took > 4*time.Second {
			t.Errorf("the fetch took %v, which is longer than any request may wait", took)
		} else if took > 2*time.Second {
			known.Shows(t, "held-for-an-owner", "a fetch of an event that the node had took %v", took)
		}
	})
}

// pipeline sends requests without waiting, and returns the reply to the last. None may be of a flexible version.
func pipeline(t *testing.T, conn net.Conn, requests ...kmsg.Request) kmsg.Response {
	t.Helper()
	for i, request := range requests {
		if _, err := conn.Write(kmsg.NewRequestFormatter().AppendRequest(nil, request, int32(i))); err != nil {
			t.Fatal(err)
		}
	}
	var frame []byte
	for range requests {
		var size uint32
		if err := binary.Read(conn, binary.BigEndian, &size); err != nil {
			t.Fatal(err)
		}
		frame = make([]byte, size)
		if _, err := io.ReadFull(conn, frame); err != nil {
			t.Fatal(err)
		}
	}
	reply := requests[len(requests)-1].ResponseKind()
	if err := reply.ReadFrom(frame[4:]); err != nil {
		t.Fatal(err)
	}
	return reply
}

// From release 2.10 librdkafka fails whatever it has under way at a broker that a reply leaves out. This shows the reply, and runs no librdkafka.
func TestALibrdkafkaConsumerKeepsABrokerThroughAShortCutFromClients(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		victim, other := busyCluster(t, c, shapes["three-lanes"])
		broker := c.Client(kgo.SeedBrokers(other.Address), asLibrdkafka).SeedBrokers()[0]
		listed := func() bool {
			reply, err := (&kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: new(orders)}}}).RequestWith(t.Context(), broker)
			if err != nil {
				t.Fatal(err)
			}
			return slices.ContainsFunc(reply.Brokers, func(b kmsg.MetadataResponseBroker) bool {
				return net.JoinHostPort(b.Host, strconv.Itoa(int(b.Port))) == victim.Address
			})
		}
		if !listed() {
			t.Fatal("it is not listed in the first place")
		}
		heal := victim.CutFromClients()
		time.Sleep(2400 * time.Millisecond)
		if !listed() {
			known.Shows(t, "dropped-in-a-short-cut", "Metadata leaves the node out")
		}
		virtual.For(100*time.Millisecond, heal)
		c.Await("it is listed again", listed)
	})
}
