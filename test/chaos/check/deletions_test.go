package check

import (
	"maps"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/test/chaos/history"
)

// A deletion falls between these two events of one open transaction, which then commits.
var cutOff, spared = named(5, 0), named(5, 1)

// deletionStory adds to the features' story all that puts DeleteRecords to the test, over TLS.
func deletionStory() story {
	h, gone := featureStory(), kerr.OffsetOutOfRange.Code
	h["began"].Features, h["new protocol"].TLS = history.AllFeatures, true
	trimmed := story{
		"begin cut":     {Kind: history.Begun, At: s(41.1), ID: 9, Client: "cut", Text: "cut", Value: int64(s(60))},
		"write cut off": {Kind: history.Wrote, At: s(41.2), ID: 9, Event: cutOff},
		"write spared":  {Kind: history.Wrote, At: s(41.3), ID: 9, Event: spared},
		"store cut off": {Kind: history.Stored, At: s(41.4), Event: cutOff},
		"store spared":  {Kind: history.Stored, At: s(41.45), Event: spared, Offset: 1},
		"deleting":      {Kind: history.Deleting, At: s(42), Offset: 1},
		"deleted":       {Kind: history.Deleted, Asked: s(42.01), At: s(42.2), Node: "n2", Value: 1, Offset: 1},
		"at the owner":  {Kind: history.Probed, Asked: s(42.01), At: s(42.3), Node: "n2", Code: gone, JustDeleted: true},
		"stable at cut": {Kind: history.Stable, Asked: s(42.4), At: s(42.5), Offset: 1, Value: 2},
		"commit cut":    {Kind: history.Committing, At: s(43), ID: 9},
		"end cut":       {Kind: history.Ended, At: s(43.2), ID: 9, Outcome: history.WasCommitted},
		"starts":        {Kind: history.StartsAt, Asked: s(44), At: s(44.1), Node: "n3", Offset: 1},
		"below":         {Kind: history.Probed, Asked: s(47.3), At: s(47.4), Node: "n3", Code: gone},
		"at the start":  {Kind: history.Probed, Asked: s(48), At: s(48.1), Node: "n3", Offset: 1},
		"final start":   {Kind: history.StartsAt, Asked: s(219), At: s(219.1), Offset: 1, Final: true},
		"final trimmed": final(scan(220, history.Trimmed, 0, 3, placed{1: spared})),
	}
	for _, e := range trimmed {
		e.Topic = history.Trimmed
	}
	trimmed["final trimmed"].Offset = 1
	maps.Copy(h, trimmed)
	return h
}

// passOverTheCut has the transaction abort, and a reader of uncommitted events begin at its first and get only its second.
func passOverTheCut(h story) {
	h["end cut"].Outcome, h["passes"] = history.WasAborted, scan(46, history.Trimmed, 0, 3, placed{1: spared})
	h["passes"].Uncommitted = true
	reads(h["final trimmed"], nil)
}

func TestEachViolationByDeleteRecordsFailsARunWithSafetyOnly(t *testing.T) {
	for _, test := range []struct {
		name   string
		breaks Promise
		doctor func(h story)
	}{
		{"its answer is past its offset", DeletesNoMore, func(h story) { h["deleted"].Offset = 2 }},
		{"new nodes start past its offset", DeletesNoMore, func(h story) { h["final start"].Offset = 2 }},
		{"the start moves before it is sent", DeletesNoMore, func(h story) { h["starts"].Asked, h["starts"].At = s(41.8), s(41.9) }},
		{"its offset is out of range", DeletesNoMore, func(h story) { h["at the start"].Code = kerr.OffsetOutOfRange.Code }},
		{"the event at its offset is skipped", NoLostWrites, func(h story) { reads(h["final trimmed"], nil) }},
		{"a reader passes a committed event that is deleted", NoLostWrites, func(h story) {
			h["passes"] = scan(46, history.Trimmed, 0, 3, placed{1: spared})
			h["passes"].Uncommitted = true
		}},
		{"a reader passes an aborted event that is not deleted", NoLostWrites, func(h story) { passOverTheCut(h); reads(h["passes"], nil) }},
		{"it does so before the deletion is sent", NoLostWrites, func(h story) { passOverTheCut(h); h["passes"].Asked, h["passes"].At = s(41.5), s(41.6) }},
		{"it does so after a deletion that came to nothing", NoLostWrites, func(h story) {
			passOverTheCut(h)
			h.add(history.Entry{Kind: history.Deleting, At: s(45), Topic: history.Trimmed, Offset: 2})
			reads(h["passes"], nil)
		}},
		{"the rest of its transaction is gone", TrueAnswers, func(h story) { reads(h["final trimmed"], nil) }},
		{"the rest of an aborted transaction shows", NoAbortedReads, func(h story) { h["end cut"].Outcome = history.WasAborted }},
		{"the rest of an open transaction is stable", StableIsTrue, func(h story) { h["stable at cut"].Offset = 2 }},
		{"its answer is short of its offset", StartNeverFalls, func(h story) { h["deleted"].Offset = 0 }},
		{"a node lists the old start", StartNeverFalls, func(h story) { h["starts"].Offset = 0 }},
		{"new nodes have the old start", StartNeverFalls, func(h story) { h["final start"].Offset = 0 }},
		{"a start that was only listed is forgotten", StartNeverFalls, func(h story) { h.drop("deleted"); h["final start"].Offset = 0 }},
		{"the owner serves what it has just deleted", DeletedIsNotRead, func(h story) { h["at the owner"].Code = 0 }},
		{"another node serves it after over 5 s", DeletedIsNotRead, func(h story) { h["below"].Code = 0 }},
	} {
		h := deletionStory()
		test.doctor(h)
		report := h.judge(t)
		if report.Gate.SafetyOnly = true; !failsFor(report, test.breaks) {
			t.Errorf("%s, and yet %q is not broken:\n%s", test.name, test.breaks, text(report))
		}
	}
}

func TestWhatDeleteRecordsAllowsIsNotAViolation(t *testing.T) {
	for name, doctor := range map[string]func(h story){
		"nothing is amiss": func(story) {},
		"a reader passes an aborted event that is deleted": passOverTheCut,
		"a question from before has the old start":         func(h story) { h["starts"].Asked, h["starts"].Offset = s(42.1), 0 },
		"a member serves what was just deleted":            func(h story) { h["below"].Asked, h["below"].Code = s(42.5), 0 },
		"a deletion without an answer takes effect": func(h story) {
			h.add(history.Entry{Kind: history.Deleting, At: s(60), Topic: history.Trimmed, Offset: 2})
			h["final start"].Offset, reads(h["final trimmed"], nil).Offset = 2, 2
		},
	} {
		h := deletionStory()
		doctor(h)
		if report := h.judge(t); report.Err() != nil {
			t.Errorf("%s: %v\n%s", name, report.Err(), text(report))
		}
	}
}
