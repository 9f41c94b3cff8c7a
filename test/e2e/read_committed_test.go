package e2e

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"
	"golang.org/x/sync/errgroup"

	"driftlog/internal/batch/batchtest"
	"driftlog/internal/store/driver"
	"driftlog/internal/tools/localcluster"
)

const ledgerTopic = "ledger"

// beginWith leaves a transaction open that has one event.
func beginWith(ctx context.Context, client *kgo.Client, value string) error {
	if err := client.BeginTransaction(); err != nil {
		return err
	}
	return client.ProduceSync(ctx, &kgo.Record{Topic: ledgerTopic, Value: []byte(value)}).FirstErr()
}

// A window is what one node shows of the ledger's one partition.
type window struct{ *kgo.Broker }

func windowAt(t *testing.T, node *localcluster.Node) window {
	versions := kversion.Stable()
	versions.SetMaxKeyVersion(int16(kmsg.Fetch), 12) // the last with topics' names
	return window{connect(t, []string{node.KafkaAddr}, kgo.MaxVersions(versions)).SeedBrokers()[0]}
}

func (w window) fetch(ctx context.Context, offset int64, maxBytes int32, wait time.Duration) (*kmsg.FetchResponseTopicPartition, error) {
	request, wanted := kmsg.NewPtrFetchRequest(), kmsg.NewFetchRequestTopicPartition()
	wanted.FetchOffset, wanted.PartitionMaxBytes = offset, maxBytes
	request.IsolationLevel, request.MinBytes, request.MaxWaitMillis = 1, 1, int32(wait.Milliseconds())
	request.Topics = []kmsg.FetchRequestTopic{{Topic: ledgerTopic, Partitions: []kmsg.FetchRequestTopicPartition{wanted}}}
	response, err := request.RequestWith(ctx, w)
	if err != nil {
		return nil, err
	}
	got := &response.Topics[0].Partitions[0]
	return got, kerr.ErrorForCode(got.ErrorCode)
}

// committed reads up to an offset as franz-go's read_committed does, a few batches at a time.
func (w window) committed(ctx context.Context, t *testing.T, offset, end int64) (values []string) {
	t.Helper()
	eventually(ctx, t, func() error {
		for offset < end {
			got, err := w.fetch(ctx, offset, 1000, 100*time.Millisecond)
			if err != nil {
				return err
			}
			var read kgo.FetchPartition
			read, offset = kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{Offset: offset, IsolationLevel: kgo.ReadCommitted()}, got, kgo.DefaultDecompressor(), nil)
			must(t, read.Err)
			for _, event := range read.Records {
				values = append(values, string(event.Value))
			}
		}
		return nil
	})
	return slices.Sorted(slices.Values(values))
}

// wantOpenFrom waits until the node says, in each way that it can, where the first open transaction begins.
func (w window) wantOpenFrom(ctx context.Context, t *testing.T, stable, end int64) {
	t.Helper()
	list, latest, describe := kmsg.NewPtrListOffsetsRequest(), kmsg.NewListOffsetsRequestTopicPartition(), kmsg.NewPtrDescribeProducersRequest()
	list.IsolationLevel, latest.Timestamp = 1, -1
	list.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: ledgerTopic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{latest}}}
	describe.Topics = []kmsg.DescribeProducersRequestTopic{{Topic: ledgerTopic, Partitions: []int32{0}}}
	eventually(ctx, t, func() error {
		fetched, err := w.fetch(ctx, stable, 1<<20, 0)
		if err != nil {
			return err
		}
		listed, err := list.RequestWith(ctx, w)
		must(t, err)
		described, err := describe.RequestWith(ctx, w)
		must(t, err)
		first, producers := end, described.Topics[0].Partitions[0].ActiveProducers
		for _, p := range producers {
			if p.CurrentTxnStartOffset >= 0 {
				first = min(first, p.CurrentTxnStartOffset)
			}
		}
		got := []int64{fetched.LastStableOffset, listed.Topics[0].Partitions[0].Offset, first, fetched.HighWatermark, int64(len(fetched.RecordBatches))}
		if want := []int64{stable, stable, stable, end, 0}; !slices.Equal(got, want) || len(producers) == 0 {
			return fmt.Errorf("with %d producers it says %v, want %v", len(producers), got, want)
		}
		return nil
	})
}

