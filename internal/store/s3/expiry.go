package s3

import (
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// An expiryWatch learns of a lifecycle rule from the x-amz-expiration header of a put's answer. So a node needs neither a call nor a
// permission for it, and also notices a rule that is added later.
type expiryWatch struct {
	logger *slog.Logger // may be nil
	puts   prometheus.Counter

	mu       sync.Mutex
	header   string
	warnedAt time.Time
}

func newExpiryWatch(opts Options) *expiryWatch {
	return &expiryWatch{logger: opts.Logger, puts: promauto.With(opts.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "driftlog_store_expiring_puts_total", Help: "Objects that were put, and that a lifecycle rule of the bucket will delete. Any will lose events.",
	})}
}

func (w *expiryWatch) note(key string, header *string) {
	// Some stores send the header with "NotImplemented".
	if header == nil || !strings.Contains(*header, "expiry-date") {
		return
	}
	w.mu.Lock()
	harmful := slices.ContainsFunc(format.LastingPrefixes[:], func(lasting string) bool { return strings.HasPrefix(key, lasting) })
	if harmful {
		w.puts.Inc()
	}
	due := harmful && time.Since(w.warnedAt) >= store.ComplaintInterval
	if w.header = *header; due {
		w.warnedAt = time.Now()
	}
	w.mu.Unlock()
	if due && w.logger != nil {
		w.logger.Error("a lifecycle rule will expire objects of the log, which loses events; remove the rule, and use retention.ms", "key", key, "expiration", *header)
	}
}

// Expiry is the last x-amz-expiration that came with the answer to a put, if any has. It needs no permission.
func (b *Bucket) Expiry() string {
	b.expiry.mu.Lock()
	defer b.expiry.mu.Unlock()
	return b.expiry.header
}
