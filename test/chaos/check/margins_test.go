package check

import (
	"strings"
	"testing"
	"time"
)

func TestAReportSaysHowNearEachPromiseOfTimeCameToItsBound(t *testing.T) {
	h := soundStory()
	h["caught up"].Asked = s(2.7)
	report := h.judge(t)
	for p, spare := range map[Promise]time.Duration{
		ReadableInTime: s(0.3), Refuses: s(1), StopsCleanly: s(1), Rerouted: s(0.8), GivesWay: s(5.8), DeadMembersGo: s(11), CopiesAreClose: s(0.1),
	} {
		if m := report.Promises[p].Margin; m == nil || (m.Bound-m.Took-spare).Abs() > time.Millisecond {
			t.Errorf("%q has the margin %+v, want %v to spare", p, m, spare)
		}
	}
	var printed strings.Builder
	if report.Write(&printed); !strings.Contains(printed.String(), "0.30s     2s     at 3.900s") {
		t.Errorf("the report does not say when an event was last to be readable:\n%s", &printed)
	}
}
