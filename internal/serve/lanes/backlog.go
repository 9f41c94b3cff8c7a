package lanes

import (
	"fmt"
	"log/slog"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/chain"
)

// A backlog counts a new owner's first events by tenths of a second. That shows whether its clients then waited for it to be sent them, or for the store.
type backlog struct {
	began time.Duration
	// clockMillis is the lane's clock as it was opened.
	clockMillis    int64
	put, committed [15]int64
	events         int64
	over           bool
}

const tenth = int64(time.Second/time.Millisecond) / 10

// note logs once, and only for a lane that was busy.
func (b *backlog) note(now time.Duration, segment *format.Segment, logger *slog.Logger) {
	const busyEvents = 1000
	at := (now - b.began).Milliseconds() / tenth
	if b.over {
		return
	} else if b.over = at >= int64(len(b.put)); b.over {
		if b.events >= busyEvents {
			logger.Info("a new owner's first events, by tenths of a second", "lane", segment.Lane, "put", fmt.Sprint(b.put), "committed", fmt.Sprint(b.committed))
		}
		return
	}
	// An epoch's first segment advances the clock by a pulse more than has passed.
	putAt := min(max(segment.ClockMillis-b.clockMillis-chain.PulseInterval.Milliseconds(), 0)/tenth, at)
	for i := range segment.Runs {
		count := segment.Runs[i].Count
		b.put[putAt], b.committed[at], b.events = b.put[putAt]+count, b.committed[at]+count, b.events+count
	}
}
