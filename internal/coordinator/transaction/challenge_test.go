package transaction

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/auth"
	"driftlog/internal/coordinator/deputy"
	"driftlog/internal/log/part"
	"driftlog/internal/pause"
)

// challenged returns a producer whose commit was followed by a move, and then by an Add on its old connection.
func (r *rig) challenged() Epoch {
	p := r.committed()
	r.chain.flush()
	r.takeOver()
	r.say(part.Closed, p, a)
	wantRefusal(r, r.add(p, a), kerr.ConcurrentTransactions)
	return p
}

func TestARepeatedAddBeginsATransactionOnAnOldConnection(t *testing.T) {
	r := newRig(t)
	p := r.challenged()
	wantRefusal(r, r.add(p, b), kerr.ConcurrentTransactions)
	answer(r, r.add(p, a))
	answer(r, r.add(p, b))
	r.takeOver()
	r.connect()
	r.say(part.Closed, p, a)
	answer(r, r.end(p, abort))
}

func TestNoOtherLateRequestMeetsAChallenge(t *testing.T) {
	r := newRig(t)
	p := r.challenged()
	wantRefusal(r, r.add(p, b), kerr.ConcurrentTransactions)
	wantRefusal(r, r.end(p, commit), deputy.ErrOldConnection)
	r.on.ID += 1000 // another that is as old
	wantRefusal(r, r.end(p, abort), deputy.ErrOldConnection)
	wantRefusal(r, r.add(p, a), kerr.ConcurrentTransactions)
	r.connect()
	wantRefusal(r, r.end(p, abort), kerr.InvalidTxnState)
}

func TestAnAbortBehindAnAddThatWasPutOffSucceeds(t *testing.T) {
	withMoves(t, func(r *rig, step func()) {
		p := r.challenged()
		wantRefusal(r, r.end(p, abort), deputy.ErrOldConnection)
		step()
		r.connect()
		answer(r, r.end(p, abort))
	})
}

func TestAnEmptyTransactionAbortsAtAnyOwnerOnceAnAddHasBeenPutOffForItsMarkers(t *testing.T) {
	withMoves(t, func(r *rig, step func()) {
		p := r.start()
		r.enlist(p, a)
		r.end(p, commit)
		r.chain.flush()
		r.takeOver()
		r.connect()
		wantRefusal(r, r.add(p, a), kerr.ConcurrentTransactions)
		step()
		r.say(part.Closed, p, a)
		answer(r, r.end(p, abort))
	})
}

func TestAnAbortBehindAnAddSucceedsThoughEachRequestMeetsANewOwner(t *testing.T) {
	withMoves(t, func(r *rig, step func()) {
		p := r.challenged()
		r.takeOver()
		end := EndRequest{ID: ledger, From: p, LeavesEpoch: true, BehindAdd: true}
		wantRefusal(r, r.For(&deputy.Origin{Connection: r.on}).End(end), deputy.ErrOldConnection)
		step()
		r.connect()
		answer(r, r.end(p, abort))
	})
}

func TestAnAbortBehindAnAddCountsThoughItsClientHasLeftTheConnection(t *testing.T) {
	r := newRig(t)
	p := r.challenged()
	gone := pause.NewWatch(r.config.Now).Permit(r.now).Until(func() bool { return true })
	wantRefusal(r, r.For(&deputy.Origin{Permit: gone, Connection: r.on}).End(EndRequest{ID: ledger, From: p}), kerr.NotCoordinator)
	r.connect()
	answer(r, r.end(p, abort))
}

func TestAnOutcomeForgetsThatItsProducerHadMovedOn(t *testing.T) {
	withMoves(t, func(r *rig, step func()) {
		p := r.committed()
		answer(r, r.add(p, b))
		step()
		answer(r, r.end(p, commit))
		step()
		wantRefusal(r, r.end(p, abort), kerr.InvalidTxnState)
	})
}

func TestAnAddThatIsSentOnceIsNotPutOff(t *testing.T) {
	r := newRig(t)
	p := r.challenged()
	answer(r, r.For(&deputy.Origin{Caller: auth.Unrestricted, Connection: r.on}).Add(AddRequest{ID: ledger, From: p, Places: []part.Place{b.Place}, SentOnce: true}))
}

func TestAnAbortThatLeavesItsEpochMeetsAChallengeThoughAPartWasOnceRefused(t *testing.T) {
	for leaves, want := range map[bool]error{true: nil, false: kerr.InvalidTxnState} {
		r := newRig(t)
		p := r.start()
		answer(r, r.end(p, commit))
		r.say(part.Enlist, p, b) // a zombie's
		r.chain.flush()
		r.takeOver()
		wantRefusal(r, r.add(p, a), kerr.ConcurrentTransactions)
		for _, want := range []error{deputy.ErrOldConnection, want} {
			wantRefusal(r, r.For(&deputy.Origin{Connection: r.on}).End(EndRequest{ID: ledger, From: p, LeavesEpoch: leaves}), want)
			r.connect()
		}
	}
}
