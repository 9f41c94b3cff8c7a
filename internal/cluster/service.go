package cluster

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"

	"driftlog/internal/format"
)

// A Service is something that one node does for another, over a connection of its own on the peer
// port, so that its bulk never delays a ping. In TLS its name is followed by a version, as in
// driftlog-copy/2. Both ends offer all that they may speak, and the newest that they share is chosen.
type Service string

// links carry a [Message] at a time, both ways.
const links Service = "driftlog"

// Feed is what an owner sends a node that keeps a copy of its lane. Release 0.1 has driftlog-feed, which is something else.
const Feed Service = "driftlog-copy"

// RollCall only shows that a node is running. The handshake is all that is said.
const RollCall Service = "driftlog-roll-call"

// A Handler serves one caller. The connection is closed when it returns, or the context ends.
type Handler func(ctx context.Context, caller format.NodeID, conn net.Conn)

// Call connects to a peer's service.
func (c *Cluster) Call(ctx context.Context, peer *format.Member, service Service) (net.Conn, error) {
	config := c.mesh.offering(service)
	config.DynamicRecordSizingDisabled = true
	conn, err := c.mesh.connect(ctx, peer, config)
	if err != nil {
		return nil, err
	}
	return abruptConn{conn}, nil
}

// offering leaves out the versions before the write version. A node that has only those cannot follow the cluster.
func (m *mesh) offering(services ...Service) *tls.Config {
	config, oldest := m.tls.Clone(), m.writeVersion()
	for _, service := range services {
		for v := format.Newest; v >= oldest; v-- {
			config.NextProtos = append(config.NextProtos, fmt.Sprintf("%s/%d", service, v))
		}
	}
	return config
}

func (m *mesh) offeringAll() *tls.Config {
	return m.offering(append(slices.Collect(maps.Keys(m.services)), links)...)
}

func agreed(conn *tls.Conn) (Service, format.Version) {
	name, number, _ := strings.Cut(conn.ConnectionState().NegotiatedProtocol, "/")
	version, _ := strconv.Atoi(number) // it is one that this node offered
	return Service(name), format.Version(version)
}

// Spoken is the version that the two ends of a service's connection have agreed on.
func Spoken(conn net.Conn) format.Version {
	peer, isPeer := conn.(abruptConn)
	if !isPeer {
		return format.Newest
	}
	_, version := agreed(peer.Conn)
	return version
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
	service, _ := agreed(conn)
	handler := m.services[service]
	if handler == nil {
		m.serve(ctx, conn, peer, peer)
		return
	}
	defer context.AfterFunc(ctx, func() { conn.NetConn().Close() })()
	handler(ctx, peer, abruptConn{conn})
}
