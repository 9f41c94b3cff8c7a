package transaction

import (
	"cmp"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/coordinator/shard"
	"driftlog/internal/log/part"
	"driftlog/internal/pause"
	"driftlog/internal/store"
	"driftlog/internal/timing"
)

const (
	// MaxTimeout is Flink's default, where Kafka allows a quarter of it.
	MaxTimeout = time.Hour
	// Retention is how long an idle id is kept, as in Kafka. A shard that is short of room keeps it for MaxTimeout.
	Retention      = 7 * 24 * time.Hour
	expiryInterval = 30 * time.Second

	// maxWaiters bounds the requests that wait on one id, and maxWait ends each just before its caller would give up.
	maxWaiters = 16
	maxWait    = timing.Request - part.Retry

	// An owner that lacks the store's time records how long parts have run after firstCount, and then
	// whenever its own time has doubled, up to maxCountInterval.
	firstCount, maxCountInterval = 500 * time.Millisecond, time.Minute

	// spentEpoch is never given to a producer, so that a timeout can always raise the epoch.
	spentEpoch = math.MaxInt16
)

// A machine is the transactional ids of one open shard.
type machine struct {
	state  *shard.State
	config *Config
	random *rand.ChaCha8
	ids    map[string]*id
	// busy are those that have parts or waiters.
	busy map[string]*id
	// idBytes is what the ids' own records are charged.
	idBytes int
	// caller is the maker of any id that the request at hand begins.
	caller string

	// now is this owner's ticks, without its pauses. The next owner carries a deadline over by the store's clock.
	now time.Duration
	// storeTime is zero if it is unknown or has a skew that is not steady. Ids are stamped with latest and expire by earliest, which are zero only if it is unknown.
	storeTime, earliest, latest time.Time
	skew                        store.Skew
	// dated is the store's time as it was known at datedAt, by [Config.Now].
	dated, datedAt time.Time
	// undated says that some part may be.
	undated bool
	// countedAt is when it last recorded how long parts have run.
	countedAt time.Duration
	// expiredAt is what earliest was at the last expiry pass.
	expiredAt  time.Time
	nextExpiry time.Duration
}

// An Epoch is one epoch of one producer id.
type Epoch struct {
	ProducerID int64
	Number     int16
}

// NoEpoch is what a producer has before its first InitRequest.
var NoEpoch = Epoch{-1, -1}

// An outcome's number is stored.
type outcome uint8

const (
	undecided outcome = iota
	committed
	aborted
	// fenced is an abort that the producer did not ask for.
	fenced
)

// An id is one transactional id.
type id struct {
	machine *machine
	name    string
	maker   string // the user who first used it, if that is known

	current Epoch
	// previous is the epoch before, if the same producer may go on from it. Otherwise it is NoEpoch.
	previous Epoch
	// last is the outcome of the last transaction, and lastEpoch the epoch that it had.
	last      outcome
	lastEpoch Epoch
	// serial numbers the transaction that is open, or comes next. A part with a lower one is committed, unless its record says otherwise.
	serial  int64
	timeout time.Duration
	// usedAt is the store's time of its last use, in Unix minutes. It is zero if that time was not known.
	usedAt int64
	// tainted says that a write of an earlier transaction of this epoch may be on its way, so only the places in swept may be added.
	tainted bool
	// addsUnknown says that an earlier build may have answered AddRequests of this transaction, and those record nothing.
	addsUnknown bool
	// doomed says that the transaction has lost a batch, and cannot commit.
	doomed bool
	// movedOn says that an AddRequest has come since the last outcome, even if it added nothing.
	movedOn bool

	parts map[part.Name]*enlistment
	// added has the transaction's places. One that a waiter waits for becomes true once its record is committed.
	added map[part.Place]bool
	swept map[part.Place]bool

	// The rest is this owner's. gate is for EndRequests, and initGate for InitRequests that name no epoch.
	gate, initGate part.Gate
	// inherited says that an earlier owner chose the producer id. If the bucket is a copy, its original may have given out any later epoch of that.
	inherited bool
	// stored is the last epoch that is known to be committed.
	stored Epoch
	// nonce is in the sweeps that count.
	nonce     uint64
	challenge challenge
	waiters   []*waiter
	wake      time.Duration // nothing is due before this
}

