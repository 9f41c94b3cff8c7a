package check

import (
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
	h := soundStory()
	h.drop("drained")
	if report := h.judge(t); report.Err() == nil || !slices.Equal(report.Untested(), []Promise{expectedOf[lateDelivery]}) {
		t.Errorf("no group's events were timed, and yet:\n%s", text(report))
	}
}

func TestAFailedRunSaysWhatBrokeWithAnExample(t *testing.T) {
	h := soundStory()
	h.deliversLate()
	h["sampled"].Value = 101 << 20
	want := `"resident memory is under --memory" was broken 1 times, first at 26.100s (00:00:26.100): n2 has 101 MiB resident`
	if err := h.judge(t).Err(); err == nil || err.Error() != want {
		t.Errorf("it says: %v", err)
	}
}
