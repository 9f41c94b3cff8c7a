package transaction

import (
	"fmt"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/auth"
	"driftlog/internal/coordinator/deputy"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
	"driftlog/internal/log/part"
	"driftlog/internal/pause"
	"driftlog/test/known"
)

// withMoves runs a story once for each set of its steps after which the shard could change owner.
func withMoves(t *testing.T, story func(r *rig, step func())) {
	for moves, steps := 0, 0; moves < 1<<steps; moves++ {
		t.Run(fmt.Sprintf("moves %b", moves), func(t *testing.T) {
			r, taken := newRig(t), 0
			story(r, func() {
				if moves>>taken&1 == 1 {
					r.takeOver()
					r.connect()
				}
				taken++
				steps = max(steps, taken)
			})
		})
	}
}

// committed returns a producer from before KIP-890 whose first transaction has committed part a.
func (r *rig) committed() Epoch {
	p := r.start()
	answer(r, r.add(p, a))
	r.enlist(p, a)
	ended := r.end(p, commit)
	r.finish(part.Commit, p, a)
	answer(r, ended)
	return p
}

// wantKeptOut asks about a part in both ways.
func (r *rig) wantKeptOut(from Epoch, name part.Name) {
	r.t.Helper()
	r.say(part.Inquire, from, name)
	r.chain.flush()
	r.wantSent(part.Unexpected, name)
	r.say(part.Enlist, from, name)
	r.chain.flush()
	r.wantSent(part.Abort, name)
}

func TestNoOwnerReversesAnOutcomeAndEveryOwnerEndsAnEmptyTransaction(t *testing.T) {
	for protocol, end := range map[string]func(*rig, Epoch, bool) shard.Pending[Epoch]{"TV1": (*rig).end, "TV2": (*rig).endEpoch} {
		for wish, state := range map[bool]string{commit: "CompleteCommit", abort: "CompleteAbort"} {
			t.Run(protocol+" "+state, func(t *testing.T) {
				withMoves(t, func(r *rig, step func()) {
					p := r.start()
					if protocol == "TV1" {
						answer(r, r.add(p, a))
					}
					step()
					r.enlist(p, a)
					step()
					end(r, p, wish)
					r.chain.flush()
					step()
					wantRefusal(r, end(r, p, !wish), kerr.InvalidTxnState)
					r.say(part.Closed, p, a)
					next := answer(r, end(r, p, wish))
					step()
					wantRefusal(r, end(r, p, !wish), kerr.InvalidTxnState)
					wantEqual(r, r.state(), state)
					if r.sent = nil; protocol == "TV1" {
						added := r.add(next, a)
						if wish == abort {
							r.Hear(home, r.sweeps(a)...)
						}
						answer(r, added)
					}
					step()
					answer(r, end(r, next, !wish))
					step()
					wantRefusal(r, end(r, next, wish), kerr.InvalidTxnState)
					wantEqual(r, len(r.stored), 1)
				})
			})
		}
	}
}

func TestATransactionHasPartsOnlyInThePlacesThatItHasAdded(t *testing.T) {
	withMoves(t, func(r *rig, step func()) {
		p := r.committed()
		step()
		answer(r, r.add(p, b))
		step()
		r.wantKeptOut(p, partAt(0, 2))
		r.wantKeptOut(p, part.Name{Place: part.Place{Group: "billing"}, Opened: 1})
		step()
		r.say(part.Inquire, p, b)
		r.wantSent(part.Expected, b)
		r.enlist(p, b)
		step()
		ended := r.end(p, commit)
		r.finish(part.Commit, p, b)
		answer(r, ended)
	})
}

func TestAPlaceThatWasAddedAndNotWrittenToIsSweptBeforeItIsAddedAgain(t *testing.T) {
	withMoves(t, func(r *rig, step func()) {
		p := r.start()
		answer(r, r.add(p, b))
		step()
		answer(r, r.end(p, commit))
		step()
		added := r.add(p, b)
		r.sweeps(b)
		r.wantKeptOut(p, b)
		wantReady(r, added, false)
		r.pass(part.Retry)
		r.Hear(home, r.sweeps(b)...)
		answer(r, added)
		step()
		r.enlist(p, partAt(1, 2))
	})
}

