//go:build !linux

package transport

import "net"

func (s *Server) socketsFor(net.Listener) (socketMaker, error) { return newStreamSocket, nil }

func hasHungUp(net.Conn) bool { return false }
