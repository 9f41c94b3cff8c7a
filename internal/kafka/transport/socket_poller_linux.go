package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A poller watches all of a listener's TCP connections with its own epoll, and serves those that are parked.
// It works in rounds: a bulk request waits far longer for its answer anyway, and waking
// a thread for each request costs more than serving it (journal/connections.md).
type poller struct {
	epoll int
	// doorbell is a second epoll, which watches the first only while the poller is idle, and
	// which the Go runtime watches in turn. To block in epoll_wait would hold a processor, and
	// keep the runtime's monitor thread spinning.
	doorbell *os.File

	mu      sync.Mutex
	sockets []*polledSocket // by descriptor
	adopted int32           // the last socket's serial, which may wrap
}

const (
	// roundInterval is how long a request may wait for its round. An idle poller wakes at once.
	roundInterval = time.Millisecond
	// After a round of busyEvents or more, it may be a roundsPerPut-th of the store's latency, up to mostIntervals times as long.
	// That is measured again after roundsPerLook of them. See journal/rounds.md.
	busyEvents, roundsPerPut, mostIntervals, roundsPerLook = 4, 40, 3, 64

	maxEventsPerReader = 512
	// After eventsPerTurn, all other work has a turn. Requests that have been read must be finished
	// before more are: they wait for the processor a dozen times on their way to the store and back.
	eventsPerTurn = 32
	// Reading is nearly half of what a one-event request costs.
	coresPerReader = 2
	// A round has one more reader for each eventsPerReader. A thread that is woken for fewer spends
	// more on waking, and on filling its core's caches, than on them (journal/hot-path.md).
	eventsPerReader = 64
)

func idleBytesOf(listener net.Listener) int {
	if _, plain := listener.(*net.TCPListener); plain {
		return polledBytes
	}
	return streamBytes
}

func (s *Server) socketsFor(listener net.Listener) (socketMaker, error) {
	if backlogOf(listener).tcp == nil {
		return newStreamSocket, nil
	}
	p, err := newPoller()
	if err != nil {
		return nil, err
	}
	s.background.Go(func() { p.run(s.ctx, s.config.Rounds) })
	growFileTable(p.epoll, min(s.config.MaxConnections, int(s.tabs.capacity)/idleBytesOf(listener)))
	return func(conn net.Conn) (socket, error) {
		if secured, isTLS := conn.(*tls.Conn); isTLS {
			return p.adoptTLS(secured)
		}
		return p.adopt(conn.(*net.TCPConn))
	}, nil
}

// growFileTable makes room for so many descriptors at once. Linux doubles a process's table whenever that is full, and
// nothing can be opened or accepted meanwhile. That took 30 to 115 ms each time, just as a crowd of clients came.
func growFileTable(open, files int) {
	if last, err := unix.FcntlInt(uintptr(open), unix.F_DUPFD_CLOEXEC, files); err == nil { // or else it grows later
		unix.Close(last)
	}
}

func newPoller() (*poller, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	bell, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		unix.Close(epoll)
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	// NewFile gives a descriptor to the runtime to wait on only if it is non-blocking.
	err = errors.Join(unix.SetNonblock(bell, true), control(bell, unix.EPOLL_CTL_ADD, epoll, unix.EPOLLONESHOT))
	p := &poller{epoll: epoll, doorbell: os.NewFile(uintptr(bell), "doorbell")}
	if err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func control(epoll, operation, fd int, events uint32) error {
	event := unix.EpollEvent{Events: events, Fd: int32(fd)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(epoll, operation, fd, &event))
}

func (p *poller) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.doorbell.Close()
	unix.Close(p.epoll)
	p.epoll = -1
}

// adopt keeps a duplicate of conn's descriptor and closes conn. That takes the socket out of
// the Go runtime's own epoll, which would otherwise still wake a thread for every packet.
func (p *poller) adopt(conn *net.TCPConn) (socket, error) {
	defer conn.Close()
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	var fd int
	if closed := raw.Control(func(old uintptr) { fd, err = unix.FcntlInt(old, unix.F_DUPFD_CLOEXEC, 0) }); closed != nil {
		return nil, closed
	}
	if err != nil {
		return nil, os.NewSyscallError("fcntl", err)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.adopted++
	watch := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(fd), Pad: p.adopted}
	if err := unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, fd, &watch); err != nil {
		unix.Close(fd)
		return nil, os.NewSyscallError("epoll_ctl", err)
	}
	s := &polledSocket{poller: p, serial: p.adopted, fd: fd, readable: make(chan struct{}, 1), writable: make(chan struct{}, 1)}
	p.sockets = append(p.sockets, make([]*polledSocket, max(fd+1-len(p.sockets), 0))...)
	p.sockets[fd] = s
	return s, nil
}

