package group

import (
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/auth"
	"driftlog/internal/coordinator/deputy"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
	"driftlog/internal/log/part"
)

// A writer is a transactional producer, and plays its transaction's shard too.
type writer struct {
	r        *rig
	producer part.Producer
	on       part.Connection
	from     Identity
}

func (r *rig) newWriter(id int64) *writer {
	w := &writer{r: r, producer: part.Producer{TransactionalID: "writer", ID: id}, from: outsider}
	w.connect()
	return w
}

func (w *writer) connect() {
	w.r.storeTime = w.r.storeTime.Add(time.Millisecond)
	w.on = part.Connection{ID: uint64(w.r.storeTime.UnixMilli()), Since: w.r.storeTime}
}

func (w *writer) pend(offset int64) shard.Pending[[]error] {
	return w.r.For(&deputy.Origin{Caller: auth.Unrestricted, Connection: w.on}).Pend(PendRequest{
		Group: testGroup, From: w.from, Producer: w.producer, Commits: []Commit{{Partition: payments(0), Offset: offset}},
	})
}

// pended returns the Enlist of a new part that has the offset.
func (w *writer) pended(offset int64) part.Message {
	w.r.t.Helper()
	pending := w.pend(offset)
	w.r.chain.finishAll()
	enlist := w.r.wantSent(part.Enlist)[0]
	w.r.say(part.Enlisted, enlist)
	answer(w.r, pending)
	return enlist
}

func (r *rig) say(kind part.Kind, about part.Message) {
	r.Hear(testShard, about.Answer(kind, about.Term))
}

func (r *rig) end(outcome part.Kind, about part.Message) {
	r.t.Helper()
	r.say(outcome, about)
	r.wantSent()
	r.chain.finishAll()
	r.wantSent(part.Closed)
}

// wantSent takes all that has been sent.
func (r *rig) wantSent(kinds ...part.Kind) (sent []part.Message) {
	r.t.Helper()
	sent, r.sent = r.sent, nil
	if !slices.EqualFunc(sent, kinds, func(m part.Message, kind part.Kind) bool { return m.Kind == kind }) {
		r.t.Fatalf("it sent %+v, want the kinds %v", sent, kinds)
	}
	return sent
}

const unstable, noOffset = -2, -1

func (r *rig) wantStable(want int64) {
	r.t.Helper()
	for _, fetch := range []FetchRequest{{All: true}, {Partitions: []format.Partition{payments(0)}}} {
		fetch.Group, fetch.From, fetch.Stable = testGroup, outsider, true
		got := int64(noOffset)
		for _, commit := range answer(r, r.Fetch(fetch)) {
			if got = commit.Offset; commit.Unstable {
				got = unstable
			}
		}
		wantEqual(r, got, want)
	}
}

func TestPendingOffsetsTakeEffectOnlyIfTheirTransactionCommits(t *testing.T) {
	r := newRig(t)
	w := r.newWriter(1)
	first := w.pended(5)
	r.wantStable(unstable)
	wantEqual(r, len(answer(r, r.fetch())), 0)
	wantRefusal(r, r.Delete(DeleteRequest{testGroup}), kerr.NonEmptyGroup)
	r.end(part.Commit, first)
	r.wantStable(5)

	second := w.pended(9)
	r.end(part.Commit, first) // late
	r.wantStable(unstable)
	r.end(part.Abort, second)
	r.takeOver()
	r.wantStable(5)
	answer(r, r.Delete(DeleteRequest{testGroup}))
	wantEqual(r, sortedKeys(r.stored), []string{termKey})
}

func TestPendingOffsetsAreAnsweredOnceCommittedAndEnlistedAndStillOpen(t *testing.T) {
	r := newRig(t)
	w := r.newWriter(1)
	r.end(part.Abort, w.pended(1))

	pending := w.pend(2)
	enlist := r.wantSent(part.Enlist)[0] // while the record is on its way
	r.say(part.Enlisted, enlist)
	wantWaiting(r, pending)
	answer(r, pending)
	r.end(part.Abort, enlist)

	pending = w.pend(3)
	r.pass(part.Retry)
	wantWaiting(r, pending)
	refusal := r.wantSent(part.Enlist, part.Enlist)[0].Answer(part.Abort, 0)
	refusal.Fenced = true
	r.Hear(testShard, refusal)
	wantRefusal(r, pending, kerr.InvalidProducerEpoch)
	r.wantStable(noOffset)
}

func TestAZombiesPartsNeverHaveItsSuccessorsNames(t *testing.T) {
	r := newRig(t)
	w := r.newWriter(1)
	w.pend(1)
	r.Tick(maxTickGap)
	r.wantSent() // for its term is not committed
	r.takeOver()
	w.connect()
	first := w.pended(1)
	r.end(part.Commit, first)
	r.takeOver()
	w.connect()
	if second := w.pended(2); second.Part == first.Part || second.Term <= first.Term {
		t.Errorf("%+v follows %+v", second, first)
	}
}

