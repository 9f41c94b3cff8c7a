package batch_test

import (
	"bytes"
	"slices"
	"testing"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
)

func TestHidingLeaderEpochsChangesNothingElse(t *testing.T) {
	runsIn := func(leaderEpoch int32) [][]byte {
		placed := func(offset int64) []byte {
			b := batch.Batch(batchtest.Of(make([]byte, offset)))
			b.Place(offset, leaderEpoch)
			return b
		}
		return [][]byte{slices.Concat(placed(1), placed(2), placed(3)), placed(4)}
	}
	shared := runsIn(7)
	if got, want := slices.Concat(batch.WithoutLeaderEpochs(shared)...), slices.Concat(runsIn(-1)...); !bytes.Equal(got, want) {
		t.Errorf("got\n%x, want\n%x", got, want)
	}
	if !slices.EqualFunc(shared, runsIn(7), bytes.Equal) {
		t.Error("the batches that other readers share were changed")
	}
}
