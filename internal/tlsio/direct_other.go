//go:build !linux || race

package tlsio

import "net"

// Direct does nothing here. The race detector knows that bytes are written before they are read only if package syscall moves them.
func Direct(conn net.Conn) net.Conn { return conn }
