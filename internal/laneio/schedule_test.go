package laneio

import (
	"context"
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/archive"
	"driftlog/internal/batch"
	"driftlog/internal/lane"
	"driftlog/internal/store"
	"driftlog/internal/storeio"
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
type tricklingBucket struct{ *storeio.Memory }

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
		l := foundIn(t, tricklingBucket{storeio.NewMemory()}, 96<<20, new(endings))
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
