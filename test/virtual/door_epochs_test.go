//go:build synctests

package virtual_test

import (
	"context"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/internal/batch"
	"driftlog/test/virtual"
)

// epochAtDoor asks as a new client.
func epochAtDoor(t *testing.T, c *virtual.Cluster) int32 {
	topics, err := c.DoorClient().Admin().ListTopics(t.Context(), orders)
	if err != nil {
		t.Fatal(err)
	}
	return topics[orders].Partitions[0].LeaderEpoch
}

func appendToOrders(t *testing.T, c *virtual.Cluster, events int) {
	client := c.Client()
	for range events {
		if err := client.ProduceSync(t.Context(), &kgo.Record{Topic: orders}).FirstErr(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestADoorGivesOneLeaderEpochForATopicsLife(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(2, virtual.WithDoorPort)
		c.CreateTopic(orders, 1)
		appendToOrders(t, c, 2)
		old := epochAtDoor(t, c)
		c.Owner(orders, 0).Kill()
		if c.Owner(orders, 0); epochAtDoor(t, c) != old {
			t.Error("a takeover has changed it")
		}
		appendToOrders(t, c, 1)

		admin := c.Client().Admin()
		if _, err := admin.DeleteTopic(t.Context(), orders); err != nil {
			t.Fatal(err)
		}
		c.CreateTopic(orders, 1)
		appendToOrders(t, c, 5)
		current := epochAtDoor(t, c)
		ends, err := c.DoorClient().Admin().ListEndOffsets(t.Context(), orders)
		if logs := ends[orders][0].LeaderEpoch; err != nil || current <= old || logs <= 0 || current <= logs {
			t.Fatalf("it was %d and is %d, and the log's own is %d: %v", old, current, logs, err)
		}

		client := c.DoorClient()
		for stated, want := range map[int32]int16{-1: 0, current: 0, old: kerr.FencedLeaderEpoch.Code, current + 1: kerr.UnknownLeaderEpoch.Code} {
			fetch := kmsg.NewPtrFetchRequest()
			topics, _ := admin.ListTopics(t.Context(), orders)
			fetch.Topics = []kmsg.FetchRequestTopic{{Topic: orders, TopicID: topics[orders].ID, Partitions: []kmsg.FetchRequestTopicPartition{
				{CurrentLeaderEpoch: stated, FetchOffset: 3, PartitionMaxBytes: 1 << 20},
			}}}
			if resp, err := fetch.RequestWith(t.Context(), client.SeedBrokers()[0]); err != nil || resp.Topics[0].Partitions[0].ErrorCode != want {
				t.Errorf("a fetch in epoch %d of %d gets %+v, %v", stated, current, resp, err)
			}
		}
		for position, want := range map[int32]int64{0: 0, ends[orders][0].LeaderEpoch: 5, current: 5} {
			req := kmsg.NewPtrOffsetForLeaderEpochRequest()
			req.Topics = []kmsg.OffsetForLeaderEpochRequestTopic{{Topic: orders, Partitions: []kmsg.OffsetForLeaderEpochRequestTopicPartition{
				{CurrentLeaderEpoch: current, LeaderEpoch: position},
			}}}
			if resp, err := req.RequestWith(t.Context(), client); err != nil || resp.Topics[0].Partitions[0].EndOffset != want || resp.Topics[0].Partitions[0].LeaderEpoch != position {
				t.Errorf("epoch %d ends at %+v, %v", position, resp, err)
			}
		}
	})
}

// A commit has the epoch of its last event. One that the other way did not know would pass for a cut log, and events would come twice.
func TestAGroupGoesOnFromItsCommitWhetherItComesThroughADoorOrNot(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(3, virtual.WithDoorPort)
		c.CreateTopic(orders, 1)
		for round, connect := range []func(...kgo.Opt) virtual.Client{c.Client, c.DoorClient, c.Client, c.DoorClient} {
			c.Owner(orders, 0).Stop()
			c.Start(1, virtual.WithDoorPort)
			appendToOrders(t, c, 1)
			member := connect(kgo.ConsumerGroup("ledger"), kgo.ConsumeTopics(orders), kgo.DisableAutoCommit())
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			fetched := member.PollFetches(ctx)
			cancel()
			if got := fetched.Records(); fetched.Err() != nil || len(got) != 1 || got[0].Offset != int64(round) {
				t.Fatalf("member %d gets %d events, and %v", round, len(got), fetched.Err())
			}
			if err := member.CommitUncommittedOffsets(t.Context()); err != nil {
				t.Fatal(err)
			}
			member.Close()
		}
	})
}

// A position with no epoch is not checked, so its consumer would go on at that offset in a topic that is made again.
func TestAMarkerThatIsMadeUpHasTheLeaderEpochOfTheOneThatItStandsFor(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(1, virtual.WithDoorPort)
		c.CreateTopic("payments", 1)
		old := kgo.MaxVersions(kversion.V2_7_0())
		p := &scriptedPayer{Client: c.Client(kgo.MaxVersions(kversion.V3_6_0())), t: t, cluster: c}
		p.init()
		p.add(0)
		p.write(0, 0, nil)
		p.end(kgo.TryCommit, nil)
		plain := &scriptedReader{c.DoorClient(old), t, c, 1 << 20, false}
		librdkafka := &scriptedReader{c.DoorClient(old, kgo.SoftwareNameAndVersion("librdkafka", "2.16.1")), t, c, 1 << 20, false}
		epochOfMarker := func(r *scriptedReader) int32 {
			var marker batch.Batch
			c.Await("the marker", func() bool { marker = batch.First(r.ask(1).RecordBatches); return marker != nil })
			return marker.LeaderEpoch()
		}
		stored := epochOfMarker(plain)
		if held := epochOfMarker(librdkafka); held != stored {
			t.Errorf("the marker that was held has the epoch %d, and the stored one %d", held, stored)
		}
		plain.deleteBefore(2)
		if crossing := epochOfMarker(plain); crossing != stored {
			t.Errorf("the marker that crosses a gap has the epoch %d, and the stored one had %d", crossing, stored)
		}
	})
}
