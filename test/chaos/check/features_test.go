package check

import (
	"maps"
	"slices"
	"testing"

	"driftlog/test/chaos/history"
)

// The events of a bank. The first transfer is committed, the second aborted, the third fenced and the fourth left to expire.
// A teller takes the debit, and aborts its first try at that. Then a key is set twice, and another set and deleted.
var (
	debit, credit, undone, haunting, expiring = named(1, 0), named(1, 1), named(1, 2), named(1, 3), named(2, 0)
	tried, triedReceipt, balance, receipt     = named(3, 0), named(3, 1), named(3, 2), named(3, 3)
	stale, fresh, doomed, tombstone           = named(4, 0), named(4, 1), named(4, 2), named(4, 3)
)

func named(author, n uint32) history.EventID { return history.NewEventID(100+author, n) }

type placed = map[int64]history.EventID

func scan(at float64, topic string, partition int32, end int64, events placed) *history.Entry {
	e := &history.Entry{Kind: history.Scanned, Asked: s(at - 0.1), At: s(at), Client: "reader", Topic: topic, Partition: partition, Value: end}
	return reads(e, events)
}

func reads(e *history.Entry, events placed) *history.Entry {
	e.Offsets, e.Events = slices.Sorted(maps.Keys(events)), nil
	for _, offset := range e.Offsets {
		e.Events = append(e.Events, events[offset])
	}
	return e
}

func final(e *history.Entry) *history.Entry {
	e.Final = true
	return e
}

