package kafka

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A poller watches many TCP connections with its own epoll, and serves those that are parked.
// It works in rounds: an append can do nothing before its lane's next flush anyway, and waking
// a thread for each request costs more than serving it (journal/connections.md).
type poller struct {
	epoll int
	alarm int // an eventfd that ends the wait at shutdown

	mu      sync.Mutex
	sockets map[int32]*polledSocket
}

const (
	// roundInterval is the most that a request waits for its round. An idle poller wakes at once.
	roundInterval  = time.Millisecond
	maxRoundEvents = 512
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
		s.background.Go(func() { p.run(s.ctx) })
	}
	accepted := 0
	return func(conn net.Conn) (socket, error) {
		accepted++
		return pollers[accepted%len(pollers)].adopt(conn.(*net.TCPConn))
	}, nil
}

func newPoller() (p *poller, err error) {
	p = &poller{sockets: make(map[int32]*polledSocket)}
	if p.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	if p.alarm, err = unix.Eventfd(0, unix.EFD_CLOEXEC); err != nil {
		unix.Close(p.epoll)
		return nil, os.NewSyscallError("eventfd", err)
	}
	if err = p.watch(p.alarm, unix.EPOLLIN); err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *poller) watch(fd int, events uint32) error {
	event := unix.EpollEvent{Events: events, Fd: int32(fd)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, fd, &event))
}

func (p *poller) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	unix.Close(p.alarm)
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
	if err := p.watch(fd, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP|unix.EPOLLET); err != nil {
		unix.Close(fd)
		return nil, err
	}
	s := &polledSocket{poller: p, fd: fd, readable: make(chan struct{}, 1), writable: make(chan struct{}, 1)}
	p.sockets[int32(fd)] = s
	return s, nil
}

func (p *poller) forget(fd int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.sockets, int32(fd))
}

func (p *poller) find(fd int32) *polledSocket {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.sockets[fd]
}

func (p *poller) run(ctx context.Context) {
	const forever = -1
	rung := make(chan struct{})
	context.AfterFunc(ctx, func() {
		unix.Write(p.alarm, binary.NativeEndian.AppendUint64(nil, 1))
		close(rung)
	})
	events := make([]unix.EpollEvent, maxRoundEvents)
	for ctx.Err() == nil {
		ready := p.wait(events, 0)
		if len(ready) == 0 {
			ready = p.wait(events, forever)
		}
		began := time.Now()
		for _, event := range ready {
			// An event may be for a descriptor's last user; a socket takes a false alarm in its stride.
			if s := p.find(event.Fd); s != nil {
				s.notify(event.Events)
			}
		}
		if len(ready) < len(events) {
			time.Sleep(roundInterval - time.Since(began))
		}
	}
	<-rung
	p.close()
}

func (p *poller) wait(events []unix.EpollEvent, timeoutMillis int) []unix.EpollEvent {
	n, err := unix.EpollWait(p.epoll, events, timeoutMillis)
	if err != nil && err != unix.EINTR {
		panic(fmt.Sprintf("kafka: epoll_wait: %v", err))
	}
	return events[:max(n, 0)]
}
