//go:build !portable

package relay

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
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
	// maxLoops is enough for some 20 GB/s.
	maxLoops = 8
	// FilesPerRelay bounds the descriptors that a Relay has besides its pairs'.
	FilesPerRelay = 2 + 3*maxLoops

	// copyBytes is the most that is read at once. A side that fills it is spliced, by spliceBytes, for as long as the other keeps up.
	copyBytes   = 32 << 10
	spliceBytes = 256 << 10
	maxEvents   = 128

	// roundTime is the least from one round to the next at a busy door.
	// Events gather meanwhile, and wake nobody. A door is busy if that gathers minGathered, on average over the last gaugeRounds.
	roundTime                = 500 * time.Microsecond
	minGathered, gaugeRounds = 3, 50

	stopEvent = -1
)

// A Relay serves any number of pairs. To wake a thread costs more than to relay a request, so one goroutine serves
// all loops in rounds, and others help only with what it has no time for. See journal/quicker-doors.md.
type Relay struct {
	loops []*loop
	turn  atomic.Uint32
	// epoll has the loops that no helper is serving, and stop.
	epoll, stop int
	wg          sync.WaitGroup
}

// A loop is a share of the pairs. It holds its lock across system calls, none of which can block.
type loop struct {
	epoll  int
	pipe   [2]int // empty between two events
	buffer [copyBytes]byte

	mu     sync.Mutex
	events [maxEvents]unix.EpollEvent
	pairs  map[int32]*pair // by number, which unlike a descriptor is not used again while an old event may name it
	number int32
	now    time.Duration
	bytes  [2]uint64
	ended  []func()
	// behind says that the last events have likely left much more to read.
	behind bool
}

// New starts a relay.
func New() (*Relay, error) {
	r := &Relay{}
	var errs [2]error
	r.epoll, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	r.stop, errs[1] = unix.Eventfd(0, unix.EFD_CLOEXEC)
	err := cmp.Or(errs[0], errs[1], unix.EpollCtl(r.epoll, unix.EPOLL_CTL_ADD, r.stop, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: stopEvent}))
	for err == nil && len(r.loops) < min(maxLoops, runtime.GOMAXPROCS(0)) {
		err = r.addLoop()
	}
	if err != nil {
		r.close()
		return nil, fmt.Errorf("start the relay: %w", err)
	}
	r.wg.Go(r.run)
	return r, nil
}

func (r *Relay) addLoop() (err error) {
	l := &loop{pipe: [2]int{-1, -1}, pairs: map[int32]*pair{}}
	r.loops = append(r.loops, l)
	if l.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return err
	} else if err := unix.Pipe2(l.pipe[:], unix.O_CLOEXEC|unix.O_NONBLOCK); err != nil {
		return err
	}
	unix.FcntlInt(uintptr(l.pipe[0]), unix.F_SETPIPE_SZ, spliceBytes) // a smaller one only takes more calls
	return r.watch(unix.EPOLL_CTL_ADD, int32(len(r.loops)-1), unix.EPOLLIN)
}

// watch cannot fail for a loop that has been added.
func (r *Relay) watch(op int, index int32, events uint32) error {
	return unix.EpollCtl(r.epoll, op, r.loops[index].epoll, &unix.EpollEvent{Events: events, Fd: index})
}

// Stop is for a relay whose pairs have all ended.
func (r *Relay) Stop() {
	unix.Write(r.stop, binary.NativeEndian.AppendUint64(nil, 1))
	r.wg.Wait()
	r.close()
}

func (r *Relay) close() {
	unix.Close(r.epoll)
	unix.Close(r.stop)
	for _, l := range r.loops {
		unix.Close(l.epoll)
		unix.Close(l.pipe[0])
		unix.Close(l.pipe[1])
	}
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

// run waits in the kernel, and not in Go's poller, which would wake a second thread for each event.
func (r *Relay) run() {
	var ready [maxLoops + 1]unix.EpollEvent
	var traffic gauge
	for {
		n, _ := unix.EpollWait(r.epoll, ready[:], -1) // it fails only if it is interrupted
		began := Now()
		for _, event := range ready[:max(n, 0)] {
			switch {
			case event.Fd == stopEvent:
				return
			case Now()-began > roundTime:
				r.help(event.Fd)
			default:
				events, behind := r.loops[event.Fd].serve()
				if traffic.events += events; behind {
					r.help(event.Fd)
				}
			}
		}
		if rest := unix.NsecToTimespec(int64(roundTime - (Now() - began))); traffic.busy(began) && rest.Nano() > 0 {
			unix.Nanosleep(&rest, nil)
		}
	}
}

// A gauge counts events.
type gauge struct {
	events  int
	since   time.Duration
	wasBusy bool
}

func (g *gauge) busy(now time.Duration) bool {
	if rounds := int((now - g.since) / roundTime); rounds >= gaugeRounds {
		*g = gauge{since: now, wasBusy: g.events >= minGathered*rounds}
	}
	return g.wasBusy
}

// help has another goroutine serve a loop until it has nothing to do.
func (r *Relay) help(index int32) {
	r.watch(unix.EPOLL_CTL_MOD, index, 0)
	r.wg.Go(func() {
		for events := 1; events > 0; {
			events, _ = r.loops[index].serve()
		}
		r.watch(unix.EPOLL_CTL_MOD, index, unix.EPOLLIN)
	})
}

// serve takes the events that are there, and does not wait.
func (l *loop) serve() (events int, behind bool) {
	l.locked(func() {
		n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.epoll), uintptr(unsafe.Pointer(&l.events)), maxEvents, 0, 0, 0)
		if errno != 0 {
			return
		}
		l.now, l.behind = Now(), n == maxEvents
		for _, event := range l.events[:n] {
			if p := l.pairs[event.Fd]; p != nil {
				p.ready(int(event.Pad), event.Events)
			}
		}
		events, behind = int(n), l.behind
	})
	return events, behind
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
