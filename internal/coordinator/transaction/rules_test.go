package transaction

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/coordinator/deputy"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
	"driftlog/internal/log/part"
	"driftlog/internal/store"
)

func TestAPartIsToldThatItIsEnlistedOnlyOnceThatIsCommitted(t *testing.T) {
	r := newRig(t)
	p := r.start()
	r.say(part.Enlist, p, a, a)
	r.wantSilence()
	r.chain.flush()
	r.wantSent(part.Enlisted, a)
	r.say(part.Enlist, p, a)
	r.wantSent(part.Enlisted, a)

	r.Hear(home, message(part.Enlist, p, a, 2), message(part.Enlist, p, a, 2))
	r.wantSilence()
	r.chain.flush()
	wantEqual(r, r.wantSent(part.Enlisted, a)[0].Term, 2)
}

func TestAnOutcomeIsToldOnlyOnceItIsCommitted(t *testing.T) {
	r := newRig(t)
	p := r.start()
	r.enlist(p, a, b)
	ended := r.endEpoch(p, commit)
	r.say(part.Enlist, p, a)
	r.host.Tick(step)
	r.wantSilence()
	wantReady(r, ended, false)

	r.takeOver().chain.flush()
	r.wantSilence()
	wantRefusal(r, ended, kerr.NotCoordinator)
	wantEqual(r, r.state(), "Ongoing")
}

func TestACommitIsOneRecord(t *testing.T) {
	r := newRig(t)
	p := r.start()
	r.enlist(p, a, b)
	before := string(r.stored[(&id{name: ledger}).partKey(a)])
	ended := r.endEpoch(p, commit)
	r.chain.flush()
	wantEqual(r, string(r.stored[(&id{name: ledger}).partKey(a)]), before)
	wantEqual(r, r.state(), "PrepareCommit")
	r.finish(part.Commit, p, a, b)
	wantEqual(r, answer(r, ended), Epoch{p.ProducerID, 1})
	wantEqual(r, r.state(), "CompleteCommit")
	wantEqual(r, len(r.stored), 1)
}

func TestAZombieRefusesNoPart(t *testing.T) {
	r := newRig(t)
	r.start()
	zombie := r.takeOver()
	zombie.say(part.Enlist, r.start(), a)
	zombie.chain.flush()
	r.wantSilence()
}

func TestAnUnknownPartOfAnotherEpochIsRefused(t *testing.T) {
	r := newRig(t)
	r.say(part.Enlist, Epoch{7, 0}, a)
	r.chain.flush()
	wantEqual(r, r.wantSent(part.Abort, a)[0].Fenced, false)

	old := r.start()
	r.start()
	r.say(part.Enlist, old, a)
	r.chain.flush()
	wantEqual(r, r.wantSent(part.Abort, a)[0].Fenced, true)
	wantEqual(r, r.state(), "Empty")
}

func TestAnOutcomeIsRepeatedByEveryOwnerUntilItsMarkerIsCommitted(t *testing.T) {
	for kind, wish := range map[part.Kind]bool{part.Commit: commit, part.Abort: abort} {
		r := newRig(t)
		p := r.start()
		r.enlist(p, a, b)
		r.endEpoch(p, wish)
		r.chain.flush()
		r.wantSent(kind, a, b)
		r.say(part.Closed, p, a)
		r.pass(part.Retry)
		r.wantSent(kind, b)

		// The next transaction's outcome is the other, and is not this part's.
		r.endEpoch(Epoch{p.ProducerID, 1}, !wish)
		r.chain.flush()
		r.takeOver()
		r.wantSent(kind, b)
		r.Hear(home, message(part.Enlist, p, b, 2))
		r.finish(kind, p, b)
		r.pass(timeout)
		r.wantSilence()
	}
}

func TestATimeoutAbortsAndRaisesTheEpochInOneStep(t *testing.T) {
	r := newRig(t)
	p := r.start()
	r.enlist(p, a)
	r.pass(timeout / 2)
	r.enlist(p, b)
	r.say(part.Open, p, a) // which nobody asked
	r.pass(timeout/2 - step)
	r.wantSilence()
	r.pass(step)
	r.wantSent(part.Check, a)
	r.say(part.Open, p, a)
	wantEqual(r, len(r.chain.pending), 1)
	r.finish(part.Abort, p, a, b)

	r.takeOver()
	r.connect()
	wantRefusal(r, r.end(p, commit), kerr.ProducerFenced)
	wantRefusal(r, r.add(p, a), kerr.ProducerFenced)
	// Nobody else has the id, so the producer may go on, in either way.
	next := answer(r, r.endEpoch(p, abort))
	wantEqual(r, answer(r, r.init(p)), next)
	r.enlist(next, partAt(0, 9))
}

