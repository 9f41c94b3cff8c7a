package check

import (
	"strings"
	"testing"

	"driftlog/test/chaos/history"
)

func TestAnUnexplainedLateDeliveryEndsARunWithWhatItsGroupMet(t *testing.T) {
	refused := func(client string, at float64, partition int32) history.Entry {
		return history.Entry{Kind: history.FetchRefused, Asked: s(at - 0.25), At: s(at), Client: client, Node: "n3", Code: 6, Partitions: []int32{partition}}
	}
	h := soundStory()
	h.deliversLate()
	h.add(refused("member", 3, 0), refused("member", 3.1, 1), refused("stranger", 3.2, 0), refused("member", 5.5, 0),
		history.Entry{Kind: history.Turned, At: s(4.9), Client: "member", Node: "n4"})
	err := h.judge(t).Err()
	if err == nil {
		t.Fatal("the run has passed")
	}
	if got := err.Error(); !strings.Contains(got, "3.00 n3 fetch-refused with 6 after 0.25") || !strings.Contains(got, "4.90 n4 turned") || strings.Count(got, "fetch-refused") != 1 {
		t.Errorf("want only the refusal and the turn of that group and partition, before the delivery:\n%s", got)
	}
}

func TestALongLeadUpKeepsItsEnd(t *testing.T) {
	steps := append(strings.Fields(strings.Repeat("earlier ", 1000)), "last")
	lines := lastLines(steps)
	if len(lines) != maxLeadUpLines || !strings.HasSuffix(lines[len(lines)-1], "last") || len(lines[0]) > maxLeadUpLineLength {
		t.Errorf("got %q", lines)
	}
}
