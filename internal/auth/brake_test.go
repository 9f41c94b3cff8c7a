package auth

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestGuessesAreBrakedForOneUserAtOneAddress(t *testing.T) {
	for _, mechanism := range []string{Plain, ScramSHA256} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			r.setPassword("bob", password)
			for r.brake.account("ann", host) == r.brake.account("bob", host) || r.brake.account("ann", host) == r.brake.account("ann", "10.0.0.2") {
				r.brake = newBrake()
			}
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
