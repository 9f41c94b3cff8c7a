package transport

import (
	"container/list"
	"net"
	"runtime"
	"sync"
	"time"
)

const (
	// admittedPerTurn is how many connections are taken on before all other work has had a turn.
	admittedPerTurn = 8
	// staleAfter is when a connection that waits is asked whether its client is still there.
	staleAfter = 500 * time.Millisecond
)

// A lobby is the connections that have been accepted and not yet served. It is empty unless they come faster
// than the server takes them on. Then the newest goes first: in the order of arrival, each would
// get its turn just as its client gave up, and came again. The oldest gets one place in each turn.
type lobby struct {
	mu      sync.Mutex
	waiting list.List // of arrival, the oldest first
	arrived chan struct{}
}

type arrival struct {
	conn net.Conn
	// It was accepted at one time, and cannot have been made before the other.
	at, notBefore time.Time
	relayed       *Relayed
}

func (l *lobby) enter(a *arrival) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting.PushBack(a)
	signal(l.arrived)
}

func (l *lobby) size() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.waiting.Len()
}

// take returns nil if nobody waits. It closes those that it finds to have been given up.
func (l *lobby) take(end func(*list.List) *list.Element) *arrival {
	for {
		l.mu.Lock()
		place := end(&l.waiting)
		if place == nil {
			l.mu.Unlock()
			return nil
		}
		a := l.waiting.Remove(place).(*arrival)
		l.mu.Unlock()
		if time.Since(a.at) < staleAfter || !hasHungUp(a.conn) {
			return a
		}
		bare(a.conn).Close()
	}
}

// empty admits connections until arrived is closed, and none waits.
func (l *lobby) empty(admit func(*arrival)) {
	for range l.arrived {
		for oldest := l.take((*list.List).Front); oldest != nil; oldest = l.take((*list.List).Front) {
			admit(oldest)
			for range admittedPerTurn - 1 {
				if newest := l.take((*list.List).Back); newest != nil {
					admit(newest)
				}
			}
			runtime.Gosched()
		}
	}
}
