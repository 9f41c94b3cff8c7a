package remote

import (
	"sync"
	"time"

	"driftlog/internal/store"
)

// A storeClock is the store's time, as the dates of its answers show it.
//
// Packs are stamped with it, and a stamp that is too old expires them early. So it goes forward at
// once, and back only to undo its last step or when two answers in a row say so. That it may be
// ahead for one answer is for those who expire things to allow for.
type storeClock struct {
	mu               sync.Mutex
	newest, previous time.Time
	// doubted says that the last answer was dated long before both.
	doubted bool
}

func (c *storeClock) note(date time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	doubted := c.doubted
	c.doubted = false
	switch {
	case date.After(c.newest):
		c.previous, c.newest = c.newest, date
	case c.newest.Sub(date) <= store.MaxDateAge:
		c.previous = c.newest // confirmed
	case doubted || !c.previous.IsZero() && c.previous.Sub(date) <= store.MaxDateAge:
		c.previous, c.newest = date, date
	default:
		c.doubted = true
	}
}

// now is the zero time before the first answer.
func (c *storeClock) now() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.newest
}
