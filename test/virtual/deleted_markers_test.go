//go:build synctests

package virtual_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/internal/batch"
	"driftlog/internal/store"
	"driftlog/test/known"
	"driftlog/test/virtual"
)

func (r *scriptedReader) deleteBefore(offset int64) {
	r.cluster.Await("the deletion", func() bool {
		deleted, err := r.Admin().DeleteRecords(r.t.Context(), kadm.Offsets{"payments": {0: {Topic: "payments", At: offset}}})
		return err == nil && deleted.Error() == nil
	})
	time.Sleep(5 * time.Second)
}

// wantRange tries each offset before the start, at both isolation levels.
func (r *scriptedReader) wantRange(from, start int64) {
	r.t.Helper()
	for level := range 2 {
		r.uncommitted = level == 0
		for offset := range start {
			if offset >= from {
				r.want(offset, 5*time.Second, 8, start-1)
			} else if err := kerr.ErrorForCode(r.ask(offset).ErrorCode); err != kerr.OffsetOutOfRange {
				r.t.Fatalf("at level %d, a reader that has missed an event from %d on gets %v", level, offset, err)
			}
		}
	}
}

// That is the commit of a member that was closed while the marker was held, and of any client that commits by events.
func TestAReaderThatHasMissedNoEventIsNotOutOfRange(t *testing.T) {
	from := []int64{0, 1, 1, 1, 1, 5, 5, 5, 5}
	for _, starts := range [][]int64{{8}, {4, 7}, {1, 2, 3, 4, 5, 6, 7, 8}} {
		for _, idle := range []time.Duration{0, 5 * time.Minute} { // after which it is packed
			t.Run(fmt.Sprint(starts, idle), func(t *testing.T) {
				virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
					r, start := startReader(t, c, 3, 11), int64(0)
					time.Sleep(idle)
					for _, start = range starts {
						r.deleteBefore(start)
						r.wantRange(from[start], start)
					}
					time.Sleep(idle)
					faults["kill-all"](c, nil)
					time.Sleep(10 * time.Second)
					r.wantRange(from[start], start)
				})
			})
		}
	}
}

// Sarama starts from its commit only if that is not before the earliest offset, which it asks for with no isolation level.
func TestSaramaKeepsACommitFromWhichItHasMissedNoEvent(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		const commit = 5 // after the event at 4
		r := startReader(t, c, 3, 11, kgo.SoftwareNameAndVersion("sarama", "v1.46.0"))
		earliest := func(client virtual.Client) int64 {
			starts, err := client.Admin().ListStartOffsets(t.Context(), "payments")
			if err = errors.Join(err, starts.Error()); err != nil {
				t.Fatal(err)
			}
			return starts["payments"][0].Offset
		}
		r.deleteBefore(6)
		if told, others := earliest(r.Client), earliest(c.Client()); told != commit || others != 6 {
			t.Errorf("once a marker is deleted, it is told that the partition starts at %d, and others at %d", told, others)
		}
		r.deleteBefore(8)
		if told := earliest(r.Client); told != commit {
			t.Errorf("once an aborted event is deleted too, it is told of %d", told)
		}
		for _, r.uncommitted = range []bool{false, true} {
			r.want(commit, 5*time.Second, 8, 7)
		}
	})
}

func TestAConsumerSkipsNothingOnceAllThatItHasReadHasExpired(t *testing.T) {
	for _, software := range []string{"kgo", "librdkafka"} {
		t.Run(software, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				admin, producer := startReader(t, c, 3, 11).Admin(), c.Client(kgo.TransactionalID("later"), kgo.RecordPartitioner(kgo.ManualPartitioner()))
				if _, err := admin.AlterTopicConfigs(t.Context(), []kadm.AlterConfig{{Name: "retention.ms", Value: new("600000")}}, "payments"); err != nil {
					t.Fatal(err)
				}
				time.Sleep(8 * time.Minute)
				for range 3 {
					if err := errors.Join(producer.BeginTransaction(), producer.ProduceSync(t.Context(), &kgo.Record{Topic: "payments"}).FirstErr(),
						producer.EndTransaction(t.Context(), kgo.TryCommit)); err != nil {
						t.Fatal(err)
					}
				}
				time.Sleep(5 * time.Minute)
				if starts, err := admin.ListStartOffsets(t.Context(), "payments"); err != nil || starts["payments"][0].Offset != 8 {
					t.Fatalf("the partition starts at %v: %v", starts["payments"][0], err)
				}
				consumer := c.Client(kgo.SoftwareNameAndVersion(software, "2.16.1"), kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.ConsumeResetOffset(kgo.NoResetOffset()),
					kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{"payments": {0: kgo.NewOffset().At(5)}}))
				if fetches := consumer.PollFetches(t.Context()); fetches.Err() != nil || fetches.Records()[0].Offset != 8 {
					t.Errorf("it gets %d events and %v, want those from 8 on", fetches.NumRecords(), fetches.Err())
				}
			})
		})
	}
}

func losePackGets(c *virtual.Cluster) (heal func()) {
	return c.Store.Fault(func(request virtual.Request, fate *virtual.Fate) {
		fate.Lost = request.Op == store.Get && strings.Contains(request.Key, "packs/")
	})
}

