package verify

import (
	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/producers"
)

// A retry of a batch that was merged is judged by the rows behind the merged one. Here those are held to its events, and to its segment's head.

// checkMerged takes apart the merged ones among some sound batches, each part against its row's digest. Their object says whether it may have any.
func checkMerged(p format.Partition, data []byte, allowed bool) (sent []byte, err error) {
	if !allowed && batch.HasMerged(data) {
		return nil, format.Damaged("has merged batches of partition %v, and does not say so", p)
	}
	if sent, err = batch.AsSent(data); err != nil {
		return nil, format.Damaged("in partition %v, %v", p, err)
	}
	return sent, nil
}

// checkSequences checks that a run which was merged holds the producers' batches that its head lists, and no others.
func checkSequences(run *format.Run, data []byte) error {
	sent, err := checkMerged(run.Partition, data, run.SavedBytes > 0)
	if err != nil || run.SavedBytes == 0 {
		return err
	}
	listed := run.Sequences
	for b := range batch.All(sent) {
		if !b.Idempotent() || b.Control() {
			continue
		}
		if len(listed) == 0 || listed[0] != producers.SequenceOf(b, b.Digest(), b.BaseOffset()) {
			return format.Damaged("does not list the batch at offset %d of partition %v as its producer sent it", b.BaseOffset(), run.Partition)
		}
		listed = listed[1:]
	}
	if len(listed) > 0 {
		return format.Damaged("lacks the producer's batch that it lists at offset %d of partition %v", listed[0].Offset, run.Partition)
	}
	return nil
}
