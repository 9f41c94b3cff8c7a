package network

import (
	"net"
	"testing"
	"time"

	"driftlog/test/known"
)

// A handshaker answers by itself as it is read, as the server's end of TLS does.
type handshaker struct{ net.Conn }

func (h handshaker) Read(b []byte) (int, error) {
	_, _ = h.Write([]byte("certificate"))
	return h.Conn.Read(b)
}

func TestACutBySilenceLetsNoHandshakeThrough(t *testing.T) {
	var n Network
	n.Cut(Blackhole, Path{Clients, "node"}, Path{"node", Clients})
	target := must(net.Listen("tcp", "127.0.0.1:0"))
	defer target.Close()
	proxy := must(n.Listen(t.Context(), Proxy{
		Party: "node", Address: "127.0.0.1:0", Target: target.Addr().String, Caller: func(net.Conn) string { return Clients },
		Wrap: func(caller, callee net.Conn) (net.Conn, net.Conn) { return handshaker{caller}, callee },
	}))
	defer proxy.Close()
	caller := must(net.Dial("tcp", proxy.Addr().String()))
	defer caller.Close()
	caller.SetReadDeadline(time.Now().Add(time.Second))
	if _, err := caller.Read(make([]byte, 1)); err == nil {
		known.Shows(t, "secure-run-falls-short", "the proxy's handshake reaches the caller")
	}
}
