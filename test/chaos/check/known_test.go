package check

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"driftlog/test/chaos/history"
	"driftlog/test/known"
)

func TestTheListHasExactlyTheBugsThatARunExpects(t *testing.T) {
	page, err := os.ReadFile("../../../docs/guarantees.md")
	if err != nil {
		t.Fatal(err)
	}
	_, misses, _ := strings.Cut(string(page), "### Known misses")
	misses, _, _ = strings.Cut(misses, "\n#")
	for _, bug := range known.All() {
		if _, expected := expectedOf[bug.Name]; expected != slices.Contains(bug.Tests, "make chaos") {
			t.Errorf("%s is listed for %q", bug.Name, bug.Tests)
		}
	}
	for name, p := range expectedOf {
		// A session that the client itself gave up, out of every running node's reach, is the one exception.
		if _, open := known.Find(name); !open || !strings.Contains(misses, string(p)) || !slices.Contains(ofTime, p) && name != silentSeed && name != refusedThenSilent && name != refusedAtAnAlias && name != refusedTwice && name != killedWhileAsked && name != longJoin {
			t.Errorf("%q is expected to fail, by %s", p, name)
		}
	}
}

func TestAReadThatOnlyTheNodeThatWasAskedServesInTimeIsAnExpectedFailure(t *testing.T) {
	for bug, effect := range map[string]history.Effect{namedWhileCut: history.ClientCut, namedWhileSlow: history.Slow} {
		judge := func(byMetadata, direct float64) *Report {
			h := soundStory()
			h["readable"].At, h["readable"].Direct, h["readable"].Named = s(byMetadata), s(direct), []string{"n3"}
			h.add(history.Entry{Kind: history.Fault, Asked: s(3), At: s(3), ID: 3, Node: "n3", Effect: effect})
			h.add(history.Entry{Kind: history.Healed, Asked: s(5), At: s(5), ID: 3})
			return h.judge(t)
		}
		report := judge(4.5, 4)
		if err := report.Err(); err != nil || !strings.Contains(text(report), "expected failure "+bug) {
			t.Errorf("%v:\n%s", err, text(report))
		}
		if report.Gate.Strict = true; report.Err() == nil {
			t.Errorf("the run is strict, and yet:\n%s", text(report))
		}
		if report := judge(4.1, 4); len(report.Broken()) > 0 {
			t.Errorf("both were in time, and yet:\n%s", text(report))
		}
		report = judge(4.5, 4.4)
		if late, _ := report.unexpected(ReadableInTime); late != 1 {
			t.Errorf("both were late, and yet:\n%s", text(report))
		}
	}
}

// meetsASilentSeed has the steady group's member lose its session as the list describes.
func (h story) meetsASilentSeed() {
	h["freeze"] = &history.Entry{Kind: history.Fault, Asked: s(96), At: s(96), ID: 30, Node: "n6", Effect: history.Frozen}
	h["last request"] = &history.Entry{Kind: history.Requested, At: s(99.9), Client: "member", Node: "n2"}
	h["loss"] = &history.Entry{Kind: history.Fault, Asked: s(99.8), At: s(100), ID: 31, Effect: history.Down}
	h["replaced"] = &history.Entry{Kind: history.Healed, Asked: s(102), At: s(103), ID: 31}
	h["futile request"] = &history.Entry{Kind: history.Requested, At: s(100.3), Client: "member", Node: "n6"}
	for i := range 5 {
		at := 100.1 + 10.2*float64(i)
		h[fmt.Sprint("dial ", i+1)] = &history.Entry{Kind: history.Dialled, At: s(at), Client: "member", Node: "n6"}
		h[fmt.Sprint("timeout ", i+1)] = &history.Entry{Kind: history.SeedSilent, At: s(at + 10.1), Client: "member"}
	}
	h["lapse"] = &history.Entry{Kind: history.Lapsed, At: s(144), Client: "member", Group: "steady", Text: "coordinator (broker -1, last error was Success)"}
	h["dial 6"] = &history.Entry{Kind: history.Dialled, At: s(151.2), Client: "member", Node: "n7"}
	h["rejoin"] = &history.Entry{Kind: history.Assigned, At: s(152), Client: "member", Group: "steady"}
	h["thaw"] = &history.Entry{Kind: history.Healed, Asked: s(151.5), At: s(151.5), ID: 30}
}

func TestASessionThatIsLostToASilentSeedIsAnExpectedFailure(t *testing.T) {
	h := soundStory()
	h.meetsASilentSeed()
	report := h.judge(t)
	if err := report.Err(); err != nil || !strings.Contains(text(report), "expected failure "+silentSeed) {
		t.Errorf("%v:\n%s", err, text(report))
	}
	if report.Gate.Strict = true; report.Err() == nil {
		t.Errorf("the run is strict, and yet:\n%s", text(report))
	}
}

