package chaos

import (
	"context"
	"errors"
	"fmt"
	"time"

	"driftlog/test/chaos/history"
)

const (
	// ampleTimeout outlasts the faults.
	ampleTimeout = time.Minute
	// mostInALife is how many transactions a client has before its last.
	mostInALife = 24
	// longestRest is between one transaction and the next. Half of them follow at once.
	longestRest = 600 * time.Millisecond
	// commitLength is about how long a commit takes, so that a crash or a rival meets it at any step.
	commitLength = 300 * time.Millisecond
)

// A fate is how a transaction is meant to end. All but the first three also end its client's life.
type fate int

const (
	commits         fate = iota
	aborts               // once its events are acknowledged
	abortsEarly          // with appends in flight
	crashes              // with appends in flight, and its successor aborts it
	crashesInCommit      // and its successor learns nothing of it
	isFenced             // by its successor, and then goes on as a zombie
	races                // its commit against its successor's start
	isAbandoned          // and left to expire
	overstays            // its timeout, and then commits
)

// A job is what a series of transactions does.
type job interface {
	// resume finds out where things stand, for a client that has fenced all before it.
	resume(*tenure) bool
	// prepare does what comes before a transaction, and says whether there is anything to write.
	prepare(*tenure) bool
	// fill sends a transaction's events, and returns the last steps before its commit.
	fill(*transaction) (finish func() error)
	// committed follows a transaction that was.
	committed()
	// abandoned follows one that was, and says whether the next client has the same transactional id.
	abandoned(*phases) (sameID bool)
}

// A transactor is an application that does a job, with one client after another.
type transactor struct {
	*author
	phases *phases
	job    job
	// lastRead gives events that the application has read.
	lastRead func() []history.EventID
	// retired counts the transactional ids that it has left behind.
	retired int
}

// A tenure is the life of one client.
type tenure struct {
	featureClient
	number int64
	role   role
	life   context.Context
	crash  context.CancelFunc
	last   fate
	// before is how many transactions come before the last.
	before int
}

type transaction struct {
	*author
	*tenure
	id int64
	// recovers says that its application is to abort it after a refusal, and go on with the same client.
	recovers bool
}

func (t *transaction) write(e history.Entry) {
	e.ID = t.id
	t.send(t.author.write(e))
}

func (t *transactor) run() {
	current := t.start(t.plan())
	for t.phases.writing.Err() == nil {
		current = t.live(current)
	}
	current.crash()
}

func (t *transactor) plan() *tenure {
	next := &tenure{role: t.role(), before: t.random.IntN(mostInALife)}
	next.role.transactionalID, next.role.timeout = t.nameOf(fmt.Sprintf("%s-%d", t.name, t.retired)), ampleTimeout
	next.last = oneOf(t.random, crashes, crashes, crashesInCommit, crashesInCommit, isFenced, isFenced, isFenced, races, races, isAbandoned, overstays)
	if next.last == isAbandoned || next.last == overstays {
		next.role.timeout, next.before = history.HastyTimeout, next.before%2
	}
	return next
}

// start returns once the client has fenced all before it, or the run is over.
func (t *transactor) start(next *tenure) *tenure {
	for {
		next.number = t.ids.Add(1)
		next.life, next.crash = context.WithCancel(t.phases.life)
		next.featureClient = t.library.open(next.life, next.role)
		if t.retry(next.life, "setting up transactions", next.init) || next.life.Err() != nil {
			return next
		}
		next.crash()
	}
}

// live returns the client's successor, unless the writing is over. An error from which it does not recover ends its life.
func (t *transactor) live(current *tenure) (successor *tenure) {
	for well := t.job.resume(current); well; current.before-- {
		if !t.awaitWork(current) {
			return current
		}
		if current.before == 0 {
			successor = t.end(current)
			break
		}
		well = t.transact(current, oneOf(t.random, commits, commits, commits, commits, commits, aborts, abortsEarly))
	}
	if current.crash(); successor == nil {
		return t.start(t.plan())
	}
	return successor
}

