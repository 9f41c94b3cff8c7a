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

func TestAnExposedListenerIsWarnedOf(t *testing.T) {
	for _, c := range []struct {
		ip         string
		mechanisms []string
		want       string
	}{{"127.0.0.1", nil, ""}, {"::", nil, "NO AUTHENTICATION"}, {"10.0.0.1", []string{"PLAIN"}, "NO ENCRYPTION"}} {
		var log strings.Builder
		n := &Node{logger: slog.New(slog.NewTextHandler(&log, nil)), listeners: listeners{kafka: listenerAt{ip: c.ip}}}
		n.config.Security.Mechanisms = c.mechanisms
		if err := n.secure(t.Context()); err != nil || !strings.Contains(log.String(), c.want) || c.want == "" && log.Len() > 0 {
			t.Errorf("on %s: %v, and logged %q", c.ip, err, log.String())
		}
	}
}