// featureStory adds to the sound story all that puts the features' promises to the test, and keeps them.
func featureStory() story {
	h := soundStory()
	h["began"].Features = []history.Feature{history.Transactions, history.Compaction}
	now := 20.0
	add := func(name string, e history.Entry) {
		now += 0.1
		e.At, h[name] = s(now), &e
	}
	begin := func(name string, id int64, client string) {
		add("begin "+name, history.Entry{Kind: history.Begun, ID: id, Client: client, Text: client, Value: int64(s(60))})
	}
	put := func(name string, offset int64, e history.Entry) {
		e.Kind = history.Wrote
		add("write "+name, e)
		add("store "+name, history.Entry{Kind: history.Stored, Event: e.Event, Offset: offset})
	}
	end := func(name string, id int64, outcome history.Outcome, commit bool) {
		if commit {
			add("commit "+name, history.Entry{Kind: history.Committing, ID: id})
		}
		add("end "+name, history.Entry{Kind: history.Ended, ID: id, Outcome: outcome})
	}
	begin("transfer", 1, "payer")
	put("debit", 0, history.Entry{ID: 1, Event: debit, Topic: history.Postings, Key: "alice", Value: -2})
	put("credit", 0, history.Entry{ID: 1, Event: credit, Topic: history.Postings, Partition: 1, Key: "bob", Value: 2})
	add("stable while open", history.Entry{Kind: history.Stable, Topic: history.Postings, Value: 1})
	end("transfer", 1, history.WasCommitted, true)
	begin("undone", 2, "payer")
	put("undone", 2, history.Entry{ID: 2, Event: undone, Topic: history.Postings, Key: "alice"})
	end("undone", 2, history.WasAborted, false)
	begin("zombie", 3, "payer")
	put("haunting", 4, history.Entry{ID: 3, Event: haunting, Topic: history.Postings, Key: "alice"})
	add("fence", history.Entry{Kind: history.Fenced, ID: 3})
	end("zombie", 3, history.WasRefused, true)
	h["end zombie"].Text = "PRODUCER_FENCED"
	begin("expiring", 4, "hasty")
	h["begin expiring"].Value = int64(history.HastyTimeout)
	put("expiring", 6, history.Entry{ID: 4, Event: expiring, Topic: history.Postings, Key: "alice"})
	end("expiring", 4, history.InDoubt, false)

	begin("try", 5, "teller")
	put("tried", 0, history.Entry{ID: 5, Event: tried, Topic: history.Balances, Key: "alice", Value: -2})
	put("tried receipt", 0, history.Entry{ID: 5, Event: triedReceipt, Topic: history.Receipts, Group: history.Tellers, Source: debit})
	add("offer try", history.Entry{Kind: history.Offered, ID: 5, Group: history.Tellers, Offset: 1})
	end("try", 5, history.WasAborted, false)
	begin("telling", 6, "teller")
	put("balance", 2, history.Entry{ID: 6, Event: balance, Topic: history.Balances, Key: "alice", Value: -2})
	put("receipt", 2, history.Entry{ID: 6, Event: receipt, Topic: history.Receipts, Group: history.Tellers, Source: debit})
	add("offer", history.Entry{Kind: history.Offered, ID: 6, Group: history.Tellers, Offset: 2})
	add("heartbeat", history.Entry{Kind: history.Answered, Client: history.OwnClientPrefix + "teller", Text: "ConsumerGroupHeartbeat"})
	end("telling", 6, history.WasCommitted, true)
	add("old protocol", history.Entry{Kind: history.Answered, Text: "EndTxn", Value: 4})
	add("new protocol", history.Entry{Kind: history.Answered, Text: "EndTxn", Value: 5})

	put("stale", 0, history.Entry{Event: stale, Topic: history.Table, Key: "kept"})
	put("fresh", 1, history.Entry{Event: fresh, Topic: history.Table, Key: "kept"})
	put("doomed", 2, history.Entry{Event: doomed, Topic: history.Table, Key: "deleted"})
	put("tombstone", 3, history.Entry{Event: tombstone, Topic: history.Table, Key: "deleted", Tombstone: true})

	maps.Copy(h, story{
		"position":     {Kind: history.GroupAt, Asked: s(29), At: s(30), Group: history.Tellers, Offset: 2},
		"stable":       {Kind: history.Stable, Asked: s(29), At: s(30.1), Topic: history.Postings, Offset: 6, Value: 7},
		"live":         scan(31, history.Postings, 0, 6, placed{0: debit}),
		"restore":      scan(32, history.Table, 0, 4, placed{1: fresh, 3: tombstone}),
		"late restore": scan(100, history.Table, 0, 4, placed{1: fresh}),

		"final postings": final(scan(210, history.Postings, 0, 8, placed{0: debit})),
		"final credits":  final(scan(211, history.Postings, 1, 2, placed{0: credit})),
		"final receipts": final(scan(212, history.Receipts, 0, 4, placed{2: receipt})),
		"final balances": final(scan(213, history.Balances, 0, 4, placed{2: balance})),
		"all balances":   final(scan(214, history.Balances, 0, 4, placed{2: balance})),
		"final table":    final(scan(215, history.Table, 0, 4, placed{1: fresh})),
		"final stable":   {Kind: history.Stable, Asked: s(215), At: s(216), Topic: history.Postings, Offset: 8, Value: 8, Final: true},
		"final position": {Kind: history.GroupAt, Asked: s(216), At: s(217), Group: history.Tellers, Offset: 2, Final: true},
		"no position":    {Kind: history.GroupAt, Asked: s(217), At: s(218), Group: history.Tellers, Partition: 1, Offset: noCommit, Final: true},
	})
	h["all balances"].Uncommitted = true
	return h
}

// losesItsSequence has the teller abort an append in flight, and then recover from an error, whose entry it returns.
func (h story) losesItsSequence() *history.Entry {
	maps.Copy(h, story{
		"begin dropped": {Kind: history.Begun, At: s(40), ID: 7, Conn: 1, Client: "teller", Value: int64(s(60))},
		"write dropped": {Kind: history.Wrote, At: s(41), ID: 7, Event: named(3, 4), Topic: history.Receipts},
		"end dropped":   {Kind: history.Ended, At: s(42), ID: 7, Outcome: history.WasAborted},
		"begin lost":    {Kind: history.Begun, At: s(43), ID: 8, Conn: 1, Client: "teller", Value: int64(s(60))},
		"write lost":    {Kind: history.Wrote, At: s(43.5), ID: 8, Event: named(3, 5), Topic: history.Receipts},
		"end lost":      {Kind: history.Ended, At: s(44), ID: 8, Outcome: history.WasRefused, Text: "UNKNOWN_PRODUCER_ID", Recovered: true},
	})
	h["old protocol"].Client = "teller"
	return h["end lost"]
}

func TestASoundHistoryOfTheFeaturesTestsTheirPromisesAndKeepsThem(t *testing.T) {
	if report := featureStory().judge(t); report.Err() != nil {
		t.Errorf("%v\n%s", report.Err(), text(report))
	}
}

