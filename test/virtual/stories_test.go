//go:build synctests

package virtual_test

import (
	"context"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/store"
	"driftlog/test/virtual"
)

const orders = "orders"

func appendOrder(t *testing.T, client virtual.Client) (took time.Duration) {
	t.Helper()
	began := time.Now()
	if err := client.ProduceSync(t.Context(), &kgo.Record{Topic: orders, Value: []byte("paid")}).FirstErr(); err != nil {
		t.Fatal(err)
	}
	return time.Since(began)
}

// connect returns a client that has a connection to a node, and the way to send requests on it.
func connect(t *testing.T, c *virtual.Cluster, n *virtual.Node) (virtual.Client, *kgo.Broker) {
	t.Helper()
	client := c.Client(kgo.SeedBrokers(n.Address))
	broker := client.SeedBrokers()[0]
	// franz-go has one connection for all requests that state a timeout.
	if _, err := kmsg.NewPtrDeleteRecordsRequest().RequestWith(t.Context(), broker); err != nil {
		t.Fatal(err)
	}
	return client, broker
}

// Computing takes no time here, so this counts trips to the store.
func TestAnAppendWaitsForOnePutAndNoMore(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		const put = 100 * time.Millisecond
		c.Store.Fault(func(_ virtual.Request, fate *virtual.Fate) { fate.Latency = put })
		c.Start(3)
		c.CreateTopic(orders, 1)
		client := c.Client()
		appendOrder(t, client)
		for range 100 {
			if took := appendOrder(t, client); took < put || took >= 2*put {
				t.Fatalf("an append took %v, and a put takes %v", took, put)
			}
		}
	})
}

func TestAnAppendIsAcknowledgedOnlyOnceTheStoreIsBack(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		const outage = 20 * time.Second
		c.Start(3)
		c.CreateTopic(orders, 1)
		client := c.Client()
		appendOrder(t, client)
		time.AfterFunc(outage, c.Store.Fault(virtual.Outage))
		if took := appendOrder(t, client); took < outage {
			t.Errorf("it was acknowledged %v into an outage of %v", took, outage)
		}
		if got := len(c.ReadAll(orders)[0].Records); got != 2 {
			t.Errorf("the topic has %d events, and 2 were sent", got)
		}
	})
}

func TestACommitIsAcknowledgedOnlyOnceTheStoreTakesPuts(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		const outage = 3 * time.Second
		c.Start(1)
		c.CreateTopic(orders, 1)
		time.AfterFunc(outage, c.Store.Fault(func(r virtual.Request, fate *virtual.Fate) { fate.Lost = r.Op == store.Claim }))
		began := time.Now()
		err := c.Client().Admin().CommitAllOffsets(t.Context(), "billing", kadm.Offsets{orders: {0: {Topic: orders, At: 1, LeaderEpoch: -1}}})
		if took := time.Since(began); err != nil || took < outage {
			t.Errorf("it was answered %v into an outage of %v: %v", took, outage, err)
		}
	})
}

func TestADeletionThatWaitedAtAFrozenNodeRemovesNoLaterEvent(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		nodes := c.Start(3, shapes["one-lane"])
		c.CreateTopic(orders, 1)
		member := nodes[0]
		if member == c.Owner(orders, 0) {
			member = nodes[1]
		}
		producer := c.Client(kgo.SeedBrokers(c.Owner(orders, 0).Address))
		_, broker := connect(t, c, member)

		thaw := member.Freeze()
		everything := kmsg.NewPtrDeleteRecordsRequest()
		everything.TimeoutMillis = 60_000
		everything.Topics = []kmsg.DeleteRecordsRequestTopic{{Topic: orders, Partitions: []kmsg.DeleteRecordsRequestTopicPartition{{Offset: -1}}}}
		go everything.RequestWith(t.Context(), broker)
		time.Sleep(5 * time.Second)
		appendOrder(t, producer)
		thaw()

		time.Sleep(10 * time.Second)
		starts, err := producer.Admin().ListStartOffsets(t.Context(), orders)
		if start := starts[orders][0]; err != nil || start.Err != nil || start.Offset != 0 {
			t.Errorf("the partition's start is %+v: %v", start, err)
		}
	})
}

