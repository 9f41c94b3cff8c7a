package compat

import (
	"slices"
	"testing"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
	"driftlog/internal/format"
)

func TestLibrdkafkaGetsOnThoughItsNodeForgetsWhatItHasRefused(t *testing.T) {
	c := new(Registry).Open(nil, time.Time{}, 1)
	if c.checkRun(events(0), sequenced(5)) == nil {
		t.Error("its first try is not refused")
	}
	if clear(c.registry.beginnings[:]); c.checkRun(events(0), sequenced(5)) != nil {
		t.Error("it is refused twice")
	}
}

func isRepeat(conn *gaps, p format.Partition, b batch.Batch) bool {
	_, repeats := conn.repeats(p, b)
	return repeats
}

func TestOnlyTheEarliestRefusedBatchOfAConnectionRepeats(t *testing.T) {
	var conn gaps
	var p format.Partition
	conn.refused(p, sequenced(5), 0, 0)
	conn.refused(p, sequenced(6), 0, 0)
	if isRepeat(&conn, p, sequenced(6)) || !isRepeat(&conn, p, sequenced(5)) {
		t.Error("of 5 and 6, it is 5 that repeats")
	}
	conn.refused(p, sequenced(5), 0, 0)
	if isRepeat(&conn, p, sequenced(4)) || isRepeat(&conn, p, sequenced(5)) {
		t.Error("5 repeats, although 4 has come since")
	}
}

func TestAConnectionRemembersFewRefusedBatches(t *testing.T) {
	var conn gaps
	for index := range int32(10 * maxGaps) {
		conn.refused(format.Partition{Index: index}, sequenced(5), 0, 0)
	}
	if len(conn.streams) != maxGaps {
		t.Errorf("it has %d", len(conn.streams))
	}
}

func TestAProducerThatIsMidstreamInThousandsOfPartitionsGetsIntoThemAll(t *testing.T) {
	const rounds = 16
	var conn gaps
	var waiting []format.Partition
	for index := range int32(rounds * maxGaps) {
		conn.refused(format.Partition{Topic: 1, Index: index}, sequenced(5), 0, 0) // and never sent again
		waiting = append(waiting, format.Partition{Topic: 2, Index: index})
	}
	for range rounds + 1 {
		waiting = slices.DeleteFunc(waiting, func(p format.Partition) bool {
			if isRepeat(&conn, p, sequenced(5)) {
				return true
			}
			conn.refused(p, sequenced(5), 0, GapPatience)
			return false
		})
	}
	if len(waiting) > 0 {
		t.Errorf("%d partitions still refuse it", len(waiting))
	}
}

func TestWhatAConnectionRemembersIsOnItsTab(t *testing.T) {
	var g gaps
	for i := range int32(maxGaps) {
		g.refused(events(i), batchtest.Of(make([]byte, 10)), 0, 1)
	}
	if g.forget(events(0)); g.bytes() < maxGaps*64 {
		t.Errorf("%d gaps are charged %d bytes", maxGaps, g.bytes())
	}
}

func TestTheOldestGreetersAreBounded(t *testing.T) {
	var g OldestGreeters
	for key := range uint64(maxGreeters + 10) {
		g.Add(key)
	}
	if keys, _ := g.Since(0); len(keys) != maxGreeters || g.number(maxGreeters+9) == 0 {
		t.Errorf("%d are kept", len(keys))
	}
}

func sequenced(first int32) batch.Batch {
	draft := batchtest.Draft(batchtest.Events([]byte("x"))...)
	draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = 7, 0, first
	return batchtest.Seal(draft)
}

func events(index int32) format.Partition { return format.Partition{Topic: 1, Index: index} }