func TestEveryNodeHidesAbortedEventsInMemoryAndInOldPacks(t *testing.T) {
	const short = 60 // so that there are more aborts than a partition's state keeps
	ctx, storeURL := begin(t), "file://"+t.TempDir()
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 3, StoreURL: storeURL})
	bucket, err := driver.Open(ctx, storeURL, driver.OpenOptions{})
	must(t, err)
	createTopic(ctx, t, cluster.Brokers(), ledgerTopic, 1)
	transactor := func(n int) *kgo.Client {
		options := []kgo.Opt{kgo.TransactionalID(fmt.Sprint("ledger-", n)), kgo.ClientID(fmt.Sprint(n)), kgo.TransactionTimeout(10 * time.Minute)}
		if n%3 == 0 {
			options = append(options, kgo.MaxVersions(kversion.V3_7_0()), withOldRelease) // from before KIP-890
		}
		return connect(t, cluster.Brokers(), options...)
	}

	// Each of these aborts one transaction, and commits the next.
	var want []string
	runShort := func(from int) {
		var all errgroup.Group
		for n := from; n < from+short; n++ {
			client, value := transactor(n), fmt.Sprint("committed ", n)
			want = append(want, value)
			all.Go(func() (err error) {
				for _, commit := range []kgo.TransactionEndTry{kgo.TryAbort, kgo.TryCommit} {
					if err == nil {
						err = beginWith(ctx, client, map[kgo.TransactionEndTry]string{kgo.TryAbort: "aborted", kgo.TryCommit: value}[commit])
					}
					if err == nil {
						err = client.EndTransaction(ctx, commit)
					}
				}
				return err
			})
		}
		must(t, all.Wait())
		slices.Sort(want)
	}
	atEachNode := func(check func(window)) {
		for _, node := range cluster.Running() {
			check(windowAt(t, node))
		}
	}
	runShort(0)
	const longFrom = 4 * short
	atEachNode(func(w window) {
		if got := w.committed(ctx, t, 0, longFrom); !slices.Equal(got, want) {
			t.Fatalf("from memory, read_committed sees %q", got)
		}
	})

	// A long transaction stays open while its event is packed, and its owners are killed.
	long := transactor(2*short + 1)
	must(t, beginWith(ctx, long, "aborted long after"))
	atEachNode(func(w window) { w.wantOpenFrom(ctx, t, longFrom, longFrom+1) })
	leaveOnlyPacks(ctx, t, cluster, bucket)
	_, err = cluster.AddNodes(ctx, 1)
	must(t, err)
	atEachNode(func(w window) { w.wantOpenFrom(ctx, t, longFrom, longFrom+1) })
	must(t, long.UpdateSeedBrokers(cluster.Brokers()...))
	long.ForceMetadataRefresh()
	eventually(ctx, t, func() error { return long.Ping(ctx) })
	must(t, long.EndTransaction(ctx, kgo.TryAbort))
	runShort(short)

	// Its abort is then in a later pack than its event, and no longer in the state.
	replaceNodes(ctx, t, cluster, 1)
	eventually(ctx, t, func() error { return hasPacked(ctx, cluster.Running()[0]) })
	replaceNodes(ctx, t, cluster, 2)
	const end = 2*longFrom + 2
	atEachNode(func(w window) {
		w.wantOpenFrom(ctx, t, end, end)
		if got := w.committed(ctx, t, 0, end); !slices.Equal(got, want) {
			t.Fatalf("from packs, read_committed sees %q", got)
		}
	})
	if report, err := runVerify(ctx, t, storeURL); err != nil || report.Events != end {
		t.Fatalf("verify says %+v: %v", report, err)
	}
}

// wantSeeks waits until the node gives an offset for each timestamp, at an isolation level.
func (w window) wantSeeks(ctx context.Context, t *testing.T, isolation int8, want map[int64]int64) {
	t.Helper()
	eventually(ctx, t, func() error {
		for timestamp, offset := range want {
			list, seek := kmsg.NewPtrListOffsetsRequest(), kmsg.NewListOffsetsRequestTopicPartition()
			list.IsolationLevel, seek.Timestamp = isolation, timestamp
			list.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: ledgerTopic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{seek}}}
			listed, err := list.RequestWith(ctx, w)
			if err != nil {
				return err
			}
			if got := listed.Topics[0].Partitions[0]; got.ErrorCode != 0 {
				return kerr.ErrorForCode(got.ErrorCode)
			} else if isolation == 1 && offset == -1 && (got.Offset != -1 || got.Timestamp != -1) {
				t.Fatalf("read_committed finds offset %d for time %d, which is not stable", got.Offset, timestamp)
			} else if got.Offset != offset {
				return fmt.Errorf("at isolation level %d, time %d is at offset %d, want %d", isolation, timestamp, got.Offset, offset)
			}
		}
		return nil
	})
}

