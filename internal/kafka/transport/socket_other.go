//go:build !linux

package transport

import "net"

func (s *Server) socketsFor(net.Listener) (socketMaker, error) { return newStreamSocket, nil }

func kernelSawHangUp(net.Conn) bool { return false }

func kernelTraffic(net.Conn) (seen traffic, known bool) { return seen, false }

func idleBytesOf(net.Listener) int { return streamBytes }
