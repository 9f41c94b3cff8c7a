package driver

import (
	"log/slog"
	"sync"
	"time"

	"driftlog/internal/store"
)

const (
	// maxMachineOffset is how far this machine's clock may be from the store's, with the store's still believed.
	maxMachineOffset = 24 * time.Hour
	// maxStandstill is how long this machine may have been stopped without either of its clocks showing it.
	maxStandstill = 365 * 24 * time.Hour
	// A jump to this machine's own time, or along with it, is believed once it has lasted for jumpSettles.
	jumpSettles = time.Hour
	// Two clocks may drift apart by store.MaxDateAge in each driftInterval.
	driftInterval = time.Hour
)

// A moment is a reading of both of this machine's clocks.
type moment struct {
	wall time.Time
	// elapsed is by the monotonic one, which nobody sets.
	elapsed time.Duration
}

var processBegan = time.Now()

func thisMoment() moment {
	now := time.Now()
	return moment{now.Round(0), now.Sub(processBegan)}
}

// An anchor is a date of the store's, and when it was heard. The zero anchor is none.
type anchor struct {
	date    time.Time
	elapsed time.Duration
	// ahead is how far the date was ahead of this machine's wall clock.
	ahead time.Duration
}

func (a anchor) at(m moment) time.Time { return a.date.Add(m.elapsed - a.elapsed) }

// bearsOut reports whether an answer may have that date, if the store's clock has run evenly since.
func (a anchor) bearsOut(date time.Time, sent, answered moment) bool {
	return !a.date.IsZero() && a.at(sent).Sub(date) <= store.MaxDateAge && date.Sub(a.at(answered)) <= store.MaxDateAge
}

// A clockCheck holds the store's clock against this machine's. While they cannot both be right, the time is
// unknown, so nothing expires, and whatever is stamped gets the latest time that it may be.
// The machine's clocks can thus only keep things for longer.
type clockCheck struct {
	logger *slog.Logger

	mu sync.Mutex
	// date is the store's time as of its last answer, and zero if it has never said.
	date    time.Time
	doubted bool
	// believed is the clock that is gone by, and jumped another that the store has kept to since it left that.
	believed, jumped anchor
	complainAt       time.Duration
	// skew is from when the store's clock was first believed, until this machine's or a peer bears that out.
	skew store.Skew
}

// hear takes an answer that says what the store holds.
func (c *clockCheck) hear(clock *storeClock, sent, answered moment) {
	c.mu.Lock()
	c.date = clock.now()
	date := c.date
	first, skewed := c.believed.date.IsZero(), c.skew != 0
	c.doubted = !c.believes(sent, answered)
	switch ahead := date.Sub(answered.wall); {
	case c.doubted:
	case ahead.Abs() <= store.MaxDateAge:
		c.skew = 0
	case first:
		c.skew = store.Skew(ahead)
	}
	warn := c.skew != 0 && !skewed
	complain := c.doubted && answered.elapsed >= c.complainAt
	if complain {
		c.complainAt = answered.elapsed + store.ComplaintInterval
	}
	c.mu.Unlock()

	if warn {
		orDiscard(c.logger).Warn("the store's clock and this machine's differ, so things expire that much late unless another node bears the store's out; set the wrong clock right",
			"store_time", date, "machine_time", answered.wall)
	}
	if complain {
		orDiscard(c.logger).Error("the store's Date is missing, has jumped or is far from this machine's clock, so nothing expires; set the wrong clock right",
			"store_time", date, "machine_time", answered.wall)
	}
}

func (c *clockCheck) believes(sent, answered moment) bool {
	heard := anchor{c.date, answered.elapsed, c.date.Sub(answered.wall)}
	// An answer that took long, as across a pause, says too little of when it was dated.
	prompt := answered.elapsed-sent.elapsed <= store.Patience
	switch {
	case c.believed.date.IsZero():
		if heard.ahead.Abs() > maxMachineOffset {
			return false
		}
	case c.believed.bearsOut(c.date, sent, answered):
		prompt = prompt && answered.elapsed-c.believed.elapsed >= driftInterval
	case heard.ahead.Abs() > store.MaxDateAge && (heard.ahead-c.believed.ahead).Abs() > store.MaxDateAge:
		c.jumped = anchor{}
		return false
	case !c.jumped.bearsOut(c.date, sent, answered):
		c.jumped = heard
		return false
	case answered.elapsed-c.jumped.elapsed < jumpSettles:
		return false
	}
	if c.jumped = (anchor{}); prompt {
		c.believed = heard
	}
	return true
}

// time is [store.Client.Time].
func (c *clockCheck) time() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.doubted {
		return time.Time{}
	}
	return c.date
}

// latest is [Driver.Latest]. It leaves out only a date that no standstill explains, which would keep a pack for years.
func (c *clockCheck) latest(now moment) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	other := c.skew.Latest(c.believed.at(now)).Add(store.MaxDateAge)
	switch {
	case !c.doubted:
		return c.skew.Latest(c.date)
	case c.believed.date.IsZero():
		other = now.wall
	case min(c.date.Sub(now.wall), c.date.Sub(other)) > maxStandstill:
		return other
	}
	if date := c.skew.Latest(c.date); date.After(other) {
		return date
	}
	return other
}

func (c *clockCheck) currentSkew() store.Skew {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.skew
}

func (c *clockCheck) bearOut(theirs time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.doubted && theirs.Sub(c.date).Abs() <= store.MaxDateAge {
		c.skew = 0
	}
}

func (c *clockCheck) doubts() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.doubted
}

// A remote bucket has a clock other than this machine's.
type remote interface{ clockCheck() *clockCheck }

func (b *s3Bucket) clockCheck() *clockCheck { return &b.transport.clockCheck }

// Time implements [store.Client].
func (d *Driver) Time() time.Time {
	if b, has := d.bucket.(remote); has {
		return b.clockCheck().time()
	}
	return d.bucket.Time()
}

// Latest is the latest that Time may be, also while that is in doubt. It is for stamps, and nothing may be deleted by it.
func (d *Driver) Latest() time.Time {
	if b, has := d.bucket.(remote); has {
		return b.clockCheck().latest(thisMoment())
	}
	return d.bucket.Time()
}

// Earliest is the earliest that Time may be, or zero while that is in doubt. Things expire by it.
func (d *Driver) Earliest() time.Time {
	now := d.Time()
	return d.Skew().Earliest(now)
}

// Skew is zero unless the store's clock was not this machine's at the start, and nothing has borne it out since.
func (d *Driver) Skew() store.Skew {
	if b, has := d.bucket.(remote); has {
		return b.clockCheck().currentSkew()
	}
	return 0
}

// BearOut takes the Time of a node that has no skew. If that is the same as this one's, it is this machine's clock that is wrong.
func (d *Driver) BearOut(theirs time.Time) {
	if b, has := d.bucket.(remote); has {
		b.clockCheck().bearOut(theirs)
	}
}

func (d *Driver) doubtsTime() bool {
	b, has := d.bucket.(remote)
	return has && b.clockCheck().doubts()
}