func TestEachViolationOfAFeatureIsCaught(t *testing.T) {
	caught := map[Promise]bool{}
	for _, test := range []struct {
		name   string
		breaks Promise
		doctor func(h story)
	}{
		{"an aborted event is read", NoAbortedReads, func(h story) { reads(h["live"], placed{0: debit, 2: undone}) }},
		{"an expired event is read", NoAbortedReads, func(h story) { reads(h["final postings"], placed{0: debit, 6: expiring}) }},
		{"an event is read before its commit", NoAbortedReads, func(h story) { h["live"].At = h["commit transfer"].At - 1 }},
		{"compaction makes an aborted event a key's value", NoAbortedReads, func(h story) { reads(h["final balances"], placed{0: tried}) }},
		{"a live reader skips a committed event", NoLostWrites, func(h story) { reads(h["live"], nil) }},
		{"a log ends short of a committed event", NoLostWrites, func(h story) { reads(h["final credits"], nil).Value = 0 }},
		{"a reader of everything misses an aborted event", NoLostWrites, func(h story) { h["live"].Uncommitted = true }},
		{"half of a transaction in doubt is there", NotTorn, func(h story) {
			h["end transfer"].Outcome = history.InDoubt
			reads(h["final credits"], nil)
		}},
		{"two transactions have read each other", NoCycles, func(h story) { h["commit transfer"].Events = []history.EventID{receipt} }},
		{"a commit succeeded, and nothing is there", TrueAnswers, func(h story) {
			reads(h["live"], nil)
			reads(h["final postings"], nil)
			reads(h["final credits"], nil)
		}},
		{"a commit was refused, and is there", TrueAnswers, func(h story) { h["end transfer"].Outcome = history.WasRefused }},
		{"an abort succeeded, and is there", TrueAnswers, func(h story) { reads(h["live"], placed{0: debit, 2: undone}) }},
		{"a zombie's commit succeeds", ZombiesFenced, func(h story) { h["end zombie"].Outcome = history.WasCommitted }},
		{"a zombie's event is read", ZombiesFenced, func(h story) { reads(h["live"], placed{0: debit, 4: haunting}) }},
		{"a transaction fails with no rival", NoNeedlessAborts, func(h story) { h["end undone"].Text = "INVALID_TXN_STATE" }},
		{"a transaction is stuck until its timeout", NoNeedlessAborts, func(h story) { h["end undone"].At, h["end undone"].Text = s(90), "timed out" }},
		{"a dropped append costs its client a transaction", NoNeedlessAborts, func(h story) { h.losesItsSequence() }},
		{"a dropped append is fatal to its client", NoNeedlessAborts, func(h story) { h.losesItsSequence().Recovered = false }},
		{"a dropped append is followed by another error", NoNeedlessAborts, func(h story) { h.losesItsSequence().Text = "INVALID_TXN_STATE" }},
		{"a dropped append costs a transaction in another partition", NoNeedlessAborts, func(h story) {
			h.losesItsSequence()
			h["write lost"].Partition++
		}},
		{"a dropped append costs a transaction under KIP-890", NoNeedlessAborts, func(h story) {
			h.losesItsSequence()
			h["new protocol"].Client = "teller"
		}},
		{"another client's dropped append costs a transaction", NoNeedlessAborts, func(h story) {
			h.losesItsSequence()
			h["begin lost"].Conn++
		}},
		{"a transaction is lost, and no append was dropped", NoNeedlessAborts, func(h story) {
			h.losesItsSequence()
			h.drop("write dropped")
		}},
		{"the stable offset passes an open transaction", StableIsTrue, func(h story) { h["stable while open"].Offset = 1 }},
		{"the stable offset falls", StableIsTrue, func(h story) { h["final stable"].Offset = 4 }},
		{"a transaction hangs", NoHang, func(h story) { h["final stable"].Offset = 6 }},
		{"a group is at an aborted offset", CommittedOffsets, func(h story) { h["position"].Offset = 1 }},
		{"a group is short of a committed offset", CommittedOffsets, func(h story) { h["position"].Offset = noCommit }},
		{"a group is at an offset before its commit", CommittedOffsets, func(h story) { h["position"].At = h["offer"].At + 1 }},
		{"events are committed without their offset", OffsetsWithEvents, func(h story) { h["final position"].Offset = noCommit }},
		{"an offset is committed without its events", OffsetsWithEvents, func(h story) { reads(h["final receipts"], nil) }},
		{"a posting is taken twice", OffsetsWithEvents, func(h story) { reads(h["final receipts"], placed{0: triedReceipt, 2: receipt}) }},
		{"a balance is wrong", BankTotal, func(h story) { h["write balance"].Value = -4 }},
		{"money is lost on its way", BankTotal, func(h story) { reads(h["final credits"], nil) }},
		{"a key's last value is gone", LastValueKept, func(h story) { reads(h["final table"], nil) }},
		{"a key has its old value", LastValueKept, func(h story) { reads(h["restore"], placed{0: stale, 3: tombstone}) }},
		{"a value is gone before the next was written", LastValueKept, func(h story) { h["early"] = scan(h["write fresh"].At.Seconds()-0.01, history.Table, 0, 1, nil) }},
		{"an aborted event supersedes a committed one", LastValueKept, func(h story) {
			h["store tried"].Offset = 3
			reads(h["final balances"], nil)
		}},
		{"a deleted key returns", StaysDeleted, func(h story) { reads(h["late restore"], placed{1: fresh, 2: doomed}) }},
		{"a tombstone is gone too soon", StaysDeleted, func(h story) { reads(h["restore"], placed{1: fresh}) }},
		{"an event has another offset", KeepsItsPlace, func(h story) { reads(h["final table"], placed{0: fresh}) }},
		{"an event has other bytes", KeepsItsPlace, func(h story) { reads(h["restore"], placed{0: history.Torn, 1: fresh, 3: tombstone}) }},
		{"two events have one offset", KeepsItsPlace, func(h story) { h["store stale"].Offset = 1 }},
		{"an application's events are out of order", Ordered, func(h story) { h["store doomed"].Offset, h["store stale"].Offset = 0, 2 }},
	} {
		h := featureStory()
		test.doctor(h)
		if report := h.judge(t); !slices.Contains(report.Broken(), test.breaks) || report.Err() == nil {
			t.Errorf("%s, and yet %q is not broken:\n%s", test.name, test.breaks, text(report))
		}
		caught[test.breaks] = true
	}
	for _, p := range featureStory().judge(t).promises[len(promises):] {
		if !caught[p] {
			t.Errorf("%q is not shown to be breakable", p)
		}
	}
}

