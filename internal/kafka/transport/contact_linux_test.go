package transport

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// deafen has the kernel drop every packet that comes for a connection, until mend.
func deafen(t *testing.T, conn net.Conn) (mend func()) {
	set := func(option func(fd int) error) {
		raw, err := conn.(*net.TCPConn).SyscallConn()
		if err == nil {
			raw.Control(func(fd uintptr) { err = option(int(fd)) })
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	set(func(fd int) error {
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	})
	return func() {
		set(func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) })
	}
}

func TestTheKernelTellsAnIdleClientFromOneThatIsCutOff(t *testing.T) {
	t.Parallel()
	p, err := newPoller()
	if err != nil {
		t.Fatal(err)
	}
	defer p.close()
	client, socket := adoptOne(t, p)
	defer socket.close()
	client.(*net.TCPConn).SetKeepAlive(false) // or the node would hear its machine's
	c := &Conn{socket: socket}
	socket.keepAlive(net.KeepAliveConfig{Idle: time.Hour, Interval: time.Hour, Count: 1})

	mend := deafen(t, client)
	c.KeepInTouch(true)
	untilTrue(t, "it owes an answer", func() bool { return c.Contact().Owed && c.Contact().Quiet > time.Second })
	mend()
	untilTrue(t, "it answers, though it reads nothing", func() bool { return !c.Contact().Owed && c.Contact().Quiet < time.Second })
}
