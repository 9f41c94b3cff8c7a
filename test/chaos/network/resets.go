package network

import (
	"errors"
	"net"
	"syscall"
)

// A resetWatch is one end of a relay. Once it has been reset, closing the other end resets that too.
type resetWatch struct {
	net.Conn
	other net.Conn
}

func (w resetWatch) Read(bytes []byte) (int, error)  { return w.note(w.Conn.Read(bytes)) }
func (w resetWatch) Write(bytes []byte) (int, error) { return w.note(w.Conn.Write(bytes)) }

// note is for writes too, since the kernel tells of a reset only once.
func (w resetWatch) note(n int, err error) (int, error) {
	if errors.Is(err, syscall.ECONNRESET) {
		resetOnClose(w.other)
	}
	return n, err
}

func resetOnClose(conn net.Conn) {
	_ = conn.(*net.TCPConn).SetLinger(0) // fails only if it is closed already
}
