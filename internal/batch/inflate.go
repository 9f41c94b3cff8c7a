package batch

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
)

// A Codec says how a batch's records are compressed.
type Codec uint8

const (
	Uncompressed Codec = iota
	Gzip
	Snappy
	LZ4
	Zstd
)

const (
	// MaxInflatedBytes is the most that one batch's records may take once decompressed.
	MaxInflatedBytes = 64 << 20
	// usualInflatedBytes is more than stock clients put in a batch.
	usualInflatedBytes = 8 << 20
	// smallInflatedBytes take about 0.1 ms.
	smallInflatedBytes = 64 << 10
	inflateBufferBytes = 32 << 10
)

// A tier bounds the memory and the cores that decompression takes in the whole process. Every
// batch starts in the usual tier. The few that outgrow it start again in the large one, one at
// a time, so that bombs queue behind each other and not in front of honest batches.
//
// The small tier is apart. It has no turns, since its few callers cannot wait: see [ExamineSmall].
type tier struct {
	// maxBytes is the most memory that a batch gets, and maxLength how long its records may be.
	// They may be longer than that memory, since a node with more of it may have taken the batch.
	maxBytes  int
	maxLength int64
	turns     chan struct{}
	inflaters sync.Pool
}

var (
	smallTier = tier{maxBytes: smallInflatedBytes, maxLength: smallInflatedBytes}
	usualTier = tier{maxBytes: usualInflatedBytes, maxLength: usualInflatedBytes, turns: make(chan struct{}, runtime.GOMAXPROCS(0))}
	largeTier = tier{maxBytes: MaxInflatedBytes, maxLength: MaxInflatedBytes, turns: make(chan struct{}, 1)}
)

// LimitInflation gives fewer batches a turn at once, if the cores could fill more than so much
// memory, and lets no single one take more than twice that. It is for a process that is
// reading no batch.
func LimitInflation(memoryBytes int64) {
	largeTier.maxBytes = int(max(usualInflatedBytes, min(2*memoryBytes, MaxInflatedBytes)))
	usualTier.turns = make(chan struct{}, max(1, min(runtime.GOMAXPROCS(0), int(memoryBytes/usualInflatedBytes))))
}

// An inflation is how far a batch may be decompressed. It is no func, since all that is passed to one is allocated, even for an uncompressed batch.
type inflation bool

const anySize, onlySmall inflation = false, true

func (i inflation) read(b Batch, read func(*recordReader) error) error {
	if i == onlySmall {
		return smallTier.read(b, read)
	}
	return readCompressed(b, read)
}

// readCompressed gives read the records of b. It may call it again, to start afresh.
func readCompressed(b Batch, read func(*recordReader) error) error {
	err := usualTier.read(b, read)
	if errors.Is(err, ErrInflatesTooFar) {
		return largeTier.read(b, read)
	}
	return err
}

func (t *tier) read(b Batch, read func(*recordReader) error) error {
	if t.turns != nil {
		t.turns <- struct{}{}
		defer func() { <-t.turns }()
	}

	in, _ := t.inflaters.Get().(*inflater)
	if in == nil || in.maxBytes != t.maxBytes {
		in = &inflater{maxBytes: t.maxBytes, maxLength: t.maxLength}
	}
	defer t.inflaters.Put(in)
	defer in.forget()

	in.batch = b
	if err := in.begin(); err != nil {
		return err
	}
	return read(&in.records)
}

// begin puts its reader at the first record of its batch.
func (in *inflater) begin() error {
	source, err := in.open(in.batch.Codec(), in.batch[HeaderBytes:])
	if err != nil {
		return inflateError(err)
	}
	in.records = recordReader{source: source, compressed: &in.compressed, inflater: in, buffer: in.buffer[:], maxBytes: in.maxLength}
	return nil
}

func inflateError(err error) error {
	for _, tooFar := range []error{ErrInflatesTooFar, zstd.ErrWindowSizeExceeded, zstd.ErrDecoderSizeExceeded} {
		if errors.Is(err, tooFar) {
			return ErrInflatesTooFar
		}
	}
	return fmt.Errorf("%w: cannot decompress: %v", ErrInvalid, err)
}