func TestWhatTheFeaturesAllowIsNotAViolation(t *testing.T) {
	for name, doctor := range map[string]func(h story){
		"a commit in doubt took effect": func(h story) { h["end transfer"].Outcome = history.InDoubt },
		"a commit's retry was fenced by a rival": func(h story) {
			h["begin transfer"].Contested, h["end transfer"].Outcome, h["end transfer"].Text = true, history.WasRefused, "PRODUCER_FENCED"
		},
		"a transaction failed after its timeout":   func(h story) { h["end expiring"].At, h["end expiring"].Text = s(28), "INVALID_PRODUCER_EPOCH" },
		"an offset that need not be stable is old": func(h story) { h["position"].Uncommitted, h["position"].Offset = true, noCommit },
		"a slow reader missed a deletion": func(h story) {
			reads(h["late restore"], placed{1: fresh, 2: doomed}).Asked = s(30)
		},
	} {
		h := featureStory()
		doctor(h)
		if report := h.judge(t); report.Err() != nil {
			t.Errorf("%s: %v\n%s", name, report.Err(), text(report))
		}
	}
}

func TestARunInWhichNothingWasCompactedOrAbortedFails(t *testing.T) {
	h := featureStory()
	for _, name := range []string{"restore", "late restore", "final table"} {
		reads(h[name], placed{0: stale, 1: fresh, 2: doomed, 3: tombstone})
	}
	reads(h["all balances"], placed{0: tried, 2: balance})
	if report := h.judge(t); report.Err() == nil || !slices.Equal(report.Unmet, []Case{Compacted, TombstoneGone, AbortCleaned}) {
		t.Errorf("nothing was compacted, and yet:\n%s", text(report))
	}
	h = featureStory()
	h.drop("store undone", "store haunting", "store expiring", "store tried", "store tried receipt", "offer try")
	if report := h.judge(t); report.Err() == nil || !slices.Equal(report.Unmet, []Case{AbortHidden, Expired, OffsetsAborted, AbortCleaned}) {
		t.Errorf("nothing that was stored was aborted, and yet:\n%s", text(report))
	}
}
