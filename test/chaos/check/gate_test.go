package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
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
	h.add(asksAFrozenNode...)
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
	h.add(asksAFrozenNode...)
	h["sampled"].Value = 101 << 20
	want := `"resident memory is under --memory" was broken 1 times, first at 26.100s (00:00:26.100): n2 has 101 MiB resident`
	if err := h.judge(t).Err(); err == nil || err.Error() != want {
		t.Errorf("it says: %v", err)
	}
}

// failsFor says that a run fails because a promise was broken.
func failsFor(r *Report, p Promise) bool {
	return r.Err() != nil && strings.Contains(r.Err().Error(), fmt.Sprintf("%q was broken", p))
}

func TestARunOfAllFeaturesMustExerciseEachOfThemAndNothingRare(t *testing.T) {
	for name, c := range map[string]struct {
		doctor func(story)
		lacks  Case
	}{
		"nothing is missing": {func(story) {}, ""},
		"no rare case came up, and a read was late": {func(h story) {
			h.drop("overtaken", "reused", "moved", "shaped")
			h["readable"].At = s(4.3)
		}, ""},
		"it was in plain text":             {func(h story) { h["new protocol"].TLS = false }, EndedOverTLS},
		"the group fell back to classic":   {func(h story) { h["heartbeat"].Code = kerr.UnsupportedVersion.Code }, ServerSideCommit},
		"no owner was asked after a trim":  {func(h story) { h["at the owner"].JustDeleted = false }, OwnerRefused},
		"no deletion met a transaction":    {func(h story) { h["commit cut"].At = s(41.5) }, DeletedWhileOpen},
		"no aborted event was cleaned":     {func(h story) { reads(h["all balances"], placed{0: tried, 2: balance}) }, AbortCleaned},
		"it was started without a feature": {func(h story) { clear(h); maps.Copy(h, featureStory()) }, StartOutlived},
	} {
		h := deletionStory()
		c.doctor(h)
		report := h.judge(t)
		report.Gate = Gate{SafetyOnly: true, AllFeatures: true}
		if err := report.Err(); (err == nil) != (c.lacks == "") || err != nil && !strings.Contains(err.Error(), string(c.lacks)) {
			t.Errorf("%s, and the verdict is %v", name, err)
		}
	}
}
