package verify

import (
	"slices"
	"testing"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
	"driftlog/internal/format"
	"driftlog/internal/log/producers"
)

// mergedRun has one event of each of the producers 7 and 8.
func mergedRun() (run format.Run, stored []byte) {
	for i := range int64(2) {
		draft := batchtest.Draft(batchtest.Events([]byte{byte(i)})...)
		draft.FirstOffset, draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = i, 7+i, 0, 0
		b := batchtest.Seal(draft)
		stored, run.Sequences = append(stored, b...), append(run.Sequences, producers.SequenceOf(b, b.Digest(), i))
	}
	run.SavedBytes = 1
	return run, batch.Merging{Codec: batch.Zstd, MaxBytes: 1000}.Merge(stored)
}

func TestAMergedRunMustHaveTheRowsThatItsHeadLists(t *testing.T) {
	for name, spoil := range map[string]func(*format.Run, *[]byte){
		"":                     func(*format.Run, *[]byte) {},
		"no rows":              func(_ *format.Run, stored *[]byte) { *stored = batch.First(*stored) },
		"another digest":       func(_ *format.Run, stored *[]byte) { (*stored)[len(*stored)-1]++ },
		"another sequence":     func(_ *format.Run, stored *[]byte) { (*stored)[len(*stored)-5] += 2 },
		"an unlisted producer": func(run *format.Run, _ *[]byte) { run.Sequences = run.Sequences[:1] },
		"a missing producer":   func(run *format.Run, _ *[]byte) { run.Sequences = slices.Repeat(run.Sequences, 2) },
		"no word of merging":   func(run *format.Run, _ *[]byte) { run.SavedBytes = 0 },
	} {
		run, stored := mergedRun()
		spoil(&run, &stored)
		if err := checkSequences(&run, stored); (err == nil) != (name == "") {
			t.Errorf("with %q the error is %v", name, err)
		}
	}
}

func TestAPackThatSaysThatItHasMergedBatchesMustHaveRows(t *testing.T) {
	_, stored := mergedRun()
	for problems, data := range [][]byte{stored, batch.First(stored)} {
		chunk := format.Ref{Length: int64(len(data)), Checksum: format.Checksum(data), End: 2, MaxTimestamp: batchtest.FirstTimestamp}
		head := format.Pack{ID: format.PackID{Epoch: 1}, Merged: true, Sections: []format.Section{{Partition: format.Partition{Topic: 1}, Refs: []format.Ref{chunk}}}}
		a := &audit{places: map[string]int{}}
		if a.checkPack(head.ID.Key(), append(head.Head(), data...)); len(a.report.Problems) != problems {
			t.Errorf("with %d bytes of rows, the problems are %v", len(data)-len(batch.First(data)), a.report.Problems)
		}
	}
}

func TestAPacksRowsMustDescribeItsEvents(t *testing.T) {
	_, stored := mergedRun()
	check := func(saysMerged bool) error {
		chunk := format.Ref{Length: int64(len(stored)), Checksum: format.Checksum(stored), End: 2, MaxTimestamp: batchtest.FirstTimestamp}
		return new(pack).checkChunk(stored, format.Partition{}, chunk, nil, saysMerged)
	}
	if err := check(true); err != nil || check(false) == nil {
		t.Errorf("a sound chunk gives %v, and in a pack that has no word of merging %v", err, check(false))
	}
	if stored[len(stored)-1]++; check(true) == nil {
		t.Error("a row with another digest passes")
	}
}
