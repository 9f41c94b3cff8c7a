package lane

import (
	"encoding/binary"
	"testing"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/producers"
	"driftlog/internal/store"
	"driftlog/test/known"
)

func timed(millis uint64, b batch.Batch) batch.Batch {
	binary.BigEndian.PutUint64(b[27:], millis)
	binary.BigEndian.PutUint64(b[35:], millis)
	return b
}

func TestAProducerThatBeginsAgainDoesNotWaitForTheLogToBeRead(t *testing.T) {
	for _, logAppendTime := range []bool{false, true} {
		s := newStage(t)
		owner := s.found()
		for sequence := range int32(1000) {
			owner.finish(owner.send(8, 0, sequence, 1))
			if sequence == 20 {
				owner.commit(0)
			}
		}
		for sequence := range int32(format.RetryWindow + 1) {
			owner.commit(1 + sequence)
		}
		gets, afresh := 0, timed(1, header(7, 0, 0, 1))
		if logAppendTime {
			afresh.AskForAppendTime()
		}
		s.before = func(store.Request) { gets++ }
		if s.wantError(owner.finish(owner.sendAs(Append{Batch: afresh})), ErrOutOfOrder); gets > 16*producers.SearchReadAhead {
			t.Errorf("with LogAppendTime %t, it took %d gets", logAppendTime, gets)
		}
	}
}

// Any writer can append under another's producer id, so even Java's batch may meet a sequence that is used.
func TestANewBatchIsRefusedIfAnOlderOneHasItsSequence(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	for sequence := range int32(2 * format.RetryWindow) {
		owner.commit(sequence)
	}
	s.must(owner.keep(format.Upkeep{Trims: []format.Trim{{Partition: payments, Start: 1}}}))
	s.wantError(owner.finish(owner.sendAs(Append{Batch: timed(1, header(7, 0, 1, 1)), Digest: otherEvents, RetriesLate: true})), ErrOutOfOrder)
}

// An append does not say which user has sent it. Only its node can refuse it, in a cluster that binds producer ids.
func TestAnotherWriterCannotUseUpAProducersSequence(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	owner.commit(0)
	owner.finish(owner.sendAs(Append{Batch: header(7, 0, 1, 1), Digest: otherEvents}))
	if own := owner.finish(owner.event(1)); own.Err == ErrOutOfOrder {
		known.Shows(t, "foreign-producer-id", "its next batch got %v", own.Err)
	} else {
		s.wantOffset(own, 1)
	}
}

func TestALateRetryOfJavasGetsItsOffsetThoughTheOriginalIsDeleted(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	for sequence := range int32(2 * format.RetryWindow) {
		owner.commit(sequence)
	}
	s.must(owner.keep(cuts["trimmed"](1)))
	if retry := owner.finish(owner.retryLate(0)); retry.Err == ErrDuplicate {
		known.Shows(t, "java-retry-of-deleted-batch", "it is told to retry, and always will be")
	} else {
		s.wantOffset(retry, 0)
	}
}

func TestABatchWithNothingToCompareItWithIsNotAcknowledged(t *testing.T) {
	s := newStage(t)
	owner := s.foundAt(format.Oldest) // whose entries have no digests
	owner.commit(0)
	s.must(owner.keep(format.Upkeep{Trims: []format.Trim{{Partition: payments, Start: 1}}}))
	owner.checkpoint()
	owner = s.successor()
	s.wantError(owner.finish(owner.sendAs(Append{Batch: header(7, 0, 0, 1), Digest: otherEvents, RetriesLate: true})), ErrDuplicate)
}

// librdkafka retries that late if one of its threads is held up. This is its first batch, which goes without [Append.RetriesLate].
// For a later one, package kafka gives the same answer.
func TestALateRetryOfLibrdkafkasIsNotOutOfOrder(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	for sequence := range int32(2 * format.RetryWindow) {
		owner.commit(sequence)
	}
	s.must(owner.keep(format.Upkeep{Trims: []format.Trim{{Partition: payments, Start: 1}}}))
	s.wantOffset(owner.finish(owner.send(7, 0, 1, 1)), 1)
	if deleted := owner.finish(owner.sendAs(Append{Batch: header(7, 0, 0, 1), NoNewStart: true})); deleted.Err == ErrOutOfOrder {
		known.Shows(t, "overtaken-and-deleted", "the batch was at offset 0")
	} else {
		s.wantError(deleted, ErrDuplicate)
	}
}

// With LogAppendTime, the application's timestamps would make such a retry look like a new start.
func TestALateRetryOfLibrdkafkasIsFoundThoughLaterBatchesHaveOlderTimestamps(t *testing.T) {
	const batches = 200
	s := newStage(t)
	owner := s.found()
	send := func(sequence int32, late bool) *sent {
		b := timed(uint64(batches-sequence), header(7, 0, sequence, 1))
		b.AskForAppendTime()
		return owner.finish(owner.sendAs(Append{Batch: b, RetriesLate: late, NoNewStart: sequence == 0}))
	}
	for sequence := range int32(batches) {
		owner.finish(owner.send(8, 0, sequence, 1))
	}
	for sequence := range int32(batches) {
		s.wantOffset(send(sequence, false), int64(batches+sequence))
	}
	s.wantOffset(send(1, true), batches+1)
	s.wantOffset(send(0, false), batches)
}
