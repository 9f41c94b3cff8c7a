package group

import "time"

// settlingTime is several times what finding a partition's first offset takes, and no more than one of Kafka's heartbeats.
const settlingTime = 3 * time.Second

// A slow store makes it longer. A member asks for its commits, and then about each partition. A node takes so many of
// those questions at once, and each lot waits for up to two trips to the store.
const (
	maxSettlingTime   = 30 * time.Second
	tripsBeforeAsking = 4
	questionsAtOnce   = 64
)

// A member is settling while it may be asking where its new partitions start. Some clients go on fetching a partition that
// is revoked before they have the answer. So under either protocol, such a member's heartbeats bring it no news that would
// make it give one up, until it has settled. See journal/librdkafka-deadlock.md.
//
// Under KIP-848 it gains none meanwhile either. If its assignment changes in any way while it is asking for its commits, and the
// connection then breaks, it never asks again. See journal/bugs/h3-librdkafka-offset-fetch.md.
//
// A new owner begins the wait again, since the member may have been waiting for its commits meanwhile. But giveUpAt is stored, so takeovers
// cannot put a rebalance off for good.
type settling struct {
	slow bool // its client is one of those
	// outlastsOwner says that the wait is stored. It takes the place of the member's task, unless that was running when it gained: then
	// keepsTask is set, since takeovers must not renew the task, and the wait is in the member's own record. That happens only under KIP-848.
	outlastsOwner, keepsTask bool
	// cutShort says that another member has been expelled since it gained.
	cutShort bool
	// trips is how many times it may wait for the store.
	trips                         int
	gainedAt, settledAt, giveUpAt time.Duration
	// askedAt is the last of an unbroken run of signs, since it gained, that it is asking for its commits.
	askedAt time.Duration
	// wantedUntil is what settledAt would be if the wait had no end.
	wantedUntil time.Duration
}

// gain leaves a member at least half of its rebalance timeout, however slow the store becomes. It comes before the member is answered.
func (w *watch) gain(partitions int, rebalanceTimeout time.Duration) {
	if now := w.group.machine.now; w.slow {
		w.expectQuestions(partitions)
		w.gainedAt, w.settledAt, w.giveUpAt = now, now+settlingTime, now+min(maxSettlingTime, rebalanceTimeout/2)
		w.askedAt, w.outlastsOwner, w.keepsTask, w.cutShort = now, true, w.task.running(), false
		w.save()
	}
}

func (s *settling) expectQuestions(partitions int) {
	s.trips = tripsBeforeAsking + 2*((partitions+questionsAtOnce-1)/questionsAtOnce)
}

// settleAgain is for when a new owner loads the member, and for when it first hears it.
func (w *watch) settleAgain() {
	now := w.group.machine.now
	w.gainedAt, w.askedAt, w.settledAt = now, now, min(now+settlingTime, w.giveUpAt)
}

// settleFor is for a sign that the member is still asking. It has no effect on one that is not slow, or whose longest wait is over.
func (w *watch) settleFor(d time.Duration) {
	if now := w.group.machine.now; now < w.giveUpAt && now <= w.settledAt {
		w.wantedUntil = max(w.wantedUntil, now+d)
	}
	w.settledAt = max(w.settledAt, min(w.group.machine.now+d, w.giveUpAt))
}

func (w *watch) awaitCommits() {
	if now := w.group.machine.now; now-w.askedAt < 2*quietTime {
		w.askedAt = now
	}
	w.settleFor(settlingTime)
}

// outaskedItsWait is true of a member that has been asking for its commits all through its longest wait, and still is. The one change
// that is safe then is to take all its partitions, since it drops its questions with them. It gets its share back once it has let go.
func (w *watch) outaskedItsWait() bool {
	now := w.group.machine.now
	return w.giveUpAt != 0 && !w.cutShort && now >= w.giveUpAt && now-w.askedAt < settlingTime
}

// cutWaitShort is for the survivors of an expulsion. A dead member's partitions are to be read again in time, so a survivor
// keeps only the wait that the store calls for: no sign lengthens it, no takeover, and no round in which it gives up everything.
func (w *watch) cutWaitShort() {
	if w.giveUpAt == 0 {
		return
	}
	if w.wantedUntil <= min(w.giveUpAt, w.group.machine.now) {
		w.wantedUntil = 0 // it has had all the time that it asked for
	}
	end := w.gainedAt + max(settlingTime, time.Duration(w.trips)*w.group.machine.storeLatency())
	w.settledAt, w.giveUpAt, w.cutShort = min(w.settledAt, end), min(w.giveUpAt, end), true
	if w.stored.settlesBy != 0 {
		w.save()
	}
}

// endWait is for a revocation that has begun. An earlier build takes a stored wait for a task that never runs out, so it must not stand in for this one.
func (w *watch) endWait() {
	if w.outlastsOwner = false; w.stored.settlesBy != 0 {
		w.save()
	}
}

// leavesAWait reports whether the next owner would have to begin the wait again.
func (w *watch) leavesAWait() bool {
	m := w.group.machine
	return w.outlastsOwner && m.now < w.giveUpAt && (w.unheard || m.now < w.settledBy(m))
}

func (w *watch) waitsBesideTask() bool { return w.keepsTask && w.task.running() && w.leavesAWait() }

func (s *settling) settledBy(m *machine) time.Duration {
	if m.now < s.giveUpAt {
		return max(s.settledAt, min(s.gainedAt+time.Duration(s.trips)*m.storeLatency(), s.giveUpAt))
	}
	return s.settledAt
}

// settlesIn goes by the slowest that it has seen the store since the gain.
func (s *settling) settlesIn(m *machine) time.Duration {
	if m.now < s.giveUpAt && m.now <= s.settledAt {
		s.wantedUntil = max(s.wantedUntil, s.gainedAt+time.Duration(s.trips)*m.storeLatency())
	}
	s.settledAt = s.settledBy(m)
	return max(s.settledAt-m.now, 0)
}
