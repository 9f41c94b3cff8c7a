package main

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/store"
)

const (
	tableKeys, tableKeyBytes, tableValueBytes = 10_000_000, 10, 100
	updatesPerSecond                          = 50_000
	// liveTopic is an ordinary one on the same lanes, whose latency is watched.
	liveTopic, livePartitions, livePerSecond = "live", 8, 1000
	quietFor, updatedFor                     = 40 * time.Second, 6 * time.Minute
)

// compactedTable updates ten million keys at random. Passes are held off at first, which gives the latency without them.
func compactedTable(ctx context.Context, r *rig) error {
	for _, partitions := range r.sizesOr(8) {
		err := r.start(ctx, 3)
		if err == nil {
			err = (&table{rig: r, partitions: partitions, versions: make([]uint32, tableKeys)}).run(ctx)
		}
		if r.stop(); err != nil {
			return err
		}
	}
	return nil
}

type table struct {
	*rig
	partitions int
	writer     *kgo.Client
	// versions has how often each key has been written.
	versions []uint32
	failure  atomic.Pointer[error]
	// cleaning says that some node has a partition that is due for a pass, or in one.
	cleaning atomic.Bool
}

func (t *table) run(ctx context.Context) (err error) {
	err = t.administer(func(admin *kadm.Client) error {
		_, err := admin.CreateTopic(ctx, int32(t.partitions), -1, map[string]*string{"cleanup.policy": new("compact"), "min.compaction.lag.ms": new("86400000")}, topic)
		_, failure := admin.CreateTopic(ctx, livePartitions, -1, map[string]*string{"retention.ms": new("10000")}, liveTopic)
		return errors.Join(err, failure)
	})
	if err != nil {
		return err
	}
	if t.writer, err = t.stockClient(kgo.MaxBufferedRecords(200_000)); err != nil {
		return err
	}
	defer t.writer.Close()
	for key := range tableKeys {
		t.update(ctx, key)
	}
	if err := t.writer.Flush(ctx); err != nil {
		return err
	}

	loaded, stop := context.WithCancel(ctx)
	var loads sync.WaitGroup
	var live liveWatch
	loads.Go(func() { atRate(loaded, updatesPerSecond, func() { t.update(ctx, rand.IntN(tableKeys)) }) })
	loads.Go(func() { t.fail(live.run(loaded, t)) })
	err = t.measure(ctx, &live)
	stop()
	if loads.Wait(); err != nil {
		return err
	}
	if err := t.writer.Flush(ctx); err != nil {
		return err
	} else if failure := t.failure.Load(); failure != nil {
		return *failure
	}
	return t.restore(ctx)
}

func (t *table) stockClient(more ...kgo.Opt) (*kgo.Client, error) {
	return kgo.NewClient(append(more, kgo.SeedBrokers(t.Brokers()...), kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerBatchCompression(kgo.NoCompression()))...)
}

func (t *table) fail(err error) {
	if err != nil {
		t.failure.CompareAndSwap(nil, &err)
	}
}

func (t *table) update(ctx context.Context, key int) {
	t.versions[key]++
	both := strconv.AppendInt(make([]byte, 0, tableKeyBytes+tableValueBytes), 1e9+int64(key), 10)
	binary.BigEndian.PutUint32(both[tableKeyBytes:cap(both)], t.versions[key])
	record := &kgo.Record{Topic: topic, Partition: int32(key % t.partitions), Key: both, Value: both[tableKeyBytes:cap(both)]}
	t.writer.Produce(ctx, record, func(_ *kgo.Record, err error) { t.fail(err) })
}

func (t *table) measure(ctx context.Context, live *liveWatch) error {
	const liveBytes = tableKeys * (tableKeyBytes + tableValueBytes)
	bucket, err := t.openStore(ctx)
	if err != nil {
		return err
	}
	sleep(ctx, quietFor/2) // for the load's last packs, and the moves that it has caused
	live.take()
	sleep(ctx, quietFor)
	quiet := live.take()[false]
	err = t.administer(func(admin *kadm.Client) error {
		_, err := admin.AlterTopicConfigs(ctx, []kadm.AlterConfig{{Op: kadm.DeleteConfig, Name: "min.compaction.lag.ms"}}, topic)
		return err
	})
	if err != nil {
		return err
	}
	var greatest, resident float64
	for began := time.Now(); time.Since(began) < updatedFor && sleep(ctx, time.Second); {
		t.cleaning.Store(t.sum("driftlog_compaction_due_bytes") > 0)
		var bytes int64
		for after, more := "", true; more; {
			page, failure := bucket.List(ctx, "", after, store.MaxListKeys)
			for _, object := range page {
				bytes, after = bytes+object.Size, object.Key
			}
			more, err = len(page) == store.MaxListKeys, cmp.Or(err, failure)
		}
		for _, node := range t.Running() {
			resident = max(resident, scrape(node).sum("process_resident_memory_bytes"))
		}
		if greatest = max(greatest, float64(bytes)/liveBytes); t.verbose {
			t.printf("%4.0f s: %.2f times live; the slowest event took %v; cleaning: %v", time.Since(began).Seconds(), float64(bytes)/liveBytes, time.Duration(live.longest.Swap(0)), t.cleaning.Load())
		}
	}
	taken := live.take()
	busy := taken[true]
	t.printf("%d partitions, %d updates a second: %.0f passes read %.1f GB and wrote %.1f GB; the largest node had %.0f MiB",
		t.partitions, updatesPerSecond, t.sum("driftlog_compaction_passes_total"),
		t.sum("driftlog_compaction_read_bytes_total")/1e9, t.sum("driftlog_compaction_written_bytes_total")/1e9, resident/(1<<20))
	t.target(greatest <= 3, "3", "the whole bucket was at most %.2f times the %.1f GB of live keys and values", greatest, liveBytes/1e9)
	for i, name := range []string{"ack", "end-to-end"} {
		before, during := percentile99(quiet[i]), percentile99(busy[i])
		t.target(during <= before*12/10, "1.2", "%s p99 of %d events during passes was %v, %.2f times the %v before any, and %v between them",
			name, len(busy[i]), during, during.Seconds()/before.Seconds(), before, percentile99(taken[false][i]))
	}
	return cmp.Or(err, ctx.Err())
}

