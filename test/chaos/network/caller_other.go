//go:build !linux

package network

import (
	"errors"
	"net"
)

// DialledBy needs Linux.
func DialledBy(net.Conn, []int) (int, error) {
	return 0, errors.New("cuts between nodes need Linux")
}
