package check

import (
	"os"
	"slices"
	"strings"
	"testing"
)

func TestWithSafetyOnlyAPromiseOfTimeIsReportedAndFailsNoRun(t *testing.T) {
	h := soundStory()
	h["readable"].At, h["readable"].ByMember = s(4.3), false
	h["began"].Lacks = append(h["began"].Lacks, casesNeed[ReadFromCopy])
	h.drop("stopped")
	report := h.judge(t)
	if report.Err() == nil {
		t.Errorf("a read was late, and yet:\n%s", text(report))
	}
	report.Gate.SafetyOnly = true
	if err := report.Err(); err != nil || !strings.Contains(text(report), "BROKEN: "+string(ReadableInTime)) {
		t.Errorf("%v:\n%s", err, text(report))
	}
}

func TestEveryViolationOfSafetyFailsARunWithSafetyOnly(t *testing.T) {
	for _, v := range violations {
		h := soundStory()
		v.doctor(h)
		report := h.judge(t)
		if report.Gate.SafetyOnly = true; report.Err() == nil && !slices.Contains(ofTime, v.breaks) {
			t.Errorf("%s, and yet:\n%s", v.name, text(report))
		}
	}
}

func TestAnExpectedFailureIsReportedAndFailsOnlyAStrictRun(t *testing.T) {
	h := soundStory()
	h.deliversLate()
	report := h.judge(t)
	if err := report.Err(); err != nil || !strings.Contains(text(report), "EXPECTED FAILURE 2 times (40%), the worst 2.85s") {
		t.Errorf("%v:\n%s", err, text(report))
	}
	if report.Gate.Strict = true; report.Err() == nil || !strings.Contains(text(report), "BROKEN: "+string(DeliveredInTime)) {
		t.Errorf("the run is strict, and yet:\n%s", text(report))
	}
}

func TestAnExpectedFailureMustStillBePutToTheTest(t *testing.T) {
	defer func(were []Promise) { expectedFailures = were }(expectedFailures)
	expectedFailures = []Promise{ListedIsServed}
	h := soundStory()
	h.drop("at the end")
	if report := h.judge(t); report.Err() == nil || !slices.Equal(report.Untested(), []Promise{ListedIsServed}) {
		t.Errorf("no fetch followed a ListOffsets, and yet:\n%s", text(report))
	}
}

func TestEveryExpectedFailureIsOfTimeAndIsAKnownMiss(t *testing.T) {
	page, err := os.ReadFile("../../../docs/guarantees.md")
	if err != nil {
		t.Fatal(err)
	}
	_, misses, _ := strings.Cut(string(page), "### Known misses")
	misses, _, _ = strings.Cut(misses, "\n#")
	for _, p := range expectedFailures {
		if !slices.Contains(ofTime, p) || !strings.Contains(misses, string(p)) {
			t.Errorf("%q is expected to fail", p)
		}
	}
}
