package admission

import (
	"testing"
	"testing/synctest"
)

func TestAnAllowanceServesItsOldestAndNewestWaitersInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, served := &Allowance{capacity: 1}, make(chan byte, 5)
		b.TryTake(1)
		for _, name := range []byte("abcde") {
			go func() { b.Take(1, nil); served <- name }()
			synctest.Wait()
		}
		for _, want := range []byte("aebdc") {
			if b.Give(1); b.TryTake(1) || <-served != want {
				t.Errorf("it was not %c's turn", want)
			}
		}
	})
}
