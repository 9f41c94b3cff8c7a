//go:build synctests

package virtual_test

import (
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/test/virtual"
)

// retentionActsWithin is what docs/retention.md promises, and a few seconds.
const retentionActsWithin = 65 * time.Second

// configure sets a topic's settings, which are given as name, value, name, value.
func configure(t *testing.T, c *virtual.Cluster, topic string, settings ...string) {
	t.Helper()
	var changes []kadm.AlterConfig
	for i := 0; i < len(settings); i += 2 {
		changes = append(changes, kadm.AlterConfig{Name: settings[i], Value: &settings[i+1]})
	}
	if answers, err := c.Client().Admin().AlterTopicConfigs(t.Context(), changes, topic); err != nil || answers[0].Err != nil {
		t.Fatal(answers, err)
	}
}

// placingProducer sends each record to the partition that it names, as large as it is.
func placingProducer(c *virtual.Cluster) virtual.Client {
	return c.Client(kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerBatchCompression(kgo.NoCompression()))
}

// appendToEach appends one event to each of a topic's first partitions.
func appendToEach(t *testing.T, producer virtual.Client, topic string, partitions int32, key string, value []byte) {
	t.Helper()
	var records []*kgo.Record
	for p := range partitions {
		records = append(records, &kgo.Record{Topic: topic, Partition: p, Key: []byte(key), Value: value})
	}
	if err := producer.ProduceSync(t.Context(), records...).FirstErr(); err != nil {
		t.Fatal(err)
	}
}

func packedBytes(t *testing.T, c *virtual.Cluster) (bytes int64) {
	t.Helper()
	packs, err := c.Store.Objects.List(t.Context(), "packs/", "", math.MaxInt)
	if err != nil {
		t.Fatal(err)
	}
	for _, pack := range packs {
		bytes += pack.Size
	}
	return bytes
}

// stillHasItsFirstEvent waits for retention to act. The topic's last event is too young to expire.
func stillHasItsFirstEvent(t *testing.T, c *virtual.Cluster) bool {
	t.Helper()
	time.Sleep(retentionActsWithin)
	records := c.ReadAll(orders)[0].Records
	if len(records) == 0 {
		t.Fatal("the last event has expired early")
	}
	return records[0].Offset == 0
}

func TestALoweredRetentionAppliesToEventsWhosePacksWereMerged(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(1)
		c.CreateTopic(orders, 1)
		producer, began := placingProducer(c), time.Now()
		for ; time.Since(began) < 220*time.Second; time.Sleep(time.Second) {
			appendToEach(t, producer, orders, 1, "", nil)
		}
		configure(t, c, orders, "retention.ms", "150000")
		if stillHasItsFirstEvent(t, c) {
			t.Errorf("with 150 s of retention, an event is served after %v", time.Since(began))
		}
	})
}

func TestEventsFromJustBeforeAStopExpireOnTime(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		only := c.Start(1)[0]
		c.CreateTopic(orders, 1)
		configure(t, c, orders, "retention.ms", "100000")
		appendOrder(t, c.Client())
		began := time.Now()
		only.Stop()
		time.Sleep(100 * time.Second)
		only.Restart().AwaitReady()
		appendOrder(t, c.Client())
		if stillHasItsFirstEvent(t, c) {
			t.Errorf("with 100 s of retention, an event is served after %v", time.Since(began))
		}
	})
}

func TestEventsThatCouldNotBePackedForAWhileExpireOnTime(t *testing.T) {
	for name, fault := range map[string]func(*virtual.Node) func(){"an outage": (*virtual.Node).CutFromStore, "a pause": (*virtual.Node).Freeze} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				only := c.Start(1)[0]
				c.CreateTopic(orders, 1)
				configure(t, c, orders, "retention.ms", "150000")
				appendOrder(t, c.Client())
				began := time.Now()
				virtual.For(150*time.Second, fault(only))
				only.AwaitReady()
				appendOrder(t, c.Client())
				if stillHasItsFirstEvent(t, c) {
					t.Errorf("with 150 s of retention, an event is served after %v", time.Since(began))
				}
			})
		})
	}
}

