//go:build synctests

package virtual_test

import (
	"context"
	"crypto/rand"
	"hash/crc32"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/store"
	"driftlog/test/known"
	"driftlog/test/virtual"
)

// In these tests one server has a third of the store's keys. It has room for all that the quiet cluster asks of it, and refuses nothing.
// It stalls once, for queueStall. See journal/a-store-that-queues.md.
const queueStall = 2 * time.Second

func isOnTheFullServer(key string) bool { return crc32.ChecksumIEEE([]byte(key))%3 == 0 }

// Members in other zones than the owner's read every body from the store, and all members look for the owner's late puts there.
func TestAClusterRecoversOnAStoreThatIsShortOfBandwidth(t *testing.T) {
	const perRequest, bytesPerSecond, turnBytes = 2 * time.Millisecond, 3e6, 128 << 10
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		load := startLoadInZones(t, c)
		busy := make(chan struct{}, 1)
		serve := func(ctx context.Context, work time.Duration) bool {
			select {
			case busy <- struct{}{}:
			case <-ctx.Done():
				return false
			}
			time.Sleep(work)
			<-busy
			return true
		}
		c.Store.Fault(func(r virtual.Request, fate *virtual.Fate) {
			if isOnTheFullServer(r.Key) {
				fate.Queue = func(ctx context.Context) bool {
					wanted := serve(ctx, perRequest+store.TransferTime(int64(min(r.Bytes, turnBytes)), bytesPerSecond))
					for left := r.Bytes - turnBytes; left > 0 && wanted; left -= turnBytes {
						wanted = serve(ctx, store.TransferTime(int64(min(left, turnBytes)), bytesPerSecond))
					}
					return wanted
				}
			}
		})
		serve(t.Context(), queueStall)
		if behind, recovered := load.awaitRecovery(2 * time.Minute); !recovered {
			t.Errorf("acks or readers are still %v behind", behind)
		}
	})
}

// This server does the work of requests that have been given up too.
func TestAClusterRecoversOnAStoreThatIsShortOfRequests(t *testing.T) {
	const perRequest = time.Second / 75
	virtual.NeedSeeds(t)
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		known.Expect(t, "store-that-queues")
		load := startLoadInZones(t, c)
		var mu sync.Mutex
		freeAt := time.Now().Add(queueStall)
		c.Store.Fault(func(r virtual.Request, fate *virtual.Fate) {
			mu.Lock()
			defer mu.Unlock()
			if isOnTheFullServer(r.Key) {
				wait := max(time.Until(freeAt), 0) + perRequest
				fate.Latency, freeAt = fate.Latency+wait, time.Now().Add(wait)
			}
		})
		time.Sleep(queueStall)
		if behind, recovered := load.awaitRecovery(20 * time.Second); !recovered {
			known.Shows(t, "store-that-queues", "acks or readers are still %v behind", behind)
		}
	})
}

// A zonedLoad has a producer and a reader in each zone. Its segments are too large to be fed across zones.
type zonedLoad struct {
	mu sync.Mutex
	// newest is when the last event was due that each producer has an ack for, or each reader has, of each partition.
	newest map[[2]int]time.Time
}

func startLoadInZones(t *testing.T, c *virtual.Cluster) *zonedLoad {
	const partitions, gap, eventBytes = 4, 20 * time.Millisecond, 24 << 10
	startInZones(c, 7, 1)
	c.CreateTopic(orders, partitions)
	load := &zonedLoad{newest: map[[2]int]time.Time{}}
	note := func(client int, r *kgo.Record) {
		load.mu.Lock()
		defer load.mu.Unlock()
		load.newest[[2]int{client, int(r.Partition)}] = r.Timestamp
	}
	var producers []virtual.Client
	for i, zone := range zoneNames {
		c.StartDoorIn(zone)
		producers = append(producers, c.Client(kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerLinger(0), kgo.ProducerBatchCompression(kgo.NoCompression())))
		reader := c.Client(kgo.ConsumeTopics(orders))
		go func() {
			for t.Context().Err() == nil {
				reader.PollFetches(t.Context()).EachRecord(func(r *kgo.Record) { note(len(zoneNames)+i, r) })
			}
		}()
	}
	value := make([]byte, eventBytes)
	rand.Read(value)
	go func() {
		for i := 0; t.Context().Err() == nil; i++ {
			client := i % len(producers)
			producers[client].Produce(t.Context(), &kgo.Record{Topic: orders, Partition: int32(i % partitions), Value: value}, func(r *kgo.Record, err error) {
				if err == nil {
					note(client, r)
				}
			})
			time.Sleep(gap)
		}
	}()
	c.Await("every client has got through to every partition", func() bool {
		load.mu.Lock()
		defer load.mu.Unlock()
		return len(load.newest) == 2*len(zoneNames)*partitions
	})
	time.Sleep(3 * time.Second)
	return load
}

func (l *zonedLoad) behind() (most time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, due := range l.newest {
		most = max(most, time.Since(due))
	}
	return most
}

// awaitRecovery waits until no client has been two seconds behind for three.
func (l *zonedLoad) awaitRecovery(within time.Duration) (behind time.Duration, recovered bool) {
	const timely, lasting = 2 * time.Second, 3 * time.Second
	began := time.Now()
	for lateAt := began; time.Since(began) < within; time.Sleep(100 * time.Millisecond) {
		if behind = l.behind(); behind > timely {
			lateAt = time.Now()
		} else if time.Since(lateAt) >= lasting {
			return behind, true
		}
	}
	return behind, false
}