func percentile99(times []time.Duration) time.Duration {
	if slices.Sort(times); len(times) == 0 {
		return 0
	}
	return times[len(times)*99/100].Round(time.Millisecond)
}

// restore reads the whole topic with one client, and checks each key's last value.
func (t *table) restore(ctx context.Context) error {
	ends, err := t.admin.ListEndOffsets(ctx, topic)
	if err = cmp.Or(err, ends.Error()); err != nil {
		return err
	}
	delivered, began := t.sum("driftlog_cold_delivered_bytes_total"), time.Now()
	reader, err := t.stockClient(kgo.ConsumeTopics(topic), kgo.FetchMaxPartitionBytes(8<<20))
	if err != nil {
		return err
	}
	defer reader.Close()
	restored, events := make([]uint32, tableKeys), 0
	for unfinished := t.partitions; unfinished > 0; {
		fetches := reader.PollFetches(ctx)
		if err := fetches.Err(); err != nil {
			return err
		}
		fetches.EachPartition(func(p kgo.FetchTopicPartition) {
			for _, record := range p.Records {
				key, _ := strconv.Atoi(string(record.Key))
				restored[key-1e9] = binary.BigEndian.Uint32(record.Value)
			}
			if events += len(p.Records); len(p.Records) > 0 && p.Records[len(p.Records)-1].Offset == ends[topic][p.Partition].Offset-1 {
				unfinished--
			}
		})
	}
	took := time.Since(began)
	if !slices.Equal(restored, t.versions) {
		return fmt.Errorf("some key was not restored to its last value")
	}
	speed := float64(events) * (tableKeyBytes + tableValueBytes) / 1e6 / took.Seconds()
	t.target(speed >= 200, "200 MB/s", "one consumer restored every key from %d events in %v, at %.0f MB/s of keys and values; %.1f GB came from packs",
		events, took.Round(100*time.Millisecond), speed, (t.sum("driftlog_cold_delivered_bytes_total")-delivered)/1e9)
	return nil
}

// A liveWatch times events until their acks and until they are read, apart by whether they were sent during a pass.
type liveWatch struct {
	mu      sync.Mutex
	times   map[bool][2][]time.Duration
	longest atomic.Int64
}

func (w *liveWatch) take() map[bool][2][]time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	taken := w.times
	w.times = nil
	return taken
}

func (w *liveWatch) run(ctx context.Context, t *table) error {
	client, err := t.stockClient(kgo.ConsumeTopics(liveTopic), kgo.ProducerLinger(0))
	if err != nil {
		return err
	}
	defer client.Close()
	began := time.Now()
	note := func(kind int, value []byte) {
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.times == nil {
			w.times = map[bool][2][]time.Duration{}
		}
		times := w.times[value[0] == 1]
		took := time.Since(began) - time.Duration(binary.BigEndian.Uint64(value[1:]))
		times[kind] = append(times[kind], took)
		w.times[value[0] == 1] = times
		w.longest.Store(max(w.longest.Load(), int64(took.Round(time.Millisecond))))
	}
	go atRate(ctx, livePerSecond, func() {
		value := binary.BigEndian.AppendUint64([]byte{0}, uint64(time.Since(began)))
		if t.cleaning.Load() {
			value[0] = 1
		}
		client.Produce(ctx, &kgo.Record{Topic: liveTopic, Partition: rand.Int32N(livePartitions), Value: value}, func(r *kgo.Record, err error) {
			if note(0, r.Value); ctx.Err() == nil {
				t.fail(err)
			}
		})
	})
	for ctx.Err() == nil {
		client.PollFetches(ctx).EachRecord(func(r *kgo.Record) { note(1, r.Value) })
	}
	return nil
}