func TestANewOwnerEnlistsAnInheritedPartAndAddsNothingUntilAnswered(t *testing.T) {
	r := newRig(t)
	w := r.newWriter(1)
	old := w.pended(5)
	r.say(part.Commit, old) // whose marker is lost
	r.wantSent()
	zombie, sealed := r.takeOver()
	zombie.Hear(testShard, old.Answer(part.Check, 0))
	sealed.finishAll()
	r.wantSent()

	w.connect()
	r.say(part.Enlisted, old)
	r.pass(maxTickGap)
	again := r.wantSent(part.Enlist)[0]
	wantEqual(r, again, old.Answer(part.Enlist, old.Term+1))
	r.say(part.Enlisted, old)
	wantRefusal(r, w.pend(9), kerr.CoordinatorLoadInProgress)
	r.say(part.Check, old)
	r.chain.finishAll()
	r.wantSent(part.Open)
	r.end(part.Commit, again)
	r.wantStable(5)
}

func TestOfTwoOffsetsTheLaterWinsWhicheverTakesEffectFirst(t *testing.T) {
	r := newRig(t)
	earlier, later := r.newWriter(1).pended(5), r.newWriter(2).pended(9)
	r.takeOver()
	r.end(part.Commit, later)
	r.end(part.Commit, earlier)
	r.wantStable(9)

	overtaken := r.newWriter(1).pended(12)
	answer(r, r.commit(outsider, payments(0), 20))
	r.end(part.Commit, overtaken)
	r.wantStable(20)

	earlier, later = r.newWriter(1).pended(25), r.newWriter(2).pended(29)
	r.end(part.Abort, later)
	r.end(part.Commit, earlier)
	r.wantStable(25)
}

func TestAStaleMembersOffsetsAreRefused(t *testing.T) {
	r := newRig(t)
	w := r.newWriter(1)
	w.from = Identity{Member: "gone", Generation: 1}
	wantRefusal(r, w.pend(1), kerr.IllegalGeneration)
	member, _ := r.stablePair("a", "b")
	for want, from := range map[error]Identity{
		kerr.IllegalGeneration: {member.Member, member.Instance, member.Generation - 1},
		kerr.UnknownMemberID:   {"gone", "", member.Generation},
		kerr.FencedInstanceID:  {"gone", member.Instance, member.Generation},
	} {
		w.from = from
		wantRefusal(r, w.pend(1), want)
	}
	for _, w.from = range []Identity{member, outsider} {
		r.end(part.Commit, w.pended(1))
	}

	r = newRig(t)
	reader, _ := r.reconciledPair("")
	w = r.newWriter(1)
	w.from = reader.Identity
	r.end(part.Commit, w.pended(1))
	w.from.Generation += 5
	wantRefusal(r, w.pend(2), kerr.IllegalGeneration)
}

func TestOffsetsOnAConnectionThatWasLeftBehindAreRefused(t *testing.T) {
	r := newRig(t)
	w := r.newWriter(1)
	abandoned := *w
	w.connect()
	r.end(part.Commit, w.pended(5))
	wantRefusal(r, abandoned.pend(5), deputy.ErrOldConnection)
	r.end(part.Commit, w.pended(6))

	r.takeOver()
	wantRefusal(r, w.pend(7), deputy.ErrOldConnection)
	w.connect()
	r.end(part.Commit, w.pended(7))

	// A producer that is forgotten has no old connection trusted.
	abandoned = *w
	w.connect()
	r.end(part.Commit, w.pended(8))
	for id := range int64(maxGates) {
		r.say(part.Sweep, part.Message{Producer: r.newWriter(id + 2).producer, Part: part.Name{Place: part.Place{Group: testGroup}}})
	}
	wantRefusal(r, abandoned.pend(7), deputy.ErrOldConnection)
	if gates := len(r.machine().parts.gates); gates > maxGates {
		t.Errorf("it has %d gates", gates)
	}
}

func TestASweepEndsEveryConnectionAndWaitsForTheOpenPart(t *testing.T) {
	r := newRig(t)
	w := r.newWriter(1)
	open := w.pended(5)
	sweep := part.Message{Producer: w.producer, Part: part.Name{Place: open.Part.Place}, Nonce: 7}
	r.say(part.Sweep, sweep)
	r.chain.finishAll()
	r.wantSent()
	r.end(part.Abort, open)
	r.say(part.Sweep, sweep)
	r.wantSent()
	wantRefusal(r, w.pend(6), deputy.ErrOldConnection)
	wantEqual(r, r.wantSent(part.Swept)[0].Nonce, 7)
	w.connect()
	w.pended(6)
}

// Producer ids are easy to guess, and no ACL covers them.
func TestAStrangerWhoUsesAProducersIDDoesNotShutItsConnectionOut(t *testing.T) {
	r := newRig(t)
	w := r.newWriter(1)
	r.end(part.Commit, w.pended(5))
	stranger := r.newWriter(1)
	stranger.producer.TransactionalID = "stranger"
	r.end(part.Abort, stranger.pended(0))
	r.end(part.Commit, w.pended(6))
}
