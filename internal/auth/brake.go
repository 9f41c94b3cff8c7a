package auth

import (
	"context"
	"errors"
	"hash/maphash"
	"maps"
	"sync"
	"time"
)

const (
	// After freeGuesses wrong passwords for one user from one address, a login there is checked once in each guessInterval.
	freeGuesses, guessInterval = 100, 100 * time.Millisecond
	// maxBrakeWait leaves a client half of its time for the rest of its login.
	maxBrakeWait = LoginTimeout / 2
	// maxBrakeDebt bounds how long a burst of guesses is remembered.
	maxBrakeDebt = time.Minute
)

var errBraked = errors.New("too many wrong passwords for this user from this address")

// A brake slows guessing. It holds back the right password too, since a guesser could else take any delay for "wrong".
// It goes by user and address together, so that a guesser shuts out neither that user elsewhere nor others at its address.
type brake struct {
	seed maphash.Seed
	// began is the first login.
	began func() time.Time

	mu sync.Mutex
	// paidAt is when each account's wrong guesses will have been forgotten.
	// A guess keeps one for only a guessInterval, so there are fewer than a few seconds bring.
	paidAt  map[uint64]time.Duration
	sweptAt time.Duration
}

func newBrake() *brake {
	return &brake{seed: maphash.MakeSeed(), began: sync.OnceValue(time.Now), paidAt: map[uint64]time.Duration{}}
}

// await returns once a password may be checked. The caller then tells whether it was wrong.
func (b *brake) await(ctx context.Context, user, host string) (tell func(wrong bool), err error) {
	account := maphash.Comparable(b.seed, [2]string{user, host})
	b.mu.Lock()
	wait := b.paidAt[account] - time.Since(b.began()) - freeGuesses*guessInterval
	if wait > 0 && wait <= maxBrakeWait {
		b.paidAt[account] += guessInterval // which keeps this turn
	}
	b.mu.Unlock()
	switch {
	case wait <= 0:
		return func(wrong bool) { b.charge(account, wrong, 0) }, nil
	case wait > maxBrakeWait:
		return nil, errBraked
	}
	select {
	case <-time.After(wait):
		return func(wrong bool) { b.charge(account, wrong, guessInterval) }, nil
	case <-ctx.Done():
		b.charge(account, false, guessInterval)
		return nil, ctx.Err()
	}
}

// charge gives back what was paid ahead unless the password was wrong, so that a crowd which has the right one does not keep the brake on.
func (b *brake) charge(account uint64, wrong bool, paid time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Since(b.began())
	if wrong {
		b.paidAt[account] = min(max(b.paidAt[account], now)+guessInterval-paid, now+maxBrakeDebt)
	} else if paid > 0 {
		b.paidAt[account] -= paid
	}
	if now-b.sweptAt >= time.Second {
		b.sweptAt = now
		maps.DeleteFunc(b.paidAt, func(_ uint64, paidAt time.Duration) bool { return paidAt <= now })
	}
}
