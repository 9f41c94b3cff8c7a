//go:build synctests

package virtual_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/internal/batch"
	"driftlog/test/known"
	"driftlog/test/virtual"
)

// A scriptedReader fetches a partition that has events at 0 and 4, aborted ones at 2 and 6, and a marker after each.
type scriptedReader struct {
	virtual.Client
	t           *testing.T
	cluster     *virtual.Cluster
	maxBytes    int32
	uncommitted bool
}

func startReader(t *testing.T, c *virtual.Cluster, greeting, fetch int16, options ...kgo.Opt) *scriptedReader {
	p := startPayer(t, c)
	for i := range int32(4) {
		p.add(0)
		p.write(0, i, nil)
		p.end(i%2 == 0, nil)
	}
	versions := kversion.V3_6_0()
	versions.SetMaxKeyVersion(kmsg.ApiVersions.Int16(), greeting)
	versions.SetMaxKeyVersion(kmsg.Fetch.Int16(), fetch)
	time.Sleep(time.Second)
	return &scriptedReader{c.Client(append(options, kgo.MaxVersions(versions))...), t, c, 1 << 20, false}
}

func startLibrdkafka(t *testing.T, c *virtual.Cluster, options ...kgo.Opt) *scriptedReader {
	return startReader(t, c, 3, 11, append(options, kgo.SoftwareNameAndVersion("librdkafka", "2.16.1"))...)
}

// ask names the partition once for each offset, and returns the first final answer to the first.
func (r *scriptedReader) ask(offsets ...int64) (reply kmsg.FetchResponseTopicPartition) {
	r.cluster.Await("a fetch", func() bool {
		req, wanted := kmsg.NewPtrFetchRequest(), kmsg.NewFetchRequestTopicPartition()
		req.IsolationLevel, req.MinBytes, req.MaxWaitMillis, req.Topics = 1, 1, 500, []kmsg.FetchRequestTopic{{Topic: "payments"}}
		if r.uncommitted {
			req.IsolationLevel = 0
		}
		for _, offset := range offsets {
			wanted.FetchOffset, wanted.PartitionMaxBytes = offset, r.maxBytes
			req.Topics[0].Partitions = append(req.Topics[0].Partitions, wanted)
		}
		resp, err := req.RequestWith(r.t.Context(), r.SeedBrokers()[0])
		if err == nil {
			reply = resp.Topics[0].Partitions[0]
		}
		return err == nil && !kerr.IsRetriable(kerr.ErrorForCode(reply.ErrorCode))
	})
	return reply
}

// fetch returns the offsets of the batches that it gets, and the stable offset.
func (r *scriptedReader) fetch(offset int64) (offsets []int64, stable int64) {
	reply := r.ask(offset)
	if reply.ErrorCode != 0 {
		r.t.Errorf("a fetch from %d got %v", offset, kerr.ErrorForCode(reply.ErrorCode))
	}
	for data := reply.RecordBatches; len(data) > 0; data = data[len(batch.First(data)):] {
		offsets = append(offsets, batch.First(data).BaseOffset())
	}
	return offsets, reply.LastStableOffset
}

// want fetches for some time, or until it has as many batches as it should.
func (r *scriptedReader) want(offset int64, within time.Duration, stable int64, batches ...int64) {
	r.t.Helper()
	var got []int64
	var told int64
	for began := time.Now(); len(got) < max(len(batches), 1) && time.Since(began) < within; {
		next, more := offset, []int64(nil)
		if len(got) > 0 {
			next = got[len(got)-1] + 1
		}
		more, told = r.fetch(next)
		got = append(got, more...)
	}
	if !slices.Equal(got, batches) || told != stable {
		r.t.Fatalf("from %d it gets %v and the stable offset %d, want %v and %d", offset, got, told, batches, stable)
	}
}

