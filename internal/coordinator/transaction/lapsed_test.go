package transaction

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/coordinator/deputy"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/log/part"
)

// timedOut returns a producer from before KIP-890 whose second transaction has timed out.
func (r *rig) timedOut() Epoch {
	p := r.committed()
	answer(r, r.add(p, b))
	r.enlist(p, b)
	r.pass(timeout)
	r.wantSent(part.Check, b)
	r.say(part.Open, p, b)
	r.finish(part.Abort, p, b)
	return p
}

func TestAProducerThatCannotBeToldANewEpochGoesOnOnceItHasAbortedWhatTimedOut(t *testing.T) {
	withMoves(t, func(r *rig, step func()) {
		p := r.timedOut()
		step()
		wantRefusal(r, r.add(p, a), kerr.ProducerFenced)
		wantRefusal(r, r.end(p, commit), kerr.ProducerFenced)
		answer(r, r.end(p, abort))
		step()
		wantRefusal(r, r.end(p, commit), kerr.InvalidTxnState)
		added, next := r.add(p, b), partAt(1, 2)
		r.Hear(home, r.sweeps(b)...)
		answer(r, added)
		step()
		r.enlist(p, next)
		r.end(p, commit)
		r.finish(part.Commit, p, next)
	})
}

// The producer would go on to commit the rest of its transaction.
func TestALateAbortUndoesNoTimeout(t *testing.T) {
	withMoves(t, func(r *rig, step func()) {
		abandoned := r.on
		r.connect()
		p := r.timedOut()
		step()
		r.on = abandoned
		wantRefusal(r, r.end(p, abort), deputy.ErrOldConnection)
		r.connect()
		wantRefusal(r, r.add(p, a), kerr.ProducerFenced)
	})
}

func TestAnAbortTakesBackNoEpochThatHasBeenGiven(t *testing.T) {
	for name, give := range map[string]func(*rig, Epoch) shard.Pending[Epoch]{
		"on request":     (*rig).init,
		"to a successor": func(r *rig, _ Epoch) shard.Pending[Epoch] { return r.init(NoEpoch) },
		"under KIP-890":  func(r *rig, p Epoch) shard.Pending[Epoch] { return r.endEpoch(p, abort) },
	} {
		t.Run(name, func(t *testing.T) {
			withMoves(t, func(r *rig, step func()) {
				p := r.timedOut()
				step()
				next := answer(r, give(r, p))
				step()
				r.end(p, abort)
				wantRefusal(r, r.add(p, a), kerr.ProducerFenced)
				r.enlist(next, partAt(0, 2))
			})
		})
	}
}
