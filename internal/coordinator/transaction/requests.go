package transaction

import (
	"log/slog"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/coordinator/deputy"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/log/part"
)

// A Request is one of this package's request types.
type Request interface {
	// apply is as for [shard.Ask].
	apply(m *machine, ticket shard.Ticket, on part.Connection) error
}

// An overheard Request shows that a transaction has begun, even if it is too old to be carried out.
type overheard interface {
	overhear(m *machine, on part.Connection)
}

// ValidID reports whether a transactional id can be stored.
func ValidID(name string) bool { return name != "" && len(name) <= part.MaxIDBytes }

// An InitRequest gives a producer an epoch, fences any other, and aborts what is open.
// Its answer is an Epoch, and comes once the markers of all earlier transactions are committed.
type InitRequest struct {
	ID      string
	Timeout time.Duration
	// From is the epoch that the producer has had, or NoEpoch. With one, the request may be repeated.
	From Epoch
	// Spare is a producer id that nobody has.
	Spare int64
}

func (r InitRequest) apply(m *machine, ticket shard.Ticket, on part.Connection) error {
	t := m.ids[r.ID]
	switch {
	case !ValidID(r.ID):
		return kerr.InvalidRequest
	case r.Timeout <= 0 || r.Timeout > MaxTimeout:
		return kerr.InvalidTransactionTimeout
	case m.overworked(t):
		return kerr.CoordinatorLoadInProgress
	case t == nil:
		// Ids leave free as much as they take, in the shard and on its node.
		if growth := idOverheadBytes + len(r.ID); !m.state.HasShare(m.idBytes+growth) && !m.state.HasRoomBesideLargest(m.caller, shard.Start, growth) {
			m.state.NoteNoRoom(slog.String("transactional_id", r.ID))
			return kerr.CoordinatorLoadInProgress
		}
		t = m.add(r.ID)
		t.maker = m.caller
		t.current, t.timeout = Epoch{r.Spare, 0}, r.Timeout
	case r.From == NoEpoch && on.ID != 0 && !t.initGate.Admits(on): // it may be a late copy, which would fence its own producer
		return deputy.ErrOldConnection
	case r.From == NoEpoch, r.From == t.current:
		t.fence()
		t.previous, t.timeout = r.From, r.Timeout
		if r.From == NoEpoch && t.inherited {
			t.current.ProducerID, t.inherited = r.Spare, false // the number goes on, since Flink takes 0 for an id that was never used
		}
	case r.From != t.previous:
		return kerr.ProducerFenced
	}
	t.initGate = part.Gate{Carrier: on.ID, At: m.config.Now()}
	t.rollOver(r.Spare)
	t.save()
	t.answerOnceMarked(ticket)
	return nil
}

// overworked reports whether a request that would wait has to be put off. The id may be nil.
func (m *machine) overworked(t *id) bool {
	return m.state.Swamped() || m.state.Congested() || t != nil && len(t.waiters) >= maxWaiters
}

// admit refuses all but the current epoch. The id may be nil. Another producer id is fenced too, since it may have been this id's.
func (t *id) admit(from Epoch) error {
	switch {
	case t == nil, from.ProducerID < 0:
		return kerr.InvalidProducerIDMapping
	case from != t.current, from.Number == spentEpoch:
		return kerr.ProducerFenced
	}
	return nil
}

// An EndRequest commits or aborts. Its answer is the Epoch in which to go on, and comes once the markers are committed.
type EndRequest struct {
	ID     string
	From   Epoch
	Commit bool
	// OwnEpoch says that each of the producer's transactions has an epoch of its own (KIP-890).
	OwnEpoch bool
	// SentOnce says that the producer goes no further in its epoch unless this very request is answered. So it cannot be late, on any connection.
	SentOnce bool
	// LeavesEpoch says that the producer asks for a new epoch after each abort.
	LeavesEpoch bool
	// BehindAdd says that an AddRequest of this epoch has come on the connection since its last commit.
	// It is only for the abort of a producer that LeavesEpoch, and sends all such requests on one connection at a time.
	BehindAdd bool
	// HidesLosses says that the producer commits though a batch has expired, and adds only topics that it has an event for.
	HidesLosses bool
	// Spare is a producer id that nobody has, if NeedsSpare.
	Spare int64
}

// NeedsSpare reports whether the producer id may be out of epochs.
func (r EndRequest) NeedsSpare() bool { return r.OwnEpoch && r.From.Number == spentEpoch-1 }

