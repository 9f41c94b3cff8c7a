package s3

import (
	"context"
	"errors"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/store"

	"github.com/aws/aws-sdk-go-v2/aws"
)

// A tokenService gives out credentials by the store's clock, which is ahead of this machine's by skew.
type tokenService struct {
	skew, lifetime time.Duration
	// delay says how long the nth renewal takes.
	delay func(nth int64) time.Duration
	calls atomic.Int64
}

func (s *tokenService) now() time.Time { return time.Now().Add(s.skew) }

func (s *tokenService) issue() aws.Credentials {
	return aws.Credentials{SessionToken: strconv.FormatInt(s.calls.Load(), 10), CanExpire: true, Expires: s.now().Add(s.lifetime)}
}

func (s *tokenService) fetch(ctx context.Context) (aws.Credentials, error) {
	select {
	case <-time.After(s.delay(s.calls.Add(1))):
		return s.issue(), nil
	case <-ctx.Done():
		return aws.Credentials{}, errors.New("no answer")
	}
}

func TestNoRequestWaitsForCredentialsOrGetsExpiredOnes(t *testing.T) {
	const never = 1000 * time.Hour
	always := func(d time.Duration) func(int64) time.Duration { return func(int64) time.Duration { return d } }
	unansweredAtFirst := func(count int64) func(int64) time.Duration {
		return func(nth int64) time.Duration {
			if nth <= count {
				return never
			}
			return 0
		}
	}
	for name, s := range map[string]*tokenService{
		"a slow service":               {lifetime: time.Hour, delay: always(10 * time.Second)},
		"a clock that is hours slow":   {lifetime: time.Hour, skew: 3 * time.Hour, delay: always(0)},
		"a clock that is hours fast":   {lifetime: time.Hour, skew: -3 * time.Hour, delay: always(0)},
		"25 minutes without an answer": {lifetime: time.Hour, delay: unansweredAtFirst(50)},
		"a life shorter than a call":   {lifetime: 15 * time.Second, delay: unansweredAtFirst(2)},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const lives = 10
				r := newRenewer(s.issue(), s.fetch, s.now, Options{})
				for end := time.Now().Add(lives * s.lifetime); time.Now().Before(end); time.Sleep(time.Second) {
					asked := time.Now()
					got, err := r.Retrieve(t.Context())
					if err != nil || time.Since(asked) > 0 || !got.Expires.After(s.now()) {
						t.Fatalf("after %v a request got credentials with %v left: %v", time.Since(asked), got.Expires.Sub(s.now()), err)
					}
				}
				if calls := s.calls.Load(); calls > 3*lives+50 {
					t.Errorf("%d renewals in %d lives", calls, lives)
				}
				time.Sleep(store.Patience)
			})
		})
	}
}
