package auth

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/test/known"
)

func TestGuessesAreBrakedForOneUserAtOneAddress(t *testing.T) {
	for _, mechanism := range []string{Plain, ScramSHA256} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			r.setPassword("bob", password)
			r.ann()
			guess := func() (err error) {
				step := r.BeginLogin(mechanism, host)
				if mechanism == Plain {
					_, _, err = step(t.Context(), []byte("\x00ann\x00guess"))
				} else if _, _, err = step(t.Context(), []byte("n,,n=ann,r=abc")); err == nil {
					_, _, err = step(t.Context(), []byte("c=biws,r=abc,p=AAAA"))
				}
				return err
			}
			var checked atomic.Int64
			var guesses sync.WaitGroup
			for range 3 * freeGuesses {
				guesses.Go(func() {
					if errors.Is(guess(), ErrLoginFailed) {
						checked.Add(1)
					}
				})
				synctest.Wait()
			}
			if _, err := r.ByPassword(t.Context(), "ann", password, host); err != errBraked {
				t.Errorf("%s: the guesser can still try the right password: %v", mechanism, err)
			}
			began := time.Now()
			_, elsewhere := r.ByPassword(t.Context(), "ann", password, "10.0.0.2")
			_, other := r.ByPassword(t.Context(), "bob", password, host)
			if elsewhere != nil || other != nil || time.Since(began) > 0 {
				t.Errorf("%s: after %v, the user elsewhere gets %v, and another user %v", mechanism, time.Since(began), elsewhere, other)
			}
			if guesses.Wait(); checked.Load() > 2*freeGuesses {
				t.Errorf("%s: %d guesses were checked", mechanism, checked.Load())
			}
			r.ann()
		})
	}
}

func TestAWrongPasswordOverHTTPIsReported(t *testing.T) {
	r, reported := newRig(t), ""
	r.config.FailedOverHTTP = func(host string) { reported = host }
	req := httptest.NewRequest("GET", "/", nil)
	req.RemoteAddr = host + ":1234"
	req.SetBasicAuth("ann", "guess")
	if r.Protect(http.NotFoundHandler()).ServeHTTP(httptest.NewRecorder(), req); reported != host {
		t.Errorf("reported %q", reported)
	}
}

// flood has a pair's wrong guesses all checked at once.
func (b *brake) flood(user, host string, guesses int) {
	var tells []func(bool)
	for range guesses {
		if tell, err := b.await(context.Background(), user, host); err == nil {
			tells = append(tells, tell)
		}
	}
	for _, tell := range tells {
		tell(true)
	}
}

func TestAStrangerWhoGuessesForManyNamesBrakesNobodyElsewhere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const names = 2000
		b, braked := newBrake(), 0
		for i := range names {
			b.flood(strconv.Itoa(i), "10.6.6.6", 2*freeGuesses)
		}
		for i := range names {
			if _, err := b.await(t.Context(), strconv.Itoa(i), host); err != nil {
				braked++
			}
		}
		if braked > 0 {
			t.Errorf("%d of %d users at another address are refused", braked, names)
		}
		time.Sleep(maxBrakeDebt)
		if b.flood("ann", host, 1); len(b.paidAt) != 1 {
			t.Errorf("%d accounts are still kept", len(b.paidAt))
		}
	})
}

func TestLoginsThatGiveUpWaitingDoNotKeepTheBrakeOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBrake()
		b.flood("ann", host, freeGuesses+int(maxBrakeWait/guessInterval))
		var err error
		for end := time.Now().Add(2 * maxBrakeWait); time.Now().Before(end); time.Sleep(guessInterval / 4) {
			ctx, cancel := context.WithTimeout(t.Context(), guessInterval/4)
			_, err = b.await(ctx, "ann", host)
			cancel()
		}
		if err != nil {
			t.Errorf("long after the last wrong password: %v", err)
		}
	})
}

func TestAGuesserAtAUsersOwnAddressDoesNotKeepItOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.ann()
		r.brake.flood("ann", host, 2*freeGuesses)
		if _, err := r.ByPassword(t.Context(), "ann", password, host); errors.Is(err, errBraked) {
			known.Shows(t, "guesser-next-door", "the right password got: %v", err)
		} else if err != nil {
			t.Error(err)
		}
		time.Sleep(maxBrakeDebt)
		r.ann()
	})
}
