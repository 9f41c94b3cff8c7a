//go:build !linux || portable

package relay

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// FilesPerRelay bounds the descriptors that a Relay has besides its pairs'.
	FilesPerRelay = 0
	copyBytes     = 64 << 10
)

var buffers = sync.Pool{New: func() any { return new([copyBytes]byte) }}

// A Relay serves any number of pairs. This one has two goroutines for each. On Linux, the build tag "portable" chooses it, to test it.
type Relay struct{ bytes [2]atomic.Uint64 }

type pair struct {
	relay   *Relay
	hooks   Hooks
	conns   [2]*net.TCPConn
	joined  time.Duration
	spoke   [2]atomic.Int64
	writing atomic.Int32
	// A socket gives its error once, and then looks closed on purpose. So each call holds its lock until failure is set.
	calls    [2]sync.Mutex
	failure  [2]error
	finished atomic.Int32
	held     atomic.Bool
	once     sync.Once
}

// New starts a relay.
func New() (*Relay, error) { return &Relay{}, nil }

// Stop is for a relay whose pairs have all ended.
func (r *Relay) Stop() {}

// Totals counts from the relay's start.
func (r *Relay) Totals() Totals { return Totals{r.bytes[client].Load(), r.bytes[node].Load()} }

// Join takes over two prepared connections. If it fails they are reset, and no hook is called.
func (r *Relay) Join(toClient, toNode *net.TCPConn, hooks Hooks) (Pair, error) {
	p := &pair{relay: r, hooks: hooks, conns: [2]*net.TCPConn{toClient, toNode}, joined: Now()}
	go p.pass(client)
	go p.pass(node)
	return p, nil
}

func (p *pair) Reset() { p.end(false) }
func (p *pair) Close() { p.end(p.writing.Load() == 0) }
func (p *pair) Hold()  { p.held.Store(true) }

func (p *pair) Activity() Activity {
	return Activity{p.joined, time.Duration(p.spoke[client].Load()), time.Duration(p.spoke[node].Load()), p.writing.Load() > 0}
}

func (p *pair) pass(from int) {
	for {
		buffer, n, err := p.read(from)
		if from == client && p.held.Load() {
			return
		}
		if err == io.EOF {
			if p.conns[1-from].CloseWrite(); p.finished.Add(1) == 2 {
				p.end(true)
			}
			return
		}
		if err == nil {
			if p.spoke[from].Swap(int64(Now())) == 0 && from == node {
				p.hooks.Greeted.Store(true)
			}
			p.relay.bytes[from].Add(uint64(n))
			if from == node && n < copyBytes {
				p.hooks.Flowed.Store(true)
			}
			err = p.write(1-from, buffer[:n])
			buffers.Put(buffer)
		}
		if err != nil {
			p.end(false)
			return
		}
	}
}

// read has a buffer only once there is something to put in it.
func (p *pair) read(from int) (buffer *[copyBytes]byte, n int, err error) {
	raw, _ := p.conns[from].SyscallConn() // it fails only for a nil connection
	waitErr := raw.Read(func(fd uintptr) bool {
		buffer = buffers.Get().(*[copyBytes]byte)
		if n, err = p.call(from, syscall.Read, fd, buffer[:]); n <= 0 {
			buffers.Put(buffer)
		}
		return err != syscall.EAGAIN
	})
	if waitErr != nil {
		return nil, 0, waitErr
	} else if n == 0 && err == nil {
		return nil, 0, io.EOF
	}
	return buffer, n, err
}

func (p *pair) write(to int, data []byte) (err error) {
	p.writing.Add(1)
	defer p.writing.Add(-1)
	raw, _ := p.conns[to].SyscallConn()
	waitErr := raw.Write(func(fd uintptr) bool {
		for err = nil; err == nil && len(data) > 0; {
			if to == node && p.hooks.Stale() {
				err = syscall.ECANCELED
				break
			}
			var n int
			n, err = p.call(to, syscall.Write, fd, data)
			data = data[max(n, 0):]
		}
		return err != syscall.EAGAIN
	})
	if waitErr != nil {
		return waitErr
	} else if to == client && err == syscall.EPIPE { // it has closed on purpose, and what it sent before is still to be delivered
		return nil
	}
	return err
}

func (p *pair) call(i int, call func(int, []byte) (int, error), fd uintptr, data []byte) (n int, err error) {
	p.calls[i].Lock()
	defer p.calls[i].Unlock()
	for err = syscall.EINTR; err == syscall.EINTR; {
		n, err = call(int(fd), data)
	}
	if p.failure[i] != nil && n <= 0 {
		return 0, p.failure[i]
	} else if err != nil && err != syscall.EAGAIN && (err != syscall.EPIPE || i == node) {
		if p.failure[i] = err; i == node {
			p.hooks.Broken()
		}
	}
	return n, err
}

func (p *pair) end(onPurpose bool) {
	p.once.Do(func() {
		for i, conn := range p.conns {
			if onPurpose || i == client && p.hooks.NeverReset {
				conn.SetLinger(-1)
			}
			conn.Close()
		}
		p.hooks.Ended()
	})
}