func (t *transactor) awaitWork(current *tenure) bool {
	for rest := oneOf(t.random, 0, between(t.random, 0, longestRest)); sleep(t.phases.writing, rest) && t.phases.writing.Err() == nil; rest = retryPause {
		if !t.idle.Load() && t.job.prepare(current) {
			return true
		}
	}
	return false
}

// begin sends a transaction's events. Its finish has them acknowledged, and sends any offsets.
func (t *transactor) begin(current *tenure, contested bool) (_ *transaction, finish func() error) {
	contested = contested || t.library.lateRequests
	open := &transaction{t.author, current, t.ids.Add(1), !contested && current.role.timeout == ampleTimeout}
	t.Record(history.Entry{
		Kind: history.Begun, ID: open.id, Conn: current.number, Client: t.name, Text: current.role.transactionalID,
		Value: int64(current.role.timeout), Contested: contested,
	})
	if err := current.begin(); err != nil {
		return open, func() error { return err }
	}
	return open, t.job.fill(open)
}

func (t *transactor) transact(current *tenure, fate fate) (well bool) {
	open, finish := t.begin(current, false)
	if fate == abortsEarly {
		sleep(current.life, between(t.random, 0, commitLength/3))
	} else if err := finish(); err != nil {
		return open.ended(history.WasRefused, err)
	}
	if fate != commits {
		return open.ended(history.WasAborted, current.abort())
	}
	return t.commit(open)
}

func (t *transactor) commit(open *transaction) (well bool) {
	t.Record(history.Entry{Kind: history.Committing, ID: open.id, Events: t.lastRead()})
	err := open.commit()
	if err == nil {
		t.job.committed()
	}
	return open.ended(history.WasCommitted, err)
}

// ended records an outcome, unless there is an error to say otherwise. A crash is none.
func (t *transaction) ended(outcome history.Outcome, err error) (well bool) {
	e := history.Entry{Kind: history.Ended, ID: t.id, Outcome: outcome}
	switch {
	case err != nil && t.life.Err() != nil:
		e.Outcome = history.InDoubt
	case errors.Is(err, errNoAnswer):
		e.Outcome, e.Text = history.InDoubt, err.Error()
	case err != nil:
		e.Outcome, e.Text = history.WasRefused, err.Error()
		e.Recovered = t.recovers && t.abort() == nil
	}
	t.Record(e)
	return err == nil || e.Recovered
}

// end is a client's last transaction. It returns the successor, if that has started.
func (t *transactor) end(current *tenure) (successor *tenure) {
	open, finish := t.begin(current, current.last == races)
	moment := between(t.random, 0, commitLength)
	if current.last == crashes {
		sleep(current.life, moment/3)
		open.ended(history.InDoubt, nil)
		return nil
	} else if err := finish(); err != nil {
		open.ended(history.WasRefused, err)
		return nil
	}
	switch current.last {
	case crashesInCommit:
		time.AfterFunc(moment, current.crash)
		t.commit(open)
	case isFenced:
		successor = t.start(t.plan())
		t.Record(history.Entry{Kind: history.Fenced, ID: open.id})
		open.recovers = false
		t.haunt(open)
	case races:
		next, started := t.plan(), make(chan *tenure)
		go func() { started <- t.start(next) }()
		sleep(current.life, moment)
		t.commit(open)
		successor = <-started
	case isAbandoned:
		current.crash()
		if open.ended(history.InDoubt, nil); !t.job.abandoned(t.phases) {
			t.retired++
		}
	case overstays:
		sleep(current.life, history.HastyTimeout+10*moment)
		t.commit(open)
	}
	return successor
}

// haunt commits a fenced transaction, half of the time after it has written more.
func (t *transactor) haunt(open *transaction) {
	defer time.AfterFunc(ampleTimeout, open.crash).Stop() // a client may retry a zombie's appends for ever
	if t.random.IntN(2) == 0 {
		if err := t.job.fill(open)(); err != nil {
			open.ended(history.WasRefused, err)
			return
		}
	}
	t.commit(open)
}