func TestAPartThatNeverLandedCostsNoEpoch(t *testing.T) {
	r := newRig(t)
	p := r.start()
	r.enlist(p, a)
	r.pass(timeout - step)
	r.enlist(p, b)
	r.pass(step)
	r.wantSent(part.Check, a)
	r.say(part.Closed, p, a)
	ended := r.end(p, commit)
	r.finish(part.Commit, p, b)
	wantEqual(r, answer(r, ended), p)
}

func TestADeadlineOutlivesTakeoversAndIsNeverEarly(t *testing.T) {
	r := newRig(t)
	p := r.start()
	r.now = r.now.Add(990 * time.Millisecond) // which the store's dates do not show
	r.enlist(p, a)
	for passed := step; passed < timeout; passed += step {
		r.now = r.now.Add(step)
		r.takeOver()
		r.wantSilence()
	}
	r.now = r.now.Add(2 * time.Second)
	r.takeOver()
	r.wantSent(part.Check, a)
}

func TestADeadlineOutlivesTakeoversWhileNoOwnerKnowsTheStoresTime(t *testing.T) {
	for _, tenure := range []time.Duration{time.Second, timeout / 3} {
		r := newRig(t)
		r.doubt = true
		r.takeOver()
		r.connect()
		r.enlist(r.start(), a)
		var took time.Duration
		for len(r.sent) == 0 && took < 2*timeout {
			r.pass(step)
			if took += step; took%tenure < step && len(r.sent) == 0 {
				r.takeOver()
			}
		}
		if r.wantSent(part.Check, a); took < timeout {
			t.Errorf("with a takeover every %v it timed out after %v", tenure, took)
		}
	}
}

func TestADeadlineOutlivesTakeoversThoughTheStoresClockWasInDoubt(t *testing.T) {
	churn := func(r *rig) {
		r.pass(step)
		r.takeOver()
	}
	// Each story enlists a part, and returns how much of its time is left.
	for name, test := range map[string]struct {
		story func(*rig, Epoch) time.Duration
		step  func(*rig)
	}{
		"as it was enlisted": {func(r *rig, p Epoch) time.Duration {
			r.doubt = true
			r.pass(step)
			r.enlist(p, a)
			r.pass(timeout / 2)
			return timeout / 2
		}, churn},
		"for all of its first owner's time": {func(r *rig, p Epoch) time.Duration {
			r.doubt = true
			r.pass(step)
			r.enlist(p, a)
			r.doubt = false
			r.takeOver()
			return timeout
		}, churn},
		"at a takeover": {func(r *rig, p Epoch) time.Duration {
			r.enlist(p, a)
			r.pass(timeout / 2)
			r.doubt = true
			r.takeOver()
			return timeout / 2
		}, func(r *rig) { r.pass(step) }},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			left := test.story(r, r.start())
			for r.doubt = false; len(r.sent) == 0 && left > -3*time.Second; left -= step {
				test.step(r)
			}
			if r.wantSent(part.Check, a); left > 0 {
				t.Errorf("it timed out %v early", left)
			}
		})
	}
}

func TestAPartThatIsEnlistedJustAfterAPauseHasAllItsTimeAtTheNextOwner(t *testing.T) {
	r := newRig(t)
	p := r.start()
	r.now = r.now.Add(timeout / 2)
	r.enlist(p, a)
	r.takeOver()
	r.pass(timeout - step)
	r.wantSilence()
}

func TestAnOwnersPauseAndAWrongDateTimeNothingOut(t *testing.T) {
	r := newRig(t)
	r.enlist(r.start(), a)
	r.now = r.now.Add(100 * Retention)
	r.host.Tick(time.Hour)
	r.wantSilence()
}