func (r EndRequest) apply(m *machine, ticket shard.Ticket, on part.Connection) error {
	t, wish := m.ids[r.ID], aborted
	if r.Commit {
		wish = committed
	}
	if t != nil && r.From != NoEpoch && r.From == t.previous && r.From == t.lastEpoch {
		return r.repeat(t, ticket, wish)
	}
	r.overhear(m, on)
	switch err := t.admit(r.From); {
	case err != nil:
		return err
	case m.overworked(t):
		return kerr.CoordinatorLoadInProgress
	case r.OwnEpoch && r.Commit && t.doomed:
		return kerr.TransactionAbortable
	case !r.OwnEpoch && !r.SentOnce && !t.gate.Pass(on, m.config.Now()):
		return deputy.ErrOldConnection
	case r.OwnEpoch:
		if r.Commit {
			t.announceEnd()
		}
		t.end(wish)
		t.raiseEpoch()
		t.rollOver(r.Spare)
		if t.save(); t.marked() { // it wrote nothing, so it need not take one of the id's few places for waiters
			m.state.Reply(shard.Reply{Ticket: ticket, Answer: t.current})
		} else {
			t.answerOnceMarked(ticket)
		}
		return nil
	case t.reverses(wish):
		return kerr.InvalidTxnState
	case r.Commit && (t.doomed || r.HidesLosses && t.lacksTopic()): // this protocol has no code that makes every client abort
		t.endWithinEpoch(aborted)
		return kerr.InvalidTxnState
	}
	t.endWithinEpoch(wish)
	t.answerOnceMarked(ticket)
	return nil
}

// endWithinEpoch records the outcome of a transaction whose successor will have the same epoch.
func (t *id) endWithinEpoch(wish outcome) {
	if wish == aborted || t.awaitsWrite() {
		t.forgetSweeps()
		t.tainted = true
	}
	t.end(wish)
	t.save()
}

// repeat answers for a transaction whose epoch has ended since.
func (r EndRequest) repeat(t *id, ticket shard.Ticket, wish outcome) error {
	switch {
	case t.last == fenced && wish == committed:
		return kerr.ProducerFenced
	case t.last != fenced && t.last != wish:
		return kerr.InvalidTxnState
	case r.OwnEpoch && !r.NeedsSpare() && t.stored == t.current && t.marked():
		// The epoch names the transaction, so this is true at a zombie too. On a slow store, another trip would outlast each repeat.
		t.machine.state.ReplyNow(shard.Reply{Ticket: ticket, Answer: t.current})
		return nil
	case t.machine.overworked(t):
		return kerr.CoordinatorLoadInProgress
	case r.NeedsSpare():
		t.rollOver(r.Spare)
		t.save()
	}
	t.answerOnceMarked(ticket)
	return nil
}

// reverses reports whether a wish contradicts the last outcome, and cannot be for a new transaction that has written nothing.
// Such a transaction has had an AddRequest. In doubt the wish is refused: its producer may never have heard that outcome.
func (t *id) reverses(wish outcome) bool {
	begun := t.open() || len(t.added) > 0 || t.movedOn && wish == aborted
	return t.lastEpoch == t.current && t.last != wish && !begun
}

func (t *id) open() bool {
	return !t.allParts(func(e *enlistment) bool { return e.outcome != undecided })
}

// marked reports whether every transaction that has ended has all its markers committed.
func (t *id) marked() bool {
	return t.allParts(func(e *enlistment) bool { return e.outcome == undecided })
}

// end decides the transaction. The caller saves the id, and that record is the commit.
func (t *id) end(o outcome) {
	t.last, t.lastEpoch = o, t.current
	t.forgetPlaces()
	ended := slices.DeleteFunc(t.sortedParts(), func(e *enlistment) bool { return e.outcome != undecided })
	if len(ended) == 0 {
		return
	}
	t.serial++
	for _, e := range ended {
		if e.outcome, e.due = o, never; o != committed {
			t.savePart(e)
		}
	}
	t.machine.state.Afterwards(func() {
		t.machine.config.Ended(o == committed, o == fenced)
		for _, e := range ended {
			t.pursue(e)
		}
	})
}

// fence aborts what is open against its producer's will. In the same epoch, that producer would go on to commit the rest.
func (t *id) fence() {
	if t.open() {
		t.end(fenced)
	}
	t.raiseEpoch()
}

func (t *id) raiseEpoch() {
	if t.previous = t.current; t.current.Number < spentEpoch {
		t.current.Number++
	}
	t.forgetPlaces()
	t.forgetSweeps()
	t.tainted, t.gate = false, part.Gate{}
}

// rollOver comes before the current epoch is given to a producer.
func (t *id) rollOver(spare int64) {
	if t.current.Number == spentEpoch {
		t.current = Epoch{spare, 0}
	}
}
