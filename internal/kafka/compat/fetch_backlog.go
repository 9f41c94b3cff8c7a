package compat

import (
	"slices"

	"driftlog/internal/log/lane"
)

// A consumer has one fetch in flight to a node, so the stock limit for a partition is also the most that it can read of one
// in a round trip. A hot partition grows about as fast as that. No client holds a reply to that limit, since Kafka passes it
// too, for a large batch. So a partition that fills its part of a reply gets more in the next. See journal/hot-partitions.md.

const (
	// stockPartitionBytes is the default of every client. One that asks for anything else has chosen it, and is held to it.
	stockPartitionBytes = 1 << 20
	// backlogBytes is how much more one reply may have, for all its partitions. The limit on the whole reply still holds.
	backlogBytes = 7 << 20
	// maxBacklogs is as many partitions as fill a reply at the stock limit. More have nothing to gain.
	maxBacklogs = 16
)

// AllowForBacklogs raises the limits of the partitions that [Fetch.NoteBacklogs] has found.
func (f *Fetch) AllowForBacklogs(reads []lane.Read) {
	backlogs := f.backlogs
	if len(backlogs) == 0 {
		return
	}
	behind := make([]*lane.Read, 0, maxBacklogs)
	for i := range reads {
		if r := &reads[i]; r.MaxBytes == stockPartitionBytes && slices.Contains(backlogs, r.Partition) {
			behind = append(behind, r)
		}
	}
	for _, r := range behind {
		r.MaxBytes += backlogBytes / len(behind)
	}
}

// NoteBacklogs remembers a partition from a large read until a small one reaches its end. Java leaves it out of the
// fetches between, for as long as the application has yet to take its events.
func (f *Fetch) NoteBacklogs(reads []lane.Read) {
	if !f.Gets(LargerFetches) {
		return
	}
	backlogs := f.backlogs
	for i := range reads {
		r := &reads[i]
		switch at, large := slices.Index(backlogs, r.Partition), r.Bytes > stockPartitionBytes/2; {
		case at < 0 && large:
			backlogs = append(backlogs[max(0, len(backlogs)+1-maxBacklogs):], r.Partition)
		case at >= 0 && !large && NextOffset(r) >= r.Limit():
			backlogs = slices.Delete(backlogs, at, at+1)
		}
	}
	f.backlogs = backlogs
}
