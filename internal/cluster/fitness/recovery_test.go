package fitness

import (
	"testing"
	"time"

	"driftlog/internal/format"
)

// For four seconds the store is slow for all, and one put that the owner sends then takes nine. Its later ones land as soon as any node's.
func TestAPutFromWhenTheStoreWasSlowForAllCostsNoLane(t *testing.T) {
	const slowFor, putTakes, witnessesRest = 4 * time.Second, 9 * time.Second, 3 * time.Second
	got := conditionAfter(func(_ *Judge, work *Work, lasted time.Duration) {
		if work.Undecided, work.UndecidedBytes = 0, 0; lasted < putTakes {
			work.Undecided, work.UndecidedBytes = lasted, 1<<20
		}
		if lasted > slowFor {
			work.Store.Claims, work.Store.LastClaim = work.Store.Claims+1, usualPut
		}
	}, func(_ int, lasted time.Duration) Signs {
		signs := sound
		if lasted > slowFor+witnessesRest {
			signs.Shown = 3 * ownRate
		}
		return signs
	})
	if got != format.Ready {
		t.Errorf("the owner is %v", got)
	}
}

// The owner's window is full of old puts, so it sends no new one. It learns from its reads that the store has recovered.
func TestAPutFromWhenTheStoreWasSlowHasOnlyAFewSecondsMore(t *testing.T) {
	const slowFor = 5 * time.Second
	for putTakes, want := range map[time.Duration]format.Condition{slowFor + 2*time.Second: format.Ready, slowFor + 4*time.Second: format.Stuck} {
		got := conditionAfter(func(_ *Judge, work *Work, lasted time.Duration) {
			if work.Undecided, work.UndecidedBytes = 0, 0; lasted < putTakes {
				work.Undecided, work.UndecidedBytes = lasted, 1<<20
			}
			if work.Store.Latency = usualPut; lasted < slowFor {
				work.Store.Latency = 4 * time.Second
			}
		}, func(_ int, lasted time.Duration) Signs {
			signs := sound
			if lasted < slowFor {
				signs.Latency, signs.Put = 4*time.Second, 4*time.Second
			} else {
				signs.Shown = 3 * ownRate
			}
			return signs
		})
		if got != want {
			t.Errorf("its put takes %v, and the owner is %v", putTakes, got)
		}
	}
}

func TestAnOwnerWhoseLargePutsNeverLandIsStuckInTimeThoughItsSmallOnesDo(t *testing.T) {
	var took time.Duration
	got := conditionAfter(func(_ *Judge, work *Work, lasted time.Duration) {
		took, work.Undecided, work.UndecidedBytes = lasted, lasted, 1<<20
		work.Store.Claims, work.Store.LastClaim = work.Store.Claims+1, usualPut
	}, func(_ int, lasted time.Duration) Signs {
		signs := sound
		if lasted > 2*time.Second {
			signs.Shown = 3 * ownRate
		}
		return signs
	})
	if got != format.Stuck || took > 3*time.Second {
		t.Errorf("after %v the owner is %v", took, got)
	}
}

// The owner is the unluckiest while the store is slow, and the last of its puts from then come in after the others have recovered.
func TestLatenessFromWhenTheStoreWasSlowIsForgotten(t *testing.T) {
	const slowFor, lastOldPut = 6 * time.Second, 8 * time.Second
	got := conditionAfter(func(_ *Judge, work *Work, lasted time.Duration) {
		work.Store.Claims, work.Store.LastClaim, work.Store.Latency = work.Store.Claims+1, usualPut, usualPut
		work.Store.Moved = work.Moved
		if lasted < lastOldPut {
			work.Store.LastClaim = 6 * time.Second
		}
		if lasted < slowFor {
			work.Store.Latency = 6 * time.Second
		}
	}, func(_ int, lasted time.Duration) Signs {
		signs := sound
		if lasted < slowFor {
			signs.Latency, signs.Put = 2*time.Second, 2*time.Second
		} else {
			signs.Shown = 3 * ownRate
		}
		return signs
	})
	if got != format.Ready {
		t.Errorf("the owner is %v", got)
	}
}

// Its latency falls whenever a few small requests in a row are quick, which is no recovery of the store's.
func TestANodeWhoseOwnPathIsSlowByFitsIsNotForgiven(t *testing.T) {
	var took time.Duration
	got := conditionAfter(func(_ *Judge, work *Work, lasted time.Duration) {
		work.Store.Claims, work.Store.LastClaim, work.Store.Latency = work.Store.Claims+1, time.Second+usualPut, time.Second+usualPut
		if took, work.Store.Moved = lasted, work.Moved; lasted%(3*time.Second) == 0 {
			work.Store.Latency = usualPut
		}
	}, func(int, time.Duration) Signs {
		signs := sound
		signs.Shown = 3 * ownRate
		return signs
	})
	if got != format.Slow || took > 5*time.Second {
		t.Errorf("after %v the owner is %v", took, got)
	}
}
