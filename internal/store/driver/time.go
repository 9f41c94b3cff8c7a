package driver

import (
	"time"

	"driftlog/internal/store"
	"driftlog/internal/store/remote"
)

// A dated bucket has a clock other than this machine's.
type dated interface{ Clock() *remote.ClockCheck }

// Time implements [store.Client].
func (d *Driver) Time() time.Time {
	if b, has := d.bucket.(dated); has {
		return b.Clock().Time()
	}
	return d.bucket.Time()
}

// Latest is the latest that Time may be, also while that is in doubt. It is for stamps, and nothing may be deleted by it.
func (d *Driver) Latest() time.Time {
	if b, has := d.bucket.(dated); has {
		return b.Clock().Latest()
	}
	return d.bucket.Time()
}

// Earliest is the earliest that Time may be, or zero while that is in doubt. Things expire by it.
func (d *Driver) Earliest() time.Time {
	now := d.Time()
	return d.Skew().Earliest(now)
}

// Floor is Earliest, also while the time is in doubt. No stamp is lowered past it.
func (d *Driver) Floor() time.Time {
	if b, has := d.bucket.(dated); has {
		return b.Clock().Floor()
	}
	return d.bucket.Time()
}

// Skew is zero unless the store's clock has jumped, or was not this machine's at the start and nothing has borne it out since.
func (d *Driver) Skew() store.Skew {
	if b, has := d.bucket.(dated); has {
		return b.Clock().Skew()
	}
	return 0
}

// Steady is [remote.ClockCheck.Steady].
func (d *Driver) Steady() bool {
	b, has := d.bucket.(dated)
	return !has || b.Clock().Steady()
}

// BearOut takes the Time of a node that has no skew. If that is the same as this one's, it is this machine's clock that is wrong.
func (d *Driver) BearOut(theirs time.Time) {
	if b, has := d.bucket.(dated); has {
		b.Clock().BearOut(theirs)
	}
}

func (d *Driver) doubtsTime() bool {
	b, has := d.bucket.(dated)
	return has && b.Clock().Doubts()
}
