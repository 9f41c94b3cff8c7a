//go:build !portable

package relay

import (
	"errors"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxLoops is enough for some 20 GB/s. More would only find less to do each time that they woke.
	maxLoops = 8
	// FilesPerRelay bounds the descriptors that a Relay has besides its pairs'.
	FilesPerRelay = 3 * maxLoops

	// copyBytes is the most that is read at once. A side that fills it is spliced, by spliceBytes, for as long as the other keeps up.
	copyBytes   = 32 << 10
	spliceBytes = 256 << 10
	maxEvents   = 128
)

// A Relay serves any number of pairs.
type Relay struct {
	loops []*loop
	turn  atomic.Uint32
	wg    sync.WaitGroup
}

// A loop serves its pairs from one goroutine. It holds its lock across system calls, none of which can block.
type loop struct {
	epoll int
	// file is that epoll, for Go's own poller to wait on. To block in epoll_wait would hold a processor.
	file   *os.File
	pipe   [2]int // empty between two events
	buffer [copyBytes]byte

	mu     sync.Mutex
	pairs  map[int32]*pair // by number, which unlike a descriptor is not used again while an old event may name it
	number int32
	now    time.Duration
	bytes  [2]uint64
	ended  []func()
}

// New starts a relay.
func New() (*Relay, error) {
	r := &Relay{}
	for range min(maxLoops, runtime.GOMAXPROCS(0)) {
		l, err := newLoop()
		if err != nil {
			r.Stop()
			return nil, err
		}
		r.loops = append(r.loops, l)
		r.wg.Go(l.run)
	}
	return r, nil
}

func newLoop() (*loop, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	l := &loop{epoll: epoll, pairs: map[int32]*pair{}}
	if err := errors.Join(unix.SetNonblock(epoll, true), unix.Pipe2(l.pipe[:], unix.O_CLOEXEC|unix.O_NONBLOCK)); err != nil {
		unix.Close(epoll)
		return nil, err
	}
	unix.FcntlInt(uintptr(l.pipe[0]), unix.F_SETPIPE_SZ, spliceBytes) // a smaller one only takes more calls
	l.file = os.NewFile(uintptr(epoll), "epoll")
	if err := l.file.SetDeadline(time.Time{}); err != nil { // the poller has not taken it
		return nil, errors.Join(err, l.file.Close(), unix.Close(l.pipe[0]), unix.Close(l.pipe[1]))
	}
	return l, nil
}

// Stop is for a relay whose pairs have all ended.
func (r *Relay) Stop() {
	for _, l := range r.loops {
		l.file.Close()
	}
	r.wg.Wait()
}

// Totals counts from the relay's start.
func (r *Relay) Totals() (t Totals) {
	for _, l := range r.loops {
		l.mu.Lock()
		t.FromClients, t.FromNodes = t.FromClients+l.bytes[client], t.FromNodes+l.bytes[node]
		l.mu.Unlock()
	}
	return t
}

// Join takes over two prepared connections. If it fails they are reset, and no hook is called.
func (r *Relay) Join(toClient, toNode *net.TCPConn, hooks Hooks) (Pair, error) {
	l := r.loops[r.turn.Add(1)%uint32(len(r.loops))]
	p := &pair{loop: l, hooks: hooks, joined: Now()}
	var errs [2]error
	p.sides[client].fd, errs[client] = detach(toClient)
	p.sides[node].fd, errs[node] = detach(toNode)
	// What a full node does not read should wait in the client, where it can join a larger batch, and not in the kernel here.
	unix.SetsockoptInt(p.sides[node].fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, spliceBytes)

	l.mu.Lock()
	defer l.mu.Unlock()
	for p.number = l.number; l.pairs[p.number] != nil; {
		p.number++
	}
	l.number = p.number + 1
	for i := range p.sides {
		if errs[i] == nil {
			errs[i] = p.register(unix.EPOLL_CTL_ADD, i, unix.EPOLLIN)
		}
	}
	if err := errors.Join(errs[:]...); err != nil {
		unix.Close(p.sides[client].fd)
		unix.Close(p.sides[node].fd)
		return nil, err
	}
	l.pairs[p.number] = p
	return p, nil
}

// detach takes a socket away from Go's own poller, which would otherwise wake for each of its events too.
func detach(conn *net.TCPConn) (fd int, err error) {
	defer conn.Close()
	raw, err := conn.SyscallConn()
	if err != nil {
		return -1, err
	}
	fd = -1
	controlErr := raw.Control(func(old uintptr) { fd, err = unix.FcntlInt(old, unix.F_DUPFD_CLOEXEC, 0) })
	return fd, errors.Join(controlErr, os.NewSyscallError("dup", err))
}

func (l *loop) run() {
	defer unix.Close(l.pipe[0])
	defer unix.Close(l.pipe[1])
	var events [maxEvents]unix.EpollEvent
	var ready []unix.EpollEvent
	poll := func(epoll uintptr) bool {
		n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, epoll, uintptr(unsafe.Pointer(&events)), maxEvents, 0, 0, 0)
		if errno != 0 {
			n = 0
		}
		ready = events[:n]
		return n > 0 || errno == unix.EINTR
	}
	raw, _ := l.file.SyscallConn() // it fails only for a nil file
	for raw.Read(poll) == nil {    // until Stop
		l.locked(func() {
			l.now = Now()
			for _, event := range ready {
				if p := l.pairs[event.Fd]; p != nil {
					p.ready(int(event.Pad), event.Events)
				}
			}
		})
	}
}

// locked runs f, and then the hooks of the pairs that it ended.
func (l *loop) locked(f func()) {
	l.mu.Lock()
	f()
	ended := l.ended
	l.ended = nil
	l.mu.Unlock()
	for _, hook := range ended {
		hook()
	}
}
