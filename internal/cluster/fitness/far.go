package fitness

import (
	"time"

	"driftlog/internal/store"
)

// A store that has become a second further from one node first seems silent, and then answers every put, a second late.
// The silence has had its witnesses. So the node need not serve its clients late for seconds, until its delays show the same.

const (
	// After a cut, the puts that waited are answered together, and the next ones in time. Answers are late in farAnswers ticks only if the store is far.
	farAnswers = 3
	// farGap is the longest that a busy lane goes without one.
	farGap = 300 * time.Millisecond
)

// farness follows the answers that end a witnessed silence.
type farness struct {
	watching    bool
	lateAnswers int
	// since is the last of them, or the end of the silence.
	since time.Duration
}

// observeFarness reports whether a node whose silence has ended is to stay storeless, while that is found out.
func (j *Judge) observeFarness(earlier store.Health) (waits bool) {
	f, health := &j.farness, j.work.Store
	switch {
	case j.storeless:
		*f = farness{watching: f.watching || j.outdone(1, health.Silence), since: j.now}
	case !f.watching:
	case j.far() || health.LastClaim <= store.Silent.At(j.usualLatency()) || j.now-f.since > farGap:
		*f = farness{}
	case health.Claims != earlier.Claims:
		f.lateAnswers, f.since = f.lateAnswers+1, j.now
	}
	return f.watching && !j.far()
}

func (j *Judge) far() bool { return j.farness.lateAnswers >= farAnswers }
