//go:build synctests

package virtual_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/internal/node"
	"driftlog/internal/store"
	"driftlog/test/virtual"
)

const refunds = "refunds"

func smallNode(c *node.Config) { c.MemoryBytes = 256 << 20 }

// startOnOldEvents leaves a small new node with events that are only in packs: one in refunds, and a large one in each partition of orders.
func startOnOldEvents(t *testing.T, c *virtual.Cluster, partitions int32) *virtual.Node {
	t.Helper()
	first := c.Start(1)[0]
	c.CreateTopic(orders, partitions)
	c.CreateTopic(refunds, 1)
	producer := placingProducer(c)
	appendToEach(t, producer, refunds, 1, "", []byte("old"))
	appendToEach(t, producer, orders, partitions, "", make([]byte, 900_000))
	producer.Close()
	time.Sleep(time.Minute)
	first.Kill()
	second := c.Start(1, smallNode)[0]
	c.Owner(orders, 0)
	return second
}

func readerOf(c *virtual.Cluster, topic string, partition int32) virtual.Client {
	return c.Client(kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{topic: {partition: kgo.NewOffset().At(0)}}))
}

// fetcherOfTheStart returns a function that asks one node for a partition's first batch, and gives the error code, or -1 for no answer.
func fetcherOfTheStart(t *testing.T, c *virtual.Cluster, n *virtual.Node, partition int32) func() int16 {
	fetch := kmsg.NewPtrFetchRequest()
	fetch.MaxWaitMillis, fetch.MinBytes = 5000, 1
	fetch.Topics = []kmsg.FetchRequestTopic{{Topic: orders, Partitions: []kmsg.FetchRequestTopicPartition{{Partition: partition, CurrentLeaderEpoch: -1, PartitionMaxBytes: 1 << 20}}}}
	broker := c.Client(kgo.SeedBrokers(n.Address), kgo.MaxVersions(kversion.V2_3_0())).SeedBrokers()[0] // which names topics
	return func() int16 {
		response, err := fetch.RequestWith(t.Context(), broker)
		if err != nil {
			return -1
		}
		return response.Topics[0].Partitions[0].ErrorCode
	}
}

// readWithin counts the events that a reader gets, until it has enough or the time is up.
func readWithin(t *testing.T, reader virtual.Client, enough int, limit time.Duration) (read int) {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	for read < enough && ctx.Err() == nil {
		read += reader.PollFetches(ctx).NumRecords()
	}
	return read
}

func TestConsumersThatEachRetryOnePartitionStopNoOtherReaderOfOldEvents(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		const partitions = 32
		only := startOnOldEvents(t, c, partitions)
		for p := range int32(partitions) {
			fetch := fetcherOfTheStart(t, c, only, p)
			go func() {
				for ; t.Context().Err() == nil; time.Sleep(time.Second) {
					fetch()
				}
			}()
		}
		time.Sleep(3 * time.Second)
		if readWithin(t, readerOf(c, refunds, 0), 1, 20*time.Second) == 0 {
			t.Errorf("another topic's one event was not read in 20 s")
		}
	})
}

func TestConsumersThatHaveCaughtUpHoldUpNoOtherReaderOfOldEvents(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		const partitions = 96
		startOnOldEvents(t, c, partitions)
		for p := range int32(partitions) {
			go readWithin(t, readerOf(c, orders, p), 2, time.Minute)
		}
		time.Sleep(2 * time.Second)
		began := time.Now()
		if readWithin(t, readerOf(c, refunds, 0), 1, time.Minute) == 0 {
			t.Error("another topic's one event was not read in a minute")
		} else if took := time.Since(began); took > 5*time.Second {
			t.Errorf("another topic's one event took %v", took)
		}
	})
}

func TestSegmentsThatWereSetAsideAreReadPromptly(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		const events = 400
		first := c.Start(1)[0]
		c.CreateTopic(orders, 1)
		producer := placingProducer(c)
		for range events {
			producer.Produce(t.Context(), &kgo.Record{Topic: orders}, nil)
			time.Sleep(25 * time.Millisecond)
		}
		if err := producer.Flush(t.Context()); err != nil {
			t.Fatal(err)
		}
		first.Kill()
		oldest, err := c.Store.Objects.List(t.Context(), "segments/", "", 1)
		if err != nil {
			t.Fatal(err)
		}
		oldEpoch := oldest[0].Key[:strings.LastIndex(oldest[0].Key, "/")]
		first.Restart().AwaitReady()
		c.Owner(orders, 0)
		virtual.For(80*time.Second, c.Store.Fault(func(r virtual.Request, fate *virtual.Fate) {
			if r.Op == store.Get && strings.HasPrefix(r.Key, oldEpoch) {
				fate.Err = virtual.ErrInternal
			}
		}))
		time.Sleep(10 * time.Second)
		began := time.Now()
		if read := readWithin(t, readerOf(c, orders, 0), events, 3*time.Minute); read != events {
			t.Errorf("%d events of %d were read", read, events)
		} else if took := time.Since(began); took > 15*time.Second {
			t.Errorf("on a store that is well again, %d events took %v", events, took)
		}
	})
}
