package transport

import (
	"bytes"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// timed tells how long each request had waited when it started.
type timed struct {
	dated
	waits chan time.Duration
	// takes is how long each holds the reader up before that.
	takes time.Duration
}

func (p timed) NewRequest() Request { return &timedRequest{waits: p.waits, takes: p.takes} }

type timedRequest struct {
	echoRequest
	waits chan time.Duration
	takes time.Duration
}

func (r *timedRequest) Start() error {
	time.Sleep(r.takes)
	r.waits <- r.Waited()
	r.Answer()
	return nil
}

// Its client may have given up meanwhile, and kept the connection.
func TestARequestThatIsLeftUnreadForMemoryHasWaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity, unread = 8 << 20, time.Minute
		protocol := timed{waits: make(chan time.Duration, 1)}
		s := NewServer(Config{Open: func(*Conn) Protocol { return protocol }, PromiseTimeout: time.Second, ConnectionBytes: capacity})
		defer s.Shutdown(t.Context())
		client, accepted := net.Pipe()
		s.admit(&arrival{conn: accepted, notBefore: time.Now()}, newStreamSocket)
		others := tab{all: s.tabs}
		others.borrow(2 * capacity)
		go client.Write(framed("x"))
		time.Sleep(unread)
		others.settle()
		if waited := <-protocol.waits; waited != unread {
			t.Errorf("it is said to have waited for %v", waited)
		}
		time.Sleep(time.Second)
		go client.Write(framed("y"))
		if waited := <-protocol.waits; waited != 0 {
			t.Errorf("the next is said to have waited for %v", waited)
		}
	})
}

// A bufferedSocket has what a pipe lacks: the kernel's buffer, and behind it the client's.
type bufferedSocket struct {
	socket
	room int
	came chan struct{}

	mu      sync.Mutex
	waiting bytes.Buffer
}

func (s *bufferedSocket) send(frame []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting.Write(frame)
	signal(s.came)
}

func (s *bufferedSocket) traffic() (traffic, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := s.waiting.Len()
	return traffic{unread: n > 0, unreadBytes: min(n, s.room), crammed: n >= s.room}, true
}

func (s *bufferedSocket) empty() bool {
	seen, _ := s.traffic()
	return !seen.unread
}

func (s *bufferedSocket) park(*Conn) bool {
	for open := true; open && s.empty(); {
		_, open = <-s.came
	}
	return false
}

func (s *bufferedSocket) readNow(p []byte) (int, error) { return s.read(p) }

func (s *bufferedSocket) read(p []byte) (int, error) {
	s.park(nil)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting.Len() == 0 {
		return 0, io.EOF
	}
	return s.waiting.Read(p)
}

// The client sends another request for each that is done, so its connection is never empty.
func TestARequestOnABusyConnectionIsNoYoungerThanItIsAndNotMuchOlder(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		inFlight, bytes int
		takes, excess   time.Duration
	}{
		"a few that are prompt":          {5, 50, 10 * ms, 100 * ms},
		"many that are prompt":           {1000, 50, 10 * ms, time.Second},
		"a few that are slow":            {5, 50, 900 * ms, 1800 * ms},
		"more than the inbox holds":      {5, 10_000, 20 * ms, 100 * ms},
		"more than the socket holds too": {30, 100_000, 100 * ms, 3 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			protocol := timed{waits: make(chan time.Duration), takes: c.takes}
			s := NewServer(Config{Open: func(*Conn) Protocol { return protocol }, PromiseTimeout: time.Second})
			defer s.Shutdown(t.Context())
			_, accepted := net.Pipe()
			stream, _ := newStreamSocket(accepted)
			buffered := &bufferedSocket{socket: stream, room: 128 << 10, came: make(chan struct{}, 1)}
			defer close(buffered.came)
			s.admit(&arrival{conn: accepted, notBefore: time.Now()}, func(net.Conn) (socket, error) { return buffered, nil })

			var sent []time.Time
			frame, failed := framed(strings.Repeat("x", c.bytes)), false
			for left := 4*c.inFlight + 200; left > 0 || len(sent) > 0; sent = sent[1:] {
				for ; left > 0 && len(sent) < c.inFlight; left-- {
					sent = append(sent, time.Now())
					buffered.send(frame)
				}
				if waited, age := <-protocol.waits, time.Since(sent[0]); !failed && (waited < age || waited > age+c.excess) {
					failed = true
					t.Errorf("%s: one that was sent %v ago is said to have waited for %v", name, age, waited)
				}
			}
		})
	}
}

func TestLookingAtWhatHasComeLosesNoByte(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, accepted := net.Pipe()
		defer client.Close()
		s := &streamSocket{conn: accepted}
		go client.Write([]byte("looked at, and then read"))
		s.park(nil) // which keeps what it finds, as empty does
		got := make([]byte, 6)
		if n, _ := s.read(got); string(got[:n]) != "looked" {
			t.Errorf("it reads %q", got[:n])
		}
	})
}
