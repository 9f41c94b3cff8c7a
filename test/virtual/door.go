package virtual

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/door/protocol"
	"driftlog/internal/node"
	"driftlog/test/virtual/network"
)

// Door is the address that a door's clients start at. No door runs there: their dialer opens each connection as a door would.
// It leads a broker to any running node, and neither watches nodes nor resets connections. Those need a [RealDoor].
var Door = netip.MustParseAddrPort("10.4.0.1:9092")

const doorListenPort = "9094"

// WithDoorPort is --door-listen.
func WithDoorPort(config *node.Config) {
	host, _, _ := net.SplitHostPort(config.Listen)
	config.DoorListen = net.JoinHostPort(host, doorListenPort)
}

// DoorDialer dials the door's own port, or a virtual broker's. All nodes must have [WithDoorPort].
func (c *Cluster) DoorDialer(host *network.Host) func(ctx context.Context, network, address string) (net.Conn, error) {
	var dials atomic.Uint32
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		dialled, err := netip.ParseAddrPort(address)
		nodes := c.Nodes()
		if err != nil || len(nodes) == 0 {
			return nil, &net.OpError{Op: "dial", Net: network, Err: net.ErrClosed}
		}
		conn, err := host.Dial(ctx, network, net.JoinHostPort(nodes[int(dialled.Port())%len(nodes)].Host.IP.String(), doorListenPort))
		if err != nil {
			return nil, err
		}
		header, err := protocol.Header{Client: netip.AddrPortFrom(host.IP, uint16(dials.Add(1))), Dialled: dialled, Port: Door.Port()}.Encode()
		if err == nil {
			_, err = conn.Write(header)
		}
		if err != nil {
			conn.Close()
			return nil, err
		}
		return conn, nil
	}
}

// DoorClient is [Cluster.Client] behind that door.
func (c *Cluster) DoorClient(options ...kgo.Opt) Client {
	return c.Client(append([]kgo.Opt{kgo.SeedBrokers(Door.String()), kgo.Dialer(c.DoorDialer(c.ClientHost()))}, options...)...)
}
