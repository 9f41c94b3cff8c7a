package network

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// DialledBy returns which of some processes holds the other end of an accepted loopback
// connection, or 0. Connections between nodes are encrypted, so nothing in them tells.
func DialledBy(conn net.Conn, pids []int) (int, error) {
	inode, err := socketInode(conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr))
	if errors.Is(err, unix.ENOENT) || err == nil && inode == 0 {
		return 0, nil // it has hung up already
	} else if err != nil {
		return 0, fmt.Errorf("ask the kernel who dialled: %w", err)
	}
	asked, socket := turns.Add(1), fmt.Sprintf("socket:[%d]", inode)
	for _, pid := range pids {
		listed, _ := listings.LoadOrStore(pid, &listing{})
		if listed.(*listing).has(pid, socket, asked) {
			return pid, nil
		}
	}
	return 0, nil
}

// A listing has what one process had open. Connections that come together share one, since it takes milliseconds. If each made
// its own, a crowd of them would outlast their handshakes on a busy machine, and their nodes would dial again without end.
type listing struct {
	mu    sync.Mutex
	began int64
	files map[string]bool
}

var (
	listings sync.Map // a *listing for each process id
	// turns puts questions and the starts of listings in order.
	turns atomic.Int64
)

// has goes by a listing that began after the question was asked. A process that has just ended has nothing.
func (l *listing) has(pid int, file string, asked int64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.began > asked {
		return l.files[file]
	}
	l.began, l.files = turns.Add(1), map[string]bool{}
	dir, err := os.Open(fmt.Sprintf("/proc/%d/fd", pid))
	if err != nil {
		return false
	}
	defer dir.Close()
	names, _ := dir.Readdirnames(0)
	fd, target := int(dir.Fd()), make([]byte, 32)
	for _, name := range names {
		if n, err := unix.Readlinkat(fd, name, target); err == nil {
			l.files[string(target[:n])] = true
		}
	}
	return l.files[file]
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
