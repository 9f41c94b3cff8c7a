package quota

import (
	"maps"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"driftlog/internal/format"
)

const (
	// savings is how much of its rate an account that was idle may use at once.
	savings = time.Second
	// maxWait is the longest that Kafka's protocol can ask for, roughly.
	maxWait = 24 * 24 * time.Hour
	// maxAccounts bounds those for client ids, which clients can make up. Beyond it, a user's new ids share one.
	maxAccounts = 1 << 15
)

// Accounts are one node's. Times are from any fixed moment. The zero value is ready for use.
type Accounts struct {
	mu      sync.Mutex
	open    map[holder]*account
	sweptAt time.Duration
}

// A holder is the clients that share an account: as in Kafka, those that are alike in what their quota's entity does not leave out.
type holder struct {
	key      Key
	user     string
	clientID uint64
}

// An account is a token bucket that may be overdrawn. It counts all that has been used, and all that time has paid for.
// So a connection's wait is until paid reaches a mark, and follows any change of the rate.
type account struct {
	mu         sync.Mutex
	rate       float64
	used, paid float64
	paidAt     time.Duration
	// queued is what has been given a turn by [Meter.Turn]. It drains at the peak rate.
	queued float64
	// closed says that it had all its savings, and was forgotten.
	closed bool
}

// of returns nil if no quota applies.
func (all *Accounts) of(t *Table, key Key, user, clientID string, now time.Duration) (*account, float64) {
	rate, entity := t.Find(key, user, clientID)
	if rate == 0 {
		return nil, 0
	}
	h := holder{key: key}
	if entity.User.Kind != format.NameLeftOut {
		h.user = user
	}
	if entity.ClientID.Kind != format.NameLeftOut {
		h.clientID = xxhash.Sum64String(clientID)
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.open[h] == nil {
		if all.sweep(now); len(all.open) >= maxAccounts && entity.ClientID.Kind == format.NameDefault {
			h.clientID = 0
		}
	}
	if all.open[h] == nil {
		all.open[h] = &account{rate: rate, paid: rate * savings.Seconds(), paidAt: now}
	}
	return all.open[h], rate
}

// sweep forgets the accounts that a new one would be just like.
func (all *Accounts) sweep(now time.Duration) {
	if all.open == nil {
		all.open = map[holder]*account{}
	}
	if len(all.open) < maxAccounts/2 || now-all.sweptAt < savings {
		return
	}
	all.sweptAt = now
	maps.DeleteFunc(all.open, func(_ holder, a *account) bool {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.pay(now)
		a.closed = a.paid == a.mostPaid()
		return a.closed
	})
}

func (a *account) mostPaid() float64 { return a.used + a.rate*savings.Seconds() }

func (a *account) pay(now time.Duration) {
	earned := a.rate * max(now-a.paidAt, 0).Seconds()
	a.paid, a.queued = min(a.paid+earned, a.mostPaid()), max(a.queued-peakFactor*earned, 0)
	a.paidAt = max(a.paidAt, now)
}

// until is how long it takes to pay up to a mark.
func (a *account) until(mark float64) time.Duration {
	return time.Duration(min(max(min(mark, a.used)-a.paid, 0)/a.rate, maxWait.Seconds()) * float64(time.Second))
}

// within is the mark that will have been paid after some time, or all that is used if that is less.
func (a *account) within(wait time.Duration) float64 {
	return min(a.used, a.paid+a.rate*wait.Seconds())
}
