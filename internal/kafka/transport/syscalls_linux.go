package transport

import (
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These calls never wait, so Go's scheduler is not told of them. It would wake its monitor thread for the first of each
// round, and that looks around every 20 µs for a while: see journal/against-01.md.

// maxWritePieces is the kernel's IOV_MAX.
const maxWritePieces = 1024

var iovecs = sync.Pool{New: func() any { return new([maxWritePieces]unix.Iovec) }}

func outcome(n, _ uintptr, errno unix.Errno) (int, error) {
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

func readNow(fd int, p []byte) (int, error) {
	return outcome(unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), 0, 0, 0))
}

// writeNow takes up to maxWritePieces.
func writeNow(fd int, pieces [][]byte) (int, error) {
	if p := pieces[0]; len(pieces) == 1 {
		return outcome(unix.RawSyscall6(unix.SYS_SENDTO, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), unix.MSG_NOSIGNAL, 0, 0))
	}
	vector := iovecs.Get().(*[maxWritePieces]unix.Iovec)
	defer iovecs.Put(vector)
	defer clear(vector[:len(pieces)])
	for i, p := range pieces {
		vector[i].Base = unsafe.SliceData(p)
		vector[i].SetLen(len(p))
	}
	return outcome(unix.RawSyscall(unix.SYS_WRITEV, uintptr(fd), uintptr(unsafe.Pointer(vector)), uintptr(len(pieces))))
}

func pollNow(epoll int, events []unix.EpollEvent) (int, error) {
	return outcome(unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(unsafe.SliceData(events))), uintptr(len(events)), 0, 0, 0))
}