// A waiter is a request that waits for other nodes.
type waiter struct {
	ticket shard.Ticket
	answer any
	// ready may rest only on what is committed.
	ready func() bool
	// places are those that it waits to have swept, and sweepAt is when they are asked again.
	places         []part.Place
	sweepAt, until time.Duration
}

func newMachine(state *shard.State, now shard.Time, config *Config) (*machine, error) {
	m := &machine{
		state: state, config: config, random: rand.NewChaCha8(config.Seed()),
		ids: map[string]*id{}, busy: map[string]*id{},
	}
	m.noteDate(now)
	return m, m.load()
}

// Tick lets time pass.
func (m *machine) Tick(now shard.Time) {
	m.now += min(now.Elapsed, pause.Long)
	m.noteDate(now)
	m.dateParts()
	m.countParts()
	for _, t := range sorted(m.busy, func(t *id) bool { return t.wake <= m.now }) {
		t.tick()
	}
	if m.now >= m.nextExpiry {
		m.nextExpiry = m.now + expiryInterval
		m.expireIdle()
	}
}

// date is the store's time, carried on since its last answer, which may be from before a pause. A part that was dated
// by that answer would be timed out early by the next owner. It runs a little slow, so that newer answers always catch it up.
func (m *machine) date() time.Time {
	if m.dated.IsZero() {
		return m.dated
	}
	passed := m.config.Now().Sub(m.datedAt)
	return m.dated.Add(passed - passed/100)
}

// noteDate also gives up a date that must have been wrong.
func (m *machine) noteDate(now shard.Time) {
	m.storeTime, m.earliest, m.latest = now.Store, now.Skew.Earliest(now.Store), now.Skew.Latest(now.Store)
	if now.Steady {
		m.storeTime = m.latest
	} else if now.Skew != 0 {
		m.storeTime = time.Time{}
	}
	if ahead := m.date().Sub(m.storeTime); ahead <= 0 || ahead > MaxTimeout || now.Skew != m.skew {
		m.dated, m.datedAt, m.skew = m.storeTime, m.config.Now(), now.Skew
	}
}

// dateParts ties deadlines to the store's clock once that is known. Otherwise each takeover would start their time again.
func (m *machine) dateParts() {
	if !m.undated || m.storeTime.IsZero() {
		return
	}
	m.undated = false
	for _, t := range sorted(m.busy, (*id).open) {
		for _, e := range t.sortedParts() {
			switch {
			case !e.undated || e.outcome != undecided:
			case e.since == 0:
				e.since = max(m.date().Add(e.due-m.now-t.timeout).UnixMilli(), 0)
				t.savePart(e)
			default:
				e.due = min(e.due, m.now+t.timeLeft(e))
				t.wakeAt(e.due)
			}
			e.undated = false
		}
	}
}

// countParts stands in for the store's clock, so that the next owner need not start the parts' time again.
func (m *machine) countParts() {
	if !m.storeTime.IsZero() || m.now-m.countedAt < min(max(m.countedAt, firstCount), maxCountInterval) {
		return
	}
	m.countedAt = m.now
	for _, t := range sorted(m.busy, (*id).open) {
		for _, e := range t.sortedParts() {
			if ran := t.timeRun(e); ran-e.ran >= firstCount {
				e.ran = ran
				t.savePart(e)
			}
		}
	}
}

// timeRun goes by the owners' count, which ends with the part's outcome or its timeout.
func (t *id) timeRun(e *enlistment) time.Duration {
	switch {
	case e.outcome != undecided:
		return e.ran
	case e.checked:
		return t.timeout
	}
	return t.timeout - max(e.due-t.machine.now, 0)
}

// timeLeft goes by the store's clock, whose dates are rounded down.
func (t *id) timeLeft(e *enlistment) time.Duration {
	age := t.machine.earliest.Sub(time.UnixMilli(e.since).Add(store.DateGrain))
	return t.timeout - min(max(age, 0), t.timeout)
}

func sorted(ids map[string]*id, wanted func(*id) bool) (some []*id) {
	for _, t := range ids {
		if wanted(t) {
			some = append(some, t)
		}
	}
	slices.SortFunc(some, func(a, b *id) int { return cmp.Compare(a.name, b.name) })
	return some
}

func (t *id) tick() {
	m := t.machine
	t.wake = never
	for _, e := range t.sortedParts() {
		switch {
		case e.due > m.now:
			t.wakeAt(e.due)
		case m.gone(e.name.Place):
			t.forget(e)
		default:
			t.pursue(e)
		}
	}
	t.dismiss(func(w *waiter) bool { return w.until <= m.now })
	for _, w := range t.waiters {
		if w.sweepAt <= m.now {
			t.sweep(w)
		}
		t.wakeAt(min(w.sweepAt, w.until))
	}
	t.settle()
}

