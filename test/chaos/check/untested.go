package check

import (
	"errors"
	"fmt"
	"slices"

	"driftlog/test/chaos/history"
)

// needs lists the promises that a run cannot put to the test without some means. Every other
// promise must be, in every run.
var needs = map[history.Means][]Promise{
	history.OwnFaults:   {NoFalseAcks, DeadMembersGo, LiveMembersStay, ReadableInTime, Refuses, Unready, Rerouted, GivesWay, StuckUnready, StopsCleanly, BucketSound},
	history.Audit:       {Durable, OnlyDurableReads, Atomic, Seeks},
	history.Metrics:     {NoRebalance, NoExits, WithinMemory},
	history.MemoryLimit: {WithinMemory},
}

// exempt takes what the history's first entry says that the run does without.
func (r *Report) exempt(lacks []history.Means) {
	for _, means := range lacks {
		if means == history.Audit && r.Audited {
			continue
		}
		for _, p := range needs[means] {
			r.Promises[p].Lacked = means
		}
	}
}

// Untested lists the promises that no observation bore on, although the run had the means.
func (r *Report) Untested() []Promise {
	return slices.DeleteFunc(slices.Clone(promises), func(p Promise) bool {
		return r.Promises[p].Checked > 0 || r.Promises[p].Lacked != ""
	})
}

// Err is nil only if every promise was put to the test, and kept.
func (r *Report) Err() (err error) {
	if broken := r.Broken(); len(broken) > 0 {
		err = fmt.Errorf("promises were broken: %q", broken)
	}
	if untested := r.Untested(); len(untested) > 0 {
		err = errors.Join(err, fmt.Errorf("promises were not put to the test: %q", untested))
	}
	return err
}
