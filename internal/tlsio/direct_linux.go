//go:build !race

package tlsio

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Direct returns a connection whose system calls Go's scheduler is not told of. They never wait, and to be told of one
// wakes the runtime's monitor thread, which then looks around every 20 µs for a while. Deadlines and Close work as before.
// One goroutine at a time may read, and one may write. Anything but TCP is returned as it is. See journal/rounds.md.
func Direct(conn net.Conn) net.Conn {
	tcp, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return conn
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return conn
	}
	d := &direct{Conn: conn, raw: raw}
	d.receive, d.send = d.in.receive, d.out.send
	return d
}

type direct struct {
	net.Conn
	raw     syscall.RawConn
	in, out transfer
	// These are made once, or each call would allocate one.
	receive, send func(fd uintptr) (done bool)
}

// A transfer is a read or a write that is under way.
type transfer struct {
	rest  []byte
	errno unix.Errno
}

func (t *transfer) call(trap, fd, flags uintptr) {
	n, _, errno := unix.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(t.rest))), uintptr(len(t.rest)), flags, 0, 0)
	if t.errno = errno; errno == 0 {
		t.rest = t.rest[n:]
	}
}

func (t *transfer) receive(fd uintptr) (done bool) {
	for t.errno = unix.EINTR; t.errno == unix.EINTR; {
		t.call(unix.SYS_RECVFROM, fd, 0)
	}
	return t.errno != unix.EAGAIN
}

func (t *transfer) send(fd uintptr) (done bool) {
	for t.errno = 0; len(t.rest) > 0 && (t.errno == 0 || t.errno == unix.EINTR); {
		t.call(unix.SYS_SENDTO, fd, unix.MSG_NOSIGNAL)
	}
	return t.errno != unix.EAGAIN
}

func (d *direct) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	d.in.rest = p
	n, err := d.end("read", &d.in, len(p), d.raw.Read(d.receive))
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

func (d *direct) Write(p []byte) (int, error) {
	d.out.rest = p
	return d.end("write", &d.out, len(p), d.raw.Write(d.send))
}

// end gives errors the shape that package net does.
func (d *direct) end(op string, t *transfer, size int, err error) (int, error) {
	if err == nil && t.errno != 0 {
		err = &net.OpError{Op: op, Net: "tcp", Source: d.LocalAddr(), Addr: d.RemoteAddr(), Err: os.NewSyscallError(op, t.errno)}
	}
	n := size - len(t.rest)
	*t = transfer{}
	return n, err
}
