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

// flood leaves a pair owing for so many wrong guesses.
func (b *brake) flood(user, host string, guesses int) {
	b.change(b.key(user, host), func(a *account) { a.paidAt += time.Duration(guesses) * guessInterval })
}

func TestAStrangerWhoGuessesForManyNamesBrakesNobodyElsewhere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const names = 2000
		b, braked := newBrake(), 0
		for i := range names {
			b.flood(strconv.Itoa(i), "10.6.6.6", 2*freeGuesses)
		}
		for i := range names {
			if tell, err := b.await(t.Context(), strconv.Itoa(i), host); err != nil {
				braked++
			} else {
				tell(false)
			}
		}
		if braked > 0 {
			t.Errorf("%d of %d users at another address are refused", braked, names)
		}
		time.Sleep(2 * freeGuesses * guessInterval)
		if b.flood("ann", host, 1); len(b.accounts) != 1 {
			t.Errorf("%d accounts are still kept", len(b.accounts))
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
			var tell func(bool)
			if tell, err = b.await(ctx, "ann", host); err == nil {
				tell(false)
			}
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
		time.Sleep(2 * freeGuesses * guessInterval)
		r.ann()
	})
}

// together has so many logins arrive while every hasher is busy, and counts their outcomes.
func together(t *testing.T, g *Guard, logins int, logIn func(i int) error) (admitted, wrong int64) {
	var hashers int64
	for g.hashers.TryAcquire(1) {
		hashers++
	}
	var all sync.WaitGroup
	for i := range logins {
		all.Go(func() {
			switch err := logIn(i); {
			case err == nil:
				atomic.AddInt64(&admitted, 1)
			case errors.Is(err, ErrLoginFailed):
				atomic.AddInt64(&wrong, 1)
			case !errors.Is(err, errBraked):
				t.Error(err)
			}
		})
	}
	synctest.Wait()
	g.hashers.Release(hashers)
	all.Wait()
	return admitted, wrong
}

func TestGuessesThatComeTogetherAreBrakedHoweverTheyLogIn(t *testing.T) {
	byPlain := func(g *Guard) error {
		_, _, err := g.BeginLogin(Plain, host)(context.Background(), []byte("\x00ann\x00guess"))
		return err
	}
	byScram := func(g *Guard) error {
		step := g.BeginLogin(ScramSHA256, host)
		step(context.Background(), []byte("n,,n=ann,r=abc"))
		_, _, err := step(context.Background(), []byte("c=biws,r=abc,p=AAAA"))
		return err
	}
	byHTTP := func(g *Guard) error {
		req := httptest.NewRequest("GET", "/", nil)
		req.RemoteAddr = host + ":1234"
		req.SetBasicAuth("ann", "guess")
		_, err := g.byRequest(req)
		return err
	}
	for name, ways := range map[string][]func(*Guard) error{"PLAIN": {byPlain}, "SCRAM": {byScram}, "HTTP": {byHTTP}, "all": {byPlain, byScram, byHTTP}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, began := newRig(t), time.Now()
				_, wrong := together(t, r.Guard, 5*freeGuesses, func(i int) error { return ways[i%len(ways)](r.Guard) })
				if allowed := freeGuesses + int64(time.Since(began)/guessInterval); wrong < freeGuesses || wrong > allowed {
					t.Errorf("%d guesses were checked in %v, where %d are allowed", wrong, time.Since(began), allowed)
				}
			})
		})
	}
}

func TestACrowdWithTheRightPasswordIsNotBraked(t *testing.T) {
	for _, stale := range []int{0, freeGuesses - 1} {
		synctest.Test(t, func(t *testing.T) {
			const crowd = 30 * freeGuesses
			r, began := newRig(t), time.Now()
			admitted, _ := together(t, r.Guard, stale+crowd, func(i int) error {
				given := password
				if i < stale {
					given = "the last one"
				}
				_, err := r.ByPassword(t.Context(), "ann", given, host)
				return err
			})
			if admitted != crowd || time.Since(began) > failureDelay {
				t.Errorf("beside %d with a wrong password, %d of %d got in, in %v", stale, admitted, crowd, time.Since(began))
			}
		})
	}
}
