package archive

import "driftlog/internal/format"

const (
	// A topic that is kept for ever has packs of its own, since a shared one must be rewritten for its bytes to go.
	// But that costs a put each, so on a lane with more than maxSolitaryTopics those share that have less than solitaryBytes to pack.
	maxSolitaryTopics = 32
	solitaryBytes     = 1 << 20
)

// A kind is the partitions that may share a pack: those that expire together.
type kind struct {
	Retention
	topic format.TopicID
}

// forEver reports whether there is no time limit. Cleaning is such a limit.
func (r Retention) forEver() bool { return r.Millis < 0 && !r.Cleaning.On }

// kinds is for packing some runs, or with none for merging the newest packs.
func (h *History) kinds(retention func(format.Partition) Retention, runs []Run) func(format.Partition) kind {
	lasting := map[format.TopicID]int64{}
	count := func(p format.Partition, bytes int64) {
		if retention(p).forEver() {
			lasting[p.Topic] += bytes
		}
	}
	for p, kept := range h.roots {
		var bytes int64
		if n := kept.Refs(); runs == nil && n > 0 && retention(p).forEver() {
			if last := kept.Root().Refs[n-1]; last.Level == format.SectionLevel {
				bytes = last.Bytes / packsIn(last)
			}
		}
		count(p, bytes)
	}
	for _, run := range runs {
		count(run.Partition, int64(len(run.Batches)))
	}
	return func(p format.Partition) kind {
		k := kind{Retention: retention(p)}
		k.Cleaning.MaxBatchBytes = 0 // which has no bearing on when events go
		if k.forEver() && (len(lasting) <= maxSolitaryTopics || lasting[p.Topic] >= solitaryBytes) {
			k.topic = p.Topic
		}
		return k
	}
}
