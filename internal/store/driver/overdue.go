package driver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"driftlog/internal/store"
)

const (
	// A request is overdue once it has been undecided for this long, and again after each such time.
	overdueAfter = 10 * time.Second
	// So is one that has failed this often when its caller's deadline comes, however short that is.
	overdueFailures = 3
)

var errNoTurn = errors.New("it waits for its turn, behind more urgent requests")

// A Wait is a request that has not been decided.
type Wait struct {
	Op  store.Op
	Key string
	// Age does not count time for which this process was paused.
	Age time.Duration
	// Err is the last from the store, or else says that there has been no answer.
	Err error
}

func (w Wait) String() string {
	return fmt.Sprintf("%v %s has been undecided for %v", w.Op, w.Key, w.Age.Round(time.Second))
}

// Oldest returns the request of a class that has waited the longest, if any waits.
func (d *Driver) Oldest(c store.Class) (oldest Wait, waiting bool) {
	d.locked(func(now instant) {
		for f := range d.undecided[c] {
			if w := f.wait(now); !waiting || w.Age > oldest.Age {
				oldest, waiting = w, true
			}
		}
	})
	return oldest, waiting
}

// wait is called with the Driver's lock held.
func (f *job) wait(now instant) Wait {
	key := f.key
	if keys := f.keys; len(keys) > 0 {
		key = fmt.Sprintf("%s (the first of %d)", keys[0], len(keys))
	}
	return Wait{Op: f.call.Op, Key: key, Age: now - f.began, Err: f.lastErr}
}

func (f *job) complainIfOverdue(now instant) {
	if now >= f.overdueAt {
		f.overdueAt = now + overdueAfter
		f.complain()
	}
}

// complainIfHopeless is for a caller that asks again and again, and never waits long.
func (f *job) complainIfHopeless(givenUp error) {
	if errors.Is(givenUp, store.ErrGivenUp) || errors.Is(givenUp, context.DeadlineExceeded) && f.failures >= overdueFailures {
		f.complain()
	}
}

func (f *job) complain() {
	d, op, class := f.driver, f.call.Op, f.call.Class
	d.metrics.overdue.WithLabelValues(class.String()).Inc()
	var w Wait
	var due bool
	var undecided int
	d.locked(func(now instant) {
		if due = now >= d.nextComplaint[class][op]; due {
			d.nextComplaint[class][op] = now + store.ComplaintInterval
			w, undecided = f.wait(now), len(d.undecided[class])
		}
	})
	if !due {
		return
	}
	if f.queued && w.Err == errNoAnswer {
		w.Err = errNoTurn
	}
	d.logger.Warn("a request to the store is overdue", "op", op.String(), "class", class.String(), "key", w.Key,
		"age", w.Age.Round(time.Millisecond), "failures", f.failures, "undecided_in_class", undecided, "err", w.Err)
}

func orDiscard(logger *slog.Logger) *slog.Logger {
	if logger == nil {
		return slog.New(slog.DiscardHandler)
	}
	return logger
}
