package s3

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"driftlog/internal/store"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// A renewer has the credentials that requests are signed with. A request never waits for new ones:
// it takes those that there are, even if they seem to have expired, since only the store can tell.
//
// Requests also start the renewals, so a renewer runs nothing while its bucket is idle.
type renewer struct {
	// fetch asks the credentials' source anew, whatever became of earlier calls.
	fetch    func(context.Context) (aws.Credentials, error)
	storeNow func() time.Time
	logger   *slog.Logger
	renewals *prometheus.CounterVec

	mu      sync.Mutex
	current aws.Credentials
	// These are when the current credentials were asked for, and when any last were.
	fetchedAt, triedAt time.Time
	// doubt is not zero if the store has refused the current ones. It is the gap between attempts then.
	doubt    time.Duration
	warnedAt time.Time
}

func newRenewer(first aws.Credentials, fetch func(context.Context) (aws.Credentials, error), storeNow func() time.Time, opts Options) *renewer {
	r := &renewer{fetch: fetch, storeNow: storeNow, logger: cmp.Or(opts.Logger, slog.New(slog.DiscardHandler)), current: first, fetchedAt: time.Now()}
	factory := promauto.With(opts.Metrics)
	r.renewals = factory.NewCounterVec(prometheus.CounterOpts{
		Name: "driftlog_store_credential_renewals_total", Help: "Attempts to get new credentials for the store.",
	}, []string{"outcome"})
	r.renewals.WithLabelValues("error") // so that the first failure is an increase
	if first.CanExpire {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "driftlog_store_credentials_left_seconds", Help: "For how much longer the store's credentials last, by its clock.",
		}, func() float64 {
			r.mu.Lock()
			defer r.mu.Unlock()
			return r.left().Seconds()
		})
	}
	return r
}

// Retrieve implements [aws.CredentialsProvider].
func (r *renewer) Retrieve(context.Context) (aws.Credentials, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.renewIfDue()
	return r.current, nil
}

// refused takes the store's word against the credentials, and reports whether they are of a kind that expires.
func (r *renewer) refused(gap time.Duration) (expiring bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.doubt == 0 || gap < r.doubt {
		r.doubt = gap
	}
	r.renewIfDue()
	return r.current.CanExpire
}

func (r *renewer) left() time.Duration { return r.current.Expires.Sub(r.storeNow()) }

// renewIfDue begins once half of the credentials' life is over. Attempts do not wait for each other, and are a
// quarter of the time that is left apart. The lock is held.
func (r *renewer) renewIfDue() {
	gap := r.doubt
	if left := r.left(); r.current.CanExpire && left <= time.Since(r.fetchedAt) {
		if early := min(max(left/4, store.RetrySoon), store.RetryLater); gap == 0 || early < gap {
			gap = early
		}
	}
	if gap > 0 && time.Since(r.triedAt) >= gap {
		r.triedAt = time.Now()
		go r.renew(r.triedAt)
	}
}

func (r *renewer) renew(began time.Time) {
	ctx, cancel := context.WithTimeout(context.Background(), store.Patience)
	defer cancel()
	fresh, err := r.fetch(ctx)
	if err != nil {
		r.failed(err)
		return
	}
	r.renewals.WithLabelValues("ok").Inc()
	r.mu.Lock()
	changed := false
	if began.After(r.fetchedAt) {
		changed = fresh.AccessKeyID != r.current.AccessKeyID || fresh.SessionToken != r.current.SessionToken
		r.current, r.fetchedAt, r.doubt = fresh, began, 0
	}
	r.mu.Unlock()
	if changed {
		r.logger.Info("renewed the store's credentials", "source", fresh.Source, "expires", fresh.Expires)
	}
}

func (r *renewer) failed(err error) {
	r.renewals.WithLabelValues("error").Inc()
	r.mu.Lock()
	expires, warn := r.current.Expires, time.Since(r.warnedAt) >= store.ComplaintInterval
	if warn {
		r.warnedAt = time.Now()
	}
	r.mu.Unlock()
	if warn {
		r.logger.Warn("an attempt to renew the store's credentials failed", "err", err, "current_ones_expire", expires)
	}
}