// startMember has a fetch of its own under way only at brokers from Metadata, and so on other connections than the script's.
func startMember(t *testing.T, c *virtual.Cluster, topic string) *scriptedReader {
	r := startLibrdkafka(t, c, kgo.ConsumerGroup("readers"), kgo.ConsumeTopics(topic), kgo.DisableAutoCommit())
	c.Await("its join", func() bool { _, generation := r.GroupMetadata(); return generation > 0 })
	return r
}

func (r *scriptedReader) commit(offset int64) { r.commitIn("payments", 0, offset) }

func (r *scriptedReader) commitIn(topic string, partition int32, offset int64) {
	r.cluster.Await("a commit", func() bool {
		req := kmsg.NewPtrOffsetCommitRequest()
		req.MemberID, req.Generation = r.GroupMetadata()
		req.Group, req.Topics = "readers", []kmsg.OffsetCommitRequestTopic{{Topic: topic, Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Partition: partition, Offset: offset, LeaderEpoch: -1}}}}
		resp, err := req.RequestWith(r.t.Context(), r)
		return err == nil && resp.Topics[0].Partitions[0].ErrorCode == 0
	})
}

func TestLibrdkafkaGetsTheLastMarkerOnlyOnceItHasCommittedEveryEvent(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		r := startMember(t, c, "payments")
		r.want(0, 5*time.Second, 8, 0, 4)
		r.want(5, 5*time.Second, 8)
		for commit := range int64(5) {
			r.commit(commit)
			r.want(5, 25*time.Second, 8)
		}
		r.commit(5)
		r.want(5, 5*time.Second, 8, 7)
		r.want(8, time.Second, 8)
	})
}

func TestLibrdkafkaThatGoesBackGetsNoMarkerForItsOldCommit(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		r := startMember(t, c, "payments")
		r.want(0, 5*time.Second, 8, 0, 4)
		r.commit(5)
		r.want(5, 5*time.Second, 8, 7)
		r.want(0, 5*time.Second, 8, 0, 4)
		r.want(5, 5*time.Second, 8)
		r.commit(1)
		r.want(5, 20*time.Second, 8)
		r.commit(5)
		r.want(5, 2*time.Second, 8, 7)
	})
}

func TestLibrdkafkaThatHasJustBeenInNoGroupHasItsMarkerHeld(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		r := startLibrdkafka(t, c)
		r.want(5, 5*time.Second, 8, 7)
		member, err := kgo.NewClient(append(r.Opts(), kgo.ConsumerGroup("readers"), kgo.ConsumeTopics("payments"), kgo.DisableAutoCommit())...)
		if err != nil {
			t.Fatal(err)
		}
		defer member.Close()
		c.Await("its join", func() bool { _, generation := member.GroupMetadata(); return generation > 0 })
		r.want(0, 5*time.Second, 8, 0, 4)
		r.want(5, 5*time.Second, 8)
	})
}

func TestLibrdkafkaThatIsBusyElsewhereGetsNoMarkerBehindAPlainEvent(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		r, manual := startMember(t, c, "payments"), kgo.RecordPartitioner(kgo.ManualPartitioner())
		producer, event := c.Client(kgo.TransactionalID("mixed"), manual), kgo.Record{Topic: "payments"}
		if err := errors.Join(producer.BeginTransaction(), producer.ProduceSync(t.Context(), new(event)).FirstErr(),
			c.Client(manual).ProduceSync(t.Context(), new(event)).FirstErr(), producer.EndTransaction(t.Context(), kgo.TryCommit)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		r.want(8, 5*time.Second, 11, 8, 9)
		for commit := range int64(10) {
			r.commitIn("payments", 1, commit)
			r.want(10, 5*time.Second, 11)
		}
	})
}

func TestLibrdkafkaThatIsBusyWithAnotherTopicGetsNoMarkerForFiveMinutes(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		r := startMember(t, c, "payments")
		c.CreateTopic("orders", 1)
		r.AddConsumeTopics("orders")
		time.Sleep(20 * time.Second)
		r.want(0, 5*time.Second, 8, 0, 4)
		for commit := range int64(50) {
			r.commitIn("orders", 0, commit)
			r.want(5, 5*time.Second, 8)
		}
		for commit := range int64(120) {
			r.commitIn("orders", 0, 50+commit)
			if got, _ := r.fetch(5); got != nil {
				return
			}
		}
		t.Error("it has never reached the end")
	})
}

