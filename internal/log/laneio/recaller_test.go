package laneio

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

// failingGets answers each get with what a function gives.
type failingGets struct {
	*driver.Memory
	answer func(key string) error
}

func (b failingGets) Get(_ context.Context, key string, _ store.Range) ([]byte, error) {
	return nil, b.answer(key)
}

func TestASpillIsTakenForLostOnlyIfTheStoreSaysThatItIsNotThere(t *testing.T) {
	refused := errors.New("403")
	for name, c := range map[string]struct {
		spill, others error
		lost          bool
	}{
		"missing":    {store.ErrNotFound, store.ErrNotFound, true},
		"refused":    {refused, store.ErrNotFound, false},
		"throttled":  {store.ErrThrottled, store.ErrNotFound, false},
		"store away": {refused, refused, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			bucket := failingGets{driver.NewMemory(), func(key string) error {
				if key == format.ClusterKey {
					return c.others
				}
				return c.spill
			}}
			_, err := NewRecaller(driver.NewDriver(bucket, driver.DriverOptions{}), 1<<20).spill(spillName{payments, format.SpillRef{Producers: 1}})
			if err == nil || errors.Is(err, format.ErrDamaged) != c.lost {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}

// A spill can have thousands of retries waiting for it, and searches take turns.
func TestTheLogStandsInForASpillThatIsLostAndNotForOneThatIsRewritten(t *testing.T) {
	for _, lost := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			bucket := &slowBucket{Bucket: driver.NewMemory()}
			l := searchedLog{foundIn(t, bucket, 64<<20, new(endings)), t, bucket}
			l.config.Recaller, l.owner.State().Version = NewRecaller(l.config.Store, 1<<20), format.Newest
			l.config.Tail.Begin(l.ID, l.Epoch, l.owner.State().Next)
			l.stepper.Start() // and start no chores
			spillHalf := func() format.SpillRef {
				_, err := l.chores.Spill(t.Context(), lane.DefaultLimits.Spills, 0)
				must(t, err)
				return l.owner.State().Held(payments).Spills.Refs[0]
			}
			for producer := range int64(8) {
				must(t, l.send(batchOf(producer, 0, 0)).Err)
			}
			_, err := l.chores.Pack(t.Context(), 1<<20, 1<<20)
			must(t, err)
			first := spillHalf()

			for range maxSpillsLoading {
				l.config.Recaller.loading <- struct{}{}
			}
			retry, answered := l.start(batchOf(1, 0, 0))
			if synctest.Wait(); lost {
				must(t, bucket.Delete(t.Context(), []string{first.Key(payments)}))
			} else if spillHalf() == first {
				t.Fatal("the spill was not rewritten, so this shows nothing")
			}
			bucket.slow.Store(true)
			<-l.config.Recaller.loading
			if <-answered; retry.Err != nil || retry.Offset != 1 || (bucket.gets.Load() > 0) != lost {
				t.Errorf("lost=%v: offset %d and %v, after %d reads of the log", lost, retry.Offset, retry.Err, bucket.gets.Load())
			}
			l.Abandon()
			time.Sleep(time.Hour)
		})
	}
}
