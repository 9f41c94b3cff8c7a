package network

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// DialledBy returns which of some processes holds the other end of an accepted loopback
// connection, or 0. Connections between nodes are encrypted, so nothing in them tells.
func DialledBy(conn net.Conn, pids []int) (int, error) {
	inode, err := socketInode(conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr))
	if errors.Is(err, unix.ENOENT) {
		return 0, nil // it has hung up already
	} else if err != nil {
		return 0, fmt.Errorf("ask the kernel who dialled: %w", err)
	}
	for _, pid := range pids {
		if process, err := procfs.NewProc(pid); err == nil {
			targets, _ := process.FileDescriptorTargets() // a process that has just ended has none
			if slices.Contains(targets, fmt.Sprintf("socket:[%d]", inode)) {
				return pid, nil
			}
		}
	}
	return 0, nil
}

// socketInode asks sock_diag(7) for one socket. /proc/net/tcp would list all on the machine.
func socketInode(from, to *net.TCPAddr) (uint32, error) {
	const inodeAt = unix.SizeofNlMsghdr + 68 // in struct inet_diag_msg
	request := struct {
		unix.NlMsghdr
		family, protocol, _, _ uint8
		states                 uint32
		fromPort, toPort       [2]byte
		from, to               [16]byte
		_                      uint32
		cookie                 uint64
	}{family: unix.AF_INET, protocol: unix.IPPROTO_TCP, states: 1<<32 - 1, cookie: 1<<64 - 1}
	request.NlMsghdr = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	binary.BigEndian.PutUint16(request.fromPort[:], uint16(from.Port))
	binary.BigEndian.PutUint16(request.toPort[:], uint16(to.Port))
	copy(request.from[:], from.IP.To4())
	copy(request.to[:], to.IP.To4())
	message, _ := binary.Append(nil, binary.NativeEndian, request) // its size is fixed

	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, err
	}
	defer unix.Close(socket)
	if _, err := unix.Write(socket, message); err != nil {
		return 0, err
	}
	answer := make([]byte, 1024)
	if _, err := unix.Read(socket, answer); err != nil {
		return 0, err
	}
	if binary.NativeEndian.Uint16(answer[4:]) == unix.NLMSG_ERROR {
		return 0, unix.Errno(-int32(binary.NativeEndian.Uint32(answer[unix.SizeofNlMsghdr:])))
	}
	return binary.NativeEndian.Uint32(answer[inodeAt:]), nil
}
