package remote

import (
	"cmp"
	"log/slog"
	"slices"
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
	// A date may seem to be maxLead off only because dates are cut to a second, and take time to arrive.
	maxLead = 3 * store.DateGrain
)

// A moment is a reading of both of this machine's clocks.
type moment struct {
	wall time.Time
	// elapsed is by the monotonic one, which nobody sets.
	elapsed time.Duration
}

var unheard = slog.New(slog.DiscardHandler)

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

// lead is how far a date is ahead of all that this machine's clocks explain, and negative if it is behind. Only the wall clock counts a suspend.
func (a anchor) lead(date time.Time, sent, answered moment) store.Skew {
	if lead := min(date.Sub(a.at(answered)), date.Sub(answered.wall)-a.ahead); lead > maxLead {
		return store.Skew(lead)
	}
	if lead := date.Sub(a.at(sent)); lead < -maxLead {
		return store.Skew(lead)
	}
	return 0
}

// A ClockCheck holds the store's clock against this machine's. While they cannot both be right, the time is
// unknown, so nothing expires, and whatever is stamped gets the latest time that it may be.
// The machine's clocks can thus only keep things for longer.
type ClockCheck struct {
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
	// lead is how far the date has jumped, by too little to be doubted.
	lead store.Skew
}

// hear takes an answer that says what the store holds.
func (c *ClockCheck) hear(clock *storeClock, sent, answered moment) {
	c.mu.Lock()
	c.date = clock.now()
	date := c.date
	first, skewed := c.believed.date.IsZero(), c.skew != 0
	c.doubted = !c.believes(sent, answered)
	// A slow answer may have been dated at any time since its request was sent.
	switch ahead := min(max(date.Sub(answered.wall), 0), date.Sub(sent.wall)); {
	case c.doubted:
	case max(date.Sub(sent.wall).Abs(), date.Sub(answered.wall).Abs()) <= maxLead:
		c.skew = 0
	case ahead.Abs() <= maxLead:
	case first || isLarge(c.skew) && !isLarge(store.Skew(ahead)):
		c.skew = store.Skew(ahead)
	}
	// A date that is the machine's own time is more likely right than the anchor.
	if c.lead = 0; !c.doubted && !c.believed.date.IsZero() && date.Sub(answered.wall).Abs() > maxLead {
		c.lead = c.believed.lead(date, sent, answered)
	}
	warn := c.skew != 0 && !skewed
	complain := c.doubted && answered.elapsed >= c.complainAt
	if complain {
		c.complainAt = answered.elapsed + store.ComplaintInterval
	}
	c.mu.Unlock()

	if warn {
		cmp.Or(c.logger, unheard).Warn("the store's clock and this machine's differ, so things expire that much late unless another node bears the store's out; set the wrong clock right",
			"store_time", date, "machine_time", answered.wall)
	}
	if complain {
		cmp.Or(c.logger, unheard).Error("the store's Date is missing, has jumped or is far from this machine's clock, so nothing expires; set the wrong clock right",
			"store_time", date, "machine_time", answered.wall)
	}
}

func (c *ClockCheck) believes(sent, answered moment) bool {
	heard := anchor{c.date, answered.elapsed, c.date.Sub(answered.wall)}
	// An answer that took long, as across a pause, says too little of when it was dated.
	prompt := answered.elapsed-sent.elapsed <= store.Patience
	switch {
	case c.believed.date.IsZero():
		if heard.ahead.Abs() > maxMachineOffset {
			return false
		}
	case c.believed.bearsOut(c.date, sent, answered):
		due := driftInterval
		if c.believed.lead(c.date, sent, answered) != 0 {
			due += jumpSettles
		}
		prompt = prompt && answered.elapsed-c.believed.elapsed >= due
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

// Time is [store.Client.Time].
func (c *ClockCheck) Time() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.doubted {
		return time.Time{}
	}
	return c.date
}

// Latest is the latest that the store's time may be, also while that is in doubt.
func (c *ClockCheck) Latest() time.Time { return c.latest(thisMoment()) }

// latest leaves out only a date that no standstill explains, which would keep a pack for years.
func (c *ClockCheck) latest(now moment) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	other := c.skew.Latest(c.believed.at(now)).Add(store.MaxDateAge)
	switch {
	case !c.doubted:
		behind, _ := c.uncertainty()
		return behind.Latest(c.date)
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

// Floor is the earliest that the store's time may be, also while that is in doubt.
func (c *ClockCheck) Floor() time.Time { return c.floor(thisMoment()) }

func (c *ClockCheck) floor(now moment) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, ahead := c.uncertainty(); !c.doubted {
		return ahead.Earliest(c.date)
	}
	times := []time.Time{now.wall, cmp.Or(c.date, now.wall)}
	if !c.believed.date.IsZero() {
		times = append(times, c.believed.at(now))
	}
	return slices.MinFunc(times, time.Time.Compare)
}

// Skew is zero once this machine or a peer has borne the store's clock out, unless that has since jumped.
func (c *ClockCheck) Skew() store.Skew {
	c.mu.Lock()
	defer c.mu.Unlock()
	behind, ahead := c.uncertainty()
	return cmp.Or(ahead, behind)
}

// Steady reports whether any skew is only a small difference that the clocks have had all along.
func (c *ClockCheck) Steady() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.lead == 0 && !isLarge(c.skew)
}

// uncertainty joins the skew with a jump since. The date is held against both the machine's clock and what it was before, so it may be off either way.
func (c *ClockCheck) uncertainty() (behind, ahead store.Skew) {
	if isLarge(c.skew) {
		return min(0, c.skew), max(0, c.skew)
	}
	return min(0, c.lead, c.lead+c.skew), max(0, c.lead, c.lead+c.skew)
}

// isLarge reports whether a skew is more than a date may jump by and be believed.
func isLarge(s store.Skew) bool { return time.Duration(s).Abs() > store.MaxDateAge }

// BearOut takes the time of a peer that has no skew.
func (c *ClockCheck) BearOut(theirs time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.doubted && theirs.Sub(c.date).Abs() <= min(store.MaxDateAge, time.Duration(c.skew).Abs()/2) {
		c.skew = 0
	}
}

// Doubts reports whether the store's time is unknown.
func (c *ClockCheck) Doubts() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.doubted
}