// Otherwise a repeat of the part's Enlist could succeed while its refusal is on the way.
func TestAPlaceWhosePartWasRefusedIsSweptBeforeItIsAdded(t *testing.T) {
	withMoves(t, func(r *rig, step func()) {
		p := r.committed()
		for _, first := range []int64{0, 10} { // the second time it has been swept before
			r.wantKeptOut(p, partAt(1, first))
			step()
			added, live := r.add(p, b), partAt(1, first+2)
			r.chain.flush()
			wantReady(r, added, false)
			r.Hear(home, r.sweeps(b)...)
			answer(r, added)
			r.enlist(p, live)
			r.end(p, commit)
			r.finish(part.Commit, p, live)
		}
	})
}

func TestASweepAddsNothingToALaterTransaction(t *testing.T) {
	r := newRig(t)
	p, live := r.aborted(), partAt(0, 2)
	r.add(p, a, b)
	swept := r.sweeps(a, b)
	r.Hear(home, swept[0])
	r.enlist(p, live)
	r.end(p, commit)
	r.finish(part.Commit, p, live)
	r.Hear(home, swept[1])
	r.wantKeptOut(p, b)
}

func TestAZombieAnswersNoAddAndCallsNoPartUnexpected(t *testing.T) {
	r := newRig(t)
	p := r.committed()
	answer(r, r.add(p, a))
	r.owner = r.takeOver()
	r.say(part.Inquire, p, b)
	wantRefusal(r, r.add(p, a), kerr.NotCoordinator)
	r.wantSilence()
}

func TestAPartOfAnEpochThatIsOverIsUnexpected(t *testing.T) {
	r := newRig(t)
	old := r.start()
	r.start()
	r.say(part.Inquire, old, a)
	r.chain.flush()
	wantEqual(r, r.wantSent(part.Unexpected, a)[0].Fenced, true)
}

func TestAnAddOnAConnectionThatWasLeftBehindBeginsNoTransaction(t *testing.T) {
	r := newRig(t)
	abandoned := r.on
	live := r.connect()
	p := r.committed()
	r.on = abandoned
	wantRefusal(r, r.add(p, a), deputy.ErrOldConnection)
	r.on = live
	wantRefusal(r, r.end(p, abort), kerr.InvalidTxnState)
}

func TestAnEmptyTransactionAbortsThoughAPauseHasCostItItsAddRequest(t *testing.T) {
	r := newRig(t)
	p := r.committed()
	watch := pause.NewWatch(r.config.Now)
	permit := watch.Permit(r.now)
	r.now = r.now.Add(2 * pause.Long)
	r.host.Tick(2 * pause.Long)
	for _, on := range []part.Connection{{ID: 1000}, r.on} {
		wantRefusal(r, r.end(p, abort), kerr.InvalidTxnState)
		old := r.For(&deputy.Origin{Caller: auth.Unrestricted, Permit: permit, Connection: on})
		wantRefusal(r, old.Add(AddRequest{ID: ledger, From: p, Places: []part.Place{b.Place}}), kerr.NotCoordinator)
	}
	r.connect()
	answer(r, r.end(p, abort))
}

// A new owner may have to ask again for markers that its predecessor knew to be committed.
func TestAnEmptyTransactionAbortsThoughItsAddRequestWasPutOff(t *testing.T) {
	r := newRig(t)
	p := r.start()
	r.enlist(p, a)
	ended := r.end(p, commit)
	r.chain.flush()
	r.say(part.Closed, p, a)
	wantReady(r, ended, true)
	r.sent = nil
	r.takeOver()
	r.connect()
	wantRefusal(r, r.add(p, a), kerr.ConcurrentTransactions)
	ended = r.end(p, abort)
	r.finish(part.Commit, p, a)
	answer(r, ended)
}

// No owner can tell this from a producer that has missed its commit's answer.
func TestAnEmptyTransactionAbortsThoughItsAddRequestWasLost(t *testing.T) {
	r := newRig(t)
	p := r.committed()
	r.add(p, a)
	r.takeOver()
	r.connect()
	if _, err := outcomeOf(r, r.end(p, abort)); err == kerr.InvalidTxnState {
		known.Shows(t, "abort-after-a-lost-add", "its abort gets %v", err)
	} else if err != nil {
		t.Fatal(err)
	}
}

func TestALateAddAtANewOwnerLetsNoAbortReverseACommit(t *testing.T) {
	r := newRig(t)
	p := r.committed()
	r.takeOver()
	outcomeOf(r, r.add(p, a)) // a copy of the committed transaction's, on a connection from before
	r.connect()
	if _, err := outcomeOf(r, r.end(p, abort)); err == nil {
		t.Error("the abort of a committed transaction succeeds")
	} else if err != kerr.InvalidTxnState {
		t.Fatal(err)
	}
}

