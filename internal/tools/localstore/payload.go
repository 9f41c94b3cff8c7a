package localstore

import (
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	blockBytes = 64 << 10
	slabBytes  = 32 << 20
)

// A payload is an immutable run of bytes: whole blocks, then a short tail on the heap.
//
// Blocks lie outside Go's heap and are reused. On the heap, gigabytes of objects would let as much
// garbage pile up before a collection, and the store would take twice the memory that it holds.
type payload struct {
	blocks [][]byte
	tail   []byte
	refs   atomic.Int32
}

// readPayload reads r to its end. The caller holds one reference to the result.
func readPayload(r io.Reader) (*payload, error) {
	p := &payload{}
	p.retain()
	for {
		block, err := freeBlocks.take()
		if err != nil {
			p.free()
			return nil, err
		}
		n, err := fill(r, block)
		if n == blockBytes {
			p.blocks = append(p.blocks, block)
		} else {
			p.tail = append(p.tail, block[:n]...)
			freeBlocks.give(block)
		}
		if err == io.EOF {
			return p, nil
		}
		if err != nil {
			p.free()
			return nil, err
		}
	}
}

// fill is io.ReadFull, except that it keeps the end of a body apart from a body that was cut short.
func fill(r io.Reader, block []byte) (filled int, err error) {
	for filled < len(block) && err == nil {
		var n int
		n, err = r.Read(block[filled:])
		filled += n
	}
	return filled, err
}

func (p *payload) size() int64 { return int64(len(p.blocks))*blockBytes + int64(len(p.tail)) }

func (p *payload) retain() { p.refs.Add(1) }

func (p *payload) free() {
	if p.refs.Add(-1) == 0 {
		freeBlocks.give(p.blocks...)
	}
}

// from returns the bytes from offset to the end of the block that holds it.
func (p *payload) from(offset int64) []byte {
	if i := offset / blockBytes; i < int64(len(p.blocks)) {
		return p.blocks[i][offset%blockBytes:]
	}
	return p.tail[offset%blockBytes:]
}

func (p *payload) writeRange(w io.Writer, offset, length int64) error {
	for end := offset + length; offset < end; {
		piece := p.from(offset)
		n, err := w.Write(piece[:min(int64(len(piece)), end-offset)])
		if err != nil {
			return err
		}
		offset += int64(n)
	}
	return nil
}

func (p *payload) reader() io.Reader { return &payloadReader{payload: p} }

type payloadReader struct {
	payload *payload
	offset  int64
}

func (r *payloadReader) Read(into []byte) (int, error) {
	if r.offset == r.payload.size() {
		return 0, io.EOF
	}
	n := copy(into, r.payload.from(r.offset))
	r.offset += int64(n)
	return n, nil
}

// freeBlocks is shared by every Server of the process, because a slab is never unmapped.
var freeBlocks blockPool

type blockPool struct {
	mu   sync.Mutex
	free [][]byte
}

func (p *blockPool) take() ([]byte, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.free) == 0 {
		slab, err := unix.Mmap(-1, 0, slabBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
		if err != nil {
			return nil, fmt.Errorf("map more memory: %w", err)
		}
		for end := slabBytes; end > 0; end -= blockBytes {
			p.free = append(p.free, slab[end-blockBytes:end:end])
		}
	}
	block := p.free[len(p.free)-1]
	p.free = p.free[:len(p.free)-1]
	return block, nil
}

func (p *blockPool) give(blocks ...[]byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.free = append(p.free, blocks...)
}
