package transaction

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/log/part"
)

func TestACommitIsRecordedOnlyOnceEachPartsNewestOwnerHasAnswered(t *testing.T) {
	withMoves(t, func(r *rig, step func()) {
		p := r.start()
		r.enlist(p, a)
		r.Hear(home, message(part.Enlist, p, b, 2))
		r.chain.flush()
		step()
		r.sent = nil
		ended := r.Coordinator.End(EndRequest{ID: ledger, From: p, Commit: true, OwnEpoch: true})
		r.chain.flush()
		asked := r.wantSent(part.Check, a, b)
		r.Hear(home, asked[0].Answer(part.Open, 1), asked[1].Answer(part.Open, 1), message(part.Open, p, b, 2))
		r.pass(part.Retry)
		wantEqual(r, r.state(), "Ongoing")
		r.Hear(home, r.wantSent(part.Check, b)[0].Answer(part.Open, 2))
		r.finish(part.Commit, p, a, b)
		answer(r, ended)
	})
}

func TestACommitThatWaitsForItsPartsEndsNoLaterTransaction(t *testing.T) {
	r := newRig(t)
	p := r.start()
	r.enlist(p, a)
	first := r.Coordinator.End(EndRequest{ID: ledger, From: p, Commit: true, SentOnce: true})
	asked := r.wantSent(part.Check, a)[0]
	repeat := r.end(p, commit)
	r.finish(part.Commit, p, a)
	answer(r, repeat)
	wantRefusal(r, first, kerr.ConcurrentTransactions)

	answer(r, r.add(p, b))
	r.enlist(p, b)
	asked.Part = b
	r.Hear(home, asked.Answer(part.Open, 1))
	wantEqual(r, r.state(), "Ongoing")
}

func TestACommitWaitsForNoOwnerOfADeletedTopic(t *testing.T) {
	r := newRig(t)
	p := r.start()
	r.enlist(p, a)
	ended := r.Coordinator.End(EndRequest{ID: ledger, From: p, Commit: true, OwnEpoch: true})
	r.deleted = a.Partition.Topic
	r.pass(3 * part.Retry)
	answer(r, ended)
}

func TestACommitThatCameInTimeIsNotTimedOutWhileAPartHasNoOwner(t *testing.T) {
	r := newRig(t)
	p := r.start()
	r.enlist(p, a)
	r.pass(timeout - time.Second)
	ended := r.Coordinator.End(EndRequest{ID: ledger, From: p, Commit: true, OwnEpoch: true})
	called := r.wantSent(part.Check, a)[0]
	r.pass(2 * time.Second)
	r.sent = nil
	r.say(part.Open, p, a) // for the timeout's Check
	r.Hear(home, called.Answer(part.Open, 1))
	r.finish(part.Commit, p, a)
	answer(r, ended)
}
