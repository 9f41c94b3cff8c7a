package transport

import (
	"math/bits"
	"sync"
)

// A buffer is pooled memory. Capacities come four to a doubling, so at most a fifth is wasted.
type buffer struct{ bytes []byte }

const (
	minBufferBytes = 256
	// maxPooledBytes keeps a rare giant from lingering outside the allowance.
	maxPooledBytes = 8 << 20
)

var bufferPools [4 * bits.UintSize]sync.Pool

func bufferClass(size int) (class, capacity int) {
	size = max(size, minBufferBytes)
	shift := bits.Len(uint(size-1)) - 3
	steps := (size-1)>>shift + 1 // 5 to 8
	return 4*shift + steps - 5, steps << shift
}

// FrameCost is the memory that a frame of this size really takes.
func FrameCost(size int) int {
	if size > maxPooledBytes {
		return size
	}
	_, capacity := bufferClass(size)
	return capacity
}

// newBuffer does not clear the bytes.
func newBuffer(size int) *buffer {
	if size > maxPooledBytes {
		return &buffer{make([]byte, size)}
	}
	class, capacity := bufferClass(size)
	b, pooled := bufferPools[class].Get().(*buffer)
	if !pooled {
		b = &buffer{make([]byte, capacity)}
	}
	b.bytes = b.bytes[:size]
	return b
}

// free leaves to the garbage collector what newBuffer did not take from a pool.
func (b *buffer) free() {
	if class, capacity := bufferClass(cap(b.bytes)); capacity == cap(b.bytes) && capacity <= maxPooledBytes {
		bufferPools[class].Put(b)
	}
}
