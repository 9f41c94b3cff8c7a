package auth

import (
	"context"
	"errors"
	"hash/maphash"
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
	// brakeAccounts bounds the memory. Pairs of a user and an address share one by chance.
	brakeAccounts = 1 << 16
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
	paidAt [brakeAccounts]time.Duration
}

func newBrake() *brake { return &brake{seed: maphash.MakeSeed(), began: sync.OnceValue(time.Now)} }

func (b *brake) account(user, host string) *time.Duration {
	return &b.paidAt[maphash.Comparable(b.seed, [2]string{user, host})%brakeAccounts]
}

// await returns once a password may be checked. The caller then tells whether it was wrong.
func (b *brake) await(ctx context.Context, user, host string) (tell func(wrong bool), err error) {
	account := b.account(user, host)
	b.mu.Lock()
	wait := *account - time.Since(b.began()) - freeGuesses*guessInterval
	if wait > 0 && wait <= maxBrakeWait {
		*account += guessInterval // which keeps this turn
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
		return nil, ctx.Err()
	}
}

// charge gives back what a right password paid ahead, so that a crowd which has it does not keep the brake on.
func (b *brake) charge(account *time.Duration, wrong bool, paid time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if now := time.Since(b.began()); wrong {
		*account = min(max(*account, now)+guessInterval-paid, now+maxBrakeDebt)
	} else {
		*account -= paid
	}
}
