package mesh

import (
	"encoding/binary"
	"io"
	"net"
	"runtime"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"driftlog/internal/format"
)

// This file compresses a connection, for the bytes that are paid for. Each write is compressed by itself, so a connection
// holds no encoder, and a busy one, whose writes are large, shrinks the most. See journal/zones.md.
//
//	chunk    2 length of the body | 2 its length when decompressed, or 0 if it is plain | body

const (
	// compressedSuffix follows a service's name in TLS. A build that does not know it chooses the plain service.
	compressedSuffix Service = "+zstd"

	chunkHeaderBytes = 4
	// maxChunkBytes is small enough that a reader sees progress on a slow link. Less than minChunkBytes is not worth the try.
	minChunkBytes, maxChunkBytes = 256, 32 << 10
	// A chunk that shrinks by less than an eighth goes plain, and so do up to untriedTimes as many bytes after it.
	untriedTimes = 15
	// maxCoders bounds the chunks that a node works on at once, each way. An encoder has 0.6 MB.
	maxCoders = 4
)

// coders are shared by a node's connections, and made when the first needs them.
type coders struct {
	encoder func() *zstd.Encoder
	decoder func() *zstd.Decoder
}

// newCoders ignores errors, since only bad options have any. TLS already checks what arrives.
func newCoders() *coders {
	atOnce := min(runtime.GOMAXPROCS(0), maxCoders)
	return &coders{
		sync.OnceValue(func() *zstd.Encoder {
			e, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(atOnce), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithLowerEncoderMem(true),
				zstd.WithWindowSize(maxChunkBytes), zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true))
			return e
		}),
		sync.OnceValue(func() *zstd.Decoder {
			d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(atOnce), zstd.WithDecoderMaxMemory(2*maxChunkBytes), zstd.WithDecodeAllCapLimit(true))
			return d
		}),
	}
}

// A compressedConn is for one reader and one writer. After an error, a timeout too, that direction must not be used.
type compressedConn struct {
	net.Conn
	coders *coders

	chunks []byte
	// untried is how many more bytes may go plain.
	untried int

	header             [chunkHeaderBytes]byte
	body, decompressed []byte
	// unread is the rest of a decompressed chunk, and plainBytes that of a plain one, which is still in the connection.
	unread     []byte
	plainBytes int
}

func (c *compressedConn) Write(p []byte) (written int, err error) {
	for plain := range slices.Chunk(p, maxChunkBytes) {
		c.chunks = c.appendChunk(c.chunks[:0], plain)
		if _, err := c.Conn.Write(c.chunks); err != nil {
			return written, err
		}
		written += len(plain)
	}
	return written, nil
}

func (c *compressedConn) appendChunk(b, plain []byte) []byte {
	b = append(b, make([]byte, chunkHeaderBytes)...)
	switch {
	case len(plain) < minChunkBytes:
	case len(plain) <= c.untried:
		c.untried -= len(plain)
	default:
		if b = c.coders.encoder().EncodeAll(plain, b); len(b) <= len(plain)-len(plain)/8 {
			binary.BigEndian.PutUint16(b, uint16(len(b)-chunkHeaderBytes))
			binary.BigEndian.PutUint16(b[2:], uint16(len(plain)))
			c.untried = 0
			return b
		}
		b, c.untried = b[:chunkHeaderBytes], untriedTimes*len(plain)
	}
	binary.BigEndian.PutUint16(b, uint16(len(plain)))
	return append(b, plain...)
}

func (c *compressedConn) Read(p []byte) (n int, err error) {
	if len(c.unread) == 0 && c.plainBytes == 0 {
		if err := c.nextChunk(); err != nil {
			return 0, err
		}
	}
	if c.plainBytes > 0 {
		n, err = c.Conn.Read(p[:min(len(p), c.plainBytes)])
		c.plainBytes -= n
		return n, err
	}
	n = copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

func (c *compressedConn) nextChunk() (err error) {
	if _, err := io.ReadFull(c.Conn, c.header[:]); err != nil {
		return err
	}
	bodyBytes, fullBytes := int(binary.BigEndian.Uint16(c.header[:])), int(binary.BigEndian.Uint16(c.header[2:]))
	if bodyBytes == 0 || max(bodyBytes, fullBytes) > maxChunkBytes {
		return format.Damaged("a chunk of %d bytes that holds %d", bodyBytes, fullBytes)
	} else if fullBytes == 0 {
		c.plainBytes = bodyBytes
		return nil
	}
	c.body = slices.Grow(c.body[:0], bodyBytes)[:bodyBytes]
	if _, err := io.ReadFull(c.Conn, c.body); err != nil {
		return err
	}
	const slack = 16 // with which the decoder copies faster
	if c.decompressed, err = c.coders.decoder().DecodeAll(c.body, slices.Grow(c.decompressed[:0], fullBytes+slack)); err != nil || len(c.decompressed) != fullBytes {
		return format.Damaged("a chunk that holds %d bytes, and not %d: %v", len(c.decompressed), fullBytes, err)
	}
	c.unread = c.decompressed
	return nil
}
