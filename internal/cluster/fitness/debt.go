package fitness

import (
	"time"

	"driftlog/internal/store"
)

// A node whose large puts fail, heartbeats included, finds the store silent, and loses its lane before it can be stuck. The answer
// to any small write ends that silence, and says nothing of segments. So the node owes a probe, and is stuck until one passes.
// That is no spell: it has no wait and counts as no relapse, since it may follow a plain cut, which has healed.
// A cut that has lasted shows itself by stopping the reads too, and leaves no debt.

// A debt is a probe that a node must pass before it is ready. The zero debt is none.
// It is the smallest probe, which is larger than a heartbeat. One of a segment's size might be more than any node could pass.
type debt struct {
	owed  bool
	since time.Duration
	// due says that the silence has ended.
	due bool
}

// observeDebt takes the work of the last tick. A segment that had landed would have ended the silence, so one that no longer waits has gone with its lane.
func (j *Judge) observeDebt(earlier Work) {
	d, p := &j.debt, &j.probing
	switch {
	case j.spell != spell{}, j.work.Store.ReadSilence > j.length(store.GiveUp): // a spell takes a probe too
		*d = debt{}
	case j.storeless && j.farness.watching && j.silent() && earlier.Undecided > j.length(store.Silent)/2 && j.work.Undecided == 0:
		*d = debt{owed: true, since: j.now}
	case !d.owed:
	case !p.running && p.shown > 0 && p.shownAt >= d.since && p.Bytes >= minProbeBytes:
		*d = debt{}
	case !j.silent():
		d.due = true
	}
}