func TestLibrdkafkaThatCommitsAsNoMemberHasItsMarkerHeld(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		r := startLibrdkafka(t, c)
		time.Sleep(5 * time.Minute) // a young cluster moves shards
		r.commit(1)
		r.want(1, 5*time.Second, 8, 4)
		r.want(5, 12*time.Second, 8)
		r.commit(5)
		r.want(5, 2*time.Second, 8, 7)
	})
}

func TestLibrdkafkaThatNeverCommitsGetsTheLastMarkerInTheEnd(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		r := startMember(t, c, "payments")
		r.want(5, 7*time.Second, 8)
		r.want(5, 5*time.Second, 8, 7)
	})
}

func TestLibrdkafkaThatNeverCommitsGetsAMarkerThoughTransactionsKeepComing(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		r, producer := startMember(t, c, "payments"), c.Client(kgo.TransactionalID("busy"), kgo.RecordPartitioner(kgo.ManualPartitioner()))
		for event := int64(8); event < 40; event += 2 {
			if err := errors.Join(producer.BeginTransaction(), producer.ProduceSync(t.Context(), &kgo.Record{Topic: "payments"}).FirstErr(),
				producer.EndTransaction(t.Context(), kgo.TryCommit)); err != nil {
				t.Fatal(err)
			}
			c.Await("the event", func() bool { got, _ := r.fetch(event - 1); return slices.Contains(got, event) })
			for range 5 {
				if got, _ := r.fetch(event + 1); got != nil {
					return
				}
			}
		}
		t.Error("it has never reached the end")
	})
}

func TestAFetchOfLibrdkafkasMayNameAPartitionSeveralTimes(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		r := startLibrdkafka(t, c)
		for _, offsets := range [][]int64{{5, 5}, {0, 7, 8}, {5, 0, 5}, {7, 1, 5, 8}, {0, 7, 8}} {
			r.ask(offsets...)
			r.want(0, 10*time.Second, 8, 0, 4, 7)
		}
	})
}

func TestAReaderInNoGroupDoesNotWaitForAMemberOnItsHost(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		known.Expect(t, "end-behind-a-commit")
		r := startMember(t, c, "payments") // whose script now stands for another consumer with the same client.id
		r.commit(1)
		for range 10 {
			if got, _ := r.fetch(5); got != nil {
				return
			}
		}
		known.Shows(t, "end-behind-a-commit", "it has no marker after ten fetches")
	})
}

func TestLibrdkafkaGetsTheLastMarkerOfATopicThatItHasNotSubscribedTo(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		r := startLibrdkafka(t, c, kgo.ConsumerGroup("readers"), kgo.ConsumeTopics("input"))
		c.CreateTopic("input", 1)
		c.Await("its join", func() bool { _, generation := r.GroupMetadata(); return generation > 0 })
		r.want(5, 5*time.Second, 8, 7)
	})
}

func TestAnotherClientWithKafkaGosVersionsGetsEveryBatch(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		startReader(t, c, 0, 10).want(0, 10*time.Second, 8, 0, 1, 2, 3, 4, 5, 6, 7)
	})
}

func TestKafkaGoIsTakenPastMoreHiddenBatchesThanAReplyHolds(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		r := startReader(t, c, 0, 10, kgo.ClientID("reader@host (github.com/segmentio/kafka-go)"))
		r.maxBytes = 1
		for range 2 {
			r.want(0, 10*time.Second, 8, 0, 4)
			r.want(5, 10*time.Second, 5)
			time.Sleep(5 * time.Minute) // so that it is packed
			faults["kill-all"](c, nil)
			time.Sleep(10 * time.Second)
		}
	})
}
