package check

import (
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/test/chaos/history"
)

// meetsAnAlias has a member of a group give up as the list describes. n7 is broker 7, and was n6's alias.
func (h story) meetsAnAlias(client, group string) {
	h["freeze"] = &history.Entry{Kind: history.Fault, Asked: s(76), At: s(76), ID: 30, Node: "n6", Effect: history.Frozen}
	h["thaw"] = &history.Entry{Kind: history.Healed, Asked: s(79), At: s(79), ID: 30}
	h["death"] = &history.Entry{Kind: history.Fault, Asked: s(80), At: s(80.01), ID: 31, Node: "n7", Effect: history.Down, Text: history.Killed}
	h["heartbeat"] = &history.Entry{Kind: history.DialFailed, At: s(80.05), ID: 32, Client: client, Node: "n7", Value: 7}
	h["first"] = &history.Entry{Kind: history.DialFailed, At: s(80.1), ID: 33, Client: client, Node: "n7", Value: 6}
	h["second"] = &history.Entry{Kind: history.DialFailed, At: s(80.102), ID: 34, Client: client, Node: "n7", Value: 7}
	h["gave in"] = &history.Entry{Kind: history.Dropped, At: s(80.11), ID: 33, Client: client, Group: group, Text: "unable to dial: connect: connection refused"}
	h["next lookup"] = &history.Entry{Kind: history.LookupSent, Asked: s(60), At: s(80.2), Client: client, Node: "n9", Value: 9}
	h["rejoin"] = &history.Entry{Kind: history.Assigned, At: s(82), Client: client, Group: group}
}

// expectOf judges each doctored story in both kinds of group. It must show the bug, or fail the run if none is named.
func expectOf(t *testing.T, bug string, doctors map[string]func(story)) {
	t.Helper()
	for name, doctor := range doctors {
		for p, member := range map[Promise][2]string{NoRebalance: {"member", "steady"}, LiveMembersStay: {"survivor", "mortal-1"}} {
			h := soundStory()
			h.meetsAnAlias(member[0], member[1])
			doctor(h)
			report := h.judge(t)
			if report.Gate.SafetyOnly = true; (report.Err() == nil) != (bug != "") || !slices.Equal(report.Broken(), []Promise{p}) || report.Promises[p].Breaches[bug] == nil {
				t.Errorf("%s, and yet:\n%s", name, text(report))
			}
			if report.Gate.Strict = true; report.Err() == nil {
				t.Errorf("%s in a strict run, and yet:\n%s", name, text(report))
			}
		}
	}
}

// then doctors a story in steps.
func then(doctors ...func(story)) func(story) {
	return func(h story) {
		for _, doctor := range doctors {
			doctor(h)
		}
	}
}

// twoDeaths has no alias, and the second lookup go to n8, which was killed with n7.
func twoDeaths(h story) {
	h.drop("freeze", "thaw")
	h["other death"] = &history.Entry{Kind: history.Fault, Asked: s(80), At: s(80.02), ID: 35, Node: "n8", Effect: history.Down, Text: history.Killed}
	h["first"].Value, h["second"].Node, h["second"].Value = 7, "n8", 8
}

func onAnOldConnection(h story) {
	h["second"].Kind, h["second"].ID, h["second"].Asked = history.LookupSent, 0, s(60)
}
func diedLongBefore(h story) { h["other death"].Asked, h["other death"].At = s(70), s(70) }
func cameBack(h story)       { h.add(history.Entry{Kind: history.Healed, Asked: s(72), At: s(73), ID: 35}) }
func bySeed(h story)         { h["second"].Value = -1 }
func sameID(h story)         { h["first"].Value = 7 }
func terminated(h story)     { h["death"].Text = "SIGTERM" }

func askedAFrozenNode(h story) {
	onAnOldConnection(h)
	h["second"].Node, h["thaw"].Asked, h["thaw"].At = "n6", s(80.5), s(80.5)
}

