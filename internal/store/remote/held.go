package remote

import "io"

// A heldBody keeps its last byte back: see [store.WithHold]. The rest is on the wire by then, since net/http
// sends the headers before a body of a type that it does not know, and the connections' ReadFrom buffers nothing.
type heldBody struct {
	rest []byte
	hold func() error
}

func (b *heldBody) Read(p []byte) (int, error) {
	if len(b.rest) == 0 {
		return 0, io.EOF
	}
	if len(b.rest) == 1 {
		if err := b.hold(); err != nil {
			return 0, err
		}
	}
	n := copy(p, b.rest[:max(1, len(b.rest)-1)])
	b.rest = b.rest[n:]
	return n, nil
}

func (b *heldBody) Close() error { return nil }
