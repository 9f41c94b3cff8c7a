package check

import (
	"net/http"
	"slices"
	"testing"

	"driftlog/test/chaos/history"
)

// deliversLate has the steady group get b and c nearly 3 s after their acks, while n3 has long been running.
func (h story) deliversLate() {
	h["read b c"].At = s(4.95)
	h.add(history.Entry{Kind: history.Sampled, At: s(-5), Node: "n3", Code: http.StatusOK})
	h.add(history.Entry{Kind: history.Sampled, At: s(15), Node: "n3", Code: http.StatusOK})
}

func TestALiveGroupsLateEventIsExcusedOnlyByThePromisesConditions(t *testing.T) {
	fault := func(node string, effect history.Effect) history.Entry {
		return history.Entry{Kind: history.Fault, Asked: s(2.01), At: s(2.01), ID: 3, Node: node, Effect: effect}
	}
	wait := func(partition int32, until float64) history.Entry {
		return history.Entry{Kind: history.Waited, Asked: s(1.9), At: s(until), Client: "member", Node: "n4", Partition: partition}
	}
	noPuts := fault("", history.StoreTrouble)
	noPuts.ReadsWell = true
	for name, c := range map[string]struct {
		meanwhile []history.Entry
		excused   bool
	}{
		"the store is slow":                     {[]history.Entry{fault("", history.StoreTrouble)}, true},
		"no node is healthy":                    {[]history.Entry{fault("n3", history.Slow)}, true},
		"its fetch waited on a frozen node":     {[]history.Entry{fault("n4", history.Frozen), wait(0, 3)}, true},
		"that wait ended over 2 s before":       {[]history.Entry{fault("n4", history.Frozen), wait(0, 2.9)}, false},
		"that wait was for another partition":   {[]history.Entry{fault("n4", history.Frozen), wait(1, 3)}, false},
		"it did not wait on the frozen node":    {[]history.Entry{fault("n5", history.Frozen), wait(0, 3)}, false},
		"it waited on a slow node":              {[]history.Entry{fault("n4", history.Slow), wait(0, 3)}, false},
		"it waited on one cut off from clients": {[]history.Entry{fault("n4", history.ClientCut), wait(0, 3)}, false},
		"the store takes no puts":               {[]history.Entry{noPuts}, false},
	} {
		h := soundStory()
		h.deliversLate()
		h.add(c.meanwhile...)
		if report := h.judge(t); slices.Contains(report.Broken(), DeliveredInTime) == c.excused {
			t.Errorf("%s, and yet:\n%s", name, text(report))
		}
	}
}

func TestOnlyAGroupThatReadsLivePutsDeliveryToTheTest(t *testing.T) {
	h := soundStory()
	h.deliversLate()
	for _, e := range h {
		if e.Group == "steady" {
			e.Group = "laggard"
		}
	}
	h.add(history.Entry{Kind: history.Resumed, At: s(202.7), Group: "steady-absent", Offset: noCommit})
	if report := h.judge(t); !slices.Equal(report.Untested(), []Promise{DeliveredInTime}) || report.Err() == nil {
		t.Errorf("no group read live, and yet:\n%s", text(report))
	}
}
