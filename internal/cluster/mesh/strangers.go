package mesh

import (
	"container/list"
	"errors"
	"net"
	"sync"
)

// These bound what callers who have not proved themselves can cost.
const (
	// maxStrangers is how many are kept. Beyond it the oldest makes way, so a peer never waits behind a crowd that says nothing.
	maxStrangers = 512
	// maxGreetingBytes is three times what a peer sends before it is known. TLS would hold 256 KiB for anyone.
	maxGreetingBytes = 8 << 10
)

var errLongGreeting = errors.New("too many bytes for a handshake")

// strangers are the callers whose handshakes are under way.
type strangers struct {
	mu    sync.Mutex
	byAge list.List // of *caller, the oldest first
}

// A caller is a connection that was accepted.
type caller struct {
	net.Conn
	place *list.Element
	// These are the reader's own.
	greeted bool
	read    int
}

func (s *strangers) add(conn net.Conn) *caller {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := &caller{Conn: conn}
	if c.place = s.byAge.PushBack(c); s.byAge.Len() > maxStrangers {
		s.byAge.Remove(s.byAge.Front()).(*caller).Close()
	}
	return c
}

// remove is for a caller whose handshake is over, either way.
func (s *strangers) remove(c *caller) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.byAge.Remove(c.place) // which does nothing if it has made way
	c.greeted = true
}

func (c *caller) Read(p []byte) (int, error) {
	if c.greeted {
		return c.Conn.Read(p)
	}
	if c.read >= maxGreetingBytes {
		return 0, errLongGreeting
	}
	n, err := c.Conn.Read(p)
	c.read += n
	return n, err
}
