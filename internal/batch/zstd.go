package batch

import (
	"io"

	"github.com/klauspost/compress/zstd"
)

const (
	// maxPortableZstdWindow is the widest that Java's consumers read, and what its producers state at level 22.
	maxPortableZstdWindow = 128 << 20
	maxZstdBlockBytes     = 128 << 10
	// zstdWindowAt is the place of the window descriptor in a frame that has one.
	zstdWindowAt = 5
)

// A zstdReader decompresses up to maxBytes in about that much memory, whatever window the frames state.
//
// A streaming compressor, such as Java's, states a window that depends only on its level, and a decoder allocates all of it.
// But no match reaches back further than the data is long, so a window of maxBytes decodes all data within that limit.
type zstdReader struct {
	decoder            *zstd.Decoder
	frames             narrowedFrames
	inflated, maxBytes int
}

func newZstdReader(maxBytes int) (_ *zstdReader, err error) {
	r := &zstdReader{maxBytes: maxBytes}
	for zstdWindowOf(r.frames.descriptor) < uint64(maxBytes) {
		r.frames.descriptor++
	}
	r.decoder, err = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(true),
		zstd.WithDecoderMaxWindow(zstdWindowOf(r.frames.descriptor)))
	if err != nil {
		return nil, err
	}
	return r, nil
}

// zstdWindowOf is the size that a window descriptor stands for (RFC 8878, section 3.1.1.1.2).
func zstdWindowOf(descriptor byte) uint64 {
	base := uint64(1) << (10 + descriptor>>3)
	return base + base/8*uint64(descriptor&7)
}

func (r *zstdReader) reset(data []byte) error {
	r.frames, r.inflated = narrowedFrames{rest: data, descriptor: r.frames.descriptor}, 0
	return r.decoder.Reset(&r.frames)
}

func (r *zstdReader) Read(p []byte) (int, error) {
	n, err := r.decoder.Read(p)
	r.inflated += n
	if err != nil && err != io.EOF && r.frames.narrowed && r.inflated+maxZstdBlockBytes > r.maxBytes {
		err = ErrInflatesTooFar // a sound block that crosses the limit may reach back beyond the narrowed window
	}
	return n, err
}

// narrowedFrames reads zstd frames, and puts its own descriptor in place of any that states a wider window.
type narrowedFrames struct {
	rest       []byte
	descriptor byte
	narrowed   bool // some frame's window has been replaced

	read, length int  // of the current frame
	wide         bool // its window is to be replaced
}

func (f *narrowedFrames) Read(p []byte) (int, error) {
	if len(f.rest) == 0 {
		return 0, io.EOF
	}
	if f.read == f.length {
		length, window := measureZstdFrame(f.rest)
		f.read, f.length, f.wide = 0, length, window > zstdWindowOf(f.descriptor) && window <= maxPortableZstdWindow
	}
	n := copy(p, f.rest[:f.length-f.read])
	if at := zstdWindowAt - f.read; f.wide && at >= 0 && at < n {
		p[at], f.narrowed = f.descriptor, true
	}
	f.rest, f.read = f.rest[n:], f.read+n
	return n, nil
}

// measureZstdFrame returns the length of the first frame, and the window that it states, if any.
// A malformed frame takes all of the data, and is left for the decoder to refuse.
func measureZstdFrame(data []byte) (length int, window uint64) {
	const blockHeaderBytes, checksumBytes, repeatedByte = 3, 4, 1
	var header zstd.Header
	if header.Decode(data) != nil {
		return len(data), 0
	}
	length = header.HeaderSize + int(header.SkippableSize)
	for last := header.Skippable; !last; {
		if length+blockHeaderBytes > len(data) {
			return len(data), header.WindowSize
		}
		block := int(data[length]) | int(data[length+1])<<8 | int(data[length+2])<<16
		size := block >> 3
		if block>>1&3 == repeatedByte {
			size = 1
		}
		length, last = length+blockHeaderBytes+size, block&1 != 0
	}
	if header.HasCheckSum {
		length += checksumBytes
	}
	return min(length, len(data)), header.WindowSize
}