func TestEveryOtherLostSessionFailsARun(t *testing.T) {
	for name, doctor := range map[string]func(story){
		"not all nodes were lost":          func(h story) { h["loss"].Node = "n2" },
		"the seed was not frozen":          func(h story) { h.drop("freeze", "thaw") },
		"the seed was only slow":           func(h story) { h["freeze"].Effect = history.Slow },
		"the seed woke in time":            func(h story) { h["thaw"].Asked, h["thaw"].At = s(135), s(135) },
		"a dial reached a running node":    func(h story) { h["dial 3"].Node = "n7" },
		"a dial reached no node":           func(h story) { h["dial 3"].Node = "" },
		"a request reached a running node": func(h story) { h["futile request"].Node = "n7" },
		"it did not dial":                  func(h story) { h.drop("dial 2", "dial 3") },
		"it timed out only three times":    func(h story) { h.drop("timeout 1") },
		"its timeouts are not 10 s apart":  func(h story) { h["timeout 2"].At = s(115) },
		"it knew a coordinator":            func(h story) { h["lapse"].Text = "coordinator (broker 7, last error was Success)" },
		"its own timer did not fire":       func(h story) { h.drop("lapse") },
		"another member was assigned":      func(h story) { h["rejoin"].Client = "other" },
		"it rejoined twice": func(h story) {
			h.add(history.Entry{Kind: history.Assigned, At: s(153), Client: "member", Group: "steady"})
		},
		"it lapsed twice": func(h story) {
			h.add(history.Entry{Kind: history.Lapsed, At: s(145), Client: "member", Group: "steady", Text: h["lapse"].Text})
		},
	} {
		h := soundStory()
		h.meetsASilentSeed()
		doctor(h)
		report := h.judge(t)
		if report.Gate.SafetyOnly = true; report.Err() == nil || !strings.Contains(report.Err().Error(), string(NoRebalance)) {
			t.Errorf("%s, and yet:\n%s", name, text(report))
		}
	}
}

func TestAMemberThatMetASilentSeedMustStillResumeAtItsCommit(t *testing.T) {
	h := soundStory()
	h.meetsASilentSeed()
	h.add(history.Entry{Kind: history.Read, At: s(153), Client: "member", Group: "steady", Topic: history.Main, Offset: 1, Events: []history.EventID{b}})
	if report := h.judge(t); report.Err() == nil || !slices.Contains(report.Broken(), FromCommit) {
		t.Errorf("it went back behind its commit, and yet:\n%s", text(report))
	}
}

func TestOnlyAMemberThatMetADeadNodeAndAFrozenOneIsExpectedToJoinAnew(t *testing.T) {
	for name, doctor := range map[string]func(story){
		"":                          func(story) {},
		"no node was frozen":        func(h story) { h.drop("freeze") },
		"it froze only just then":   func(h story) { h["freeze"].At = s(100.5) },
		"the node died long before": func(h story) { h["death"].Asked, h["death"].At = s(97), s(97) },
		"it gave up without a wait": func(h story) { h["gave in"].At = s(100.2) },
		"it had another complaint":  func(h story) { h["gave in"].Text = "unable to join group session: EOF" },
		"a running node held it":    func(h story) { h["lookup"].Node = "n8" },
		"it is no classic member": func(h story) {
			h["gave in"].Group, h["rejoin"].Group = history.ServerSideGroup, history.ServerSideGroup
		},
		"its node froze meanwhile": func(h story) {
			h["lookup"].Node = "n8"
			h.add(history.Entry{Kind: history.Fault, Asked: s(100.7), At: s(100.7), ID: 32, Node: "n8", Effect: history.Frozen})
		},
		"it rejoined long after": func(h story) { h["rejoin"].At = s(111) },
		"it rejoined twice": func(h story) {
			h.add(history.Entry{Kind: history.Assigned, At: s(105), Client: "member", Group: "steady"})
		},
	} {
		h := soundStory()
		h["freeze"] = &history.Entry{Kind: history.Fault, Asked: s(96), At: s(96), ID: 30, Node: "n6", Effect: history.Frozen}
		h["death"] = &history.Entry{Kind: history.Fault, Asked: s(100), At: s(100), ID: 31, Node: "n7", Effect: history.Down}
		h["lookup"] = &history.Entry{Kind: history.LookupLost, Asked: s(100.05), At: s(100.8), Client: "member", Node: "n6"}
		h["gave in"] = &history.Entry{Kind: history.Dropped, At: s(100.8), Client: "member", Group: "steady", Text: "unable to dial: connect: connection refused"}
		h["rejoin"] = &history.Entry{Kind: history.Assigned, At: s(104), Client: "member", Group: "steady"}
		doctor(h)
		if report := h.judge(t); (report.Err() == nil) != (name == "") || !slices.Contains(report.Broken(), NoRebalance) {
			t.Errorf("%q, and yet:\n%s", name, text(report))
		}
	}
}
