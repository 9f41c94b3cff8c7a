package check

import (
	"slices"
	"testing"

	"driftlog/test/chaos/history"
)

func TestAPromiseThatWasNotPutToTheTestFailsTheRun(t *testing.T) {
	h := soundStory()
	if err := h.judge(t).Err(); err != nil {
		t.Fatal(err)
	}
	h.drop("stopped", "takeover")
	if report := h.judge(t); report.Err() == nil || !slices.Equal(report.Untested(), []Promise{NoRebalance, StopsCleanly}) {
		t.Errorf("no node was terminated and no lane taken, and yet:\n%s", text(report))
	}
}

func TestARunInWhichNothingIsForwardedOrReadFromACopyFails(t *testing.T) {
	h := soundStory()
	h["routed"].Server, h["readable"].ByMember = "n2", false
	if report := h.judge(t); report.Err() == nil || !slices.Equal(report.Unmet, []Case{Forwarded, ReadFromCopy}) {
		t.Errorf("only owners served, and yet:\n%s", text(report))
	}
	h["began"].Lacks = []history.Means{history.Crews}
	if err := h.judge(t).Err(); err != nil {
		t.Errorf("without crews: %v", err)
	}
}

func TestARunIsExcusedOnlyWhatItDeclaredAsItBegan(t *testing.T) {
	h := soundStory()
	h["began"].Lacks = []history.Means{history.OwnFaults, history.Audit}
	h.drop("stopped", "sought")
	if report := h.judge(t); !slices.Equal(report.Untested(), []Promise{Seeks}) {
		t.Errorf("the audit that was added made no seek, and yet:\n%s", text(report))
	}
	h.drop("audited", "audit", "audit plain", "audited 8", "audit 8")
	if err := h.judge(t).Err(); err != nil {
		t.Errorf("before its audit: %v", err)
	}
}

func TestOrderAndRefusalsAreUntestedUnlessAnEventIsOvertakenRefusedAndGivenUp(t *testing.T) {
	h := soundStory()
	h.drop("overtaken", "gave up", "reused")
	h["early refused"].Code = history.NoAnswer
	if report := h.judge(t); report.Err() == nil || !slices.Equal(report.Untested(), []Promise{MappedOrder, NotStored, ReusedSequences}) {
		t.Errorf("none of that happened, and yet:\n%s", text(report))
	}
}
