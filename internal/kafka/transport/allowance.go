package transport

import (
	"container/list"
	"fmt"
	"sync"
)

// An allowance is a number of bytes to share. Nobody waits for an allowance while holding bytes of it
// that only they can return, so it cannot deadlock.
//
// The two ends of the queue of waiters are served in turn, byte for byte. The front's turns mean
// that none starves; the back's, that a newcomer does not sit out a crowd of stalled clients.
type allowance struct {
	capacity int

	mu         sync.Mutex
	used       int
	waiters    list.List // of *allowanceWaiter
	owedToBack int       // how many more bytes the front has been granted
	favoured   *allowanceWaiter
}

type allowanceWaiter struct {
	of      *allowance
	bytes   int
	granted chan struct{}
	sequel  bool
	place   *list.Element // guarded by of.mu; nil once it waits no more
}

// tryTake takes bytes unless that means waiting, or passing someone who waits.
func (b *allowance) tryTake(bytes int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waiters.Len() > 0 || b.used+bytes > b.capacity {
		return false
	}
	b.used += bytes
	return true
}

// take waits for bytes. It takes nothing, and reports false, if giveUp is closed first.
func (b *allowance) take(bytes int, giveUp <-chan struct{}) bool {
	return b.takeAs(false, bytes, giveUp)
}

// takeAs is take. A sequel is from a client that has just had a turn, and so is no newcomer. Otherwise
// a crowd that comes straight back would bury those that are.
func (b *allowance) takeAs(sequel bool, bytes int, giveUp <-chan struct{}) bool {
	if b.tryTake(bytes) {
		return true
	}
	if bytes > b.capacity {
		return false
	}
	return b.enqueue(sequel, bytes).await(giveUp)
}

// enqueue is for no more than the capacity. The caller must await the waiter.
func (b *allowance) enqueue(sequel bool, bytes int) *allowanceWaiter {
	w := &allowanceWaiter{of: b, bytes: bytes, granted: make(chan struct{}), sequel: sequel}
	b.mu.Lock()
	defer b.mu.Unlock()
	w.place = b.waiters.PushBack(w)
	b.grantLocked()
	return w
}

func (w *allowanceWaiter) await(giveUp <-chan struct{}) bool {
	select {
	case <-w.granted:
		return true
	case <-giveUp:
	}
	b := w.of
	b.mu.Lock()
	defer b.mu.Unlock()
	if w.place == nil {
		b.used -= w.bytes
	} else {
		b.removeLocked(w)
	}
	b.grantLocked()
	return false
}

func (b *allowance) removeLocked(w *allowanceWaiter) {
	b.waiters.Remove(w.place)
	if w.place = nil; b.favoured == w {
		b.favoured = nil
	}
}

// lacking is how much would have to be given back before the waiter could go first. It may not if another is to, or it waits no more.
func (w *allowanceWaiter) lacking() (bytes int, mayGoFirst bool) {
	b := w.of
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used + w.bytes - b.capacity, w.place != nil && (b.favoured == nil || b.favoured == w)
}

// goFirst puts the waiter before both ends of the queue. That is nobody's turn.
func (w *allowanceWaiter) goFirst() {
	b := w.of
	b.mu.Lock()
	defer b.mu.Unlock()
	if w.place != nil {
		b.favoured = w
		b.grantLocked()
	}
}

// tryTakeReserve takes bytes ahead of the waiters, from an eighth more than the capacity.
func (b *allowance) tryTakeReserve(bytes int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.used+bytes > b.capacity+b.capacity/8 {
		return false
	}
	b.used += bytes
	return true
}

// overdraw accounts for bytes that are allocated already. It reports whether the allowance is
// still within a quarter of its capacity.
func (b *allowance) overdraw(bytes int) (tolerable bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.used += bytes
	return b.used <= b.capacity+b.capacity/4
}

func (b *allowance) give(bytes int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.used -= bytes; b.used < 0 {
		panic(fmt.Sprintf("transport: %d more bytes were given back than were taken", -b.used))
	}
	b.grantLocked()
}

func (b *allowance) grantLocked() {
	for b.waiters.Len() > 0 {
		place, sign := b.nextLocked()
		waiter := place.Value.(*allowanceWaiter)
		if b.used+waiter.bytes > b.capacity {
			return
		}
		b.used += waiter.bytes
		b.removeLocked(waiter)
		b.owedToBack += sign * waiter.bytes
		close(waiter.granted)
	}
	b.owedToBack = 0
}

func (b *allowance) nextLocked() (place *list.Element, sign int) {
	if b.favoured != nil {
		return b.favoured.place, 0
	}
	if b.owedToBack > 0 {
		return b.newcomerLocked(), -1
	}
	return b.waiters.Front(), 1
}

// A logjam says who cannot be served until some bytes are given back, whatever the other holders do.
type logjam struct{ anyone, newcomer bool }

func (b *allowance) jammedBy(bytes int) logjam {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waiters.Len() == 0 {
		return logjam{}
	}
	if next, _ := b.nextLocked(); bytes+next.Value.(*allowanceWaiter).bytes <= b.capacity {
		return logjam{}
	}
	return logjam{anyone: true, newcomer: !b.newcomerLocked().Value.(*allowanceWaiter).sequel}
}

func (b *allowance) newcomerLocked() *list.Element {
	place := b.waiters.Back()
	for place.Value.(*allowanceWaiter).sequel && place.Prev() != nil {
		place = place.Prev()
	}
	return place
}

func (b *allowance) inUse() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used
}

func (b *allowance) waiting() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.waiters.Len()
}
