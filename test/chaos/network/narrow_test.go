package network

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestANarrowPartysConnectionsShareItsBandwidthUntilItIsWidened(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var n Network
		took := func(paths ...Path) time.Duration {
			began := time.Now()
			var sending sync.WaitGroup
			for _, path := range paths {
				sending.Go(func() { n.squeeze(t.Context(), path, chunkBytes) })
			}
			sending.Wait()
			return time.Since(began)
		}
		widen := n.Narrow("a", chunkBytes)
		if got := took(Path{"a", "b"}, Path{"a", "c"}, Path{"a", Clients}, Path{"b", "a"}, Path{"b", "c"}); got != 2*time.Second {
			t.Errorf("three chunks out, at one a second, took %v", got)
		}
		time.AfterFunc(time.Millisecond, widen)
		if got := took(Path{"a", "b"}); got != time.Millisecond {
			t.Errorf("a chunk waited %v for a link that was widened", got)
		}
	})
}

func TestADragHoldsOnlyItsOwnPathUntilItIsMended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var n Network
		took := func(path Path) time.Duration {
			began := time.Now()
			n.drag(t.Context(), path, chunk{make([]byte, chunkBytes), began})
			return time.Since(began)
		}
		mend := n.Slow(Drag{Delay: time.Second}, Path{"a", "b"})
		if slow, back := took(Path{"a", "b"}), took(Path{"b", "a"}); slow != time.Second || back != 0 {
			t.Errorf("a chunk took %v one way, and %v the other", slow, back)
		}
		time.AfterFunc(time.Millisecond, mend)
		if got := took(Path{"a", "b"}); got != time.Millisecond {
			t.Errorf("a chunk waited %v on a path that was mended", got)
		}
	})
}
