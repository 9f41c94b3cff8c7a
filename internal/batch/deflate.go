package batch

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
)

const (
	// zstdWindowBytes is about what stock clients put in a batch at most.
	zstdWindowBytes = 1 << 20
	// keptOutputBytes is the most that a pooled deflater holds on to.
	keptOutputBytes = 2 << 20
)

// Recompress returns a copy of a valid batch whose records are in another codec. All else in its header
// stays, so a retry is still known for one. The records pass through a buffer at a time, in one of the
// turns that decompression takes, and the work stops as soon as the copy outgrows maxBytes.
func Recompress(b Batch, to Codec, levels Levels, maxBytes int) (rewritten Batch, err error) {
	err = readCompressed(b, func(r *recordReader) error {
		d := deflaters.Get().(*deflater)
		defer d.recycle()
		d.output.bytes, d.output.maxBytes = append(d.output.bytes[:0], b[:HeaderBytes]...), maxBytes
		sink := d.openAt(to, levels[to])
		for r.refill(); len(r.window) > 0 && !d.output.full; r.refill() {
			if r.position += int64(len(r.window)); r.position > max(r.maxBytes, int64(len(b))) {
				return ErrInflatesTooFar
			}
			if _, err := sink.Write(r.window); err != nil {
				return err
			}
			r.window = nil
		}
		switch err := sink.Close(); {
		case r.err != nil:
			return r.err
		case err != nil:
			return err
		case d.output.full:
			return fmt.Errorf("%w: it has more than %d bytes in the topic's compression.type", ErrTooLarge, maxBytes)
		}
		rewritten = bytes.Clone(d.output.bytes)
		return nil
	})
	if err != nil {
		return nil, err
	}
	binary.BigEndian.PutUint32(rewritten[8:], uint32(len(rewritten)-lengthEnd))
	rewritten.setAttributes(b.attributes()&^codecMask | uint16(to))
	return rewritten, nil
}

// A deflater keeps the codecs' state from one batch to the next.
type deflater struct {
	output boundedOutput
	gzip   *gzip.Writer
	snappy snappyWriter
	lz4    *lz4.Writer
	zstd   *zstd.Encoder

	leveled leveledWriter

	// These are for merges.
	quickZstd    *zstd.Encoder
	joined, rows []byte
}

var deflaters = sync.Pool{New: func() any { return new(deflater) }}

// open writes each codec as Kafka does, since that is what every consumer can read. Its options are constants, and cannot fail.
func (d *deflater) open(codec Codec) io.WriteCloser {
	switch codec {
	case Gzip:
		if d.gzip == nil {
			d.gzip = gzip.NewWriter(nil)
		}
		d.gzip.Reset(&d.output)
		return d.gzip
	case Snappy:
		d.snappy.reset(&d.output)
		return &d.snappy
	case LZ4:
		if d.lz4 == nil {
			d.lz4 = lz4.NewWriter(nil)
			_ = d.lz4.Apply(lz4.BlockSizeOption(lz4.Block64Kb), lz4.ChecksumOption(false))
		}
		d.lz4.Reset(&d.output)
		return d.lz4
	case Zstd:
		if d.zstd == nil {
			d.zstd = newZstdWriter(zstdWindowBytes, zstd.SpeedDefault)
		}
		d.zstd.Reset(&d.output)
		return d.zstd
	}
	return &d.output
}

// openFor is openAt for a known number of bytes. kafka-python inflates only 1 MiB of a zstd frame that does not state its size.
func (d *deflater) openFor(size int, codec Codec, level int32) io.WriteCloser {
	var sink io.WriteCloser
	if codec == Zstd && level == widestZstdLevel && size > usualInflatedBytes { // which is too large to keep
		sink = newZstdWriter(min(1<<bits.Len(uint(size)), widestZstdWindow()), zstd.SpeedBetterCompression)
	} else {
		sink = d.openAt(codec, level)
	}
	if encoder, is := sink.(*zstd.Encoder); is {
		encoder.ResetContentSize(&d.output, int64(size))
	}
	return sink
}

// compress returns a batch's header and its compressed records, in the deflater's memory, or nil if those have or seem to need more than maxBytes.
func (d *deflater) compress(b Batch, codec Codec, level int32, maxBytes int) Batch {
	if seemsRandom(b[HeaderBytes:]) {
		return nil
	}
	d.output.bytes, d.output.maxBytes = append(d.output.bytes[:0], b[:HeaderBytes]...), maxBytes
	if codec == Zstd && (level == 0 || level == DefaultLevels[Zstd]) {
		// Acks wait for this. Ids and hashes have nothing to match, so literals are always coded.
		if d.quickZstd == nil {
			d.quickZstd, _ = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest),
				zstd.WithWindowSize(MergedBytes), zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true))
		}
		d.output.bytes = d.quickZstd.EncodeAll(b[HeaderBytes:], d.output.bytes)
	} else {
		sink := d.openFor(len(b)-HeaderBytes, codec, level)
		for some := range slices.Chunk(b[HeaderBytes:], inflateBufferBytes) {
			_, _ = sink.Write(some) // only its output could fail it
		}
		if err := sink.Close(); err != nil {
			panic("batch: a codec has failed in memory: " + err.Error())
		}
	}
	if d.output.full || len(d.output.bytes) > maxBytes {
		return nil
	}
	return d.output.bytes
}

func (d *deflater) recycle() {
	if d.output.full = false; cap(d.output.bytes) > keptOutputBytes {
		d.output.bytes = nil
	}
	deflaters.Put(d)
}

// A boundedOutput drops what does not fit. It never fails, so no codec is left in a broken state.
type boundedOutput struct {
	bytes    []byte
	maxBytes int
	full     bool
}

func (o *boundedOutput) Write(p []byte) (int, error) {
	o.add(p)
	return len(p), nil
}

func (o *boundedOutput) add(p []byte) {
	if o.full = o.full || len(o.bytes)+len(p) > o.maxBytes; !o.full {
		o.bytes = append(o.bytes, p...)
	}
}

func (o *boundedOutput) Close() error { return nil }

// A snappyWriter uses Java's framing, with a block for each write.
type snappyWriter struct {
	output *boundedOutput
	block  []byte
}

func (w *snappyWriter) reset(output *boundedOutput) {
	const versions = "\x00\x00\x00\x01\x00\x00\x00\x01"
	w.output = output
	output.add([]byte(xerialMagic + versions))
}

func (w *snappyWriter) Write(p []byte) (int, error) {
	w.block = snappy.Encode(w.block[:cap(w.block)], p)
	var length [4]byte
	binary.BigEndian.PutUint32(length[:], uint32(len(w.block)))
	w.output.add(length[:])
	w.output.add(w.block)
	return len(p), nil
}

func (w *snappyWriter) Close() error { return nil }
