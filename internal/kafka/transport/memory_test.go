package transport

import (
	"testing"
	"testing/synctest"
)

func TestABudgetServesItsOldestAndNewestWaitersInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, served := &allowance{capacity: 1}, make(chan byte, 5)
		b.tryTake(1)
		for _, name := range []byte("abcde") {
			go func() { b.take(1, nil); served <- name }()
			synctest.Wait()
		}
		for _, want := range []byte("aebdc") {
			if b.give(1); b.tryTake(1) || <-served != want {
				t.Errorf("it was not %c's turn", want)
			}
		}
	})
}

func TestBuffersWasteAtMostAFifth(t *testing.T) {
	for size := minBufferBytes; size < 1<<20; size += 1 + size/100 {
		b := newBuffer(size)
		if len(b.bytes) != size || cap(b.bytes) != FrameCost(size) || cap(b.bytes) > size+size/4 {
			t.Fatalf("asked for %d, got %d of %d", size, len(b.bytes), cap(b.bytes))
		}
		b.free()
	}
}
