package laneio

import (
	"context"
	"encoding/binary"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/timing"
)

// A slowBucket takes a second for each get from a pack.
type slowBucket struct {
	store.Bucket
	slow atomic.Bool
	gets atomic.Int64
}

func (b *slowBucket) Get(ctx context.Context, key string, r store.Range) ([]byte, error) {
	if b.slow.Load() && strings.HasPrefix(key, format.PacksPrefix(0)) {
		b.gets.Add(1)
		time.Sleep(time.Second)
	}
	return b.Bucket.Get(ctx, key, r)
}

// searchedLog has the first batches of producers 7, 8 and 9, and then so much else that a search takes minutes.
// Then come five more of each of those, and six of producer 10.
type searchedLog struct {
	*Lane
	t      *testing.T
	bucket *slowBucket
}

func batchOf(producer int64, sequence int32, bytes int) batch.Batch {
	b := append(event(sequence), make([]byte, bytes)...)
	binary.BigEndian.PutUint32(b[8:], uint32(len(b)-12))
	binary.BigEndian.PutUint64(b[43:], uint64(producer))
	return b
}

func (l searchedLog) start(b batch.Batch) (a *lane.Append, answered chan struct{}) {
	answered = make(chan struct{})
	a = &lane.Append{Partition: payments, Batch: b, Digest: b.Digest(), RetriesLate: true, Waiter: waiter(func() { close(answered) })}
	l.Append([]*lane.Append{a})
	return a, answered
}

func (l searchedLog) send(b batch.Batch) *lane.Append {
	a, answered := l.start(b)
	<-answered
	return a
}

func withSearchedLog(t *testing.T, test func(l searchedLog)) {
	synctest.Test(t, func(t *testing.T) {
		bucket := &slowBucket{Bucket: driver.NewMemory()}
		l := searchedLog{foundIn(t, bucket, 64<<20, new(endings)), t, bucket}
		l.config.Recaller = NewRecaller(l.config.Store, 1<<20)
		l.config.Tail.Begin(l.ID, l.Epoch, l.owner.State().Next)
		l.stepper.Start() // and start no chores
		others := func(from, to int32) {
			for sequence := from; sequence < to; sequence++ {
				must(t, l.send(batchOf(1, sequence, 0)).Err)
				_, err := l.chores.Pack(t.Context(), 1<<20, 1<<20)
				must(t, err)
			}
		}
		others(0, 20)
		for sequence := range int32(format.RetryWindow + 1) {
			for producer := range int64(3) {
				must(t, l.send(batchOf(7+producer, sequence, 0)).Err)
			}
			if sequence == 0 {
				others(20, 1000)
			}
		}
		for sequence := range int32(format.RetryWindow + 1) {
			must(t, l.send(batchOf(10, sequence, 0)).Err)
		}
		bucket.slow.Store(true)
		test(l)
		l.Abandon()
		time.Sleep(time.Hour)
	})
}

func TestASearchThatTakesMinutesComesToAnEnd(t *testing.T) {
	withSearchedLog(t, func(l searchedLog) {
		began := time.Now()
		for {
			asked := time.Now()
			a := l.send(batchOf(7, 0, 0))
			if time.Since(asked) > timing.Request {
				l.t.Fatalf("the batch was kept for %v", time.Since(asked))
			}
			if a.Err == nil && a.Offset == 20 {
				break
			} else if !errors.Is(a.Err, lane.ErrUnrecalled) || !a.InDoubt || time.Since(began) > time.Hour {
				l.t.Fatalf("after %v: offset %d, %v", time.Since(began), a.Offset, a.Err)
			}
			time.Sleep(time.Second)
		}
		if time.Since(began) < store.LongPatience {
			l.t.Errorf("the search took only %v, so this shows nothing", time.Since(began))
		}
	})
}

func TestLongSearchesHoldUpNoShortOneAndEndOnceNobodyAsks(t *testing.T) {
	withSearchedLog(t, func(l searchedLog) {
		for producer := range int64(3) {
			l.start(batchOf(7+producer, 0, 0))
		}
		synctest.Wait()
		for began := time.Now(); l.send(batchOf(10, 0, 0)).Err != nil; time.Sleep(time.Second) {
			if time.Since(began) > store.LongPatience/2 {
				l.t.Fatal("the short search has had no turn")
			}
		}
		time.Sleep(store.LongPatience + 10*time.Second)
		gets := l.bucket.gets.Load()
		if time.Sleep(time.Minute); l.bucket.gets.Load() > gets {
			l.t.Error("searches go on for batches that nobody sends")
		}
	})
}

func TestBatchesThatWaitForASearchKeepLittleMemory(t *testing.T) {
	withSearchedLog(t, func(l searchedLog) {
		var answers []chan struct{}
		for range 20 {
			_, answered := l.start(batchOf(7, 0, 1_000_000))
			answers = append(answers, answered)
		}
		synctest.Wait()
		kept := 0
		for _, answered := range answers {
			select {
			case <-answered:
			default:
				kept++
			}
		}
		if kept > 2 {
			l.t.Errorf("%d MB wait for one search", kept)
		}
	})
}