func TestAMemberWhoseLookupsReachNoRunningNodeIsExpectedToGiveUp(t *testing.T) {
	expectOf(t, refusedAtAnAlias, map[string]func(story){
		"it dialled the node under two ids":     then(),
		"it had a connection under one of them": onAnOldConnection,
	})
	expectOf(t, refusedThenSilent, map[string]func(story){"a frozen node had its second lookup": askedAFrozenNode})
	expectOf(t, refusedTwice, map[string]func(story){
		"two nodes were killed":             twoDeaths,
		"one of the two was stopped":        then(twoDeaths, terminated),
		"it had a connection to the second": then(twoDeaths, onAnOldConnection),
		"the second had come back":          then(twoDeaths, onAnOldConnection, diedLongBefore, cameBack),
		"its seed had led to the second":    then(twoDeaths, onAnOldConnection, diedLongBefore, bySeed),
		"its seed had led to the first":     then(onAnOldConnection, bySeed),
		"it asked one broker twice":         sameID,
	})
}

func TestEveryOtherRefusedMemberFailsARun(t *testing.T) {
	for _, base := range []func(story){then(), twoDeaths, sameID, askedAFrozenNode} {
		expectOf(t, "", map[string]func(story){
			"it was refused only once":           then(base, func(h story) { h.drop("second") }),
			"another client was refused":         then(base, func(h story) { h["second"].Client = "other" }),
			"it was refused after it gave up":    then(base, func(h story) { h["second"].At = s(80.15) }),
			"a running node had a lookup":        then(base, func(h story) { h["next lookup"].At = s(80.101) }),
			"a running node had one later":       then(base, func(h story) { h["next lookup"].At = s(80.105) }),
			"a running node failed a dial":       then(base, func(h story) { h["next lookup"].At, h["next lookup"].Kind = s(80.105), history.DialFailed }),
			"it waited for its second lookup":    then(base, func(h story) { h.drop("next lookup"); h["gave in"].At = s(80.86) }),
			"its complaint is of no dial":        then(base, func(h story) { h["gave in"].ID, h["first"].ID = 0, 0 }),
			"its complaint is of the later dial": then(base, func(h story) { h["gave in"].ID = 34 }),
			"its coordinator had forgotten it":   then(base, func(h story) { h["gave in"].Code = kerr.UnknownMemberID.Code }),
			"another node was killed":            then(base, func(h story) { h["death"].Node = "n5" }),
			"the node was killed long before":    then(base, func(h story) { h["death"].Asked, h["death"].At = s(77), s(77) }),
		})
	}
	expectOf(t, "", map[string]func(story){
		"the alias was stopped in order":      terminated,
		"the one broker was stopped in order": then(sameID, terminated),
		"one stop met an idle connection":     then(twoDeaths, onAnOldConnection, diedLongBefore, cameBack, terminated),
		"one stop met the seed's connection":  then(twoDeaths, onAnOldConnection, diedLongBefore, bySeed, terminated),
		"no node had been silent":             func(h story) { h.drop("freeze", "thaw") },
		"that node was only slow":             func(h story) { h["freeze"].Effect = history.Slow },
		"it was the same node":                func(h story) { h["freeze"].Node = "n7" },
		"the frozen node woke in time":        then(askedAFrozenNode, func(h story) { h["thaw"].Asked, h["thaw"].At = s(80.105), s(80.105) }),
		"the alias should have been dropped": func(h story) {
			h["freeze"].Asked, h["freeze"].At = s(66), s(66)
			h.add(history.Entry{Kind: history.DialFailed, At: s(80.101), ID: 36, Client: h["first"].Client, Node: "n7", Value: 6})
		},
		"a long-dead node was still listed":       then(twoDeaths, diedLongBefore),
		"it had a connection to that node":        then(twoDeaths, onAnOldConnection, diedLongBefore),
		"its connection was from after a restart": then(twoDeaths, onAnOldConnection, diedLongBefore, cameBack, func(h story) { h["second"].Asked = s(72.5) }),
		"the second node was still stopping":      then(twoDeaths, onAnOldConnection, func(h story) { h["other death"].Text, h["other death"].At = "SIGTERM", s(81) }),
		"the second node died holding the lookup": then(twoDeaths, onAnOldConnection, func(h story) { h["other death"].Asked, h["other death"].At = s(80.105), s(80.106) }),
	})
}

// askedForCommits has one node killed, and the member's one refusal end its OffsetFetch.
func askedForCommits(h story) {
	h.drop("freeze", "thaw", "heartbeat", "second")
	h["first"].Value = 7
	h["sync"] = &history.Entry{Kind: history.SyncSent, At: s(78), Client: h["first"].Client, Node: "n7"}
	h["asked"] = &history.Entry{Kind: history.CommitsAsked, At: s(79.9), Client: h["first"].Client, Node: "n7"}
	h["question"] = &history.Entry{Kind: history.CommitsRefused, At: s(80.105), ID: 33, Client: h["first"].Client}
}

