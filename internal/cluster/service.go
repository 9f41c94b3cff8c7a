package cluster

import (
	"context"
	"crypto/tls"
	"errors"
	"net"

	"driftlog/internal/format"
)

// A Service is something that one node does for another, over a connection of its own on the peer
// port, so that its bulk never delays a ping. The value is the protocol's name in TLS.
type Service string

// Feed is an owner's answers to a relay.
const Feed Service = "driftlog-feed/1"

// RollCall only shows that a node is running. The handshake is all that is said.
const RollCall Service = "driftlog-roll-call/1"

// A Handler serves one caller. The connection is closed when it returns, or the context ends.
type Handler func(ctx context.Context, caller format.NodeID, conn net.Conn)

// Call connects to a peer's service.
func (c *Cluster) Call(ctx context.Context, peer *format.Member, service Service) (net.Conn, error) {
	config := c.mesh.tls.Clone()
	config.NextProtos, config.DynamicRecordSizingDisabled = []string{string(service)}, true
	conn, err := c.mesh.connect(ctx, peer, config)
	if err != nil {
		return nil, err
	}
	return abruptConn{conn}, nil
}

// An abruptConn closes without TLS's farewell, which would wait for a peer that has stopped reading.
type abruptConn struct{ *tls.Conn }

func (c abruptConn) Close() error { return c.NetConn().Close() }

func (m *mesh) connect(ctx context.Context, peer *format.Member, config *tls.Config) (*tls.Conn, error) {
	dialer := net.Dialer{Timeout: handshakeTimeout}
	conn, err := dialer.DialContext(ctx, "tcp", peer.PeerAddress)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })() // a frozen peer accepts, and then says nothing
	secured := tls.Client(conn, config)
	// Another process may have the address by now, even this one.
	if answered, err := m.greet(secured); err != nil || answered != peer.ID {
		conn.Close()
		return nil, errors.Join(errors.New("the peer is not at its address"), err)
	}
	return secured, nil
}

// answer gives a caller to the service that it named, or else to the mesh.
func (m *mesh) answer(ctx context.Context, conn *tls.Conn, peer format.NodeID) {
	handler := m.services[Service(conn.ConnectionState().NegotiatedProtocol)]
	if handler == nil {
		m.serve(ctx, conn, peer, peer)
		return
	}
	defer context.AfterFunc(ctx, func() { conn.NetConn().Close() })()
	handler(ctx, peer, abruptConn{conn})
}
