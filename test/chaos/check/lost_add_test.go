package check

import (
	"maps"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/test/chaos/history"
)

func lostAddStory(client string) story {
	h := featureStory()
	maps.Copy(h, story{
		"begin before": {Kind: history.Begun, At: s(140), ID: 7, Conn: 1, Client: client, Value: int64(s(60))},
		"ask before":   {Kind: history.Committing, At: s(141), ID: 7},
		"end before":   {Kind: history.Ended, At: s(142), ID: 7, Outcome: history.WasCommitted},
		"begin hasty":  {Kind: history.Begun, At: s(143), ID: 8, Conn: 1, Client: client, Value: int64(s(60))},
		"freeze owner": {Kind: history.Fault, Asked: s(143), At: s(143.1), ID: 99, Node: "n3", Effect: history.Frozen},
		"add":          {Kind: history.Answered, Asked: s(143.2), At: s(144), Client: client, Node: "n2", Conn: 2, Text: "AddPartitionsToTxn", Code: history.NoAnswer},
		"abort":        {Kind: history.Answered, Asked: s(144.5), At: s(145), Client: client, Node: "n2", Conn: 3, Text: "EndTxn", Code: kerr.InvalidTxnState.Code},
		"end hasty":    {Kind: history.Ended, At: s(146), ID: 8, Outcome: history.WasRefused, Text: "INVALID_TXN_STATE"},
		"thaw owner":   {Kind: history.Healed, Asked: s(147), At: s(147), ID: 99},
	})
	return h
}

// holdTheAdd has a cut keep the Add from the rig's sight until after the refusal.
func holdTheAdd(h story) {
	h["freeze owner"].Effect, h["add"].Node = history.Isolated, "n3"
	h["add"].Asked, h["add"].At = s(143.2), s(147.3)
	h["begin next"] = &history.Entry{Kind: history.Begun, At: s(146.5), ID: 9, Conn: 4, Client: h["add"].Client, Value: int64(s(60))}
	h["end next"] = &history.Entry{Kind: history.Ended, At: s(146.6), ID: 9, Outcome: history.WasAborted}
}

func TestAnAddThatACutHasHeldBackIsALostAdd(t *testing.T) {
	h := lostAddStory("payer-librdkafka-1")
	holdTheAdd(h)
	if report := h.judge(t); report.Err() != nil || !strings.Contains(text(report), "expected failure "+abortAfterALostAdd) {
		t.Errorf("%v:\n%s", report.Err(), text(report))
	}
}

func TestOnlyAnAbortAfterALostAddIsAnExpectedFailure(t *testing.T) {
	const client = "payer-librdkafka-1"
	for _, code := range []int16{history.NoAnswer, kerr.ConcurrentTransactions.Code} {
		h := lostAddStory(client)
		h["add"].Code = code
		if report := h.judge(t); report.Err() != nil || !strings.Contains(text(report), "expected failure "+abortAfterALostAdd) {
			t.Errorf("%v:\n%s", report.Err(), text(report))
		}
	}
	for name, doctor := range map[string]func(story){
		"another library":     func(h story) { maps.Copy(h, lostAddStory("payer-java-1")) },
		"the add succeeded":   func(h story) { h["add"].Code = 0 },
		"the add came later":  func(h story) { h["add"].Asked, h["add"].At = s(145.2), s(145.5) },
		"it came after a cut": func(h story) { holdTheAdd(h); h["add"].Asked, h["add"].At = s(147.01), s(147.02) },
		"the cut came after the abort": func(h story) {
			holdTheAdd(h)
			h["freeze owner"].Asked, h["freeze owner"].At, h["add"].Asked = s(145.5), s(145.6), s(145.7)
		},
		"a held add succeeded":                    func(h story) { holdTheAdd(h); h["add"].Code = 0 },
		"the held add is a successor's":           func(h story) { holdTheAdd(h); h["add"].Asked = s(146.55) },
		"the held add is a predecessor's":         func(h story) { holdTheAdd(h); h["add"].Asked = s(142.9) },
		"it was sent in the cut, after the abort": func(h story) { holdTheAdd(h); h["add"].Asked = s(145.2) },
		"offsets were added": func(h story) {
			h.add(history.Entry{Kind: history.Answered, Asked: s(143.05), At: s(143.08), Client: client, Text: "AddOffsetsToTxn"})
		},
		"the abort came on the add's connection": func(h story) { h["abort"].Conn = h["add"].Conn },
		"a node closed that connection at an abort": func(h story) {
			h["add"].Code = kerr.ConcurrentTransactions.Code
			h.add(history.Entry{Kind: history.Answered, Asked: s(143.3), At: s(144.1), Client: client, Node: "n2", Conn: 2, Text: "EndTxn", Code: history.NoAnswer})
		},
		"its repeat was put off too": func(h story) {
			h["add"].Code = kerr.ConcurrentTransactions.Code
			repeat := *h["add"]
			repeat.Asked, repeat.At = s(144.1), s(144.2)
			h.add(repeat)
		},
		"no add was sent":          func(h story) { h.drop("add") },
		"no fault":                 func(h story) { h.drop("freeze owner"); h.drop("thaw owner") },
		"no node refused":          func(h story) { h.drop("abort") },
		"another error":            func(h story) { h["end hasty"].Text = "PRODUCER_FENCED" },
		"it follows an abort":      func(h story) { h["end before"].Outcome = history.WasAborted },
		"it is its client's first": func(h story) { h["begin hasty"].Conn++ },
		"it was a commit":          func(h story) { h.add(history.Entry{Kind: history.Committing, At: s(144), ID: 8}) },
	} {
		h := lostAddStory(client)
		doctor(h)
		if count, _ := h.judge(t).unexpected(NoNeedlessAborts); count != 1 {
			t.Errorf("%s, and it is excused", name)
		}
	}
}
