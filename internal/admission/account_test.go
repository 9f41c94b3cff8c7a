package admission

import (
	"context"
	"testing"
	"testing/synctest"
)

func fill(a *Account) {
	for a.TryTake(a.ceiling / 100) {
	}
}

func TestAccountsTogetherStayWithinTheHeap(t *testing.T) {
	for livePercent := int64(0); livePercent <= 70; livePercent += 10 {
		l := NewLedger(256 << 20)
		use := HeapUse{Collections: 1, LiveBytes: l.Shares.Heap * livePercent / 100}
		l.Observe(use, 0, 0)
		total := use.LiveBytes
		for _, a := range l.accounts {
			fill(a)
			if total += a.InUse(); a.InUse() > a.ceiling || a.InUse() < a.ceiling/assuredDivisor*9/10 || livePercent == 0 && a.InUse() < a.ceiling*9/10 {
				t.Errorf("with %d%% live, an account has %d of %d", livePercent, a.InUse(), a.ceiling)
			}
		}
		if total += l.Observe(use, 0, 0); total > l.Shares.Heap*9/10 {
			t.Errorf("with %d%% live, the accounts and the tail make it %d of %d", livePercent, total, l.Shares.Heap)
		}
	}
}

func TestAClaimWaitsInOrderUntilACollectionShowsRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := NewLedger(256 << 20)
		a := l.Loads
		l.Observe(HeapUse{Collections: 1, LiveBytes: l.Shares.Heap}, 0, 0)
		if !a.TryTake(a.ceiling / 2) {
			t.Fatal("an empty account keeps work waiting")
		}
		ctx, cancel := context.WithCancel(t.Context())
		abandoned, patient := make(chan error, 1), make(chan error, 1)
		go func() { abandoned <- a.Take(ctx, 2*a.ceiling) }()
		synctest.Wait()
		go func() { patient <- a.Take(t.Context(), a.ceiling/2) }()
		synctest.Wait()
		cancel()
		if synctest.Wait(); <-abandoned == nil || len(patient) > 0 || a.TryTake(1) {
			t.Fatalf("the account has %d in a heap that is full", a.InUse())
		}
		if l.Observe(HeapUse{Collections: 2}, 0, 0); <-patient != nil || a.InUse() != a.ceiling/2*2 {
			t.Errorf("the account has %d of %d", a.InUse(), a.ceiling)
		}
	})
}

func TestAClaimLargerThanItsAccountHasItAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, done := NewLedger(256<<20).Loads, make(chan error, 1)
		a.TryTake(1)
		go func() { done <- a.Take(t.Context(), 2*a.ceiling) }()
		if synctest.Wait(); len(done) > 0 {
			t.Fatal("it did not wait")
		}
		if a.Give(1); <-done != nil || a.TryTake(1) {
			t.Errorf("the account has %d of %d", a.InUse(), a.ceiling)
		}
	})
}
