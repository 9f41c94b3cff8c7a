package node

import (
	"log/slog"
	"net"
	"strings"
	"testing"
)

type listenerAt struct {
	net.Listener
	ip string
}

func (l listenerAt) Addr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(l.ip), Port: 9092} }

func TestAnOpenNodeListensBeyondLoopbackOnlyIfAllowed(t *testing.T) {
	for flag, l := range map[string]listeners{
		"--listen": {kafka: listenerAt{ip: "::"}},
		"--http":   {kafka: listenerAt{ip: "::1"}, http: listenerAt{ip: "10.0.0.1"}},
	} {
		n := &Node{logger: slog.New(slog.DiscardHandler), listeners: l}
		if err := n.secure(t.Context()); err == nil || !strings.HasPrefix(err.Error(), flag) || !strings.Contains(err.Error(), "--allow-open") {
			t.Errorf("%s: %v", flag, err)
		}
	}
}

func TestAnExposedListenerIsWarnedOf(t *testing.T) {
	for _, c := range []struct {
		ip         string
		mechanisms []string
		want       string
	}{{"127.0.0.1", nil, ""}, {"::", nil, "NO AUTHENTICATION"}, {"10.0.0.1", []string{"PLAIN"}, "NO ENCRYPTION"}} {
		var log strings.Builder
		n := &Node{logger: slog.New(slog.NewTextHandler(&log, nil)), listeners: listeners{kafka: listenerAt{ip: c.ip}}}
		n.config.Security = Security{Mechanisms: c.mechanisms, AllowOpen: c.ip == "::"}
		if err := n.secure(t.Context()); err != nil || !strings.Contains(log.String(), c.want) || c.want == "" && log.Len() > 0 {
			t.Errorf("on %s: %v, and logged %q", c.ip, err, log.String())
		}
	}
}
