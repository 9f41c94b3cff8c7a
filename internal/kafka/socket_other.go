//go:build !linux

package kafka

import "net"

func (s *Server) socketsFor(net.Listener) (socketMaker, error) { return newStreamSocket, nil }
