package check

import (
	"slices"

	"driftlog/test/chaos/history"
)

// needs lists the promises that a run cannot put to the test without some means. Every other
// promise must be, in every run.
var needs = map[history.Means][]Promise{
	history.OwnFaults: {
		MappedOrder, NotStored, ReusedSequences, NoFalseAcks, DeadMembersGo, LiveMembersStay,
		ReadableInTime, DeliveredInTime, Refuses, Unready, Rerouted, GivesWay, StuckUnready, StopsCleanly, BucketSound,
	},
	history.Audit:       {Durable, OnlyDurableReads, Atomic, Seeks, NoHang, OffsetsWithEvents, BankTotal},
	history.Metrics:     {NoRebalance, NoExits, WithinMemory},
	history.MemoryLimit: {WithinMemory},
	history.OneRelease:  {MappedOrder, NotStored, ReusedSequences},
	history.Crews:       {CopiesKeepUp, CopiesAreClose, ListedIsServed},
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
			if verdict := r.Promises[p]; verdict != nil {
				verdict.Lacked = means
			}
		}
	}
	r.Unmet = slices.DeleteFunc(slices.Clone(r.cases), func(what Case) bool { return r.Met[what] > 0 || slices.Contains(lacks, casesNeed[what]) })
}

// Untested lists the promises that no observation bore on, although the run had the means.
func (r *Report) Untested() []Promise {
	return slices.DeleteFunc(slices.Clone(r.promises), func(p Promise) bool {
		return r.Promises[p].Checked > 0 || r.Promises[p].Lacked != ""
	})
}