// An inflater keeps the codecs' state from one batch to the next.
type inflater struct {
	maxBytes   int
	maxLength  int64
	batch      Batch
	compressed bytes.Reader
	gzip       gzip.Reader
	snappy     snappyReader
	lz4        *lz4.Reader
	zstd       *zstdReader
	records    recordReader
	buffer     [inflateBufferBytes]byte
}

func (in *inflater) open(codec Codec, data []byte) (_ io.Reader, err error) {
	in.compressed.Reset(data)
	switch codec {
	case Uncompressed:
		return &in.compressed, nil
	case Gzip:
		return &in.gzip, in.gzip.Reset(&in.compressed)
	case Snappy:
		in.snappy.reset(data, in.maxBytes)
		return &in.snappy, nil
	case LZ4:
		if !isPortableLZ4(data) {
			return nil, errors.New("not an LZ4 frame of independent blocks")
		}
		if in.lz4 == nil {
			in.lz4 = lz4.NewReader(nil)
		}
		in.lz4.Reset(&in.compressed)
		return in.lz4, nil
	case Zstd:
		if in.zstd == nil {
			if in.zstd, err = newZstdReader(in.maxBytes); err != nil {
				return nil, err
			}
		}
		return in.zstd, in.zstd.reset(data)
	}
	return nil, fmt.Errorf("codec %d is not known", codec)
}

// isPortableLZ4 reports whether data opens the only kind of frame that Java consumers can read.
func isPortableLZ4(data []byte) bool {
	const magic, independentBlocks = "\x04\x22\x4d\x18", 0x20
	return len(data) > len(magic) && string(data[:len(magic)]) == magic && data[len(magic)]&independentBlocks != 0
}

// forget lets go of the batch, so that a pooled inflater does not keep it alive.
func (in *inflater) forget() {
	in.batch = nil
	in.compressed.Reset(nil)
	in.snappy.reset(nil, 0)
	if in.zstd != nil {
		in.zstd.frames.rest = nil
	}
}

// Java's snappy library puts this and two version numbers before blocks that each start with
// their length. Other clients send one bare block.
const (
	xerialMagic       = "\x82SNAPPY\x00"
	xerialHeaderBytes = len(xerialMagic) + 8
	// maxSnappyRatio is beyond the format's best: 3 bytes that stand for 64.
	maxSnappyRatio = 22
)

// A snappyReader reads both framings, a block at a time.
type snappyReader struct {
	compressed []byte
	framed     bool
	maxBytes   int
	block      []byte
	unread     []byte // of block
}

func (r *snappyReader) reset(data []byte, maxBytes int) {
	*r = snappyReader{compressed: data, maxBytes: maxBytes, block: r.block}
	if len(data) >= xerialHeaderBytes && string(data[:len(xerialMagic)]) == xerialMagic {
		r.compressed, r.framed = data[xerialHeaderBytes:], true
	}
}

func (r *snappyReader) Read(p []byte) (int, error) {
	for len(r.unread) == 0 {
		if len(r.compressed) == 0 {
			return 0, io.EOF
		}
		if err := r.nextBlock(); err != nil {
			return 0, err
		}
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

func (r *snappyReader) nextBlock() error {
	block, rest := r.compressed, []byte(nil)
	if r.framed {
		if len(block) < 4 || int64(binary.BigEndian.Uint32(block)) > int64(len(block)-4) {
			return io.ErrUnexpectedEOF
		}
		end := 4 + int(binary.BigEndian.Uint32(block))
		block, rest = block[4:end], block[end:]
	}
	size, err := snappy.DecodedLen(block)
	switch {
	case err != nil || size > maxSnappyRatio*len(block):
		return snappy.ErrCorrupt
	case size > r.maxBytes:
		return ErrInflatesTooFar
	}
	// The strict decoder refuses S2's extensions, which other clients could not read back.
	decoded, err := snappy.DecodeStrict(r.block[:cap(r.block)], block)
	if err != nil {
		return err
	}
	r.compressed, r.block, r.unread = rest, decoded, decoded
	return nil
}
