package driver

const (
	// The share of refused flushes is averaged over rationFlushes. Catching up touches the store's limit too gently to
	// take it past rationShare, so beyond that the flushes are themselves too many.
	rationFlushes = 32
	rationShare   = 1.0 / 6
)

// A ration says whether the store takes fewer requests than the cluster's flushes would make. It is pure.
//
// Flushes wait for no pacer, so they must become fewer and larger. That lasts until the limit has not been touched for
// calmAfter, by them or by the paced classes, which use what they leave.
type ration struct {
	refused float64
	until   instant
}

// flushed learns from the store's answer to an attempt at a flush.
func (r *ration) flushed(now instant, throttled bool) {
	if r.refused -= r.refused / rationFlushes; throttled {
		if r.refused += 1.0 / rationFlushes; r.refused > rationShare {
			r.until = now + calmAfter
		}
	}
}

// touched takes the time of the pacer's last cut.
func (r *ration) touched(at instant) {
	if at < r.until {
		r.until = max(r.until, at+calmAfter)
	}
}

func (r *ration) holds(now instant) bool { return now < r.until }