func TestATopicOutlivesADeletionWhoseClientHungUpDuringAnOutage(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		only := c.Start(1)[0]
		c.CreateTopic(orders, 1)
		client, broker := connect(t, c, only)

		heal := only.CutFromStore()
		deletion := kmsg.NewPtrDeleteTopicsRequest()
		deletion.TimeoutMillis, deletion.Topics = 60_000, []kmsg.DeleteTopicsRequestTopic{{Topic: new(orders)}}
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		if response, err := deletion.RequestWith(ctx, broker); err == nil {
			t.Fatalf("it was answered without the store: %+v", response)
		}
		client.Kill()
		virtual.For(100*time.Millisecond, heal)

		time.Sleep(time.Minute)
		if topics, err := c.Client().Admin().ListTopics(t.Context()); err != nil || !topics.Has(orders) {
			t.Errorf("the topics are %v: %v", topics.Names(), err)
		}
	})
}

func TestAKilledOwnersLaneIsTakenOverOnce(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(3, shapes["one-lane"])
		load := c.StartLoad()
		takeovers := func() (sum float64) {
			for _, n := range c.Nodes() {
				sum += n.Metric("driftlog_takeovers_total")
			}
			return sum
		}
		c.Owner(virtual.Topic, 0).Kill()
		before := takeovers()
		time.Sleep(20 * time.Second)
		if got := takeovers() - before; got != 1 {
			t.Errorf("there were %v takeovers", got)
		}
		load.Check()
	})
}

// franz-go sends both on one connection, and reads the partition no further until it has the second answer.
func TestACommitThatCannotBeStoredMakesWayForAConsumersCheckOfItsPosition(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		only := c.Start(1)[0]
		c.CreateTopic(orders, 1)
		client, broker := connect(t, c, only)
		appendOrder(t, client)
		commit := kmsg.NewPtrOffsetCommitRequest()
		commit.Group = "billing"
		topics, err := client.Admin().ListTopics(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		commit.Topics = []kmsg.OffsetCommitRequestTopic{{Topic: orders, TopicID: topics[orders].ID, Partitions: []kmsg.OffsetCommitRequestTopicPartition{{}}}}
		check := kmsg.NewPtrOffsetForLeaderEpochRequest()
		check.Topics = []kmsg.OffsetForLeaderEpochRequestTopic{{Topic: orders, Partitions: []kmsg.OffsetForLeaderEpochRequestTopicPartition{{CurrentLeaderEpoch: -1}}}}
		ask := func() (commitCode int16, checked time.Duration) {
			commit.Topics[0].Partitions[0].Offset++ // the same offset again would need no write
			committed := make(chan int16, 1)
			go func() {
				response, err := commit.RequestWith(t.Context(), broker)
				if err != nil {
					t.Error(err)
					close(committed)
					return
				}
				committed <- response.Topics[0].Partitions[0].ErrorCode
			}()
			time.Sleep(20 * time.Millisecond)
			began := time.Now()
			if response, err := check.RequestWith(t.Context(), broker); err != nil || response.Topics[0].Partitions[0].ErrorCode != 0 {
				t.Fatalf("the check got %+v: %v", response, err)
			}
			return <-committed, time.Since(began)
		}

		if code, _ := ask(); code != 0 {
			t.Errorf("a commit that was on time got %v", kerr.ErrorForCode(code))
		}
		c.Store.Fault(func(r virtual.Request, fate *virtual.Fate) { fate.Lost = r.Op == store.Claim })
		if code, checked := ask(); code != kerr.CoordinatorNotAvailable.Code || checked >= 2*time.Second {
			t.Errorf("the commit got %v, and the check took %v", kerr.ErrorForCode(code), checked)
		}
	})
}
