package transaction

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
	"driftlog/internal/log/part"
)

func TestADoomedTransactionOnlyAbortsAndTheNextCommits(t *testing.T) {
	for refusal, end := range map[*kerr.Error]func(*rig, Epoch, bool) shard.Pending[Epoch]{kerr.InvalidTxnState: (*rig).end, kerr.TransactionAbortable: (*rig).endEpoch} {
		t.Run(refusal.Message, func(t *testing.T) {
			withMoves(t, func(r *rig, step func()) {
				p := r.start()
				r.enlist(p, a)
				step()
				answer(r, r.Doom(DoomRequest{ID: ledger, From: p}))
				for range 2 {
					step()
					wantRefusal(r, end(r, p, commit), refusal)
				}
				ended := end(r, p, abort)
				r.chain.flush()
				r.say(part.Closed, p, a)
				next := answer(r, ended)
				wantEqual(r, r.state(), "CompleteAbort")

				answer(r, r.Doom(DoomRequest{ID: ledger, From: p})) // a late one
				step()
				r.say(part.Closed, p, a)
				r.sent = nil
				added := r.add(next, b)
				if next == p {
					r.Hear(home, r.sweeps(b)...)
				}
				answer(r, added)
				answer(r, end(r, next, commit))
			})
		})
	}
}

func TestAProducerThatHidesLossesCommitsOnlyWithAPartInEachTopicThatItHasAdded(t *testing.T) {
	other := part.Name{Place: part.Place{Partition: format.Partition{Topic: 2}}}
	for idle, refused := range map[part.Name]bool{other: true, b: false, {Place: part.Place{Group: "readers"}}: false} {
		withMoves(t, func(r *rig, step func()) {
			p := r.start()
			answer(r, r.add(p, a, idle))
			r.enlist(p, a)
			step()
			ended := r.End(EndRequest{ID: ledger, From: p, Commit: true, SentOnce: true, HidesLosses: true})
			if refused {
				wantRefusal(r, ended, kerr.InvalidTxnState)
				r.finish(part.Abort, p, a)
			} else {
				r.finish(part.Commit, p, a)
				answer(r, ended)
			}
		})
	}
}
