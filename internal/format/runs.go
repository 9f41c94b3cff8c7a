package format

import "sort"

// liveRuns is how far from a partition's end most readers are.
const liveRuns = 4

// RunsFrom drops the runs that end at or before offset.
func RunsFrom(runs []StoredRun, offset int64) []StoredRun {
	if older := len(runs) - liveRuns; older > 0 && runs[older].Base <= offset {
		runs = runs[older:]
	}
	return runs[sort.Search(len(runs), func(i int) bool { return runs[i].End > offset }):]
}

// BatchesIn returns a run's bytes in its segment's body, or nil if that is nil.
func BatchesIn(body []byte, run *StoredRun) []byte {
	if body == nil {
		return nil
	}
	return body[run.From:][:run.Bytes:run.Bytes]
}

// BytesOf is the size of all the runs.
func BytesOf(runs []StoredRun) (bytes int64) {
	for i := range runs {
		bytes += int64(runs[i].Bytes)
	}
	return bytes
}