// deleteUnread deletes packed events while the store answers no get from a pack.
func deleteUnread(t *testing.T, c *virtual.Cluster, before int64) *scriptedReader {
	r := startReader(t, c, 3, 11)
	time.Sleep(5 * time.Minute)
	defer losePackGets(c)()
	r.deleteBefore(before)
	return r
}

func TestAReaderAtTheLastMarkerIsNotOutOfRangeThoughTheTrimCouldReadNothing(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		r := deleteUnread(t, c, 8)
		r.want(7, 5*time.Second, 8, 7)
		r.uncommitted = true
		if err := kerr.ErrorForCode(r.ask(6).ErrorCode); err != kerr.OffsetOutOfRange {
			t.Errorf("a reader that has missed an event gets %v", err)
		}
	})
}

func TestAGapThatATrimCouldNotReadIsFoundOnceTheStoreAnswers(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		r := deleteUnread(t, c, 4)
		time.Sleep(time.Minute)
		r.wantRange(1, 4)
	})
}

func TestRetentionWaitsForAGapOnlyForSomeMinutes(t *testing.T) {
	for outage, from := range map[time.Duration]int64{time.Minute: 5, 10 * time.Minute: 7} {
		t.Run(fmt.Sprint(outage), func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				r := startReader(t, c, 3, 11)
				time.Sleep(5 * time.Minute)
				heal := losePackGets(c)
				if _, err := r.Admin().AlterTopicConfigs(t.Context(), []kadm.AlterConfig{{Name: "retention.ms", Value: new("1000")}}, "payments"); err != nil {
					t.Fatal(err)
				}
				time.Sleep(outage)
				heal()
				time.Sleep(time.Minute)
				r.wantRange(from, 8)
			})
		})
	}
}

func TestAReaderAtAnEarlierMarkerIsNotOutOfRangeThoughTheTrimCouldReadNothing(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		known.Expect(t, "commit-at-a-deleted-marker")
		r := startReader(t, c, 3, 11)
		time.Sleep(5 * time.Minute)
		defer losePackGets(c)()
		r.deleteBefore(2)
		if err := kerr.ErrorForCode(r.ask(1).ErrorCode); err == kerr.OffsetOutOfRange {
			known.Shows(t, "commit-at-a-deleted-marker", "a reader that has missed only a marker gets %v", err)
		} else if err != nil {
			t.Error(err)
		}
	})
}

// The partition has eight offsets of ended transactions, of which those from 5 on have no event, and then a part with events at 8 and 9.
func TestAReaderBeforeAnOpenTransactionThatIsDeletedIsInRangeOnlyIfThatAborts(t *testing.T) {
	for _, starts := range [][]int64{{10}, {9, 10}} {
		for how, from := range map[kgo.TransactionEndTry]int64{kgo.TryAbort: 5, kgo.TryCommit: 10} {
			t.Run(fmt.Sprint(starts, how), func(t *testing.T) {
				virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
					r := startReader(t, c, 3, 11)
					p := &scriptedPayer{Client: c.Client(kgo.MaxVersions(kversion.V3_6_0())), t: t, cluster: c}
					p.init()
					p.add(0)
					p.write(0, 0, nil)
					p.write(0, 1, nil)
					for _, start := range starts {
						r.deleteBefore(start)
					}
					time.Sleep(2 * time.Minute) // for a checkpoint
					faults["kill-all"](c, nil)
					time.Sleep(10 * time.Second)
					p.end(how, nil)
					time.Sleep(5 * time.Second)
					for offset := range int64(10) {
						if offset >= from {
							r.want(offset, 5*time.Second, 11, 9)
						} else if err := kerr.ErrorForCode(r.ask(offset).ErrorCode); err != kerr.OffsetOutOfRange {
							t.Errorf("a reader that has missed an event from %d on gets %v", offset, err)
						}
					}
				})
			})
		}
	}
}

func TestAReaderAtAMarkerThatWasCleanedAwayAndDeletedIsNotOutOfRange(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(1)
		c.CreateTopic("payments", 1)
		configure(t, c, "payments", "cleanup.policy", "compact,delete", "max.compaction.lag.ms", "1000")
		producer := c.Client(kgo.TransactionalID("payer"))
		for _, key := range []string{"a", "b", "c"} {
			if err := errors.Join(producer.BeginTransaction(), producer.ProduceSync(t.Context(), &kgo.Record{Topic: "payments", Key: []byte(key), Value: []byte(key)}).FirstErr(),
				producer.EndTransaction(t.Context(), kgo.TryCommit)); err != nil {
				t.Fatal(err)
			}
		}
		r := &scriptedReader{c.Client(kgo.MaxVersions(kversion.V2_7_0())), t, c, 1 << 20, false}
		c.Await("the markers are cleaned away", func() bool {
			time.Sleep(time.Second)
			return !batch.First(r.ask(3).RecordBatches).Control()
		})
		for _, start := range []int64{2, 4} {
			r.deleteBefore(start)
			if err := kerr.ErrorForCode(r.ask(start - 1).ErrorCode); err != nil {
				t.Errorf("a reader that has missed only the marker at %d gets %v", start-1, err)
			}
			if err := kerr.ErrorForCode(r.ask(start - 2).ErrorCode); err != kerr.OffsetOutOfRange {
				t.Errorf("a reader that has missed the event at %d gets %v", start-2, err)
			}
		}
	})
}