func (p *poller) forget(fd int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if fd >= 0 {
		p.sockets[fd] = nil
	}
}

// dispatch drops an event whose socket has closed since the round began, even if its descriptor
// has a new user. A live socket that took it for its own hang-up would never be parked again,
// and its reader would spin.
func (p *poller) dispatch(event unix.EpollEvent, unseen time.Duration) {
	p.mu.Lock()
	s := p.sockets[event.Fd]
	p.mu.Unlock()
	if s != nil && s.serial == event.Pad {
		s.notify(event.Events, unseen)
	}
}

func (p *poller) run(ctx context.Context, rounds Rounds) {
	defer p.close()
	context.AfterFunc(ctx, func() { p.doorbell.Close() })
	readers := max(1, runtime.GOMAXPROCS(0)/coresPerReader)
	events := make([]unix.EpollEvent, readers*maxEventsPerReader)
	cadence := cadence{storeLatency: rounds.StoreLatency}
	// All that was ready by caughtUp has been seen.
	for caughtUp := time.Now(); ctx.Err() == nil; {
		began := time.Now()
		ready := readyEvents(p.epoll, events)
		if len(ready) == 0 {
			if err := p.awaitDoorbell(events); err != nil && ctx.Err() == nil {
				panic(fmt.Sprintf("transport: cannot wait for clients: %v", err))
			}
			caughtUp = time.Now()
			continue
		}
		rounds.Together(func() { p.serveRound(ready, min(readers, 1+len(ready)/eventsPerReader), caughtUp) })
		if len(ready) < len(events) {
			caughtUp = began
			time.Sleep(cadence.after(len(ready)) - time.Since(began))
		}
	}
}

// A cadence says how far apart rounds are.
type cadence struct {
	storeLatency func() time.Duration
	busyRounds   int
	busyInterval time.Duration
}

// after keeps rounds short while few clients speak, since those may be waiting for one answer after another.
func (c *cadence) after(events int) time.Duration {
	if events < busyEvents {
		return roundInterval
	}
	if c.busyRounds%roundsPerLook == 0 {
		c.busyInterval = min(max(c.storeLatency()/roundsPerPut, roundInterval), mostIntervals*roundInterval)
	}
	c.busyRounds++
	return c.busyInterval
}

// serveRound returns when so many goroutines, of which the caller is one, have dispatched the events.
// A socket has one event in a round, so no two of them meet at one.
func (p *poller) serveRound(ready []unix.EpollEvent, readers int, caughtUp time.Time) {
	var taken atomic.Int32
	read := func() {
		for served, unseen := 1, time.Since(caughtUp); ; served++ {
			next := int(taken.Add(1)) - 1
			if next >= len(ready) {
				return
			}
			if p.dispatch(ready[next], unseen); served%eventsPerTurn == 0 {
				runtime.Gosched()
				unseen = time.Since(caughtUp)
			}
		}
	}
	var others sync.WaitGroup
	for range readers - 1 {
		others.Go(read)
	}
	read()
	others.Wait()
}

func (p *poller) awaitDoorbell(scratch []unix.EpollEvent) error {
	raw, err := p.doorbell.SyscallConn()
	if err != nil {
		return err
	}
	armed := false
	readErr := raw.Read(func(bell uintptr) (done bool) {
		if !armed {
			armed, err = true, control(int(bell), unix.EPOLL_CTL_MOD, p.epoll, unix.EPOLLIN|unix.EPOLLONESHOT)
		}
		return err != nil || len(readyEvents(int(bell), scratch)) > 0
	})
	return errors.Join(err, readErr)
}

// readyEvents does not wait.
func readyEvents(epoll int, events []unix.EpollEvent) []unix.EpollEvent {
	n, err := pollNow(epoll, events)
	if err != nil && err != unix.EINTR {
		panic(fmt.Sprintf("transport: epoll_wait: %v", err))
	}
	return events[:n]
}
