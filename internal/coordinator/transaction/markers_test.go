package transaction

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/coordinator/shard"
	"driftlog/internal/log/part"
)

// An earlier build lets a transaction run and end while the one before still lacks a marker, and its records may come to this one.
func TestAnInheritedOutcomeIsNotThatOfALaterTransaction(t *testing.T) {
	for kind, wish := range map[part.Kind]bool{part.Commit: commit, part.Abort: abort} {
		r := newRig(t)
		p := r.start()
		r.enlist(p, b)
		ended := r.endEpoch(p, wish)
		r.chain.flush()
		key := (&id{name: ledger}).partKey(b)
		unmarked := r.stored[key]
		r.finish(kind, p, b)

		next, later := answer(r, ended), partAt(0, 5)
		r.enlist(next, later)
		r.endEpoch(next, !wish)
		r.finish(part.Commit+part.Abort-kind, next, later)
		r.stored[key] = unmarked
		r.takeOver()
		r.wantSent(kind, b)
		r.Hear(home, message(part.Enlist, p, b, 2))
		r.finish(kind, p, b)
		r.pass(timeout)
		r.wantSilence()
	}
}

func TestNeitherATimeoutNorANewProducerChangesAnOutcomeThatAwaitsItsMarkers(t *testing.T) {
	eachEnd(t, func(r *rig, p Epoch, ended shard.Pending[Epoch], _ func() shard.Pending[Epoch]) {
		r.pass(2 * timeout)
		wantRefusal(r, ended, kerr.ConcurrentTransactions)
		r.init(NoEpoch)
		r.chain.flush()
		r.takeOver()
		started := r.init(NoEpoch)
		r.say(part.Closed, p, a)
		r.pass(part.Retry)
		wantReady(r, started, false)
		for _, m := range r.sent {
			wantEqual(r, m.Kind, r.sent[0].Kind)
			wantEqual(r, m.Fenced, false)
		}
		r.say(part.Closed, p, b)
		answer(r, started)
	})
}

func TestAnEndIsAnsweredIfTheTopicThatItWaitsForIsDeleted(t *testing.T) {
	eachEnd(t, func(r *rig, _ Epoch, ended shard.Pending[Epoch], _ func() shard.Pending[Epoch]) {
		r.deleted = a.Partition.Topic
		r.pass(part.Retry)
		answer(r, r.add(answer(r, ended)))
	})
}

// franz-go up to 1.20.7 goes on in the same epoch once it has given a commit up. So a commit must not wait for any part's owner before it is recorded.
func TestACommitThatItsProducerHasGivenUpTakesInNothingOfTheNextTransaction(t *testing.T) {
	for _, ownEpoch := range []bool{false, true} {
		r := newRig(t)
		p := r.start()
		r.enlist(p, a)
		r.Coordinator.End(EndRequest{ID: ledger, From: p, Commit: true, OwnEpoch: ownEpoch})
		r.chain.flush()
		r.wantSent(part.Commit, a) // whose owner is away
		r.connect()
		if _, err := outcomeOf(r, r.add(p, b)); err == nil {
			t.Error("the next transaction adds a partition")
		}
		r.say(part.Enlist, p, b)
		r.chain.flush()
		r.wantSent(part.Abort, b)
	}
}
