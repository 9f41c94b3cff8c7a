package mesh

import (
	"encoding/binary"
	"io"

	"driftlog/internal/format"
)

// A Framing is how a protocol parts its bytes into frames. Each has a header of a fixed size, which says how long its body is.
type Framing[Header any] struct {
	HeaderBytes, MaxBodyBytes int
	Parse                     func(header []byte) (_ Header, bodyBytes int, _ error)
}

// Frames reads one frame after another. It allocates no body before the caller has seen the header, so the caller can first find memory for it.
type Frames[Header any] struct {
	framing   Framing[Header]
	from      io.Reader
	header    []byte
	bodyBytes int
}

// Of returns the frames of a connection. It reads nothing ahead.
func (f Framing[Header]) Of(from io.Reader) *Frames[Header] {
	return &Frames[Header]{framing: f, from: from, header: make([]byte, f.HeaderBytes)}
}

// Header begins the next frame. Body or Skip must follow, unless the body is empty.
func (f *Frames[Header]) Header() (h Header, err error) {
	if _, err = io.ReadFull(f.from, f.header); err != nil {
		return h, err
	}
	if h, f.bodyBytes, err = f.framing.Parse(f.header); err == nil && f.bodyBytes > f.framing.MaxBodyBytes {
		err = format.Damaged("a frame of %d bytes", f.bodyBytes)
	}
	return h, err
}

// Body reads into the buffer if that has the capacity.
func (f *Frames[Header]) Body(buffer []byte) ([]byte, error) {
	if cap(buffer) < f.bodyBytes {
		buffer = make([]byte, f.bodyBytes)
	}
	_, err := io.ReadFull(f.from, buffer[:f.bodyBytes])
	return buffer[:f.bodyBytes], err
}

// Skip passes over the body.
func (f *Frames[Header]) Skip() error {
	_, err := io.CopyN(io.Discard, f.from, int64(f.bodyBytes))
	return err
}

// Next is Header and then Body.
func (f *Frames[Header]) Next(buffer []byte) (body []byte, err error) {
	if _, err := f.Header(); err != nil {
		return nil, err
	}
	return f.Body(buffer)
}

// LengthBytes is the size of a [Sized] frame's header.
const LengthBytes = 4

// Sized is the framing whose header is only the length of the body.
func Sized(maxBodyBytes int) Framing[struct{}] {
	return Framing[struct{}]{LengthBytes, maxBodyBytes, func(header []byte) (struct{}, int, error) {
		return struct{}{}, int(binary.BigEndian.Uint32(header)), nil
	}}
}

// SetLength fills in the header of a [Sized] frame.
func SetLength(frame []byte) { binary.BigEndian.PutUint32(frame, uint32(len(frame)-LengthBytes)) }

// maxMessageBytes bounds what [Frame] makes. The largest has a segment's head.
const maxMessageBytes = format.MaxHeadBytes + 16<<20

// Frame makes a [Sized] frame of one message.
func Frame(encode func(*format.Encoder)) []byte {
	const usualBytes = 64
	e := &format.Encoder{Buf: make([]byte, LengthBytes, usualBytes)}
	encode(e)
	SetLength(e.Buf)
	return e.Buf
}

// ReadFrame reads and decodes what Frame made.
func ReadFrame[T any](r io.Reader, decode func(*format.Decoder) T) (content T, err error) {
	body, err := Sized(maxMessageBytes).Of(r).Next(nil)
	if err != nil {
		return content, err
	}
	d := format.NewDecoder(body)
	content = decode(d)
	return content, d.Finish()
}