func TestAFullShardFencesATransactionWhosePlacesItCannotHold(t *testing.T) {
	r := newRig(t)
	r.maxBytes = smallShard
	r.takeOver()
	p := r.start()
	var many []part.Name
	for i := range int32(smallShard / partOverheadBytes) {
		many = append(many, partAt(i, 0))
	}
	wantRefusal(r, r.add(p, many...), kerr.ProducerFenced)
	wantRefusal(r, r.end(p, commit), kerr.ProducerFenced)
	wantEqual(r, len(r.stored), 1)
}

// earlierID is an id's record as builds write it that record no AddRequest. Its last transaction has committed.
func earlierID(p Epoch) []byte {
	e := beginValue()
	for _, epoch := range []Epoch{p, NoEpoch, p} {
		encodeEpoch(e, epoch)
	}
	for _, n := range []uint64{uint64(committed), 1, uint64(timeout.Milliseconds()), 30_000_000} {
		e.Uint(n)
	}
	e.Bool(false)
	return e.Buf
}

func TestATransactionThatAnEarlierBuildLetBeginNeedsNoPlacesOnRecord(t *testing.T) {
	withMoves(t, func(r *rig, step func()) {
		p := Epoch{7, 0}
		r.stored[string((&id{name: ledger}).beginKey(idRecord).Buf)] = earlierID(p)
		r.takeOver()
		r.connect()
		answer(r, r.add(p, b))
		step()
		r.enlist(p, a, b)
		r.end(p, commit)
		r.finish(part.Commit, p, a, b)
		step()
		r.wantKeptOut(p, partAt(0, 2))
	})
}

// Such a build refuses a whole shard for one record of another kind, or with other fields.
func TestEarlierBuildsCanReadTheRecordsOfAddedPlaces(t *testing.T) {
	r := newRig(t)
	answer(r, r.add(r.committed(), b))
	var kinds []uint64
	for rawKey, rawValue := range r.stored {
		key, d := format.NewDecoder([]byte(rawKey)), format.NewDecoder(rawValue)
		kind, _ := key.Uint(), key.Text()
		wantEqual(r, d.Uint(), 1)
		if kinds = append(kinds, kind); kind == idRecord {
			_, _, _ = decodeEpoch(d), decodeEpoch(d), decodeEpoch(d)
			_, _, _, _, _ = d.UintUpTo(uint64(fenced)), d.Uint62(), d.Uint31(), d.Uint62(), d.Bool()
		} else {
			wantEqual(r, part.DecodeName(key).Place, b.Place)
			_, _, _, _, _ = decodeEpoch(d), d.Uint62(), d.Uint31(), d.Uint62(), d.UintUpTo(uint64(fenced))
		}
		wantEqual(r, key.Finish(), nil)
		wantEqual(r, d.Finish(), nil)
	}
	slices.Sort(kinds)
	wantEqual(r, slices.Equal(kinds, []uint64{idRecord, partRecord}), true)
}

func TestAPlaceOfATransactionThatAnEarlierBuildHasEndedIsDropped(t *testing.T) {
	r := newRig(t)
	p := r.start()
	answer(r, r.add(p, a))
	r.stored[string((&id{name: ledger}).beginKey(idRecord).Buf)] = earlierID(p)
	r.takeOver()
	r.finish(part.Commit, p, placeholder(a.Place))
	wantEqual(r, len(r.stored), 1)
}

func TestAfterAnEarlierBuildsAbortOnlyASweptPlaceHasAPart(t *testing.T) {
	r := newRig(t)
	p := r.aborted()
	r.machines.Tell(home, func(m *machine) {
		m.ids[ledger].addsUnknown = true
		m.ids[ledger].markSwept(b.Place)
	})
	r.wantKeptOut(p, partAt(0, 2))
	r.enlist(p, b)
}

// An earlier build has answered the AddRequest, which leaves the records as they were.
func TestATransactionOutlivesAnUpgradeBetweenItsAddAndItsFirstWrite(t *testing.T) {
	r := newRig(t)
	p := r.committed()
	r.takeOver()
	r.say(part.Inquire, p, b)
	if r.chain.flush(); r.sent[0].Kind == part.Unexpected {
		known.Shows(t, "upgraded-after-an-add", "after this build's commit, its write is refused")
	}
	r.stored[string((&id{name: ledger}).beginKey(idRecord).Buf)] = earlierID(p)
	r.takeOver()
	r.connect()
	if _, err := outcomeOf(r, r.end(p, abort)); err == kerr.InvalidTxnState {
		known.Shows(t, "upgraded-after-an-add", "its abort gets %v", err)
	} else if err != nil {
		t.Fatal(err)
	}
}
