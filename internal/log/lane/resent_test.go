package lane

import (
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
	"driftlog/internal/format"
	"driftlog/internal/log/part"
	"driftlog/internal/store"
	"driftlog/test/known"
)

// A hasty producer raises its own epoch. Each of its events is a letter, and was made so many steps after the start.
type hasty struct {
	start, step   int64
	codec         batch.Codec
	logAppendTime bool
	connection    time.Duration
	laterIDs      int64
}

func newHasty() hasty { return hasty{start: time.Now().Add(-2 * time.Second).UnixMilli(), step: 1} }

func (h hasty) batch(epoch int16, sequence int32, letters string) batch.Batch {
	var records []kmsg.Record
	for i, letter := range []byte(letters) {
		records = append(records, kmsg.Record{OffsetDelta: int32(i), TimestampDelta64: (int64(letter) - int64(letters[0])) * h.step, Value: []byte{letter}})
	}
	draft := batchtest.Draft(records...)
	draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = 7+h.laterIDs, epoch, sequence
	draft.FirstTimestamp = h.start + int64(letters[0])*h.step
	draft.MaxTimestamp = max(draft.FirstTimestamp, h.start+int64(letters[len(letters)-1])*h.step)
	if h.codec != batch.Uncompressed {
		draft = batchtest.Compress(draft, h.codec)
	}
	b := batchtest.Seal(draft)
	if h.logAppendTime {
		b.AskForAppendTime()
	}
	return b
}

func (h hasty) send(owner *actor, epoch int16, sequence int32, letters string) *sent {
	return owner.finish(owner.sendAs(Append{Batch: h.batch(epoch, sequence, letters), ClockMillis: 1, Sender: Sender{Connection: h.connection}}))
}

// store has batches stored in epoch 0, each at the offset of its sequence.
func (h hasty) store(owner *actor, batches ...string) {
	sequence := 0
	for _, letters := range batches {
		owner.stage.wantOffset(h.send(owner, 0, int32(sequence), letters), int64(sequence))
		sequence += len(letters)
	}
}

// meanwhiles are what may happen between two epochs of a producer. Each returns the owner afterwards.
var meanwhiles = map[string]func(*stage, *actor) *actor{
	"nothing":    func(_ *stage, owner *actor) *actor { return owner },
	"a takeover": func(s *stage, _ *actor) *actor { return s.successor() },
	"a pack": func(s *stage, owner *actor) *actor {
		_, err := owner.newChores(nil).Pack(s.Context(), 1<<20, 1<<20)
		s.must(err)
		owner.checkpoint()
		return s.successor()
	},
	"a spill": func(_ *stage, owner *actor) *actor {
		owner.spillAll(owner.newChores(nil), DefaultLimits.Spills)
		return owner
	},
	"a spill that is unserved": func(s *stage, owner *actor) *actor {
		owner.spillAll(owner.newChores(nil), DefaultLimits.Spills)
		s.unserved = format.SpillsPrefix
		return owner
	},
	"a spill that is lost": func(s *stage, owner *actor) *actor {
		owner.spillAll(owner.newChores(nil), DefaultLimits.Spills)
		s.must(s.bucket.Delete(s.Context(), s.keys(format.SpillsPrefix)))
		return owner
	},
}

func TestABatchThatIsSentAgainInANewEpochIsStoredOnce(t *testing.T) {
	start := newHasty().start
	for kind, h := range map[string]hasty{
		"plain":              {start: start, step: 1},
		"compressed":         {start: start, step: 1, codec: batch.Zstd},
		"LogAppendTime":      {start: start, step: 1, logAppendTime: true},
		"one timestamp":      {},
		"falling timestamps": {start: start, step: -1},
	} {
		for name, meanwhile := range meanwhiles {
			t.Run(kind+" after "+name, func(t *testing.T) {
				s := newStage(t)
				owner := s.found()
				h.store(owner, "AB", "C", "DE", "F", "G")
				owner = meanwhile(s, owner)
				for epoch, letters := range []string{"AB", "BCD", "BH", "C", "EFGH", "GH"} {
					for range 2 { // the refusal may be lost
						s.wantError(h.send(owner, int16(1+epoch), 0, letters), ErrResent)
						s.wantError(h.send(owner, int16(1+epoch), int32(len(letters)), "I"), ErrOvertaking)
					}
				}
				s.wantOffset(h.send(owner, 9, 0, "HI"), 7)
				s.wantOffset(h.send(owner, 9, 0, "HI"), 7)
				s.wantError(h.send(owner, 10, 0, "I"), ErrResent)
				s.wantEnd(owner, 9)
			})
		}
	}
}

