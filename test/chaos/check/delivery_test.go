package check

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"driftlog/test/chaos/history"
)

// deliversLate has the steady group get b and c nearly 3 s after their acks, while n3 has long been running.
func (h story) deliversLate() {
	h["read b c"].At = s(4.95)
	h.add(history.Entry{Kind: history.Sampled, At: s(-5), Node: "n3", Code: http.StatusOK})
	h.add(history.Entry{Kind: history.Sampled, At: s(15), Node: "n3", Code: http.StatusOK})
}

func (h story) changesOwnersAt(seconds float64) {
	h["moved"].At, h["takeover"].At = s(seconds), s(seconds)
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

// asksAFrozenNode is a cause for deliversLate.
var asksAFrozenNode = []history.Entry{
	{Kind: history.Fault, Asked: s(2.01), At: s(2.01), ID: 3, Node: "n4", Effect: history.Frozen},
	{Kind: history.KeptWaiting, Asked: s(2.5), At: s(4.5), Client: "member", Node: "n4", Text: "Metadata"},
	{Kind: history.Healed, Asked: s(7), At: s(7), ID: 3},
}

func TestALateDeliveryIsExpectedOnlyAsFarAsAKnownCauseExplainsIt(t *testing.T) {
	fault := func(node string, effect history.Effect, from, to float64, more ...history.Entry) []history.Entry {
		return append(more, history.Entry{Kind: history.Fault, Asked: s(from), At: s(from), ID: 3, Node: node, Effect: effect},
			history.Entry{Kind: history.Healed, Asked: s(to), At: s(to), ID: 3})
	}
	wait := func(client, node string) history.Entry {
		return history.Entry{Kind: history.KeptWaiting, Asked: s(2.5), At: s(4.5), Client: client, Node: node, Text: "Metadata"}
	}
	stranded := history.Entry{Kind: history.Stranded, At: s(2.5), Group: "steady"}
	for name, c := range map[string]struct {
		meanwhile []history.Entry
		expected  bool
	}{
		"it waited for a frozen node":                  {asksAFrozenNode, true},
		"it waited for a slow node":                    {fault("n4", history.Slow, 2.01, 7, wait("member", "n4")), true},
		"it waited for a node without the store":       {fault("n4", history.Storeless, 2.01, 7, wait("member", "n4")), true},
		"only another node was without the store":      {fault("n4", history.Storeless, 2.01, 7, wait("member", "n3")), false},
		"a node had just been cut off from clients":    {fault("n4", history.ClientCut, 2.01, 4.6), true},
		"the store had just come back":                 {fault("", history.Storeless, -9, -1), true},
		"it had to join its group anew":                {[]history.Entry{stranded, {Kind: history.Assigned, At: s(3.5), Client: "member", Group: "steady"}}, true},
		"a node was only killed":                       {nil, false},
		"a node was frozen, and it did not ask that":   {fault("n4", history.Frozen, 2.01, 7), false},
		"it waited for a sound node":                   {fault("n4", history.Frozen, 2.01, 7, wait("member", "n3")), false},
		"another group waited for the frozen node":     {fault("n4", history.Frozen, 2.01, 7, wait("stranger", "n4")), false},
		"the node woke at once, and kept it waiting":   {fault("n4", history.Frozen, 2.01, 2.6, wait("member", "n4")), false},
		"a node had long been cut off from clients":    {fault("n4", history.ClientCut, -20, 7), false},
		"the store had come back long before":          {fault("", history.Storeless, -50, -9), false},
		"it complained, and did not have to join anew": {[]history.Entry{stranded}, false},
	} {
		h := soundStory()
		h.deliversLate()
		h.changesOwnersAt(9)
		h.add(c.meanwhile...)
		if report := h.judge(t); !slices.Contains(report.Broken(), DeliveredInTime) || failsFor(report, DeliveredInTime) == c.expected {
			t.Errorf("%s, and yet:\n%s", name, text(report))
		}
	}
}

func TestOnlyFranzGoIsExpectedToBeLateBehindAHeartbeatThatAFaultHolds(t *testing.T) {
	const franz = history.OwnClientPrefix + "consumer-1"
	for name, c := range map[string]struct {
		client, request string
		killedAt        float64
		expected        bool
	}{
		"a node has just been killed":   {franz, "Heartbeat", 2.3, true},
		"it was killed long before":     {franz, "Heartbeat", -9, false},
		"it is a fetch that is held":    {franz, "Fetch", 2.3, false},
		"the client is another library": {"java-consumer", "Heartbeat", 2.3, false},
	} {
		h := soundStory()
		h.deliversLate()
		for _, e := range h {
			if e.Client == "member" {
				e.Client = c.client
			}
		}
		h["kill"].Asked, h["kill"].At = s(c.killedAt), s(c.killedAt)
		h.add(history.Entry{Kind: history.KeptWaiting, Asked: s(2.5), At: s(3.25), Client: c.client, Node: "n3", Text: c.request})
		report := h.judge(t)
		if named := report.Promises[DeliveredInTime].Breaches[behindAHeartbeat] != nil; named != c.expected || failsFor(report, DeliveredInTime) == c.expected {
			t.Errorf("%s, and yet:\n%s", name, text(report))
		}
	}
}

func TestALookupExplainsADelayOnlyBrieflyAndAtAChangeOfOwner(t *testing.T) {
	for name, c := range map[string]struct {
		request         string
		takenAt, readAt float64
		expected        bool
	}{
		"its lane was changing hands":    {"OffsetForLeaderEpoch", 3, 4.95, true},
		"that was long before":           {"OffsetForLeaderEpoch", 1, 4.95, false},
		"that was long after":            {"OffsetForLeaderEpoch", 9, 4.95, false},
		"it is a fetch that is held":     {"Fetch", 3, 4.95, false},
		"it is held for several seconds": {"Metadata", 3, 6.5, false},
	} {
		h := soundStory()
		h.deliversLate()
		h["read b c"].At = s(c.readAt)
		h.changesOwnersAt(c.takenAt)
		h.add(history.Entry{Kind: history.KeptWaiting, Asked: s(2.5), At: s(c.readAt - 0.1), Client: "member", Node: "n3", Text: c.request})
		report := h.judge(t)
		if named := report.Promises[DeliveredInTime].Breaches[heldForAnOwner] != nil; named != c.expected || failsFor(report, DeliveredInTime) == c.expected {
			t.Errorf("%s, and yet:\n%s", name, text(report))
		}
	}
}

func TestAKillExplainsOnlyTheTimeOfATakeover(t *testing.T) {
	for name, c := range map[string]struct {
		signal     string
		at, readAt float64
		expected   bool
	}{
		"a node was killed just after the ack": {"SIGKILL", 2.2, 4.5, true},
		"the delay is far longer":              {"SIGKILL", 2.2, 5, false},
		"the node was killed before":           {"SIGKILL", 1, 4.5, false},
		"the node was stopped":                 {"SIGTERM", 2.2, 4.5, false},
	} {
		h := soundStory()
		h.deliversLate()
		h["read b c"].At = s(c.readAt)
		h["kill"].Asked, h["kill"].At, h["kill"].Text = s(c.at), s(c.at), c.signal
		report := h.judge(t)
		if named := report.Promises[DeliveredInTime].Breaches[lateAfterAKill] != nil; named != c.expected || failsFor(report, DeliveredInTime) == c.expected {
			t.Errorf("%s, and yet:\n%s", name, text(report))
		}
	}
}

func TestTheExcusedShareCountsEachPromisedSecondOnce(t *testing.T) {
	var x Excused
	run, outage := span{0, s(110)}, setbacks{{0, s(10)}}
	x.add(run, outage, []explanation{{lateDelivery, setbacks{{0, s(30)}}}, {heldForAnOwner, setbacks{{0, s(35)}, {s(105), s(200)}}}})
	x.add(run, outage, nil)
	var printed strings.Builder
	x.write(&printed, "live groups")
	for _, want := range []string{"220 partition-seconds, of which 9.1%", "excuse 15.0% of the rest", "late-delivery 10.0%", "held-for-an-owner 5.0%"} {
		if !strings.Contains(printed.String(), want) {
			t.Errorf("%q is not in:\n%s", want, &printed)
		}
	}
}

func TestATimeCountsAsExcusedThoughNoEventWasLate(t *testing.T) {
	h := soundStory()
	h.add(asksAFrozenNode...)
	if report := h.judge(t); report.Excused.ByBug[lateDelivery] != 3*s(4) || !strings.Contains(text(report), "open bugs excuse") {
		t.Errorf("three partitions had a wait of 2 s and as long again to catch up, and yet %v:\n%s", report.Excused, text(report))
	}
}

func TestOnlyAPartitionThatWaitedForLibrdkafkaToDialANodeAgainIsPutDownToItsBackoff(t *testing.T) {
	for name, spoil := range map[string]func(story){
		"":                                    func(story) {},
		"the client is another library":       func(h story) { delete(h, "last request"); delete(h, "redial") },
		"it was asking that node meanwhile":   func(h story) { h["last request"].At = s(3.5) },
		"it dialled long before it fetched":   func(h story) { h["redial"].At = s(3) },
		"the partition went to another node":  func(h story) { h["turn"].Node = "n3" },
		"another partition went there":        func(h story) { h["turn"].Partition = 1 },
		"another partition had been refused":  func(h story) { h["refusal"].Partitions = []int32{1} },
		"it was refused only at the end":      func(h story) { h["refusal"].At = s(4.4) },
		"it waited for longer than a backoff": func(h story) { h["refusal"].At = s(-5.5) },
		"another node had been cut off":       func(h story) { h["cut"].Node = "n5" },
		"that node had only been frozen":      func(h story) { h["cut"].Effect = history.Frozen },
		"it had reached that node since":      func(h story) { h["last request"].At = s(-1) },
		"it had fetched elsewhere since the refusal": func(h story) {
			h["earlier turn"] = &history.Entry{Kind: history.Turned, At: s(2), Client: "member", Node: "n2"}
		},
		"the cut was long enough ago to forget": func(h story) {
			h["last request"].At, h["cut"].Asked, h["cut"].At, h["mend"].Asked, h["mend"].At = s(-20.1), s(-20), s(-20), s(-18), s(-18)
		},
	} {
		h := soundStory()
		h.deliversLate()
		h["last request"] = &history.Entry{Kind: history.Requested, At: s(-4.1), Client: "member", Node: "n4"}
		h["cut"] = &history.Entry{Kind: history.Fault, Asked: s(-4), At: s(-4), ID: 3, Node: "n4", Effect: history.Isolated}
		h["mend"] = &history.Entry{Kind: history.Healed, Asked: s(-2), At: s(-2), ID: 3}
		h["refusal"] = &history.Entry{Kind: history.FetchRefused, At: s(1.9), Client: "member", Node: "n3", Partitions: []int32{0}}
		h["redial"] = &history.Entry{Kind: history.Requested, At: s(4.8), Client: "member", Node: "n4"}
		h["turn"] = &history.Entry{Kind: history.Turned, At: s(4.9), Client: "member", Node: "n4"}
		spoil(h)
		report := h.judge(t)
		if named := report.Promises[DeliveredInTime].Breaches[librdkafkaBacksOff] != nil; named != (name == "") || failsFor(report, DeliveredInTime) == named {
			t.Errorf("%s, and yet:\n%s", name, text(report))
		}
	}
}
