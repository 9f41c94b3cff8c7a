package transport

import (
	"runtime"
	"sync"
)

// connsPerWriter is how many connections must be waiting for each goroutine that writes. To wake a thread costs about what one write does.
const connsPerWriter = 32

// writers send the replies of promises. One goroutine keeps thousands of those at a commit, and the
// system calls are most of that work. So it only queues the connections, and as many cores as are idle write to them.
// Replies that are kept while their connection is in the queue leave in one write.
type writers struct {
	mu sync.Mutex
	// first and last are the ends of a list of connections, through [Conn.nextToWrite].
	first, last     *Conn
	queued, running int
}

// add takes over from the connection's writer.
func (w *writers) add(c *Conn) {
	w.mu.Lock()
	if w.first == nil {
		w.first = c
	} else {
		w.last.nextToWrite = c
	}
	w.last, w.queued = c, w.queued+1
	another := w.queued > w.running*connsPerWriter && w.running < runtime.GOMAXPROCS(0)
	if another {
		w.running++
	}
	w.mu.Unlock()
	if another {
		go w.run()
	}
}

func (w *writers) run() {
	for c := w.next(); c != nil; c = w.next() {
		c.write(0)
	}
}

// next returns nil if there is none, and its caller must then end.
func (w *writers) next() *Conn {
	w.mu.Lock()
	defer w.mu.Unlock()
	c := w.first
	if c == nil {
		w.last, w.running = nil, w.running-1
		return nil
	}
	w.first, c.nextToWrite, w.queued = c.nextToWrite, nil, w.queued-1
	return c
}