// The client has heard of all but B when it begins a new epoch.
func TestABatchThatIsSentAgainInANewEpochIsNotAcknowledgedBehindALaterOne(t *testing.T) {
	for name, meanwhile := range meanwhiles {
		for _, letters := range []string{"ABC", "ABCDEFGHIJKLMNOPQRSTUVWXY"} {
			t.Run(letters+" and "+name, func(t *testing.T) {
				s, h := newStage(t), newHasty()
				owner := s.found()
				h.store(owner, strings.Split(letters, "")...)
				owner = meanwhile(s, owner)
				s.wantError(h.send(owner, 1, 0, "B"), ErrResent)
				s.wantOffset(h.send(owner, 2, 0, "Z"), int64(len(letters)))
			})
		}
	}
}

func TestANewEpochWaitsForTheLastOnesBatchesToBeCommitted(t *testing.T) {
	s, h := newStage(t), newHasty()
	owner := s.found()
	owner.sendAs(Append{Batch: h.batch(0, 0, "A")})
	again := h.send(owner, 1, 0, "A")
	if s.wantError(again, ErrUnrecalled); !again.InDoubt {
		t.Error("a stored event is denied")
	}
	s.wantError(h.send(owner, 1, 0, "A"), ErrResent)
	s.wantEnd(owner, 1)
}

func TestAnOriginalThatArrivesDuringTheComparisonIsComparedToo(t *testing.T) {
	s, h := newStage(t), newHasty()
	owner := s.found()
	h.store(owner, "A")
	again := owner.sendAs(Append{Batch: h.batch(1, 0, "B")})
	late := owner.sendAs(Append{Batch: h.batch(0, 1, "B")})
	owner.flush()
	s.wantOffset(late, 1)
	s.wantError(owner.finish(again), ErrResent)
}

func TestANewEpochMayBeginWithTheSameBytesAtALaterTimeAndReadsNothing(t *testing.T) {
	s, h := newStage(t), newHasty()
	owner := s.found()
	h.store(owner, strings.Split("AAAAAAA", "")...)
	owner = s.successor()
	h.start++
	first, second := owner.sendAs(Append{Batch: h.batch(1, 0, "A")}), owner.sendAs(Append{Batch: h.batch(1, 1, "A")})
	s.before = func(r store.Request) { t.Errorf("it asked the store for %s", r.Key) }
	owner.answerRecalls()
	s.before = nil
	s.wantOffset(owner.finish(first), 7)
	s.wantOffset(second, 8)
}

func TestAProducerThatRepeatsOneEventWithOneTimestampGetsPastItsRefusals(t *testing.T) {
	s, h := newStage(t), hasty{}
	owner := s.found()
	h.store(owner, "A")
	for range 2 * mostResent { // it hears none of these
		s.wantError(h.send(owner, 1, 0, "A"), ErrResent)
	}
	for epoch := range int16(mostResent) {
		s.wantError(h.send(owner, 1+epoch, 0, "A"), ErrResent)
	}
	s.wantOffset(h.send(owner, mostResent+1, 0, "A"), 1)
	s.wantOffset(h.send(owner, mostResent+2, 0, "A"), 2)
	owner.Owner.now += repeaterMemory
	s.wantError(h.send(owner, mostResent+3, 0, "A"), ErrResent)
}

// Refusals in its other partitions keep raising the producer's epoch.
func TestAProducerThatRepeatsARefusedEventAfterStoringOthersIsLetIn(t *testing.T) {
	s, h := newStage(t), hasty{}
	owner := s.found()
	h.store(owner, "AB")
	s.wantError(h.send(owner, 1, 0, "A"), ErrResent)
	s.wantOffset(h.send(owner, 0, 2, "C"), 2) // a late original shows nothing
	s.wantError(h.send(owner, 2, 0, "A"), ErrResent)
	s.wantError(h.send(owner, 3, 0, "B"), ErrResent)
	s.wantOffset(h.send(owner, 4, 0, "DA"), 3)
	s.wantOffset(h.send(owner, 5, 0, "A"), 5)
}

func TestCopiesAreRefusedInOneOutageAfterAnotherButNotForEver(t *testing.T) {
	s, h := newStage(t), hasty{}
	owner := s.found()
	for round := range int16(mostRounds + 1) {
		h.start++
		s.wantOffset(h.send(owner, 2*round, 0, "A"), int64(round))
		if again := h.send(owner, 2*round+1, 0, "A"); round < mostRounds {
			s.wantError(again, ErrResent)
		} else {
			s.wantOffset(again, mostRounds+1)
		}
	}
}

func TestANewEpochIsLeftInDoubtWhileTheLogCannotBeRead(t *testing.T) {
	s, h := newStage(t), newHasty()
	owner := s.found()
	h.store(owner, "AB")
	owner = meanwhiles["a pack"](s, owner)
	s.unserved = format.PacksPrefix(owner.State().Lane)
	s.wantError(h.send(owner, 1, 0, "B"), ErrUnrecalled)
	s.unserved = ""
	s.wantError(h.send(owner, 1, 0, "B"), ErrResent)
}

