package mesh

import (
	"encoding/binary"
	"io"

	"driftlog/internal/format"
)

// maxFrameBytes bounds a message. The largest has a segment's head.
const maxFrameBytes = format.MaxHeadBytes + 16<<20

// Frame is whatever one node sends another at a time, with its length before it.
func Frame(encode func(*format.Encoder)) []byte {
	const lengthBytes, usualBytes = 4, 64
	e := &format.Encoder{Buf: make([]byte, lengthBytes, usualBytes)}
	encode(e)
	binary.BigEndian.PutUint32(e.Buf, uint32(len(e.Buf)-lengthBytes))
	return e.Buf
}

// ReadFrame reads and decodes what Frame made.
func ReadFrame[T any](r io.Reader, decode func(*format.Decoder) T) (content T, err error) {
	var length [4]byte
	if _, err := io.ReadFull(r, length[:]); err != nil {
		return content, err
	}
	size := binary.BigEndian.Uint32(length[:])
	if size > maxFrameBytes {
		return content, format.Damaged("a message of %d bytes", size)
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(r, body); err != nil {
		return content, err
	}
	d := format.NewDecoder(body)
	content = decode(d)
	return content, d.Finish()
}
