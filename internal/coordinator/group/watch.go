package group

import (
	"cmp"
	"slices"
	"time"

	"driftlog/internal/coordinator/deputy"
	"driftlog/internal/format"
	"driftlog/internal/log/chain"
)

// A member's deadlines outlast their owner, or a shard that kept changing hands would wait for a
// dead member for ever. Three rules keep that cheap, and fair to the living. See journal/sessions.md.
//
//  1. A session's deadline is stored only while its member is silent, so a healthy group writes nothing.
//  2. A member may be waiting on a frozen node: the last owner, if this one has never heard it, or a deputy that has fallen
//     silent. Past its deadline it keeps its place until someone else reaches this owner and asks about the group.
//  3. If that is a member which was long out of touch too, the others get a moment to follow it.

const (
	// noteInterval is how often deadlines, and the clock while there are any, are stored.
	noteInterval = time.Second
	// quietTime is a little more than the 3 s between a stock client's heartbeats.
	quietTime = 4 * time.Second
	// maxOverdue is how long rule 2 keeps a member that nobody asks about.
	maxOverdue = 2 * time.Minute
)

// A timer is a deadline on the shard's clock. The zero timer is not running.
type timer struct {
	due time.Duration
	// extended says that it has had its moment under rule 3, which it gets only once.
	extended bool
}

func (t timer) running() bool { return t.due != 0 }

// A joinState is what has become of a classic member's last join. The numbers are stored.
type joinState uint8

const (
	joinAnswered joinState = iota
	joinWaiting            // at this owner or an earlier one, for the generation that is to come
	joinMissed             // that generation has formed, and the member has yet to ask for it
)

// timers are all that a member can run out of.
type timers struct {
	session timer
	// task is for what the group awaits of the member: a join, a sync or a revocation.
	task timer
	// lastJoin is stored with them, since it is how a task to join has ended.
	lastJoin joinState
	// owesClaim says that a member under KIP-848 has been given partitions which it has yet to name.
	owesClaim bool
	// settlesBy is when a member that is [settling] will be waited for no longer. It is stored in place of a task.
	settlesBy time.Duration
}

func (t timers) running() bool { return t.session.running() || t.task.running() || t.settlesBy != 0 }

// A watch keeps the timers of a member, or of an id that was offered.
type watch struct {
	group          *group
	key            string
	sessionTimeout time.Duration
	timers
	stored timers
	settling
	// unheard says that no request of the member's has reached this owner.
	unheard bool
	// deputySilence is that of the node that passed its last request on, if one did.
	deputySilence *deputy.Silence
	// ownCommits is nil unless it has lost partitions before it had settled: see stale_commits.go.
	ownCommits map[format.Partition]int64
}

// watch starts a member's session, and keeps the watch that its id may have already.
func (g *group) watch(member string, sessionTimeout time.Duration) *watch {
	w := g.watches[member]
	if w == nil {
		w = &watch{group: g, key: memberKey(watchRecord, g.name, member)}
		g.watches[member] = w
	}
	w.sessionTimeout, w.settling = sessionTimeout, settling{}
	w.restartSession()
	return w
}

func (g *group) unwatch(member string) {
	if w := g.watches[member]; w != nil {
		g.machine.state.Put(w.key, nil)
		delete(g.watches, member)
	}
}

func (w *watch) restartSession() { w.setSession(timer{due: w.group.after(w.sessionTimeout)}) }

// suspendSession is for a member that awaits an answer, and cannot send heartbeats meanwhile.
func (w *watch) suspendSession() { w.setSession(timer{}) }

// setSession clears a stored silence at once, and so before the member is answered.
func (w *watch) setSession(t timer) {
	if w.session = t; w.stored.session.running() {
		w.save()
	}
}

func (w *watch) silence() time.Duration {
	if !w.session.running() {
		return 0
	}
	return w.sessionTimeout - (w.session.due - w.group.machine.now)
}

func (w *watch) startTask(timeout time.Duration) { w.setTask(timer{due: w.group.after(timeout)}) }
func (w *watch) endTask()                        { w.setTask(timer{}) }

// setTask never leaves one task's deadline in the chain, to be taken for the next one's.
func (w *watch) setTask(t timer) {
	if w.task = t; w.stored.task.running() {
		w.save()
	}
}

// setLastJoin never leaves one rebalance's join in the chain, to be counted in the next.
func (w *watch) setLastJoin(state joinState) {
	if w.lastJoin = state; w.stored.lastJoin != joinAnswered {
		w.save()
	}
}

// setOwesClaim stores that at once, and so before the member is answered.
func (w *watch) setOwesClaim(owes bool) {
	if w.owesClaim != owes {
		w.owesClaim = owes
		w.save()
	}
}

// quiet says that the member has been silent for longer than one that is in touch would be.
func (w *watch) quiet() bool {
	return w.session.running() && w.group.passed(w.session.due-w.sessionTimeout+quietTime)
}

func (w *watch) sessionOver() bool { return w.over(w.session) }
func (w *watch) taskOver() bool    { return w.over(w.task) }

// over is [group.passed], under rule 2.
func (w *watch) over(t timer) bool {
	g := w.group
	if !t.running() || !g.passed(t.due) {
		return false
	}
	if !w.mayBeStranded() || g.asked || g.membership.waiting() {
		return true
	}
	g.overdue = true
	return g.passed(t.due + maxOverdue)
}