func TestANewProducerFencesAndWaitsForTheMarkers(t *testing.T) {
	r := newRig(t)
	old := r.start()
	wantEqual(r, old.Number, 0)
	r.enlist(old, a)
	started := r.init(NoEpoch)
	r.chain.flush()
	wantEqual(r, r.wantSent(part.Abort, a)[0].Fenced, true)
	wantReady(r, started, false)
	r.say(part.Closed, old, a)
	wantEqual(r, answer(r, started), Epoch{old.ProducerID, 1})

	wantRefusal(r, r.end(old, commit), kerr.ProducerFenced)
	wantRefusal(r, r.endEpoch(old, abort), kerr.ProducerFenced)
	wantRefusal(r, r.init(old), kerr.ProducerFenced)
}

// eachEnd runs a test for a commit and an abort under both protocols. The transaction has parts a and b, whose owners have been told.
func eachEnd(t *testing.T, test func(r *rig, p Epoch, ended shard.Pending[Epoch], repeat func() shard.Pending[Epoch])) {
	for protocol, end := range map[string]func(*rig, Epoch, bool) shard.Pending[Epoch]{"TV1": (*rig).end, "TV2": (*rig).endEpoch} {
		for kind, wish := range map[part.Kind]bool{part.Commit: commit, part.Abort: abort} {
			t.Run(fmt.Sprintf("%s, commit %v", protocol, wish), func(t *testing.T) {
				r := newRig(t)
				p := r.start()
				r.enlist(p, a, b)
				ended := end(r, p, wish)
				r.chain.flush()
				r.wantSent(kind, a, b)
				test(r, p, ended, func() shard.Pending[Epoch] { return end(r, p, wish) })
			})
		}
	}
}

func TestAnEndAndItsRepeatsWaitUntilEveryMarkerIsCommitted(t *testing.T) {
	const drafted part.Kind = 5 // as earlier builds say
	eachEnd(t, func(r *rig, p Epoch, ended shard.Pending[Epoch], repeat func() shard.Pending[Epoch]) {
		r.say(drafted, p, a, b)
		r.say(part.Closed, p, a)
		r.chain.flush()
		wantReady(r, ended, false)
		r.pass(maxWait)
		wantRefusal(r, ended, kerr.ConcurrentTransactions)

		r.takeOver()
		r.connect()
		again := repeat()
		r.chain.flush()
		wantReady(r, again, false)
		r.say(part.Closed, p, b)
		wantReady(r, again, true) // with no further word from the store
		answer(r, again)
	})
}

// Its producer may have given up on EndTxn, or have had an answer from an earlier build.
func TestNoTransactionBeginsUntilTheLastOnesMarkersAreCommitted(t *testing.T) {
	eachEnd(t, func(r *rig, p Epoch, _ shard.Pending[Epoch], _ func() shard.Pending[Epoch]) {
		r.takeOver()
		r.connect()
		r.sent = nil
		next, later := r.listing().Epoch, partAt(0, 5)
		r.say(part.Closed, p, a)
		r.say(part.Enlist, next, later)
		wantRefusal(r, r.add(next, later), kerr.ConcurrentTransactions)
		wantEqual(r, slices.ContainsFunc(r.sent, func(m part.Message) bool { return m.Kind == part.Enlisted }), false)

		r.say(part.Closed, p, b)
		answer(r, r.add(next))
	})
}

func TestAZombieAnswersNoEnd(t *testing.T) {
	r := newRig(t)
	p := r.start()
	answer(r, r.end(p, commit))
	zombie, successor := r.takeOver(), r.owner
	r.connect()
	answer(r, r.add(p, a))
	r.enlist(p, a)
	r.owner = zombie
	ended := r.end(p, commit) // a repeat, to its mind, which needs no record
	wantRefusal(r, ended, kerr.NotCoordinator)
	r.owner = successor
	wantEqual(r, r.state(), "Ongoing")
}

func TestACommitIsNotAnsweredWhileItsRecordIsOnItsWay(t *testing.T) {
	r := newRig(t)
	ended := r.end(r.start(), commit)
	for range 2 * part.Retry / step {
		r.host.Tick(step)
	}
	wantReady(r, ended, false)
	answer(r, ended)
}

func TestAnEndOnAConnectionThatWasLeftBehindIsRefused(t *testing.T) {
	r := newRig(t)
	p, abandoned := r.start(), r.on
	live := r.connect()
	answer(r, r.end(p, commit))
	answer(r, r.add(p, a))
	r.enlist(p, a)

	r.on = abandoned
	wantRefusal(r, r.end(p, commit), deputy.ErrOldConnection)
	r.takeOver()
	for _, r.on = range []part.Connection{abandoned, live} {
		wantRefusal(r, r.end(p, commit), deputy.ErrOldConnection)
	}
	r.connect()
	ended := r.end(p, abort)
	r.finish(part.Abort, p, a)
	answer(r, ended)
	answer(r, r.end(p, abort))
	answer(r, r.End(EndRequest{ID: ledger, From: p, SentOnce: true}))

	// In a new epoch the old requests are fenced, so any connection will do.
	p, r.on = answer(r, r.init(p)), live
	answer(r, r.end(p, commit))
}

