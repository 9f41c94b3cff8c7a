package admission

import (
	"container/list"
	"fmt"
	"sync"
)

// An Allowance is a number of bytes to share. Nobody waits for an allowance while holding bytes of it
// that only they can return, so it cannot deadlock.
//
// The two ends of the queue of waiters are served in turn, byte for byte. The front's turns mean
// that none starves; the back's, that a newcomer does not sit out a crowd of stalled clients.
type Allowance struct {
	capacity int

	mu         sync.Mutex
	used       int
	waiters    list.List // of *Waiter
	owedToBack int       // how many more bytes the front has been granted
	favoured   *Waiter
}

// NewAllowance returns one of which nothing is taken.
func NewAllowance(capacity int) *Allowance { return &Allowance{capacity: capacity} }

// Capacity is how many bytes there are to share.
func (b *Allowance) Capacity() int { return b.capacity }

// A Waiter has asked for bytes that were not free.
type Waiter struct {
	of      *Allowance
	bytes   int
	granted chan struct{}
	sequel  bool
	place   *list.Element // guarded by of.mu; nil once it waits no more
}

// TryTake takes bytes unless that means waiting, or passing someone who waits.
func (b *Allowance) TryTake(bytes int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waiters.Len() > 0 || b.used+bytes > b.capacity {
		return false
	}
	b.used += bytes
	return true
}

// Take waits for bytes. It takes nothing, and reports false, if giveUp is closed first.
func (b *Allowance) Take(bytes int, giveUp <-chan struct{}) bool {
	return b.TakeAs(false, bytes, giveUp)
}

// TakeAs is take. A sequel is from a client that has just had a turn, and so is no newcomer. Otherwise
// a crowd that comes straight back would bury those that are.
func (b *Allowance) TakeAs(sequel bool, bytes int, giveUp <-chan struct{}) bool {
	if b.TryTake(bytes) {
		return true
	}
	if bytes > b.capacity {
		return false
	}
	return b.Enqueue(sequel, bytes).Await(giveUp)
}

// Enqueue is for no more than the capacity. The caller must await the waiter.
func (b *Allowance) Enqueue(sequel bool, bytes int) *Waiter {
	w := &Waiter{of: b, bytes: bytes, granted: make(chan struct{}), sequel: sequel}
	b.mu.Lock()
	defer b.mu.Unlock()
	w.place = b.waiters.PushBack(w)
	b.grantLocked()
	return w
}

// Of is the allowance that it waits for.
func (w *Waiter) Of() *Allowance { return w.of }

// Granted is closed when the waiter has its bytes.
func (w *Waiter) Granted() <-chan struct{} { return w.granted }

// Await takes nothing, and reports false, if giveUp is closed first.
func (w *Waiter) Await(giveUp <-chan struct{}) bool {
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

func (b *Allowance) removeLocked(w *Waiter) {
	b.waiters.Remove(w.place)
	if w.place = nil; b.favoured == w {
		b.favoured = nil
	}
}

// Lacking is how much would have to be given back before the waiter could go first. It may not if another is to, or it waits no more.
func (w *Waiter) Lacking() (bytes int, mayGoFirst bool) {
	b := w.of
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used + w.bytes - b.capacity, w.place != nil && (b.favoured == nil || b.favoured == w)
}

// GoFirst puts the waiter before both ends of the queue. That is nobody's turn.
func (w *Waiter) GoFirst() {
	b := w.of
	b.mu.Lock()
	defer b.mu.Unlock()
	if w.place != nil {
		b.favoured = w
		b.grantLocked()
	}
}

// TryTakeReserve takes bytes ahead of the waiters, from an eighth more than the capacity.
func (b *Allowance) TryTakeReserve(bytes int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.used+bytes > b.capacity+b.capacity/8 {
		return false
	}
	b.used += bytes
	return true
}

// Overdraw accounts for bytes that are allocated already. It reports whether the allowance is
// still within a quarter of its capacity.
func (b *Allowance) Overdraw(bytes int) (tolerable bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.used += bytes
	return b.used <= b.capacity+b.capacity/4
}

// Give returns bytes that were taken.
func (b *Allowance) Give(bytes int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.used -= bytes; b.used < 0 {
		panic(fmt.Sprintf("admission: %d more bytes were given back than were taken", -b.used))
	}
	b.grantLocked()
}

func (b *Allowance) grantLocked() {
	for b.waiters.Len() > 0 {
		place, sign := b.nextLocked()
		waiter := place.Value.(*Waiter)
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

func (b *Allowance) nextLocked() (place *list.Element, sign int) {
	if b.favoured != nil {
		return b.favoured.place, 0
	}
	if b.owedToBack > 0 {
		return b.newcomerLocked(), -1
	}
	return b.waiters.Front(), 1
}

// A Logjam says who cannot be served until some bytes are given back, whatever the other holders do.
type Logjam struct{ Anyone, Newcomer bool }

// JammedBy takes the bytes that their holders are not giving back.
func (b *Allowance) JammedBy(bytes int) Logjam {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waiters.Len() == 0 {
		return Logjam{}
	}
	if next, _ := b.nextLocked(); bytes+next.Value.(*Waiter).bytes <= b.capacity {
		return Logjam{}
	}
	return Logjam{Anyone: true, Newcomer: !b.newcomerLocked().Value.(*Waiter).sequel}
}

func (b *Allowance) newcomerLocked() *list.Element {
	place := b.waiters.Back()
	for place.Value.(*Waiter).sequel && place.Prev() != nil {
		place = place.Prev()
	}
	return place
}

// InUse is how many bytes are taken.
func (b *Allowance) InUse() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used
}

// Waiting counts the waiters.
func (b *Allowance) Waiting() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.waiters.Len()
}
