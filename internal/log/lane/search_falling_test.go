package lane

import (
	"slices"
	"testing"

	"driftlog/test/known"
)

// retryAfterFallingTimestamps repeats each of ten batches with LogAppendTime, and returns the sequences that are refused.
// Other producers have some segments before and between them. Their timestamps fall from 100.
func retryAfterFallingTimestamps(t *testing.T, segmentsBefore, segmentsBetween int32, clockMillis int64) (refused []int) {
	s := newStage(t)
	owner := s.found()
	send := func(sequence int) *sent {
		b := timed(uint64(100-sequence), header(7, 0, int32(sequence), 1))
		b.AskForAppendTime()
		return owner.finish(owner.sendAs(Append{Batch: b, ClockMillis: clockMillis}))
	}
	for sequence := range segmentsBefore {
		owner.finish(owner.send(9, 0, sequence, 1))
	}
	offsets := []int64{send(0).Offset}
	for sequence := range segmentsBetween {
		if owner.finish(owner.send(8, 0, sequence, 1)); sequence%(segmentsBetween/9) == 0 {
			offsets = append(offsets, send(len(offsets)).Offset)
		}
	}
	for sequence, offset := range offsets {
		if retry := send(sequence); retry.Err == ErrOutOfOrder {
			refused = append(refused, sequence)
		} else {
			s.wantOffset(retry, offset)
		}
	}
	return refused
}

func TestAnOldRetryGetsItsOffsetUnderLogAppendTimeThoughTimestampsFall(t *testing.T) {
	if refused := retryAfterFallingTimestamps(t, 0, 1800, 100); refused != nil {
		t.Errorf("retries from far back are refused: %v", refused)
	}
	if refused := retryAfterFallingTimestamps(t, 0, 45, 1); refused != nil {
		t.Errorf("retries that are dated ahead are refused: %v", refused)
	}
}

func TestAnOldRetryFromFarBackGetsItsOffsetThoughItIsDatedAhead(t *testing.T) {
	if refused := retryAfterFallingTimestamps(t, 0, 1800, 1); refused != nil {
		t.Errorf("the retries of %v are refused", refused)
	}
}

func TestAnOldRetryOfAFirstBatchGetsItsOffsetThoughItIsDatedAhead(t *testing.T) {
	if refused := retryAfterFallingTimestamps(t, 400, 1800, 1); slices.Equal(refused, []int{0}) {
		known.Shows(t, "old-retry-append-time", "the retry of the first batch is refused")
	} else if refused != nil {
		t.Errorf("the retries of %v are refused", refused)
	}
}
