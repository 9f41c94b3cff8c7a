package kafka

import (
	"slices"
	"testing"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
	"driftlog/internal/format"
)

func sequenced(first int32) batch.Batch {
	draft := batchtest.Draft(batchtest.Events([]byte("x"))...)
	draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = 7, 0, first
	return batchtest.Seal(draft)
}

func TestOnlyTheEarliestRefusedBatchOfAConnectionRepeats(t *testing.T) {
	var conn midstreamBatches
	var p format.Partition
	conn.refused(p, sequenced(5), 0)
	conn.refused(p, sequenced(6), 0)
	if conn.repeats(p, sequenced(6)) || !conn.repeats(p, sequenced(5)) {
		t.Error("of 5 and 6, it is 5 that repeats")
	}
	conn.refused(p, sequenced(5), 0)
	if conn.repeats(p, sequenced(4)) || conn.repeats(p, sequenced(5)) {
		t.Error("5 repeats, although 4 has come since")
	}
}

func TestAConnectionRemembersFewRefusedBatches(t *testing.T) {
	var conn midstreamBatches
	for index := range int32(10 * maxMidstreamBatches) {
		conn.refused(format.Partition{Index: index}, sequenced(5), 0)
	}
	if len(conn.first) != maxMidstreamBatches {
		t.Errorf("it has %d", len(conn.first))
	}
}

func TestAProducerThatIsMidstreamInThousandsOfPartitionsGetsIntoThemAll(t *testing.T) {
	const rounds = 16
	var conn midstreamBatches
	var waiting []format.Partition
	for index := range int32(rounds * maxMidstreamBatches) {
		conn.refused(format.Partition{Topic: 1, Index: index}, sequenced(5), 0) // and never sent again
		waiting = append(waiting, format.Partition{Topic: 2, Index: index})
	}
	for range rounds + 1 {
		waiting = slices.DeleteFunc(waiting, func(p format.Partition) bool {
			if conn.repeats(p, sequenced(5)) {
				return true
			}
			conn.refused(p, sequenced(5), midstreamPatience)
			return false
		})
	}
	if len(waiting) > 0 {
		t.Errorf("%d partitions still refuse it", len(waiting))
	}
}
