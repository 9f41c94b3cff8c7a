package lane

import (
	"testing"

	"driftlog/test/known"
)

// retryAfterFallingTimestamps repeats each of ten batches with LogAppendTime, and counts the refusals. Another producer has some segments between them.
// Their timestamps fall from 100.
func retryAfterFallingTimestamps(t *testing.T, segmentsBetween int32, clockMillis int64) (refused int) {
	s := newStage(t)
	owner := s.found()
	send := func(sequence int) *sent {
		b := timed(uint64(100-sequence), header(7, 0, int32(sequence), 1))
		b.AskForAppendTime()
		return owner.finish(owner.sendAs(Append{Batch: b, ClockMillis: clockMillis}))
	}
	offsets := []int64{send(0).Offset}
	for sequence := range segmentsBetween {
		if owner.finish(owner.send(8, 0, sequence, 1)); sequence%(segmentsBetween/9) == 0 {
			offsets = append(offsets, send(len(offsets)).Offset)
		}
	}
	for sequence, offset := range offsets {
		if retry := send(sequence); retry.Err == ErrOutOfOrder {
			refused++
		} else {
			s.wantOffset(retry, offset)
		}
	}
	return refused
}

func TestAnOldRetryGetsItsOffsetUnderLogAppendTimeThoughTimestampsFall(t *testing.T) {
	if refused := retryAfterFallingTimestamps(t, 1800, 100); refused > 0 {
		t.Errorf("%d retries from far back are refused", refused)
	}
	if refused := retryAfterFallingTimestamps(t, 45, 1); refused > 0 {
		t.Errorf("%d retries that are dated ahead are refused", refused)
	}
}

func TestAnOldRetryFromFarBackGetsItsOffsetThoughItIsDatedAhead(t *testing.T) {
	if refused := retryAfterFallingTimestamps(t, 1800, 1); refused > 0 {
		known.Shows(t, "old-retry-append-time", "%d retries are refused", refused)
	}
}
