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
	"driftlog/internal/log/archive"
	"driftlog/internal/log/chores"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/timing"
)

func TestAPackIsAsLargeAsAConnectionCarriesInTime(t *testing.T) {
	for _, c := range []struct {
		bytesPerSecond float64
		least, most    packSize
	}{{90e6, archive.PackBytes, archive.PackBytes}, {3e6, 8e6, 12e6}, {0.5e6, leastPackBytes, leastPackBytes}} {
		for _, size := range []packSize{firstPackBytes, archive.PackBytes} {
			for range 2 {
				size = size.after(8*int64(size), 8, 100*time.Millisecond+store.TransferTime(int64(size), c.bytesPerSecond))
			}
			if size < c.least || size > c.most {
				t.Errorf("at %.1f MB/s, packs have %d bytes", c.bytesPerSecond/1e6, size)
			}
		}
	}
	if size := packSize(archive.PackBytes).after(1000, 1, time.Second); size != archive.PackBytes {
		t.Errorf("after a quiet lane's pack, the next may have only %d bytes", size)
	}
}

// A tricklingBucket's plain puts, which packs are, go at half a megabyte a second each.
type tricklingBucket struct{ *driver.Memory }

func (b tricklingBucket) Put(ctx context.Context, key string, body [][]byte) error {
	select {
	case <-time.After(store.TransferTime(store.BodyBytes(body), 0.5e6)):
		return b.Memory.Put(ctx, key, body)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func TestPacksThatAreTooLargeForTheStoreAreBegunAgainSmaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := foundIn(t, tricklingBucket{driver.NewMemory()}, 96<<20, new(endings))
		defer l.Abandon()
		l.config.Tail.Begin(l.ID, l.Epoch, l.owner.State().Next)
		l.stepper.Start() // and start no chores
		pack := l.packer()
		for sequence := range int32(32) {
			b := append(event(sequence), make([]byte, 1<<20-batch.HeaderBytes)...)
			binary.BigEndian.PutUint32(b[8:], 1<<20-12)
			l.Append([]*lane.Append{{Partition: payments, Batch: b, Waiter: waiter(func() {})}})
			must(t, l.await(t.Context(), (*lane.Owner).Confirm))
		}
		began := time.Now()
		for l.config.Tail.UnpackedBytes() > 0 {
			must(t, pack().err)
		}
		if took := time.Since(began); took > 20*time.Second {
			t.Errorf("they took %v, where a first pack would take 33 s", took)
		}
		time.Sleep(time.Minute) // for the attempts that have lost
	})
}

// appendMiB returns at once. The channel is closed when the append has its outcome.
func appendMiB(l *Lane, p format.Partition, sequence int32) (*lane.Append, <-chan struct{}) {
	b, done := append(event(sequence), make([]byte, 1<<20-batch.HeaderBytes)...), make(chan struct{})
	binary.BigEndian.PutUint32(b[8:], 1<<20-12)
	a := &lane.Append{Partition: p, Batch: b, Waiter: waiter(func() { close(done) })}
	l.Append([]*lane.Append{a})
	return a, done
}

func TestEventsThatAreDeletedBehindAnUnpackedOneDoNotFillTheTail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := found(t, 24<<20, new(endings))
		defer l.Abandon()
		state, quiet := l.owner.State(), format.Partition{Topic: 2}
		must(t, state.Apply(&format.Segment{At: state.Next, Nonce: state.Nonce, Placement: format.Placement{CatalogSlots: 2, Partitions: []format.Partition{quiet}}}))
		l = New(l.config, state, new(endings))
		defer l.Abandon()
		l.Start()
		appendMiB(l, quiet, 0)
		for sequence := range int32(48) {
			began := time.Now()
			a, done := appendMiB(l, payments, sequence)
			if <-done; a.Err != nil || time.Since(began) > timing.Request {
				t.Fatalf("append %d took %v: %v", sequence, time.Since(began), a.Err)
			}
			must(t, l.commit(t.Context(), format.Upkeep{Trims: []format.Trim{{Partition: payments, Start: a.Offset + 1}}}))
			time.Sleep(100 * time.Millisecond)
		}
	})
}