func (w *watch) mayBeStranded() bool { return w.unheard || w.deputySilence.Long() }

func (w *watch) extend(t *timer) {
	if soon := w.group.machine.now + quietTime; t.running() && !t.extended && t.due < soon {
		*t = timer{due: w.group.after(quietTime), extended: true}
	}
}

// hear comes before every request whose answer depends on who is in a group. It applies rules 2
// and 3. The member is empty for an outsider.
func (m *machine) hear(name, member string) {
	g := m.groups[name]
	if g == nil {
		return
	}
	if w := g.watches[member]; w != nil {
		if w.mayBeStranded() {
			w.turnUp()
		}
		w.deputySilence = m.deputySilence
	}
	if g.overdue {
		g.overdue, g.asked = false, true
		g.membership.tick()
		g.asked = false
	}
}

func (w *watch) turnUp() {
	g := w.group
	// Only the first of those who come back together need look at the others.
	if w.silence() >= w.sessionTimeout/2 && g.machine.now >= g.nextExtension {
		g.nextExtension, g.machine.noteDue = g.machine.now+noteInterval, true
		for _, other := range g.watches {
			if other.mayBeStranded() {
				other.extend(&other.session)
				other.extend(&other.task)
			}
		}
	}
	w.unheard = false
	w.settleAgain()
	w.extend(&w.task) // it may only now learn of it
	w.restartSession()
}

// toStore is what a successor should know, under rule 1. Whoever this owner has not heard counts as
// silent, or epochs shorter than quietTime would each start its session again.
func (w *watch) toStore() timers {
	t := w.timers
	if !w.unheard && w.silence() < quietTime {
		t.session = timer{}
	}
	if t.lastJoin == joinAnswered && w.leavesAWait() && !w.waitsBesideTask() {
		t.task, t.settlesBy = timer{}, w.giveUpAt
	}
	return t
}

func (w *watch) save() {
	m := w.group.machine
	if w.stored = w.toStore(); w.stored == (timers{}) {
		m.state.Put(w.key, nil)
		return
	}
	m.state.Put(w.key, encodeTimers(w.stored))
	if w.stored.running() {
		m.saveClock()
	}
}

// note stores the timers that have changed, and the clock for as long as anything depends on it.
func (m *machine) note() {
	var changed []*watch
	running := false
	for _, g := range m.groups {
		for _, w := range g.watches {
			t := w.toStore()
			running = running || t.running()
			if t != w.stored {
				changed = append(changed, w)
			}
		}
	}
	slices.SortFunc(changed, func(a, b *watch) int { return cmp.Compare(a.key, b.key) })
	for _, w := range changed {
		w.save()
	}
	if running {
		m.saveClock()
	} else if !m.awaitsExpiry {
		m.state.Put(clockKey, nil)
	}
}

// load replaces the timers that were started afresh with those that were running.
func (w *watch) load(d *format.Decoder, marked bool) {
	w.stored = decodeTimers(d, marked)
	w.timers = timers{session: cmp.Or(w.stored.session, w.session), task: cmp.Or(w.stored.task, w.task), lastJoin: w.stored.lastJoin, owesClaim: w.stored.owesClaim}
	if w.stored.settlesBy != 0 {
		w.outlastsOwner, w.giveUpAt = true, w.stored.settlesBy
		w.settleAgain()
	}
}

// Earlier builds of write version 2 refuse a record with more fields, or of another kind. So a join or a claim that is open
// is told by numbers that they accept: the record begins with markedVersion, and its task's deadline is moved on until its
// milliseconds, modulo joinStates, are lastJoin. If that is joinAnswered, the mark is for a claim.
const (
	markedVersion = 0
	joinStates    = 3 * time.Millisecond
	// noTask is the deadline of a join's record that has none. An earlier build rewrites a record as soon as it ends a task
	// that is stored, so it cannot leave the mark there for a later rebalance. What a deadline has beyond noTask is settlesBy.
	noTask = chain.Never / 4 / joinStates * joinStates
)

func encodeTimers(t timers) []byte {
	e := beginValue()
	if t.settlesBy != 0 {
		t.task.due = noTask + t.settlesBy
	}
	if t.lastJoin != joinAnswered || t.owesClaim {
		e = beginMarkedValue()
		if t.lastJoin != joinAnswered {
			t.task.due = cmp.Or(t.task.due, noTask)
		}
		t.task.due = (t.task.due+joinStates-1)/joinStates*joinStates + time.Duration(t.lastJoin)*time.Millisecond
	}
	for _, t := range []timer{t.session, t.task} {
		encodeInstant(e, t.due)
		e.Bool(t.extended)
	}
	return e.Buf
}

func decodeTimers(d *format.Decoder, marked bool) timers {
	t := timers{session: decodeTimer(d), task: decodeTimer(d)}
	if marked {
		t.lastJoin = joinState(t.task.due % joinStates / time.Millisecond)
		t.owesClaim = t.lastJoin == joinAnswered
		t.task.due = t.task.due.Truncate(joinStates)
	}
	if t.task.due >= noTask { // an earlier build may have copied it without the mark
		t.task, t.settlesBy = timer{}, (t.task.due - noTask).Truncate(joinStates)
	}
	return t
}

func decodeTimer(d *format.Decoder) timer { return timer{due: decodeInstant(d), extended: d.Bool()} }
