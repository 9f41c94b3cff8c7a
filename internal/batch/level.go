package batch

import (
	"io"
	"math/bits"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
)

// Levels has a compression level for each codec, on the scale of Kafka's compression.*.level. Zero is the codec's default.
type Levels [Zstd + 1]int32

// DefaultLevels are Kafka's.
var DefaultLevels = Levels{Gzip: -1, LZ4: 9, Zstd: 3}

// widestZstdLevel is past Kafka's range. It has the window that its clients have at level 19, or a wider one for a larger event.
const widestZstdLevel = 23

// widestZstdWindow is at most half of the large tier's memory. Only its events need so much, so one encoder has it at a time.
func widestZstdWindow() int { return max(usualInflatedBytes, 1<<bits.Len(uint(largeTier.maxBytes))/4) }

// newZstdWriter takes a power of two, with which no option fails.
func newZstdWriter(windowBytes int, level zstd.EncoderLevel) *zstd.Encoder {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true),
		zstd.WithWindowSize(windowBytes), zstd.WithEncoderCRC(false), zstd.WithEncoderLevel(level))
	return encoder
}

// A leveledWriter is the last compressor that a deflater made for a level other than the default.
type leveledWriter struct {
	codec  Codec
	level  int32
	writer interface {
		io.WriteCloser
		Reset(io.Writer)
	}
}

// openAt is open with the encoder's nearest level. No option fails for a level in Kafka's range.
func (d *deflater) openAt(codec Codec, level int32) io.WriteCloser {
	if level == 0 || level == DefaultLevels[codec] {
		return d.open(codec)
	}
	l := &d.leveled
	if l.codec != codec || l.level != level {
		l.codec, l.level = codec, level
		switch codec {
		case Gzip:
			l.writer, _ = gzip.NewWriterLevel(nil, int(level))
		case LZ4:
			// As in Kafka, every level but the default selects the high compressor. Go's has 9 levels for Kafka's 17.
			w := lz4.NewWriter(nil)
			_ = w.Apply(lz4.BlockSizeOption(lz4.Block64Kb), lz4.ChecksumOption(false), lz4.CompressionLevelOption(lz4.Level1<<(level/2)))
			l.writer = w
		case Zstd:
			// The encoder's best level needs more memory than a turn to decompress is given.
			nearest, window := min(zstd.EncoderLevelFromZstd(int(level)), zstd.SpeedBetterCompression), zstdWindowBytes
			if level == widestZstdLevel {
				window = usualInflatedBytes
			}
			l.writer = newZstdWriter(window, nearest)
		}
	}
	l.writer.Reset(&d.output)
	return l.writer
}