func TestANewRetentionAppliesToAnOldEventThatWasCleanedWithANewOne(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(1)
		c.CreateTopic(orders, 1)
		configure(t, c, orders, "cleanup.policy", "compact", "max.compaction.lag.ms", "1000")
		producer, began := placingProducer(c), time.Now()
		appendToEach(t, producer, orders, 1, "old", []byte("paid"))
		time.Sleep(85 * time.Second)
		appendToEach(t, producer, orders, 1, "new", []byte("paid"))
		time.Sleep(8 * time.Second)
		configure(t, c, orders, "cleanup.policy", "compact,delete", "retention.ms", "90000")
		if stillHasItsFirstEvent(t, c) {
			t.Errorf("with 90 s of retention, an event is served after %v", time.Since(began))
		}
	})
}

// The topic has had a new key each second for about as long as its retention, as the changelog of a windowed store has.
func TestPassesAreQuickOnATopicThatIsCompactedAndExpiresToo(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		const partitions, allowed = 16, 80 * time.Second
		c.Start(1)
		c.CreateTopic(orders, partitions)
		configure(t, c, orders, "cleanup.policy", "compact,delete", "retention.ms", "180000", "max.compaction.lag.ms", "2000")
		producer := placingProducer(c)
		addKeysFor := func(d time.Duration) (added int64) {
			for began := time.Now(); time.Since(began) < d; time.Sleep(time.Second) {
				appendToEach(t, producer, orders, partitions, fmt.Sprint(time.Now().UnixNano()), []byte("paid"))
				added++
			}
			return added
		}
		replacedAt := addKeysFor(150 * time.Second)
		appendToEach(t, producer, orders, partitions, "card", []byte("secret"))
		appendToEach(t, producer, orders, partitions, "card", []byte("erased"))
		addKeysFor(allowed)
		uncleaned := 0
		for p := range int32(partitions) { // not from the start, which is expiring
			reader := c.Client(kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{orders: {p: kgo.NewOffset().At(replacedAt)}}))
			if records := reader.PollFetches(t.Context()).Records(); len(records) == 0 || string(records[0].Key) != "card" {
				t.Errorf("partition %d has lost the key", p)
			} else if string(records[0].Value) == "secret" {
				uncleaned++
			}
		}
		if uncleaned > 0 {
			t.Errorf("%d partitions serve a value that was replaced over %v ago", uncleaned, allowed)
		}
	})
}

func TestSpaceComesBackWhenEachPartitionKeepsOneEvent(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		const partitions, events, eventBytes = 8, 50, 40_000
		only := c.Start(1)[0]
		c.CreateTopic(orders, partitions)
		configure(t, c, orders, "retention.ms", "-1")
		producer, starts := placingProducer(c), kadm.Offsets{}
		for i := range int32(partitions * events) {
			producer.Produce(t.Context(), &kgo.Record{Topic: orders, Partition: i % partitions, Value: make([]byte, eventBytes)}, nil)
			starts.AddOffset(orders, i%partitions, events-1, -1)
		}
		c.Await("the events are packed", func() bool { return packedBytes(t, c) >= partitions*events*eventBytes })
		before := packedBytes(t, c)
		if answers, err := producer.Admin().DeleteRecords(t.Context(), starts); errors.Join(err, answers.Error()) != nil {
			t.Fatal(err, answers.Error())
		}
		only.Kill() // a new owner sweeps at once
		only.Restart().AwaitReady()
		time.Sleep(90 * time.Second)
		if after := packedBytes(t, c); after >= before/2 {
			t.Errorf("packs of %d bytes still have %d, for %d of events", before, after, partitions*eventBytes)
		}
		for _, p := range c.ReadAll(orders) {
			if len(p.Records) != 1 {
				t.Errorf("a partition has %d events", len(p.Records))
			}
		}
	})
}

func TestSpaceComesBackWhenMostOfABaseHasExpired(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		const events, eventBytes = 50, 40_000
		c.Start(1)
		c.CreateTopic(orders, 1)
		configure(t, c, orders, "cleanup.policy", "compact,delete", "retention.ms", "200000", "max.compaction.lag.ms", "1000")
		producer := placingProducer(c)
		for i := range events {
			appendToEach(t, producer, orders, 1, fmt.Sprint(i), make([]byte, eventBytes))
		}
		time.Sleep(150 * time.Second)
		appendToEach(t, producer, orders, 1, "new", []byte("paid"))
		time.Sleep(50*time.Second + retentionActsWithin)
		if left, records := packedBytes(t, c), c.ReadAll(orders)[0].Records; left > events*eventBytes/4 || len(records) != 1 {
			t.Errorf("packs have %d bytes for %d events", left, len(records))
		}
	})
}
