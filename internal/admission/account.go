package admission

import (
	"container/list"
	"context"
	"fmt"
)

// assuredDivisor is the part of its ceiling that an account may have however full the heap is, so that every kind of work goes on.
const assuredDivisor = 4

// An Account is the memory of one kind of work, which waits for it in the order of arrival. Whoever needs more than it may have
// gets it once the account is empty. So nobody may wait for an account while holding bytes of it.
type Account struct {
	ledger  *Ledger
	ceiling int64

	// These are guarded by the ledger's lock.
	used    int64
	waiters list.List // of *claim
}

type claim struct {
	bytes   int64
	granted chan struct{}
}

// TryTake takes bytes unless that means waiting, or passing someone who waits.
func (a *Account) TryTake(bytes int64) bool {
	a.ledger.mu.Lock()
	defer a.ledger.mu.Unlock()
	return a.waiters.Len() == 0 && a.takeLocked(bytes)
}

func (a *Account) takeLocked(bytes int64) (taken bool) {
	l, wanted := a.ledger, a.used+bytes
	if a.used > 0 && (wanted > a.ceiling || wanted > a.ceiling/assuredDivisor && l.Shares.tailIsLeastWithin(l.otherBytesLocked(bytes))) {
		return false
	}
	a.used, l.charged = wanted, l.charged+bytes
	return true
}

// Take waits for bytes. If the context ends first, it takes nothing and returns the context's error.
func (a *Account) Take(ctx context.Context, bytes int64) error {
	if a.TryTake(bytes) {
		return nil
	}
	c := &claim{bytes, make(chan struct{})}
	a.ledger.mu.Lock()
	place := a.waiters.PushBack(c)
	a.grantLocked()
	a.ledger.mu.Unlock()
	select {
	case <-c.granted:
		return nil
	case <-ctx.Done():
	}
	a.ledger.mu.Lock()
	defer a.ledger.mu.Unlock()
	select {
	case <-c.granted:
		return nil
	default:
		a.waiters.Remove(place)
		a.grantLocked()
		return ctx.Err()
	}
}

// Give returns bytes that were taken.
func (a *Account) Give(bytes int64) {
	a.ledger.mu.Lock()
	defer a.ledger.mu.Unlock()
	if a.used, a.ledger.charged = a.used-bytes, a.ledger.charged-bytes; a.used < 0 {
		panic(fmt.Sprintf("admission: %d more bytes were given back than were taken", -a.used))
	}
	a.grantLocked()
}

func (a *Account) grantLocked() {
	for first := a.waiters.Front(); first != nil && a.takeLocked(first.Value.(*claim).bytes); first = a.waiters.Front() {
		close(a.waiters.Remove(first).(*claim).granted)
	}
}

// InUse is how many bytes are taken.
func (a *Account) InUse() int64 {
	a.ledger.mu.Lock()
	defer a.ledger.mu.Unlock()
	return a.used
}

type accountKey struct{}

// WithAccount returns a context whose work is charged to an account by [Hold]. A nil account charges nothing.
func WithAccount(ctx context.Context, a *Account) context.Context {
	return context.WithValue(ctx, accountKey{}, a)
}

// Hold runs some work, which must wait for nothing, with bytes from the context's account if it has one.
func Hold(ctx context.Context, bytes int64, work func() error) error {
	if a, _ := ctx.Value(accountKey{}).(*Account); a != nil {
		if err := a.Take(ctx, bytes); err != nil {
			return err
		}
		defer a.Give(bytes)
	}
	return work()
}