func TestForReadCommittedASeekByTimeFindsNothingFromTheFirstOpenTransactionOn(t *testing.T) {
	const uncommitted, committed, newest = 0, 1, -3
	ctx, storeURL := begin(t), "file://"+t.TempDir()
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 3, StoreURL: storeURL})
	bucket, err := driver.Open(ctx, storeURL, driver.OpenOptions{})
	must(t, err)
	createTopic(ctx, t, cluster.Brokers(), ledgerTopic, 1)
	plain, open := connect(t, cluster.Brokers()), connect(t, cluster.Brokers(), kgo.TransactionalID("ledger"), kgo.TransactionTimeout(10*time.Minute))
	must(t, open.BeginTransaction())
	first := time.Now().Add(30 * time.Minute).UnixMilli() // later than the marker
	for i, client := range []*kgo.Client{plain, open, plain} {
		must(t, client.ProduceSync(ctx, &kgo.Record{Topic: ledgerTopic, Timestamp: time.UnixMilli(first + int64(i))}).FirstErr())
	}
	all := map[int64]int64{0: 0, first: 0, first + 1: 1, first + 2: 2, newest: 2}
	wantAtEachNode := func(stable map[int64]int64) {
		for _, node := range cluster.Running() {
			w := windowAt(t, node)
			w.wantSeeks(ctx, t, uncommitted, all)
			w.wantSeeks(ctx, t, committed, stable)
		}
	}
	onlyTheFirst := map[int64]int64{0: 0, first: 0, first + 1: -1, first + 2: -1, newest: 0}
	wantAtEachNode(onlyTheFirst)
	leaveOnlyPacks(ctx, t, cluster, bucket)
	wantAtEachNode(onlyTheFirst)

	// As on Kafka, a seek may find an aborted event, which the fetch then hides.
	successor := connect(t, cluster.Brokers(), kgo.TransactionalID("ledger"))
	eventually(ctx, t, func() error { _, _, err := successor.ProducerID(ctx); return err })
	wantAtEachNode(all)
}

// Before KIP-890, franz-go keeps its epoch after an abort, and frees the sequence of a batch that it thinks was not stored.
func TestAProducerGoesOnAfterItHasGivenAnAbortedBatchsSequenceToAnother(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, InMemory: true})
	createTopic(ctx, t, cluster.Brokers(), ledgerTopic, 1)
	client := connect(t, cluster.Brokers(), kgo.TransactionalID("ledger"), kgo.MaxVersions(kversion.V3_7_0()), withOldRelease)
	must(t, beginWith(ctx, client, "aborted"))
	id, epoch, err := client.ProducerID(ctx)
	must(t, err)
	forgotten := batchtest.Draft(batchtest.Events([]byte("forgotten"))...)
	forgotten.Attributes, forgotten.ProducerID, forgotten.ProducerEpoch, forgotten.FirstSequence = 0x10, id, epoch, 1
	request := &kmsg.ProduceRequest{TransactionID: new("ledger"), Topics: []kmsg.ProduceRequestTopic{
		{Topic: ledgerTopic, Partitions: []kmsg.ProduceRequestTopicPartition{{Records: batchtest.Seal(forgotten)}}},
	}}
	response, err := request.RequestWith(ctx, client.SeedBrokers()[0])
	must(t, err)
	must(t, kerr.ErrorForCode(response.Topics[0].Partitions[0].ErrorCode))
	must(t, client.EndTransaction(ctx, kgo.TryAbort))

	if beginWith(ctx, client, "refused") == nil {
		t.Fatal("a batch with another's sequence is acknowledged")
	}
	must(t, client.EndTransaction(ctx, kgo.TryAbort))
	must(t, beginWith(ctx, client, "committed"))
	must(t, client.EndTransaction(ctx, kgo.TryCommit))
	if got := windowAt(t, cluster.Running()[0]).committed(ctx, t, 0, 5); !slices.Equal(got, []string{"committed"}) {
		t.Fatalf("read_committed sees %q", got)
	}
}
