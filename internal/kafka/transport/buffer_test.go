package transport

import (
	"testing"
)

func TestBuffersWasteAtMostAFifth(t *testing.T) {
	for size := minBufferBytes; size < 1<<20; size += 1 + size/100 {
		b := newBuffer(size)
		if len(b.bytes) != size || cap(b.bytes) != FrameCost(size) || cap(b.bytes) > size+size/4 {
			t.Fatalf("asked for %d, got %d of %d", size, len(b.bytes), cap(b.bytes))
		}
		b.free()
	}
}