func (t *id) wakeAt(at time.Duration) {
	t.wake, t.machine.busy[t.name] = min(t.wake, at), t
}

func (t *id) sortedParts() []*enlistment {
	return slices.SortedFunc(maps.Values(t.parts), func(a, b *enlistment) int { return a.name.Compare(b.name) })
}

func (t *id) allParts(are func(*enlistment) bool) bool {
	for _, e := range t.parts {
		if !are(e) {
			return false
		}
	}
	return true
}

// waitOnceStored answers when all that has been recorded so far is committed, and a condition holds.
func (t *id) waitOnceStored(w *waiter, holds func() bool) {
	var stored bool
	w.until, w.ready = t.machine.now+maxWait, func() bool { return stored && holds() }
	t.waiters = append(t.waiters, w)
	t.sweep(w)
	t.wakeAt(w.sweepAt)
	epoch := t.current
	t.machine.state.Afterwards(func() {
		stored, t.stored = true, epoch
		t.settle()
	})
}

// answerOnceMarked gives a producer the current epoch, and with it leave to begin a transaction. That waits until
// every marker is committed. A takeover can forget a marker until then, and readers would miss its transaction.
func (t *id) answerOnceMarked(ticket shard.Ticket) {
	t.waitOnceStored(&waiter{ticket: ticket, answer: t.current}, t.marked)
}

// settle answers the waiters that are ready.
func (t *id) settle() {
	t.waiters = slices.DeleteFunc(t.waiters, func(w *waiter) bool {
		ready := w.ready()
		if ready {
			t.machine.state.ReplyNow(shard.Reply{Ticket: w.ticket, Answer: w.answer})
		}
		return ready
	})
	if len(t.parts)+len(t.waiters) == 0 && t.machine.busy[t.name] == t {
		delete(t.machine.busy, t.name)
	}
}

// dismiss has some waiters' clients ask again.
func (t *id) dismiss(which func(*waiter) bool) {
	t.waiters = slices.DeleteFunc(t.waiters, func(w *waiter) bool {
		if which(w) {
			t.machine.state.ReplyNow(shard.Reply{Ticket: w.ticket, Err: kerr.ConcurrentTransactions})
		}
		return which(w)
	})
}

// hasRoom also sees that the operator is told if there is none.
func (m *machine) hasRoom(t *id, growth int) bool {
	room := m.state.HasRoom(growth) || m.state.HasRoomBesideLargest(t.maker, shard.Resume, growth)
	if !room {
		m.state.NoteNoRoom(slog.String("transactional_id", t.name))
	}
	return room
}

// Holdings makes the machine a [shard.Holder].
func (m *machine) Holdings(add func(maker string, bytes int)) {
	for key, bytes := range m.state.Charges {
		if t := m.ids[shard.NameIn(key)]; t != nil {
			add(t.maker, bytes)
		}
	}
}

func minutes(t time.Time) int64 { return max(t.Unix()/60, 0) }

// expireIdle takes the word of two passes, so that one answer with a wrong date drops nothing. Flink makes an id for each
// checkpoint. So that those never crowd out the groups, the oldest go early while ids take over a third of the room that is left to them.
func (m *machine) expireIdle() {
	by := min(minutes(m.earliest), minutes(m.expiredAt))
	m.expiredAt = m.earliest
	idleFor := func(t *id) time.Duration {
		return time.Duration(min(max(by-t.usedAt-1, 0), math.MaxInt32/16)) * time.Minute
	}
	crowded := func() bool { return !m.state.HasShare(2 * m.idBytes) }
	due := func(t *id) bool { return idleFor(t) > Retention || idleFor(t) > MaxTimeout && crowded() }

	idle := sorted(m.ids, func(t *id) bool { return m.busy[t.name] == nil && (t.usedAt == 0 || due(t)) })
	slices.SortStableFunc(idle, func(a, b *id) int { return cmp.Compare(a.usedAt, b.usedAt) })
	for _, t := range idle {
		if t.usedAt == 0 {
			t.save()
		} else if due(t) {
			t.forgetPlaces()
			t.forgetSweeps()
			t.put(nil)
			delete(m.ids, t.name)
		}
	}
}
