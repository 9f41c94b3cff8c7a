//go:build !portable

package relay

import (
	"bytes"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A pair's fields are guarded by its loop's lock.
type pair struct {
	loop   *loop
	number int32
	hooks  Hooks
	joined time.Duration
	sides  [2]side
	held   bool
	// deaf says that the client has closed on purpose and will take no answers. What it sent before is still to be delivered.
	deaf bool
	over bool
}

// A side is a socket, and what has been read from it.
type side struct {
	fd     int
	events uint32
	// waiting is what the other side has not taken yet. Nothing more is read until it has.
	waiting  []byte
	bulk     bool
	finished bool // its FIN has been passed on
	spoke    time.Duration
}

func (p *pair) Reset() { p.loop.locked(func() { p.failed(node, unix.ECANCELED) }) }
func (p *pair) Close() { p.loop.locked(func() { p.end(!p.isWaiting()) }) }

func (p *pair) Hold() {
	p.loop.locked(func() {
		p.held = true
		p.listen()
	})
}

func (p *pair) Activity() Activity {
	p.loop.mu.Lock()
	defer p.loop.mu.Unlock()
	return Activity{p.joined, p.sides[client].spoke, p.sides[node].spoke, p.isWaiting()}
}

func (p *pair) isWaiting() bool {
	return p.sides[client].waiting != nil || p.sides[node].waiting != nil
}

func (p *pair) reads(i int) bool {
	return !p.over && !p.sides[i].finished && p.sides[i].waiting == nil && !(i == client && p.held)
}

func (p *pair) ready(i int, events uint32) {
	if events&unix.EPOLLERR != 0 {
		if code, _ := unix.GetsockoptInt(p.sides[i].fd, unix.SOL_SOCKET, unix.SO_ERROR); code != 0 {
			p.failed(i, unix.Errno(code))
		}
	}
	if waiting := p.sides[1-i].waiting; waiting != nil && !p.over && events&(unix.EPOLLOUT|unix.EPOLLHUP) != 0 {
		p.sides[1-i].waiting = p.write(i, waiting)
	}
	if p.reads(i) && events&(unix.EPOLLIN|unix.EPOLLHUP) != 0 {
		wasBulk := p.sides[i].bulk
		if p.pass(i); !wasBulk && p.sides[i].bulk && p.reads(i) { // the rest of a reply should not wait for the next round
			p.pass(i)
		}
	}
	p.listen()
}

// pass moves one piece from a side to the other. If more is there, epoll says so again, after the other pairs' turns.
func (p *pair) pass(from int) {
	s, move := &p.sides[from], p.copy
	if s.bulk && !p.deaf {
		move = p.splice
	}
	switch n, err := move(from); {
	case err == unix.EAGAIN || err == unix.EINTR || p.over:
	case err != nil:
		if from == node {
			p.hooks.Broken()
		}
		p.end(false)
	case n == 0:
		s.finished = true
		if unix.Shutdown(p.sides[1-from].fd, unix.SHUT_WR); p.sides[1-from].finished {
			p.end(true)
		}
	default:
		if from == node && s.spoke == 0 {
			p.hooks.Greeted.Store(true)
		}
		s.spoke, s.bulk = p.loop.now, n >= copyBytes && s.waiting == nil
		p.loop.bytes[from] += uint64(n)
		p.loop.behind = p.loop.behind || n >= spliceBytes/2
		if from == node && n < copyBytes && !p.hooks.Flowed.Load() {
			p.hooks.Flowed.Store(true)
		}
	}
}

func (p *pair) copy(from int) (int, error) {
	n, err := transfer(unix.SYS_RECVFROM, p.sides[from].fd, p.loop.buffer[:])
	if n > 0 {
		p.sides[from].waiting = bytes.Clone(p.write(1-from, p.loop.buffer[:n]))
	}
	return n, err
}

// splice reads back what the other side does not take, so that one pipe serves all of a loop's pairs.
func (p *pair) splice(from int) (int, error) {
	pipe := p.loop.pipe
	n, err := unix.Splice(p.sides[from].fd, nil, pipe[1], nil, spliceBytes, unix.SPLICE_F_NONBLOCK)
	if n <= 0 {
		return 0, err
	}
	sent, err := p.sendPiped(1-from, int(n))
	if left := int(n) - sent; left > 0 {
		p.sides[from].waiting = make([]byte, left)
		if got, _ := unix.Read(pipe[0], p.sides[from].waiting); got != left {
			panic("relay: a pipe kept bytes, which another client would get")
		}
	}
	if err != nil && err != unix.EAGAIN && err != unix.EINTR {
		p.failed(1-from, err)
	}
	return int(n), nil
}

func (p *pair) sendPiped(to, bytes int) (int, error) {
	if p.bars(to) {
		return 0, unix.ECANCELED
	}
	sent, err := unix.Splice(p.loop.pipe[0], nil, p.sides[to].fd, nil, bytes, unix.SPLICE_F_NONBLOCK)
	return max(int(sent), 0), err
}

// bars comes last before each write, so that no pause can fall between it and the read.
func (p *pair) bars(to int) bool { return to == node && p.hooks.Stale() }

// write returns what is left, or nil.
func (p *pair) write(to int, data []byte) []byte {
	if to == client && p.deaf {
		return nil
	} else if p.bars(to) {
		p.failed(to, unix.ECANCELED)
		return nil
	}
	n, err := transfer(unix.SYS_SENDTO, p.sides[to].fd, data)
	if err != nil && err != unix.EAGAIN && err != unix.EINTR {
		p.failed(to, err)
		return nil
	}
	if n == len(data) {
		return nil
	}
	return data[n:]
}

// transfer is recv or send, neither of which can block here, so the scheduler need not be told.
func transfer(call uintptr, fd int, data []byte) (int, error) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// failed takes a socket's error. Linux gives that once, and then lets the socket look as if it had been closed on purpose.
// EPIPE is a reset that followed a FIN.
func (p *pair) failed(i int, err error) {
	if i == client && err == unix.EPIPE {
		p.deaf, p.sides[node].waiting = true, nil
		return
	}
	if i == node && err != unix.ECANCELED {
		p.hooks.Broken()
	}
	if p.reads(i) { // its last words, such as why a login failed
		if n, _ := transfer(unix.SYS_RECVFROM, p.sides[i].fd, p.loop.buffer[:]); n > 0 && !p.bars(1-i) {
			transfer(unix.SYS_SENDTO, p.sides[1-i].fd, p.loop.buffer[:n])
		}
	}
	p.end(false)
}

// listen asks epoll for the events that the pair can use now.
func (p *pair) listen() {
	for i := range p.sides {
		var events uint32
		if p.reads(i) {
			events |= unix.EPOLLIN
		}
		if p.sides[1-i].waiting != nil {
			events |= unix.EPOLLOUT
		}
		if events == 0 {
			events = unix.EPOLLET // errors and hang-ups cannot be turned off, but need be told only once
		}
		if !p.over && events != p.sides[i].events && p.register(unix.EPOLL_CTL_MOD, i, events) != nil {
			p.end(false)
		}
	}
}

func (p *pair) register(op, i int, events uint32) error {
	p.sides[i].events = events
	return unix.EpollCtl(p.loop.epoll, op, p.sides[i].fd, &unix.EpollEvent{Events: events, Fd: p.number, Pad: int32(i)})
}

func (p *pair) end(onPurpose bool) {
	if p.over {
		return
	}
	p.over = true
	for i := range p.sides {
		if onPurpose || i == client && p.hooks.NeverReset {
			unix.SetsockoptLinger(p.sides[i].fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{})
		}
		unix.Close(p.sides[i].fd)
	}
	delete(p.loop.pairs, p.number)
	p.loop.ended = append(p.loop.ended, p.hooks.Ended)
}