func TestOnlyAMemberWhoseCoordinatorIsKilledWhileItAsksForItsCommitsMayGiveUpAtOnce(t *testing.T) {
	askedBefore := func(at float64) func(story) {
		return func(h story) {
			h.add(history.Entry{Kind: history.CommitsAsked, At: s(at), Client: h["first"].Client, Node: "n7"})
		}
	}
	expectOf(t, killedWhileAsked, map[string]func(story){
		"it was asking":             askedForCommits,
		"it was about to ask":       then(askedForCommits, func(h story) { h.drop("asked") }),
		"it had asked in a session": then(askedForCommits, askedBefore(77)),
	})
	expectOf(t, "", map[string]func(story){
		"the node had kept it waiting":      then(askedForCommits, askedBefore(79.2)),
		"a running node had sent it away":   then(askedForCommits, func(h story) { h["asked"].Node = "n9" }),
		"its coordinator was running":       then(askedForCommits, func(h story) { h.drop("asked"); h["sync"].Node = "n9" }),
		"the refusal ended another request": then(askedForCommits, func(h story) { h.drop("question") }),
		"another refusal ended that one":    then(askedForCommits, func(h story) { h["question"].ID = 32 }),
		"another client was asking":         then(askedForCommits, func(h story) { h["question"].Client = "other" }),
		"the node was stopped in order":     then(askedForCommits, terminated),
		"another node was killed":           then(askedForCommits, func(h story) { h["death"].Node = "n5" }),
		"it was killed a second before":     then(askedForCommits, func(h story) { h["death"].Asked, h["death"].At = s(79.1), s(79.1) }),
		"a running node named the dead one": then(askedForCommits, func(h story) { h["next lookup"].At = s(80.05) }),
		"its coordinator had forgotten it":  then(askedForCommits, func(h story) { h["gave in"].Code = kerr.UnknownMemberID.Code }),
	})
}

func TestRefusalsExplainOneRebalanceAndNoOtherComplaint(t *testing.T) {
	complaint := func(at float64) func(story) {
		return func(h story) {
			h.add(history.Entry{Kind: history.Dropped, At: s(at), Client: "other", Group: "steady"})
		}
	}
	for name, doctor := range map[string]func(story){
		"": func(h story) {
			h.add(history.Entry{Kind: history.Assigned, At: s(82.1), Client: "other", Group: "steady"})
		},
		"it rejoined twice": func(h story) {
			h.add(history.Entry{Kind: history.Assigned, At: s(83), Client: "member", Group: "steady"})
		},
		"it rejoined long after":        func(h story) { h["rejoin"].At = s(91) },
		"another member gave up before": complaint(80.06),
		"another member gave up after":  complaint(81),
	} {
		h := soundStory()
		h.meetsAnAlias("member", "steady")
		doctor(h)
		if report := h.judge(t); (report.Err() == nil) != (name == "") || !slices.Equal(report.Broken(), []Promise{NoRebalance}) {
			t.Errorf("%q, and yet:\n%s", name, text(report))
		}
	}
}

func TestOneFaultMayCostOneMemberARefusalAndAnotherASilence(t *testing.T) {
	for _, at := range []float64{80.8, 81.2} {
		h := soundStory()
		h.meetsAnAlias("member", "steady")
		twoDeaths(h)
		h.drop("next lookup")
		h["first"].At, h["second"].At, h["gave in"].At = s(81), s(81.001), s(81.01)
		h.add(history.Entry{Kind: history.Fault, Asked: s(80), At: s(80), ID: 30, Node: "n6", Effect: history.Frozen},
			history.Entry{Kind: history.Dropped, At: s(at), Client: "other", Group: "steady", Text: h["gave in"].Text},
			history.Entry{Kind: history.Assigned, At: s(82.1), Client: "other", Group: "steady"})
		if report := h.judge(t); report.Err() != nil || report.Promises[NoRebalance].Broken != 2 {
			t.Errorf("at %v:\n%s", at, text(report))
		}
	}
}
