package door

import (
	"context"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"driftlog/internal/dns"
	"driftlog/internal/door/relay"
)

// A Machine is all that a door uses to relay. Package test/virtual has one of its own. Its connections are each a [relay.Conn].
type Machine interface {
	Listen(address string) (Listener, error)
	// Dial takes a name too, and DialForClient only an IP address.
	Dial(ctx context.Context, network, address string) (net.Conn, error)
	DialForClient(ctx context.Context, address string) (net.Conn, error)
	NewRelay() (Relay, error)
	// Now is the clock in which the door looks for gaps, to learn that it has been paused.
	Now() time.Time
}

// A Listener is as a [net.TCPListener], and can tell whether any connection waits to be accepted.
type Listener interface {
	net.Listener
	SetDeadline(time.Time) error
	IsEmpty() bool
}

// A Relay is as a [relay.Relay].
type Relay interface {
	Join(toClient, toNode relay.Conn, hooks relay.Hooks) (relay.Pair, error)
	Totals() relay.Totals
	Stop()
}

// thisMachine leaves keep-alives to [relay.Prepare].
type thisMachine struct{ dialer *dns.Dialer }

func (thisMachine) Listen(address string) (Listener, error) {
	config := net.ListenConfig{KeepAlive: -1}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return tcpListener{listener.(*net.TCPListener)}, nil
}

func (m thisMachine) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	return m.dialer.DialContext(ctx, network, address)
}

func (m thisMachine) DialForClient(ctx context.Context, address string) (net.Conn, error) {
	return (&net.Dialer{KeepAlive: -1, LocalAddr: m.dialer.LocalAddr}).DialContext(ctx, "tcp", address)
}

func (thisMachine) NewRelay() (Relay, error) {
	r, err := relay.New()
	return tcpRelay{r}, err
}

func (thisMachine) Now() time.Time { return time.Now() }

type tcpListener struct{ *net.TCPListener }

func (l tcpListener) IsEmpty() (empty bool) {
	raw, _ := l.SyscallConn() // it fails only for a nil listener
	raw.Control(func(fd uintptr) {
		ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
		empty = ready == 0 && err == nil
	})
	return empty
}

// hasHungUp does not wait. A connection of another Machine has to say so itself.
func hasHungUp(conn relay.Conn) (hungUp bool) {
	switch conn := conn.(type) {
	case interface{ HasHungUp() bool }:
		return conn.HasHungUp()
	case *net.TCPConn:
		raw, _ := conn.SyscallConn() // it fails only for a nil connection
		raw.Control(func(fd uintptr) {
			ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: hangUpEvent}}, 0)
			hungUp = ready > 0
		})
	}
	return hungUp
}

type tcpRelay struct{ *relay.Relay }

func (r tcpRelay) Join(toClient, toNode relay.Conn, hooks relay.Hooks) (relay.Pair, error) {
	return r.Relay.Join(toClient.(*net.TCPConn), toNode.(*net.TCPConn), hooks)
}
