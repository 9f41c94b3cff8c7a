package auth

import (
	"container/list"
	"context"
	"errors"
	"hash/maphash"
	"maps"
	"sync"
	"time"

	"driftlog/internal/sleep"
)

const (
	// After freeGuesses wrong passwords for one user from one address, a login there is checked once in each guessInterval.
	freeGuesses, guessInterval = 100, 100 * time.Millisecond
	// maxBrakeWait leaves a client half of its time for the rest of its login.
	maxBrakeWait = LoginTimeout / 2
)

var errBraked = errors.New("too many wrong passwords for this user from this address")

// A brake slows guessing. It holds back the right password too, since a guesser could else take any delay for "wrong".
// It goes by user and address together, so that a guesser shuts out neither that user elsewhere nor others at its address.
type brake struct {
	seed maphash.Seed
	// began is the first login.
	began func() time.Time

	mu sync.Mutex
	// A guess keeps an account for only a guessInterval, so there are fewer than a few seconds bring.
	accounts map[uint64]*account
	sweptAt  time.Duration
}

// An account is one user at one address.
type account struct {
	// paidAt is when its wrong guesses will have been forgotten.
	paidAt time.Duration
	// underWay is the passwords that are being checked, and have not been paid for.
	underWay int
	// undecided are the logins that are braked or not by how those turn out, oldest first.
	undecided list.List
}

// A turn is one login's place at the brake.
type turn struct {
	// decided is closed once wait is known. One that has to wait has paid ahead, unless that is over maxBrakeWait.
	decided chan struct{}
	wait    time.Duration
}

func newBrake() *brake {
	return &brake{seed: maphash.MakeSeed(), began: sync.OnceValue(time.Now), accounts: map[uint64]*account{}}
}

func (b *brake) key(user, host string) uint64 {
	return maphash.Comparable(b.seed, [2]string{user, host})
}

// await returns once a password may be checked. The caller then tells whether it was wrong.
func (b *brake) await(ctx context.Context, user, host string) (tell func(wrong bool), err error) {
	key, t := b.key(user, host), &turn{decided: make(chan struct{})}
	var place *list.Element
	b.change(key, func(a *account) { place = a.undecided.PushBack(t) })
	tell = func(wrong bool) { b.change(key, func(a *account) { a.settle(place, wrong) }) }
	if err := t.await(ctx); err != nil {
		tell(false)
		return nil, err
	}
	return tell, nil
}

func (t *turn) await(ctx context.Context) error {
	select {
	case <-t.decided:
	case <-ctx.Done():
		return ctx.Err()
	}
	switch {
	case t.wait > maxBrakeWait:
		return errBraked
	case t.wait > 0 && !sleep.For(ctx, t.wait):
		return ctx.Err()
	}
	return nil
}

// change alters an account, and then decides what it can.
func (b *brake) change(key uint64, alter func(*account)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Since(b.began())
	if now-b.sweptAt >= time.Second {
		b.sweptAt = now
		maps.DeleteFunc(b.accounts, func(_ uint64, a *account) bool { return a.isClear(now) })
	}
	a := b.accounts[key]
	if a == nil {
		a = &account{}
		b.accounts[key] = a
	}
	a.paidAt = max(a.paidAt, now)
	alter(a)
	if a.decide(now); a.isClear(now) {
		delete(b.accounts, key)
	}
}

func (a *account) isClear(now time.Duration) bool { return a.paidAt <= now && a.underWay == 0 }

// decide lets a login through at once only if it would be a free guess, were all those under way wrong. Otherwise it waits
// to see whether they are, so that a crowd which has the right password is not braked.
func (a *account) decide(now time.Duration) {
	for a.undecided.Len() > 0 {
		wait := max(a.paidAt-now, 0) - time.Duration(freeGuesses-1-a.underWay)*guessInterval
		switch {
		case wait <= 0:
			a.underWay++
		case a.underWay > 0:
			return
		case wait <= maxBrakeWait:
			a.paidAt += guessInterval // which keeps this turn
		}
		t := a.undecided.Remove(a.undecided.Front()).(*turn)
		t.wait = wait
		close(t.decided)
	}
}

// settle ends a turn, wherever it has got to. Only a wrong password is paid for.
func (a *account) settle(place *list.Element, wrong bool) {
	t := place.Value.(*turn)
	select {
	case <-t.decided:
		if t.wait <= 0 {
			a.underWay--
		} else if t.wait <= maxBrakeWait {
			a.paidAt -= guessInterval
		}
	default:
		a.undecided.Remove(place)
	}
	if wrong {
		a.paidAt += guessInterval
	}
}
