// Package tlsio is TLS for connections that carry bulk: to peers, and to the store.
//
// crypto/tls makes a system call for each record of 16 KiB, and those cost more than the cipher does. A [Conn] gives
// the kernel many records at a time. See journal/tls.md.
package tlsio

import (
	"crypto/tls"
	"io"
	"net"
	"slices"
	"sync"
)

const (
	// GatherBytes is the most that is encrypted for one system call. It stays in the processor's cache, and fits two of the kernel's largest packets.
	GatherBytes = 124 << 10
	recordBytes = 16 << 10
	// overheadBytes is more than TLS adds to the records of one gathering.
	overheadBytes = 1 << 10
)

var buffers = sync.Pool{New: func() any { return new(make([]byte, 0, GatherBytes+overheadBytes)) }}

// A Conn holds no memory of its own between writes.
type Conn struct {
	*tls.Conn
	wire    *wire
	writing sync.Mutex
	// peeked is what AwaitInput has read, until Read takes it.
	peeked []byte
}

// Client is like [tls.Client].
func Client(conn net.Conn, config *tls.Config) *Conn { return over(conn, config, tls.Client) }

// Server is like [tls.Server].
func Server(conn net.Conn, config *tls.Config) *Conn { return over(conn, config, tls.Server) }

func over(conn net.Conn, config *tls.Config, end func(net.Conn, *tls.Config) *tls.Conn) *Conn {
	config = config.Clone()
	config.DynamicRecordSizingDisabled = true // which is for browsers
	w := &wire{Conn: conn}
	return &Conn{Conn: end(w, config), wire: w}
}

// Write may have sent more than it reports, if it fails. It then closes the connection.
func (c *Conn) Write(p []byte) (written int, err error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	if len(p) <= recordBytes {
		return c.Conn.Write(p)
	}
	if err := c.Handshake(); err != nil {
		return 0, err
	}
	records := buffers.Get().(*[]byte)
	defer buffers.Put(records)
	for plain := range slices.Chunk(p, GatherBytes) {
		c.wire.gather((*records)[:0])
		_, err := c.Conn.Write(plain)
		if err = c.wire.flush(err); err != nil {
			c.Close() // TLS has counted records that never left
			return written, err
		}
		written += len(plain)
	}
	return written, nil
}

// ReadFrom writes as much at a time as r gives, up to GatherBytes.
func (c *Conn) ReadFrom(r io.Reader) (int64, error) {
	plain := buffers.Get().(*[]byte)
	defer buffers.Put(plain)
	return io.CopyBuffer(struct{ io.Writer }{c}, r, (*plain)[:GatherBytes])
}

// Close leaves out TLS's farewell, which would wait for a peer that has stopped reading.
func (c *Conn) Close() error { return c.wire.Close() }

// AwaitInput returns nil once the other end has sent something, which is left for Read.
func (c *Conn) AwaitInput() error {
	first := make([]byte, 1)
	n, err := io.ReadFull(c, first)
	c.peeked = first[:n]
	return err
}

func (c *Conn) Read(p []byte) (int, error) {
	if n := copy(p, c.peeked); n > 0 {
		c.peeked = nil
		return n, nil
	}
	return c.Conn.Read(p)
}

// A wire is the connection below TLS. A reader may write to it too, to answer a change of keys.
type wire struct {
	net.Conn
	mu      sync.Mutex
	records []byte // nil unless it is gathering
}

// NetConn is the connection below, as for a [tls.Conn].
func (w *wire) NetConn() net.Conn { return w.Conn }

func (w *wire) gather(into []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.records = into
}

func (w *wire) Write(record []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.records == nil {
		return w.Conn.Write(record)
	}
	w.records = append(w.records, record...)
	return len(record), nil
}

// flush ends the gathering, and sends it unless there has been an error.
func (w *wire) flush(err error) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil {
		_, err = w.Conn.Write(w.records)
	}
	w.records = nil
	return err
}