func TestAnAddIsAnsweredAfterOneWrite(t *testing.T) {
	r := newRig(t)
	added := r.add(r.committed(), a, b)
	wantReady(r, added, false)
	wantEqual(r, len(r.chain.pending), 1)
	answer(r, added)
	r.wantSilence()
}

func TestAfterAnAbortAPlaceIsSweptBeforeItHasAPart(t *testing.T) {
	r := newRig(t)
	p := r.aborted()
	r.takeOver()
	r.connect()
	late := partAt(1, 3)
	r.say(part.Enlist, p, late)
	r.chain.flush()
	wantEqual(r, r.wantSent(part.Abort, late)[0].Fenced, false)

	added := r.add(p, a, b)
	swept := r.sweeps(a, b)
	r.Hear(home, swept[0])
	r.pass(part.Retry)
	r.Hear(home, r.sweeps(b)...)
	again := r.add(p, b)
	wantReady(r, added, false)
	wantReady(r, again, false)
	answer(r, added)

	// That is once for each abort, whoever owns the shard.
	r.takeOver()
	r.connect()
	answer(r, r.add(p, a, b))
	r.enlist(p, partAt(1, 9))
	ended := r.end(p, abort)
	r.finish(part.Abort, p, partAt(1, 9))
	answer(r, ended)
	added = r.add(p, a)
	r.sweeps(a)
	r.Hear(home, swept[0]) // from before this abort
	r.chain.flush()
	wantReady(r, added, false)
}

// Otherwise the part could be enlisted, and its batch acknowledged, while its refusal is on the way.
func TestARefusalSpoilsTheSweepsThatAreUnderWay(t *testing.T) {
	r := newRig(t)
	p := r.aborted()
	r.add(p, b)
	swept := r.sweeps(b)
	r.say(part.Enlist, p, b)
	r.Hear(home, swept...)
	r.say(part.Enlist, p, b)
	r.chain.flush()
	r.wantSent(part.Abort, b, b)
}

// Builds before the count refuse a record that has more fields, and then serve nothing of its shard.
func TestAPartThatHasBeenCountedKeepsTheFieldsThatEarlierBuildsRead(t *testing.T) {
	for _, since := range []int64{0, time.Date(2200, time.January, 1, 0, 0, 0, 0, time.UTC).UnixMilli()} {
		value := encodePart(&enlistment{since: since, ran: MaxTimeout})[1:]
		d := format.NewDecoder(value)
		decodeEpoch(d)
		_, _, theirs, _ := d.Uint62(), d.Uint31(), d.Uint62(), d.UintUpTo(uint64(fenced))
		if err := d.Finish(); err != nil || theirs <= since {
			t.Errorf("they read the date %d as %d: %v", since, theirs, err)
		}
		loaded := &id{machine: &machine{busy: map[string]*id{}}}
		loaded.loadPart(part.Name{}, format.NewDecoder(value))
		if e := loaded.parts[part.Name{}]; e.since != since || e.ran != MaxTimeout {
			t.Errorf("we read the date %d as %d, and the count as %v", since, e.since, e.ran)
		}
	}
}

func TestAnOpenTransactionHasAnAgeWhileTheClocksDisagree(t *testing.T) {
	for _, skews := range [][2]time.Duration{{time.Hour, time.Hour}, {0, -time.Hour}} {
		r := newRig(t)
		restart := func(skew time.Duration) {
			r.skew = store.Skew(skew)
			r.takeOver()
			r.connect()
		}
		restart(skews[0])
		r.enlist(r.start(), a)
		r.pass(timeout / 4)
		restart(skews[1])
		r.pass(timeout / 4)
		if l := answer(r, ask[[]Listing](r.Coordinator, home, listKind, ListRequest{}))[0]; l.Began < 0 || l.Age < timeout/3 || l.Age > timeout/2+store.DateGrain {
			t.Errorf("with skews of %v it began at %d, %v ago", skews, l.Began, l.Age)
		}
	}
}
