//go:build synctests

package virtual_test

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/internal/batch"
	"driftlog/internal/catalog"
	"driftlog/test/virtual"
)

// mergeEveryTopic makes lz4 the cluster's default. franz-go cannot read zstd in virtual time: a finalizer closes its decoder's channel.
func mergeEveryTopic(t *testing.T, c *virtual.Cluster) {
	t.Helper()
	if done, err := c.Client().Admin().AlterBrokerConfigs(t.Context(), []kadm.AlterConfig{{Name: catalog.CompressionType, Value: new("lz4")}}); err != nil || done[0].Err != nil {
		t.Fatal(err, done)
	}
}

// produceTogether has producers with several codecs send one event a batch, all at once. Their timestamps fall, and it returns them by offset.
func produceTogether(t *testing.T, c *virtual.Cluster, topic string) []*kgo.Record {
	const producers, eventsEach = 6, 20
	codecs := []kgo.CompressionCodec{kgo.NoCompression(), kgo.SnappyCompression(), kgo.Lz4Compression()}
	events, began := make([]*kgo.Record, producers*eventsEach), time.Now()
	var producing sync.WaitGroup
	for i := range producers {
		client := c.Client(kgo.ProducerBatchMaxBytes(1024), kgo.ProducerBatchCompression(codecs[i%len(codecs)]))
		own := events[i*eventsEach:][:eventsEach]
		for j := range own {
			key := fmt.Appendf(nil, "%02d-%02d ", i, j)
			own[j] = &kgo.Record{Topic: topic, Key: key, Value: bytes.Repeat(key, 100), Timestamp: began.Add(time.Duration(j*10-i) * time.Millisecond)}
		}
		producing.Go(func() {
			if err := client.ProduceSync(t.Context(), own...).FirstErr(); err != nil {
				t.Error(err)
			}
		})
	}
	producing.Wait()
	slices.SortFunc(events, func(a, b *kgo.Record) int { return int(a.Offset - b.Offset) })
	return events
}

// wantRead reads a topic from its start, and returns what it got.
func wantRead(t *testing.T, c *virtual.Cluster, sent []*kgo.Record) (read []*kgo.Record) {
	t.Helper()
	for reader := c.Client(kgo.ConsumeTopics(sent[0].Topic)); len(read) < len(sent); {
		read = append(read, reader.PollFetches(t.Context()).Records()...)
	}
	if !slices.EqualFunc(read, sent, func(a, b *kgo.Record) bool {
		return a.Offset == b.Offset && a.Timestamp.UnixMilli() == b.Timestamp.UnixMilli() && bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value)
	}) {
		t.Fatalf("from offset %d, other events are read than were sent", sent[0].Offset)
	}
	return read
}

func isMerged(r *kgo.Record) bool { return r.ProducerID < 0 }

func TestMergedEventsAreReadFoundTrimmedAndCleanedLikeAnyOthers(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(3, shapes["one-lane"])
		mergeEveryTopic(t, c)
		c.CreateTopic(orders, 1)
		kept := produceTogether(t, c, orders)
		for _, meanwhile := range []func(){func() {}, func() { time.Sleep(2 * time.Minute); c.KillAll(); c.Start(1) }} {
			meanwhile()
			read, admin := wantRead(t, c, kept), c.Client().Admin()
			for _, event := range kept {
				want := kept[slices.IndexFunc(kept, func(r *kgo.Record) bool { return !r.Timestamp.Before(event.Timestamp) })]
				if found, err := admin.ListOffsetsAfterMilli(t.Context(), event.Timestamp.UnixMilli(), orders); err != nil || found[orders][0].Offset != want.Offset {
					t.Fatalf("the time of offset %d leads to %+v, and not to %d: %v", event.Offset, found, want.Offset, err)
				}
			}
			first := slices.IndexFunc(read, isMerged)
			if first < 0 || read[first].Attrs.CompressionType() != uint8(batch.LZ4) {
				t.Fatal("no batch is merged and compressed")
			}
			kept = kept[first+1:]
			if _, err := admin.DeleteRecords(t.Context(), kadm.Offsets{orders: {0: {Topic: orders, At: kept[0].Offset}}}); err != nil {
				t.Fatal(err)
			}
			wantRead(t, c, kept)
			c.Verify()
		}
		configure(t, c, orders, "cleanup.policy", "compact", "max.compaction.lag.ms", "1000")
		again := produceTogether(t, c, orders) // with the same keys
		time.Sleep(5 * time.Minute)
		wantRead(t, c, again)
		c.Verify()
	})
}

func TestATopicsOwnCompressionTypeOutranksTheClustersAndEachIsShown(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(1)
		c.CreateTopic(orders, 1)
		c.CreateTopic("own", 1)
		configure(t, c, "own", catalog.CompressionType, "producer")
		mergeEveryTopic(t, c)
		for topic, want := range map[string]kadm.Config{
			orders: {Value: new("lz4"), Source: kmsg.ConfigSourceDynamicDefaultBrokerConfig}, "own": {Value: new("producer"), Source: kmsg.ConfigSourceDynamicTopicConfig},
		} {
			if merged := slices.ContainsFunc(wantRead(t, c, produceTogether(t, c, topic)), isMerged); merged != (topic == orders) {
				t.Errorf("%s has merged batches: %t", topic, merged)
			}
			described, err := c.Client().Admin().DescribeTopicConfigs(t.Context(), topic)
			if err != nil || !slices.ContainsFunc(described[0].Configs, func(got kadm.Config) bool {
				return got.Key == catalog.CompressionType && got.MaybeValue() == *want.Value && got.Source == want.Source
			}) {
				t.Errorf("%s is described as %+v, %v", topic, described, err)
			}
		}
		if _, err := c.Client().Admin().AlterBrokerConfigs(t.Context(), []kadm.AlterConfig{{Name: catalog.CompressionType, Value: new("zstd")}}); err != nil {
			t.Fatal(err)
		}
		old := &kmsg.FetchRequest{MaxBytes: 1 << 20, Topics: []kmsg.FetchRequestTopic{{Topic: orders, Partitions: []kmsg.FetchRequestTopicPartition{{CurrentLeaderEpoch: -1}}}}}
		reply, err := old.RequestWith(t.Context(), c.Client(kgo.MaxVersions(kversion.V2_0_0())).SeedBrokers()[0])
		if err != nil || reply.Topics[0].Partitions[0].ErrorCode != kerr.UnsupportedCompressionType.Code {
			t.Errorf("a consumer from before zstd gets %+v, %v", reply, err)
		}
	})
}
