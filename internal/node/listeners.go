package node

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"strconv"
	"sync"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/httpio"
	"driftlog/internal/kafka/transport"
	"driftlog/internal/sleep"
	"driftlog/internal/timing"
)

type listeners struct {
	kafka, peer, door, http net.Listener
	// bareKafka is kafka without any TLS.
	bareKafka Listener
}

// open binds the node's ports, and returns the addresses that others are to use.
func (l *listeners) open(c Config, machine Machine) (self format.Statement, err error) {
	listen := func(flag, address string) (listener Listener) {
		if err == nil {
			if listener, err = machine.Listen(address); err != nil {
				err = fmt.Errorf("%w; give --%s a free HOST:PORT", err, flag)
			}
		}
		return listener
	}
	listenHost, _, _ := net.SplitHostPort(c.Listen)
	l.bareKafka = listen("listen", c.Listen)
	l.kafka = l.bareKafka
	l.peer = listen("peer-listen", cmp.Or(c.PeerListen, net.JoinHostPort(listenHost, "0")))
	if c.DoorListen != "" {
		l.door = listen("door-listen", c.DoorListen)
	}
	if c.HTTP != "" {
		l.http = listen("http", c.HTTP)
	}
	if err != nil {
		return self, err
	}

	if l.http != nil {
		l.http = httpio.Limit(l.http)
	}
	self.Zone = c.Zone
	if self.Host, self.Port, err = advertised(c.Advertise, l.kafka); err != nil {
		return self, fmt.Errorf("--advertise: %w", err)
	}
	host, port, err := advertised(c.PeerAdvertise, l.peer)
	if err != nil {
		return self, fmt.Errorf("--peer-advertise: %w", err)
	}
	self.PeerAddress = net.JoinHostPort(host, fmt.Sprint(port))
	if l.door != nil {
		if host, port, err = advertised(c.DoorAdvertise, l.door); err != nil {
			return self, fmt.Errorf("--door-advertise: %w", err)
		}
		self.DoorAddress = net.JoinHostPort(host, fmt.Sprint(port))
	}
	return self, nil
}

func (l *listeners) close() {
	for _, listener := range []net.Listener{l.kafka, l.peer, l.door, l.http} {
		if listener != nil {
			listener.Close()
		}
	}
}

// advertised is the given address, or else the listener's.
func advertised(given string, listener net.Listener) (host string, port int32, err error) {
	if given == "" {
		bound := listener.Addr().(*net.TCPAddr)
		if bound.IP.IsUnspecified() {
			host, err = ownHost()
			return host, int32(bound.Port), err
		}
		return bound.IP.String(), int32(bound.Port), nil
	}
	host, portText, err := net.SplitHostPort(given)
	number, portErr := strconv.ParseUint(portText, 10, 16)
	if err != nil || portErr != nil || host == "" || number == 0 {
		return "", 0, fmt.Errorf("%q is not a HOST:PORT that others can connect to", given)
	}
	return host, int32(number), nil
}

// ownHost is how other machines are likely to reach this one: its first routable address.
func ownHost() (string, error) {
	addresses, _ := net.InterfaceAddrs() // without them, the host name will do
	for _, address := range addresses {
		if network, ok := address.(*net.IPNet); ok && network.IP.IsGlobalUnicast() {
			return network.IP.String(), nil
		}
	}
	return os.Hostname()
}

// hangUpWhileStarting sends clients on to other nodes if the start takes long. It has no Kafka error
// to give them, since even who may ask is in the store. Every client retries a connection that is reset.
func (n *Node) hangUpWhileStarting() (stop func()) {
	listener := n.listeners.bareKafka
	ctx, cancel := context.WithCancel(context.Background())
	var task sync.WaitGroup
	task.Go(func() {
		for wait := timing.Request; sleep.For(ctx, wait); wait = timing.Tick {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				transport.Reset(conn)
			}
		}
	})
	return sync.OnceFunc(func() {
		cancel()
		listener.SetDeadline(time.Now())
		task.Wait()
		listener.SetDeadline(time.Time{})
	})
}
