package remote

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"driftlog/internal/store"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// A Grant is what a [Renewer] must know of credentials.
type Grant struct {
	// Source is for the log. ID only tells credentials apart, and may be secret.
	Source, ID string
	CanExpire  bool
	Expires    time.Time
}

// A Source gives out credentials.
type Source[C any] struct {
	// Fetch asks anew, whatever became of earlier calls.
	Fetch    func(context.Context) (C, error)
	Describe func(C) Grant
	// Now is the clock by which they expire.
	Now func() time.Time
}

// A Renewer has the credentials that requests are signed with. A request never waits for new ones:
// it takes those that there are, even if they seem to have expired, since only the store can tell.
//
// Requests also start the renewals, so a Renewer runs nothing while its bucket is idle.
type Renewer[C any] struct {
	source   Source[C]
	logger   *slog.Logger
	renewals *prometheus.CounterVec

	mu      sync.Mutex
	current C
	grant   Grant
	// These are when the current credentials were asked for, and when any last were.
	fetchedAt, triedAt time.Time
	// doubt is not zero if the store has refused the current ones. It is the gap between attempts then.
	doubt    time.Duration
	warnedAt time.Time
}

// NewRenewer takes nil for no log, and for no metrics.
func NewRenewer[C any](first C, source Source[C], logger *slog.Logger, metrics prometheus.Registerer) *Renewer[C] {
	r := &Renewer[C]{source: source, logger: cmp.Or(logger, unheard), current: first, grant: source.Describe(first), fetchedAt: time.Now()}
	factory := promauto.With(metrics)
	r.renewals = factory.NewCounterVec(prometheus.CounterOpts{
		Name: "driftlog_store_credential_renewals_total", Help: "Attempts to get new credentials for the store.",
	}, []string{"outcome"})
	r.renewals.WithLabelValues("error") // so that the first failure is an increase
	if r.grant.CanExpire {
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

// Current returns at once.
func (r *Renewer[C]) Current() C {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.renewIfDue()
	return r.current
}

// Refused takes the store's word against the credentials, and reports whether they are of a kind that expires.
func (r *Renewer[C]) Refused(gap time.Duration) (expiring bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.doubt == 0 || gap < r.doubt {
		r.doubt = gap
	}
	r.renewIfDue()
	return r.grant.CanExpire
}

func (r *Renewer[C]) left() time.Duration { return r.grant.Expires.Sub(r.source.Now()) }

// renewIfDue begins once half of the credentials' life is over. Attempts do not wait for each other, and are a
// quarter of the time that is left apart. The lock is held.
func (r *Renewer[C]) renewIfDue() {
	gap := r.doubt
	if left := r.left(); r.grant.CanExpire && left <= time.Since(r.fetchedAt) {
		if early := min(max(left/4, store.RetrySoon), store.RetryLater); gap == 0 || early < gap {
			gap = early
		}
	}
	if gap > 0 && time.Since(r.triedAt) >= gap {
		r.triedAt = time.Now()
		go r.renew(r.triedAt)
	}
}

func (r *Renewer[C]) renew(began time.Time) {
	ctx, cancel := context.WithTimeout(context.Background(), store.Patience)
	defer cancel()
	fresh, err := r.source.Fetch(ctx)
	if err != nil {
		r.failed(err)
		return
	}
	r.renewals.WithLabelValues("ok").Inc()
	r.mu.Lock()
	grant, changed := r.source.Describe(fresh), false
	if began.After(r.fetchedAt) {
		changed = grant.ID != r.grant.ID
		r.current, r.grant, r.fetchedAt, r.doubt = fresh, grant, began, 0
	}
	r.mu.Unlock()
	if changed {
		r.logger.Info("renewed the store's credentials", "source", grant.Source, "expires", grant.Expires)
	}
}

func (r *Renewer[C]) failed(err error) {
	r.renewals.WithLabelValues("error").Inc()
	r.mu.Lock()
	expires, warn := r.grant.Expires, time.Since(r.warnedAt) >= store.ComplaintInterval
	if warn {
		r.warnedAt = time.Now()
	}
	r.mu.Unlock()
	if warn {
		r.logger.Warn("an attempt to renew the store's credentials failed", "err", err, "current_ones_expire", expires)
	}
}
