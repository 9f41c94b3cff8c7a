package transport

import (
	"net"
	"time"
)

// Contact is what the kernel knows of whether a client's machine answers. It does so even for a process that is paused or reads nothing.
type Contact struct {
	// Quiet is the time since the machine last sent anything on the connection.
	Quiet, RoundTrip time.Duration
	// Owed says that it has yet to acknowledge some bytes or a keep-alive.
	Owed bool
}

// Both end a connection after about the same silence. The usual one is Go's default, and the other is Linux's quickest.
var (
	usualKeepAlive = net.KeepAliveConfig{Enable: true, Idle: 15 * time.Second, Interval: 15 * time.Second, Count: 9}
	quickKeepAlive = net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 127}
)

// Contact does not wait, and anyone may call it. Nothing is ever owed where the system does not tell.
func (c *Conn) Contact() Contact {
	seen, _ := c.socket.traffic()
	return seen.contact
}

// KeepInTouch chooses whether the kernel sends a keep-alive after each second of silence.
func (c *Conn) KeepInTouch(on bool) {
	if on {
		c.socket.keepAlive(quickKeepAlive)
	} else {
		c.socket.keepAlive(usualKeepAlive)
	}
}

func (s *streamSocket) keepAlive(config net.KeepAliveConfig) {
	if tcp, isTCP := bare(s.conn).(interface {
		SetKeepAliveConfig(net.KeepAliveConfig) error
	}); isTCP {
		_ = tcp.SetKeepAliveConfig(config) // it is closed already, or else the machine is asked less often
	}
}
