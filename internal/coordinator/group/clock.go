package group

import (
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/store"
)

const (
	// maxTickGap is the most time that one tick may bring. A longer gap means that this process
	// was paused, and members are not to blame for the heartbeats that it did not hear.
	maxTickGap = 500 * time.Millisecond

	// maxTakeoverGap is the most time that one change of owner may bring: a noteInterval, the
	// slowest failover, and a little. The rest of a longer gap was an outage.
	maxTakeoverGap = 4 * time.Second
)

// A clock is a shard's own time, on which all its deadlines lie. It runs while the shard has an
// owner and through the short gaps between owners, and stands still in a pause or an outage.
//
// An owner advances it by its own ticks. The next one reads it from the chain, and measures the gap
// by the store's dates, so no two nodes' clocks are ever compared.
type clock struct {
	now time.Duration
	// date is the store's time at now. It advances with now, and does not follow each answer,
	// so that the rounding of dates cancels from one takeover to the next and does not add up.
	date time.Time
	// expiredAt is the store's time at an earlier expiry pass. See [machine.expiry pass].
	expiredAt time.Time
}

func (c *clock) tick(elapsed time.Duration, storeTime time.Time) {
	c.advance(min(elapsed, maxTickGap), storeTime)
}

// resume is for a clock that an earlier owner stored.
func (c *clock) resume(storeTime time.Time) {
	var gap time.Duration
	if c.date.Unix() > 0 {
		gap = min(max(storeTime.Sub(c.date), 0), maxTakeoverGap)
	}
	c.advance(gap, storeTime)
}

func (c *clock) advance(by time.Duration, storeTime time.Time) {
	c.now, c.date = c.now+by, c.date.Add(by)
	// The store's dates are rounded, and as old as its last answer. A clock's own is left to run while that explains the difference.
	if lag := storeTime.Sub(c.date); lag > 2*store.DateGrain || lag < -store.MaxDateAge {
		c.date = storeTime
	}
}

func (m *machine) saveClock() {
	m.state.Put(clockKey, encodeClock(m.clock))
}

func encodeClock(c clock) []byte {
	e := beginValue()
	encodeInstant(e, c.now)
	encodeDate(e, c.date)
	encodeDate(e, c.expiredAt)
	return e.Buf
}

func decodeClock(d *format.Decoder) clock {
	return clock{now: decodeInstant(d), date: decodeDate(d), expiredAt: decodeDate(d)}
}

func encodeInstant(e *format.Encoder, at time.Duration) { e.Uint(uint64(at.Milliseconds())) }

// decodeInstant leaves room to add any timeout.
func decodeInstant(d *format.Decoder) time.Duration {
	return time.Duration(d.UintUpTo(uint64(chain.Never/2/time.Millisecond))) * time.Millisecond
}

func encodeDate(e *format.Encoder, date time.Time) { e.Int(date.UnixMilli()) }
func decodeDate(d *format.Decoder) time.Time       { return time.UnixMilli(d.Int()) }
