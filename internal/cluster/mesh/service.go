package mesh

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
	"time"

	"driftlog/internal/format"
	"driftlog/internal/timing"
	"driftlog/internal/tlsio"
)

// A Service is something that one node does for another, over a connection of its own on the peer
// port, so that its bulk never delays a ping. In TLS its name is followed by a version, as in
// driftlog-copy/2. Both ends offer all that they may speak, and the newest that they share is chosen.
type Service string

// linkService carries a [links.Message] at a time, both ways.
const linkService Service = "driftlog"

// Feed is what an owner sends a node that keeps a copy of its lane.
const Feed Service = "driftlog-copy"

// Bodies is how the nodes that keep copies of one lane pass its segments' bodies to each other.
const Bodies Service = "driftlog-bodies"

// Vetting is how two nodes find out whether they use one bucket. It is the only service for a peer that has yet to show that.
const Vetting Service = "driftlog-vetting"

// A Handler serves one caller. The connection is closed when it returns, or the context ends.
type Handler func(ctx context.Context, caller format.NodeID, conn net.Conn)

// Call connects to a peer's service.
func (m *Mesh) Call(ctx context.Context, peer *format.Statement, service Service) (net.Conn, error) {
	return m.call(ctx, peer, service)
}

// CallCompressing is Call, but both ends compress what they write, if the peer's build can.
func (m *Mesh) CallCompressing(ctx context.Context, peer *format.Statement, service Service) (net.Conn, error) {
	return m.call(ctx, peer, service, service+compressedSuffix)
}

func (m *Mesh) call(ctx context.Context, peer *format.Statement, names ...Service) (net.Conn, error) {
	if names[0] != Vetting {
		if err := m.config.MayCall(ctx, peer); err != nil {
			return nil, err
		}
	}
	conn, err := m.connect(ctx, peer, names)
	if err != nil {
		return nil, err
	}
	return m.asAgreed(conn), nil
}

func (m *Mesh) asAgreed(conn *tlsio.Conn) net.Conn {
	if _, compressed, _ := agreed(conn); compressed {
		return &compressedConn{Conn: conn, coders: m.coders}
	}
	return conn
}

// IsUnoffered reports whether a call has failed because the peer's build lacks the service.
func IsUnoffered(err error) bool {
	return strings.Contains(err.Error(), "no application protocol") // crypto/tls does not export its alerts
}

// offering leaves out the versions before the write version. A node that has only those cannot follow the cluster.
func (m *Mesh) offering(services ...Service) *tls.Config {
	config, oldest := m.tls.Load().Clone(), m.config.WriteVersion()
	for _, service := range services {
		for v := format.Newest; v >= oldest; v-- {
			config.NextProtos = append(config.NextProtos, fmt.Sprintf("%s/%d", service, v))
		}
	}
	return config
}

// offeringAll puts the compressed services first, since TLS chooses by the callee's order.
func (m *Mesh) offeringAll() *tls.Config {
	var names []Service
	for service := range m.config.Services {
		names = append(names, service+compressedSuffix)
	}
	return m.offering(append(slices.AppendSeq(names, maps.Keys(m.config.Services)), linkService)...)
}

func agreed(conn *tlsio.Conn) (_ Service, compressed bool, _ format.Version) {
	name, number, _ := strings.Cut(conn.ConnectionState().NegotiatedProtocol, "/")
	version, _ := strconv.Atoi(number) // it is one that this node offered
	name, compressed = strings.CutSuffix(name, string(compressedSuffix))
	return Service(name), compressed, format.Version(version)
}

type countedConn struct {
	net.Conn
	mesh *Mesh
	// peer and service are known after the handshake.
	peer    format.NodeID
	service Service
	// heard, if set, is rung whenever some of the handshake comes.
	heard Bell
}

func (c *countedConn) name(peer format.NodeID, secured *tlsio.Conn) {
	c.peer, c.heard = peer, nil
	c.service, _, _ = agreed(secured)
}

func (c *countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.mesh.moved.Add(int64(n)); c.heard != nil && n > 0 {
		c.heard.Ring()
	}
	return n, err
}

func (c *countedConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.mesh.moved.Add(int64(n))
	if wrote := c.mesh.config.Wrote; wrote != nil && c.service != "" {
		wrote(c.peer, c.service, n)
	}
	return n, err
}

// answer gives a caller to the service that it named, or else to the mesh.
func (m *Mesh) answer(ctx context.Context, conn *tlsio.Conn, peer format.NodeID) {
	service, _, _ := agreed(conn)
	awaitWord := func() error {
		conn.SetReadDeadline(time.Now().Add(timing.PeerGone))
		return errors.Join(conn.AwaitInput(), conn.SetReadDeadline(time.Time{}))
	}
	if service != Vetting && m.config.MayAnswer(ctx, peer, awaitWord) != nil {
		return
	}
	handler := m.config.Services[service]
	if handler == nil {
		m.serve(ctx, conn, peer, peer)
		return
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	handler(ctx, peer, m.asAgreed(conn))
}
