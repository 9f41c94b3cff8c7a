package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A poller watches many TCP connections with its own epoll, and serves those that are parked.
// It works in rounds: a bulk request waits far longer for its answer anyway, and waking
// a thread for each request costs more than serving it (journal/connections.md).
type poller struct {
	epoll int
	// doorbell is a second epoll, which watches the first only while the poller is idle, and
	// which the Go runtime watches in turn. To block in epoll_wait would hold a processor, and
	// keep the runtime's monitor thread spinning.
	doorbell *os.File

	mu      sync.Mutex
	sockets map[int32]*polledSocket
	adopted int32 // the last socket's serial, which may wrap
}

const (
	// roundInterval is the most that a request waits for its round. An idle poller wakes at once.
	roundInterval  = time.Millisecond
	maxRoundEvents = 512
	// After eventsPerTurn, all other work has a turn. Requests that have been read must be finished
	// before more are: they wait for the processor a dozen times on their way to the store and back.
	eventsPerTurn  = 32
	coresPerPoller = 4
)

func (s *Server) socketsFor(listener net.Listener) (socketMaker, error) {
	if _, plain := listener.(*net.TCPListener); !plain {
		return newStreamSocket, nil
	}
	pollers := make([]*poller, max(1, runtime.GOMAXPROCS(0)/coresPerPoller))
	for i := range pollers {
		p, err := newPoller()
		if err != nil {
			return nil, err
		}
		pollers[i] = p
		s.background.Go(func() { p.run(s.ctx, &s.pressure) })
	}
	accepted := 0
	return func(conn net.Conn) (socket, error) {
		accepted++
		return pollers[accepted%len(pollers)].adopt(conn.(*net.TCPConn))
	}, nil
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
	p := &poller{epoll: epoll, doorbell: os.NewFile(uintptr(bell), "doorbell"), sockets: make(map[int32]*polledSocket)}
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
	p.sockets[int32(fd)] = s
	return s, nil
}

func (p *poller) forget(fd int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.sockets, int32(fd))
}

// dispatch drops an event whose socket has closed since the round began, even if its descriptor
// has a new user. A live socket that took it for its own hang-up would never be parked again,
// and its reader would spin.
func (p *poller) dispatch(event unix.EpollEvent) {
	p.mu.Lock()
	s := p.sockets[event.Fd]
	p.mu.Unlock()
	if s != nil && s.serial == event.Pad {
		s.notify(event.Events)
	}
}

func (p *poller) run(ctx context.Context, pressure *pressure) {
	defer p.close()
	context.AfterFunc(ctx, func() { p.doorbell.Close() })
	events := make([]unix.EpollEvent, maxRoundEvents)
	for ctx.Err() == nil {
		began := time.Now()
		ready := readyEvents(p.epoll, events)
		for i, event := range ready {
			if p.dispatch(event); (i+1)%eventsPerTurn == 0 {
				runtime.Gosched()
			}
		}
		if len(ready) == 0 {
			if err := p.awaitDoorbell(events); err != nil && ctx.Err() == nil {
				panic(fmt.Sprintf("transport: cannot wait for clients: %v", err))
			}
		} else if len(ready) < len(events) {
			time.Sleep(roundInterval - time.Since(began))
		} else {
			pressure.backlogged.Store(true)
		}
	}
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
	n, err := unix.EpollWait(epoll, events, 0)
	if err != nil && err != unix.EINTR {
		panic(fmt.Sprintf("transport: epoll_wait: %v", err))
	}
	return events[:max(n, 0)]
}