func TestAnEventThatHasLeftTheLogIsNotStoredAgainInANewEpoch(t *testing.T) {
	for _, cut := range cuts {
		synctest.Test(t, func(t *testing.T) {
			s, h := newStage(t), newHasty()
			owner := s.found()
			h.store(owner, "AB", "C")
			owner = meanwhiles["a pack"](s, owner)
			s.must(owner.keep(cut(3)))
			for _, letters := range []string{"AB", "BC", "CD"} {
				s.wantError(h.send(owner, 1, 0, letters), ErrResent)
			}
			// The lane is idle, so its own clock stands still.
			owner.now += 10 * time.Second
			owner.Owner.now = owner.now
			h.start = time.Now().UnixMilli()
			s.wantOffset(h.send(owner, 2, 0, "C"), 3)
		})
	}
}

func TestADeletedEventFromBeforeTheLastFiveBatchesIsNotStoredAgainInANewEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, h := newStage(t), newHasty()
		owner := s.found()
		h.store(owner, strings.Split("ABCDEFGH", "")...)
		s.must(owner.keep(cuts["trimmed"](2)))
		s.wantError(h.send(owner, 1, 0, "B"), ErrResent)
		s.wantOffset(h.send(owner, 2, 0, "I"), 8)
	})
}

func TestAProducerWhoseTimestampsLagBeginsAnEpochThoughItsBatchesHaveLeftTheLog(t *testing.T) {
	s, h := newStage(t), hasty{start: time.Now().Add(-5 * time.Minute).UnixMilli(), step: 1}
	owner := s.found()
	h.store(owner, "A", "B")
	s.must(owner.keep(cuts["trimmed"](2)))
	s.wantError(h.send(owner, 1, 0, "B"), ErrResent)
	s.wantOffset(h.send(owner, 2, 0, "C"), 2)
}

// Format 1 has no digests, so the retry is refused, and its client begins a new epoch.
func TestARetryOfADeletedBatchOfFormat1IsNotStoredAgain(t *testing.T) {
	s, h := newStage(t), hasty{step: 1}
	owner := s.foundAt(format.Oldest)
	owner.sendAs(Append{Batch: h.batch(0, 0, "A")}).Digest = 0
	owner.flush()
	s.must(owner.keep(cuts["trimmed"](1)))
	owner.checkpoint()
	owner = s.successor()
	s.wantError(h.send(owner, 0, 0, "A"), ErrDuplicate)
	s.wantError(h.send(owner, 1, 0, "A"), ErrResent)
}

func TestADeletedEventWithAnOldTimestampIsNotStoredAgainInABatchThatIsCutAnew(t *testing.T) {
	s, h := newStage(t), hasty{step: 1}
	owner := s.found()
	h.store(owner, "AB")
	s.must(owner.keep(cuts["trimmed"](2)))
	s.wantError(h.send(owner, 1, 0, "AB"), ErrResent)
	if again := h.send(owner, 2, 0, "B"); again.Err == nil {
		known.Shows(t, "new-epoch-duplicates", "B was at offset 1, and is stored again at %d", again.Offset)
	} else {
		s.wantError(again, ErrResent)
	}
}

func TestACopyIsRefusedThoughItsProducersEpochsHaveRunOut(t *testing.T) {
	s, h := newStage(t), newHasty()
	owner := s.found()
	s.wantOffset(h.send(owner, math.MaxInt16, 0, "A"), 0)
	s.wantError(h.send(owner, 0, 0, "A"), ErrOldProducerEpoch) // as librdkafka goes on
	h.laterIDs++                                               // as Java does
	if again := h.send(owner, 0, 0, "A"); again.Err == nil {
		known.Shows(t, "new-epoch-duplicates", "under a new id, A is stored again at offset %d", again.Offset)
	} else {
		s.wantError(again, ErrResent)
	}
}

func TestATransactionMaySendTheEventsOfAnAbortedOneAgain(t *testing.T) {
	s, h := newStage(t), newHasty()
	owner := s.found()
	for epoch := range int16(3) {
		what := inPart(7, epoch, 0)
		what.Batch = h.batch(epoch, 0, "A")
		what.Batch[22] |= 0x10
		sent := owner.sendAs(what)
		enlist := owner.enlistLast()
		s.wantOffset(owner.finish(sent), 2*int64(epoch))
		owner.tell(part.Abort, enlist)
		owner.flush()
	}
}

func TestATransactionsRetryOfADeletedBatchIsNotStoredAgainThoughItsSpillIsLost(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	first := owner.transact(0, 0)
	owner.enlistLast()
	s.wantOffset(owner.finish(first), 0)
	s.must(owner.keep(cuts["trimmed"](1)))
	owner = meanwhiles["a spill that is lost"](s, owner)
	s.wantError(owner.finish(owner.transact(0, 0)), ErrUnrecalled)
}
