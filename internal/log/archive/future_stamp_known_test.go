package archive

import (
	"testing"
	"time"

	"driftlog/test/known"
)

func TestEventsExpireBehindAPackThatWasStampedInTheFuture(t *testing.T) {
	l := newTestLane(t)
	l.retention[1] = Retention{Millis: 10_000, Bytes: -1}
	truth := l.store.now
	for _, ahead := range []time.Duration{14 * 24 * time.Hour, 0} {
		l.store.now = truth.Add(ahead)
		l.append(part(0), 10, 0)
		l.must(l.pack(PackBytes))
	}
	l.store.now = truth.Add(time.Hour)
	if l.must(l.expire()); l.starts[part(0)] != 2 {
		known.Shows(t, "future-stamp", "with 10 s of retention, the partition starts at %d after an hour", l.starts[part(0)])
	}
}
