package quota

import (
	"math"
	"strings"
	"sync"
	"time"

	"driftlog/internal/timing"
)

const (
	// A new connection first waits for what its account owes, so that connecting again gains little. That is for no longer than
	// any client waits for an answer, or a newcomer would never get its turn among clients that owe much.
	// But it always waits until the debt is down to maxNewcomersDebt, so the rate holds however many come.
	newcomersWait, maxNewcomersDebt = timing.Request, 10 * timing.Request
	// Requests that come together, each from a connection that owes nothing, enter at peakFactor times the rate, and within newcomersWait.
	peakFactor = 4
	// maxRequestWait is Kafka's. It keeps a member in its group, however much its user's other clients ask for.
	maxRequestWait = time.Second
)

// A request's time is reckoned, since Go does not say how much processor a goroutine has had. See journal/quotas.md.
const requestTime, requestByteTime, replyByteTime = 50 * time.Microsecond, 8 * time.Nanosecond, time.Nanosecond

// RequestWork and ReplyWork are what one of some size uses of [RequestPercentage].
func RequestWork(bytes int) float64 {
	return 100 * (requestTime + time.Duration(bytes)*requestByteTime).Seconds()
}

func ReplyWork(bytes int) float64 { return 100 * (time.Duration(bytes) * replyByteTime).Seconds() }

// A Meter is one connection's way to its accounts. A nil one has no quotas.
//
// What a connection uses is let through, and it then waits until its account has paid for that and all before it.
// So those that share an account take turns, and one that has used nothing does not wait.
type Meter struct {
	accounts *Accounts

	mu             sync.Mutex
	table          *Table
	user, clientID string
	tabs           [rates]tab
}

type tab struct {
	// current says that account and rate are those of the meter's table and client. account is nil if no quota applies.
	current bool
	account *account
	rate    float64
	// mark is what the account must have paid before the connection goes on.
	mark float64
	// turn is when its next request may enter, if hasTurn.
	turn    time.Duration
	hasTurn bool
}

func (all *Accounts) NewMeter() *Meter { return &Meter{accounts: all} }

// Follow takes the newest table, and the connection's user.
func (m *Meter) Follow(t *Table, user string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if t != m.table || user != m.user {
		m.table, m.user = t, user
		m.outdate()
	}
}

// Name takes the client id of the connection's latest request.
func (m *Meter) Name(clientID string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if clientID = clientID[:min(len(clientID), MaxNameBytes+1)]; clientID != m.clientID {
		m.clientID = strings.Clone(clientID)
		m.outdate()
	}
}

func (m *Meter) outdate() {
	for key := range m.tabs {
		m.tabs[key].current = false
	}
}

// with calls do with the account paid up and locked, unless no quota applies.
func (m *Meter) with(key Key, now time.Duration, do func(*tab, *account)) {
	if m == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	t := &m.tabs[key]
	for before := t.account; ; t.current = false {
		if !t.current {
			t.account, t.rate = m.accounts.of(m.table, key, m.user, m.clientID, now)
			t.current = true
		}
		if t.account == nil || t.use(t.account != before, now, do) {
			return
		}
	}
}

// use reports false if the account has been closed.
func (t *tab) use(first bool, now time.Duration, do func(*tab, *account)) bool {
	a := t.account
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.closed {
		return false
	}
	a.rate = t.rate
	if a.pay(now); first {
		t.mark = max(a.within(newcomersWait), a.used-a.rate*maxNewcomersDebt.Seconds())
	}
	do(t, a)
	return true
}

// Wait is how long the connection must go without using more.
func (m *Meter) Wait(key Key, now time.Duration) (wait time.Duration) {
	m.with(key, now, func(t *tab, a *account) { wait = a.until(t.mark) })
	return wait
}

// Turn is Wait for a request whose amount is known beforehand. It may be asked again and again, until Use.
func (m *Meter) Turn(key Key, amount float64, now time.Duration) (wait time.Duration) {
	m.with(key, now, func(t *tab, a *account) {
		if wait = a.until(t.mark); wait > 0 {
			return
		}
		if !t.hasTurn {
			ahead := max(a.queued/a.rate-savings.Seconds(), 0) / peakFactor
			t.turn, t.hasTurn = now+time.Duration(math.Mod(ahead, newcomersWait.Seconds())*float64(time.Second)), true
			a.queued += amount
		}
		wait = max(t.turn-now, 0)
	})
	return wait
}

// Use charges for what has been let through, and returns how much that adds to the connection's wait.
func (m *Meter) Use(key Key, amount float64, now time.Duration) (added time.Duration) {
	m.with(key, now, func(t *tab, a *account) {
		before := a.until(t.mark)
		if a.used += amount; key == RequestPercentage {
			a.used = a.within(maxRequestWait)
		}
		t.mark, t.hasTurn = a.used, false
		added = max(a.until(t.mark)-before, 0)
	})
	return added
}

// Reserve takes one of something that is given only after a wait. It takes nothing if that would be longer than the patience.
func (m *Meter) Reserve(key Key, patience, now time.Duration) (wait time.Duration, taken bool) {
	m.with(key, now, func(_ *tab, a *account) {
		if wait = a.until(a.used); wait <= patience {
			a.used++
		}
	})
	return wait, wait <= patience
}

// Portion is the most that the connection should use at once. It shrinks as the account owes more,
// so that a turn among a thousand connections takes ten seconds and not a thousand.
func (m *Meter) Portion(key Key, now time.Duration) int {
	portion := float64(math.MaxInt32)
	m.with(key, now, func(_ *tab, a *account) {
		owed := float64(a.until(a.used)) / float64(savings)
		portion = min(portion, a.rate*savings.Seconds()/(1+owed*owed))
	})
	return max(int(portion), 1)
}
