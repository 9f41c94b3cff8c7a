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
	history.Crews:       {CopiesKeepUp},
}

// casesNeed is the same for cases.
var casesNeed = map[Case]history.Means{
	Forwarded: history.Crews, ReadFromCopy: history.Crews, SeveralMembers: history.Crews,
	SeveralOwners: history.SmallLanes, PartitionsMove: history.SmallLanes,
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
	r.Unmet = slices.DeleteFunc(slices.Clone(cases), func(what Case) bool { return r.Met[what] > 0 || slices.Contains(lacks, casesNeed[what]) })
}

// Untested lists the promises that no observation bore on, although the run had the means.
func (r *Report) Untested() []Promise {
	return slices.DeleteFunc(slices.Clone(promises), func(p Promise) bool {
		return r.Promises[p].Checked > 0 || r.Promises[p].Lacked != ""
	})
}

// Err is nil only if every promise was put to the test and kept, and every case came up.
func (r *Report) Err() (err error) {
	if broken := r.Broken(); len(broken) > 0 {
		err = fmt.Errorf("promises were broken: %q", broken)
	}
	if untested := r.Untested(); len(untested) > 0 {
		err = errors.Join(err, fmt.Errorf("promises were not put to the test: %q", untested))
	}
	if len(r.Unmet) > 0 {
		err = errors.Join(err, fmt.Errorf("it never happened that: %q", r.Unmet))
	}
	return err
}
