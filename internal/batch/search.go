package batch

import (
	"fmt"
	"math"
)

// An Event is what a search by time finds.
type Event struct {
	Offset, Timestamp int64
	LeaderEpoch       int32
}

// Search finds, in valid batches, the first event from an offset on whose timestamp is at least
// the given one. It may wait for its turn to decompress. It fails at a batch that takes
// more memory to open than this node has, which one with more may have taken.
func Search(data []byte, from, timestamp int64) (event Event, found bool, err error) {
	for b, _, rest := Cut(data); b != nil && !found; b, _, rest = Cut(rest) {
		if b.NextOffset() <= from || b.MaxTimestamp() < timestamp {
			continue
		}
		_, err := eachRecord(b, func(r outline) bool {
			event = Event{b.BaseOffset() + r.offsetDelta, r.timestamp, b.LeaderEpoch()}
			found = event.Offset >= from && r.timestamp >= timestamp
			return !found
		})
		if err != nil {
			return Event{}, false, fmt.Errorf("seeking in the batch at offset %d: %w", b.BaseOffset(), err)
		}
	}
	return event, found, nil
}

// MaxTimestampFrom is the greatest timestamp from an offset on, or math.MinInt64 if there are no
// such events. It opens only a batch that the offset cuts in two.
func MaxTimestampFrom(data []byte, from int64) int64 {
	greatest := int64(math.MinInt64)
	for b := range All(From(data, from)) {
		if b.BaseOffset() >= from {
			greatest = max(greatest, b.MaxTimestamp())
			continue
		}
		_, err := eachRecord(b, func(r outline) bool {
			if b.BaseOffset()+r.offsetDelta >= from {
				greatest = max(greatest, r.timestamp)
			}
			return true
		})
		if err != nil {
			greatest = max(greatest, b.MaxTimestamp())
		}
	}
	return greatest
}