// A packlessBucket keeps packs waiting, and then fails them if it is to.
type packlessBucket struct {
	*driver.Memory
	delay   time.Duration
	failing *atomic.Bool
}

func (b packlessBucket) Put(ctx context.Context, key string, body [][]byte) error {
	if strings.Contains(key, "packs/") {
		if time.Sleep(b.delay); b.failing.Load() {
			return errors.New("internal error")
		}
	}
	return b.Memory.Put(ctx, key, body)
}

func TestAppendsAreRefusedWhilePacksFailButNotWhileTheyAreSlow(t *testing.T) {
	for name, fails := range map[string]bool{"failing": true, "slow": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				bucket := packlessBucket{driver.NewMemory(), 2 * timing.Request, new(atomic.Bool)}
				if bucket.failing.Store(fails); fails {
					bucket.delay = 0
				}
				l := foundIn(t, bucket, 4<<20, new(endings))
				defer time.Sleep(time.Minute) // for the puts that are on their way
				defer l.Abandon()
				l.Start()
				refusals := 0
				for sequence := int32(0); sequence < 16; {
					a, done := appendMiB(l, payments, sequence)
					select {
					case <-done:
					case <-time.After(time.Minute):
						t.Fatalf("append %d has no answer", sequence)
					}
					if a.Err == nil && a.Offset == int64(sequence) {
						sequence++
					} else if a.Err != lane.ErrExpired || a.InDoubt {
						t.Fatalf("append %d got offset %d: %v", sequence, a.Offset, a.Err)
					} else if refusals++; refusals == 3 {
						bucket.failing.Store(false)
					}
				}
				if (refusals > 0) != fails {
					t.Errorf("%d were refused", refusals)
				}
			})
		})
	}
}

func TestAppendsAreRefusedWhileSpillsFailThoughPackingIsGettingPastALostSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old := found(t, 4<<20, new(endings))
		old.config.Tail.Begin(old.ID, old.Epoch, old.owner.State().Next)
		old.stepper.Start() // and start no chores
		_, done := appendMiB(old, payments, 0)
		<-done
		old.Abandon()

		// The next owner's state is the first one's, whose segment is in neither its memory nor its store.
		l := found(t, 4<<20, new(endings))
		l.Abandon()
		l = New(l.config, old.owner.State(), new(endings))
		defer l.Abandon()
		l.config.Tail.Begin(l.ID, l.Epoch, l.owner.State().Next)
		l.stepper.Start()
		pack := l.packer()
		time.Sleep(maxUnpackedAge)
		if err := pack().err; !chores.Passes(err) {
			t.Fatalf("packing fails with %v", err)
		}

		l.producersOverflow.Store(true)
		l.signs.spillFailing.Store(true)
		a, done := appendMiB(l, payments, 1)
		select {
		case <-done:
			if a.Err != lane.ErrExpired || a.InDoubt {
				t.Errorf("the append got offset %d: %v", a.Offset, a.Err)
			}
		case <-time.After(time.Minute):
			t.Error("the append has no answer")
		}
	})
}

func TestAnHeirWithRoomLeavesALargeInheritanceUntilItsBacklogIsOver(t *testing.T) {
	for _, c := range []struct {
		mebibytes int32
		tailBytes int64
		waits     bool
	}{{65, 1 << 30, true}, {65, 300 << 20, false}, {4, 1 << 30, false}} {
		synctest.Test(t, func(t *testing.T) {
			l := heirOf(t, c.mebibytes, c.tailBytes)
			defer l.Abandon()
			l.config.Tail.Begin(l.ID, l.Epoch, l.owner.State().OldestUnpacked())
			l.stepper.Start() // and start no chores
			leavesSome := func() (some bool) {
				for pack := l.packer(); pack().wait == 0; {
				}
				l.Inspect(func(s *fold.State) { some = s.UnpackedBytes() > 0 })
				return some
			}
			if waits := leavesSome(); waits != c.waits {
				t.Errorf("%+v: it waits: %v", c, waits)
			}
			if time.Sleep(heirsRespite); leavesSome() {
				t.Errorf("%+v: it still waits after %v", c, heirsRespite)
			}
		})
	}
}
