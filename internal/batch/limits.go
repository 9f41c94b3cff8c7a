package batch

import (
	"errors"
	"fmt"
	"math"
)

// ErrTimestamp refuses a batch for a timestamp that is too far from the node's clock.
var ErrTimestamp = errors.New("timestamp out of range")

// noTimestamp is Kafka's value for a record that has none.
const noTimestamp = -1

// Contents are what [Examine] learns of a batch's records, for a topic's settings to judge.
type Contents struct {
	// Keyless says that some record has no key.
	Keyless bool
	// PlainBytes is the size of the batch without compression.
	PlainBytes int
	// oldest and newest leave out the records that have no timestamp.
	oldest, newest int64
	// largestInflated is the largest record's length, or 0 if the batch is not compressed.
	largestInflated int64
}

func noContents() Contents {
	return Contents{PlainBytes: HeaderBytes, oldest: math.MaxInt64, newest: math.MinInt64}
}

func (c *Contents) add(r outline, compressed bool) {
	c.Keyless, c.PlainBytes = c.Keyless || r.keyless, HeaderBytes+int(r.end)
	if r.timestamp != noTimestamp {
		c.oldest, c.newest = min(c.oldest, r.timestamp), max(c.newest, r.timestamp)
	}
	if compressed {
		c.largestInflated = max(c.largestInflated, r.length)
	}
}

// A Limit is an upper bound. Its zero value allows everything.
type Limit struct {
	Set  bool
	Most int64
}

// exceededBetween reports whether high is further above low than the limit. No difference of two int64 overflows a uint64.
func (l Limit) exceededBetween(low, high int64) bool {
	return l.Set && high > low && uint64(high-low) > uint64(l.Most)
}

// RecordLimits are those that a topic sets on each record.
type RecordLimits struct {
	// BeforeMillis and AfterMillis bound the distance of its timestamp from the clock.
	BeforeMillis, AfterMillis Limit
	// InflatedBytes bounds a record in a compressed batch.
	InflatedBytes Limit
}

// Check says which limit a batch breaks, if any.
func (l RecordLimits) Check(c Contents, nowMillis int64) error {
	switch {
	case l.InflatedBytes.exceededBetween(0, c.largestInflated):
		return fmt.Errorf("%w: a record decompresses to %d bytes, and the topic's max.decompressed.message.bytes is %d", ErrInvalid, c.largestInflated, l.InflatedBytes.Most)
	case l.BeforeMillis.exceededBetween(c.oldest, nowMillis):
		return fmt.Errorf("%w: %d at %d, and the topic's message.timestamp.before.max.ms is %d", ErrTimestamp, c.oldest, nowMillis, l.BeforeMillis.Most)
	case l.AfterMillis.exceededBetween(nowMillis, c.newest):
		return fmt.Errorf("%w: %d at %d, and the topic's message.timestamp.after.max.ms is %d", ErrTimestamp, c.newest, nowMillis, l.AfterMillis.Most)
	}
	return nil
}
