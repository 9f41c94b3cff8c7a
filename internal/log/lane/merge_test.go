package lane

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/budget"
	"driftlog/internal/log/chain"
	"driftlog/internal/store"
)

func inZstd(format.TopicID) batch.Merging { return batch.Merging{Codec: batch.Zstd, MaxBytes: 1 << 20} }

func carryOut(m *Merge) {
	for share := range m.Divide() {
		m.Work(share)
	}
	m.Finish()
}

// merged is what a Stepper would send in place of a request.
func (a *actor) merged(r chain.Request) chain.Request {
	if m := a.mergeOf(r); m != nil {
		carryOut(m)
		r, _ = a.Revise(m.request, &m.segment, m.head, m.body)
	}
	return r
}

// storeMerged has each batch merged between two of other producers', and returns its offset.
func (h hasty) storeMerged(owner *actor, batches ...string) (offsets []int64) {
	owner.Merging = inZstd
	sequence, other := int32(0), h
	for _, letters := range batches {
		other.laterIDs++
		owner.sendAs(Append{Batch: other.batch(0, 0, "x"), ClockMillis: 1})
		own := owner.sendAs(Append{Batch: h.batch(0, sequence, letters), ClockMillis: 2})
		owner.stage.wantError(owner.finish(owner.sendAs(Append{Batch: other.batch(0, 1, "yz"), ClockMillis: 3})), nil)
		offsets, sequence = append(offsets, own.Offset), sequence+int32(len(letters))
		if run := must(format.DecodeSegment(owner.heads[len(owner.heads)-1])).Runs[0]; run.SavedBytes < batch.HeaderBytes {
			owner.stage.Fatalf("the run %+v was not merged", run)
		}
	}
	return offsets
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func eachStoryOfMerging(t *testing.T, tell func(s *stage, h hasty, meanwhile func(*stage, *actor) *actor)) {
	start := newHasty().start
	for kind, h := range map[string]hasty{
		"CreateTime": {start: start, step: 1}, "LogAppendTime": {start: start, step: 1, logAppendTime: true},
		"one timestamp": {}, "falling timestamps": {start: start, step: -1},
	} {
		for name, meanwhile := range meanwhiles {
			t.Run(kind+" after "+name, func(t *testing.T) { tell(newStage(t), h, meanwhile) })
		}
	}
}

func TestAnOldRetryOfAMergedBatchGetsItsOffset(t *testing.T) {
	eachStoryOfMerging(t, func(s *stage, h hasty, meanwhile func(*stage, *actor) *actor) {
		owner, batches := s.found(), []string{"AB", "C", "DE", "F", "G", "H", "I", "J", "K"}
		offsets := h.storeMerged(owner, batches...)
		owner = meanwhile(s, owner)
		s.wantError(h.send(owner, 0, 2, "Q"), ErrOutOfOrder)
		sequence := int32(0)
		for i, letters := range batches {
			s.wantOffset(h.send(owner, 0, sequence, letters), offsets[i])
			sequence += int32(len(letters))
		}
		s.wantEnd(owner, int64(sequence)+3*int64(len(batches)))
	})
}

func TestAMergedEventThatIsSentAgainInANewEpochIsStoredOnce(t *testing.T) {
	eachStoryOfMerging(t, func(s *stage, h hasty, meanwhile func(*stage, *actor) *actor) {
		owner := s.found()
		h.storeMerged(owner, "AB", "C", "DE", "F", "G")
		owner = meanwhile(s, owner)
		for epoch, letters := range []string{"AB", "BCD", "C", "EFGH", "GH"} {
			s.wantError(h.send(owner, int16(1+epoch), 0, letters), ErrResent)
		}
		s.wantOffset(h.send(owner, 9, 0, "x"), 22) // which only its neighbours in those batches have sent
	})
}

func TestEveryBatchOfAMergedRunIsAcknowledgedWithTheTimeThatIsStored(t *testing.T) {
	s, h := newStage(t), hasty{logAppendTime: true}
	owner := s.found()
	owner.Merging, owner.bodies = inZstd, bodies{}
	first := owner.sendAs(Append{Batch: h.batch(0, 0, "A"), ClockMillis: 10})
	second := owner.finish(owner.sendAs(Append{Batch: h.batch(0, 1, "B"), ClockMillis: 20}))
	reads := []Read{{Partition: payments, LeaderEpoch: AnyLeaderEpoch, Offset: 1, MaxBytes: 1 << 20}}
	owner.Read(owner.bodies, reads, 1<<20, true)
	b := batch.First(reads[0].Batches[0])
	if first.AppendTime != 20 || second.AppendTime != 20 || b.MaxTimestamp() != 20 || b.Count() != 2 || reads[0].Bytes != len(b) || len(reads[0].Batches[0]) != len(b) {
		t.Errorf("the acks have %d and %d, and a reader gets %x", first.AppendTime, second.AppendTime, reads[0].Batches)
	}
}

func TestNothingIsMergedUntilTheLaneHasTheWriteVersion(t *testing.T) {
	s, h := newStage(t), newHasty()
	owner := s.foundAt(format.MergedBatches.Since() - 1)
	owner.Merging = inZstd
	for sequence, wantMerged := range []bool{false, true} {
		owner.Place(format.Placement{CatalogSlots: owner.State().CatalogSlots + 1, Version: format.MergedBatches.Since()})
		owner.sendAs(Append{Batch: h.batch(0, int32(2*sequence), "A")})
		owner.finish(owner.sendAs(Append{Batch: h.batch(0, int32(2*sequence+1), "B")}))
		if run := must(format.DecodeSegment(owner.heads[len(owner.heads)-1])).Runs[0]; run.SavedBytes > 0 != wantMerged {
			t.Errorf("flush %d has the run %+v", sequence, run)
		}
	}
}

// A mergingShell leaves merges to the test, and notes what is sent.
type mergingShell struct {
	*narrowShell
	merges []func()
	sent   []store.Request
}

func (s *mergingShell) Merge(m *Merge, done func()) {
	s.merges = append(s.merges, func() { carryOut(m); done() })
}

func (s *mergingShell) Send(r store.Request, decided func(store.Result)) {
	s.sent = append(s.sent, r)
	s.narrowShell.Send(r, decided)
}

// newMergingStepper has two flushes of two batches each that wait to be merged.
func newMergingStepper(t *testing.T) (*Stepper, *mergingShell, []*sent) {
	owner, shell := newStage(t).found(), &mergingShell{narrowShell: newFlood(t).narrowShell}
	owner.Merging = inZstd
	stepper := NewStepper(owner.Owner, shell, budget.New(DefaultLimits.FlushInterval, store.TwinsNone, shell), time.Time{})
	stepper.Start()
	var all []*sent
	for range 2 {
		var appends []*Append
		for range 2 {
			s, b := &sent{}, newHasty().batch(0, int32(len(all)), "A")
			s.Append = Append{Partition: payments, Batch: b, Digest: b.Digest(), Waiter: s}
			all, appends = append(all, s), append(appends, &s.Append)
		}
		shell.now += time.Second
		stepper.Append(appends)
	}
	if len(shell.merges) != 2 || len(shell.sent) > 0 {
		t.Fatalf("there are %d merges, and %d requests are ahead of them", len(shell.merges), len(shell.sent))
	}
	return stepper, shell, all
}

func TestAFlushIsPutOnceItIsMergedAndCommittedInOrder(t *testing.T) {
	stepper, shell, appends := newMergingStepper(t)
	shell.merges[1]()
	if shell.puts[0].decided(store.Result{Won: true}); slices.ContainsFunc(appends, func(s *sent) bool { return s.answered }) {
		t.Fatal("a batch is acknowledged before the first flush is put")
	}
	shell.merges[0]()
	shell.puts[1].decided(store.Result{Won: true})
	runs := stepper.owner.State().Partition(payments).Runs
	for i, r := range slices.Backward(shell.sent) {
		body, err := format.SegmentBody(bytes.Join(r.Body, nil), 0, runs[1-i].Segment)
		if err != nil || !batch.HasMerged(body) || int(runs[1-i].Bytes) != len(body) {
			t.Errorf("put %d has %d bytes, and the state has %+v: %v", i, len(body), runs[1-i], err)
		}
	}
	if bytes := stepper.owner.UncommittedBytes(); bytes != 0 || !appends[3].answered || appends[3].Offset != 3 {
		t.Errorf("%d bytes count as uncommitted, and the last append is %+v", bytes, appends[3])
	}
}

func TestTheBudgetIsToldWhatMergingWillSaveOfAFlush(t *testing.T) {
	stepper, shell, appends := newMergingStepper(t)
	next := &chain.Request{Request: store.Request{Body: [][]byte{nil, make([]byte, 2*len(appends[0].Batch))}}}
	if f := stepper.flushOf(next, shell.now); f.Saved != 0 {
		t.Errorf("before any has landed, a flush is %+v", f)
	}
	shell.merges[0]()
	shell.puts[0].decided(store.Result{Won: true})
	if f, put := stepper.flushOf(next, shell.now), len(shell.sent[0].Body[1]); f.Saved == 0 || int(float64(f.Bytes)*(1-f.Saved)+0.5) != put {
		t.Errorf("a flush is %+v, where one like it was put as %d bytes", f, put)
	}
}

func TestAFlushIsNotPutIfItsEpochEndsWhileItIsMerged(t *testing.T) {
	stepper, shell, appends := newMergingStepper(t)
	stepper.Step((*Owner).Abandon)
	if shell.merges[0](); len(shell.sent) > 0 || appends[0].Err != ErrNotOwner {
		t.Errorf("%d requests are sent, and the append has the error %v", len(shell.sent), appends[0].Err)
	}
}
