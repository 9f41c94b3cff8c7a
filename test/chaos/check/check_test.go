package check

import (
	"cmp"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/test/chaos/history"
)

// a, b and c are one producer's events, of which b and c were one append. x is another's, and was never acknowledged.
var a, b, c, x, old = history.NewEventID(1, 0), history.NewEventID(1, 1), history.NewEventID(1, 2), history.NewEventID(2, 0), history.NewEventID(3, 0)

// plain and plainer are a producer's that has no idempotence.
var plain, plainer = history.NewEventID(history.PlainProducer|4, 0), history.NewEventID(history.PlainProducer|4, 1)

// early and late are from one that also follows its map. The first was overtaken, and refused.
var early, late = mappedEvent(0), mappedEvent(1)

func mappedEvent(n uint32) history.EventID {
	return history.NewEventID(history.PlainProducer|history.MappedProducer|5, n)
}

// quit was given up by an idempotent producer, which used its sequence for next.
var quit, next = history.NewEventID(6, 0), history.NewEventID(6, 1)

func s(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

// A story is a history whose entries have names, so that a test can doctor it.
type story map[string]*history.Entry

// soundStory puts every promise to the test, and keeps it.
func soundStory() story {
	return story{
		"began":     {Kind: history.Began, Value: 100 << 20},
		"assigned":  {Kind: history.Assigned, At: s(0.1), Client: "member", Group: "steady"},
		"no commit": {Kind: history.Resumed, Asked: s(0.11), At: s(0.12), Group: "steady", Offset: noCommit},
		"loaded":    {Kind: history.Loaded, At: s(0.2)},
		"send old":  {Kind: history.Sent, At: s(0.3), Topic: history.Brief, Event: old},
		"ack old":   {Kind: history.Acked, At: s(0.4), Topic: history.Brief, Event: old},

		"send a": {Kind: history.Sent, At: s(1.0), Topic: history.Main, Event: a},
		"send b": {Kind: history.Sent, At: s(1.1), Topic: history.Main, Event: b},
		"send c": {Kind: history.Sent, At: s(1.2), Topic: history.Main, Event: c},
		"send x": {Kind: history.Sent, At: s(1.3), Topic: history.Main, Event: x},
		"batch":  {Kind: history.Batched, At: s(1.4), Events: []history.EventID{b, c}},
		"ack a":  {Kind: history.Acked, At: s(2.0), Topic: history.Main, Event: a},
		"ack b":  {Kind: history.Acked, At: s(2.1), Topic: history.Main, Event: b, Offset: 1},
		"ack c":  {Kind: history.Acked, At: s(2.2), Topic: history.Main, Event: c, Offset: 2},

		"send plain":    {Kind: history.Sent, At: s(1.5), Topic: history.Main, Event: plain},
		"send plainer":  {Kind: history.Sent, At: s(1.6), Topic: history.Main, Event: plainer},
		"audited plain": {Kind: history.Audited, At: s(201.1), Topic: history.Main, Partition: 9, Events: []history.EventID{plain, plainer}},
		"audit plain":   {Kind: history.AuditEnd, At: s(202.1), Topic: history.Main, Partition: 9, Offset: 2},
		"routed":        {Kind: history.Routed, At: s(2.05), Node: "n2", Server: "n1", Event: a},
		"caught up":     {Kind: history.CaughtUp, Asked: s(2.75), At: s(2.76), Node: "n3", Topic: history.Main, Offset: 2},
		"at the end":    {Kind: history.CaughtUp, Asked: s(9.5), At: s(9.51), Node: "n3", Topic: history.Main, Offset: 3},
		"shaped":        {Kind: history.Shaped, At: s(2.25), Value: 2, Members: 2},
		"moved":         {Kind: history.Moved, At: s(2.26), Value: 1},

		"land old":   {Kind: history.Landed, Asked: s(0.35), At: s(0.45), Events: []history.EventID{old}},
		"land a b c": {Kind: history.Landed, Asked: s(1.9), At: s(2.02), Events: []history.EventID{a, b, c}},
		"land 1":     {Kind: history.Landed, Asked: s(5.05), At: s(5.15), Group: "steady", Offset: 1},
		"land 3":     {Kind: history.Landed, Asked: s(5.25), At: s(5.26), Group: "steady", Offset: 3},
		"land late":  {Kind: history.Landed, Asked: s(12.2), At: s(12.25), Events: []history.EventID{late}},
		"land next":  {Kind: history.Landed, Asked: s(13.25), At: s(13.35), Events: []history.EventID{next}},

		"send early":    {Kind: history.Sent, At: s(12.0), Topic: history.Main, Event: early},
		"send late":     {Kind: history.Sent, At: s(12.1), Topic: history.Main, Event: late},
		"ack late":      {Kind: history.Acked, At: s(12.3), Topic: history.Main, Partition: 8, Event: late},
		"early refused": {Kind: history.Abandoned, At: s(12.4), Topic: history.Main, Partition: 8, Event: early, Code: kerr.NotLeaderForPartition.Code},
		"overtaken":     {Kind: history.Overtaken, At: s(12.5), Topic: history.Main, Partition: 8, Event: early},
		"send quit":     {Kind: history.Sent, At: s(13.0), Topic: history.Main, Event: quit},
		"gave up":       {Kind: history.Abandoned, At: s(13.1), Topic: history.Main, Partition: 8, Event: quit, Code: kerr.NotLeaderForPartition.Code},
		"send next":     {Kind: history.Sent, At: s(13.2), Topic: history.Main, Event: next},
		"ack next":      {Kind: history.Acked, At: s(13.3), Topic: history.Main, Partition: 8, Event: next, Offset: 1},
		"reused":        {Kind: history.Reused, At: s(13.4), Topic: history.Main, Partition: 8, Event: next, Offset: 1},
		"start 8":       {Kind: history.Resumed, Asked: s(0.11), At: s(0.13), Group: "steady", Partition: 8, Offset: noCommit},
		"read 8":        {Kind: history.Read, At: s(13.5), Client: "member", Group: "steady", Topic: history.Main, Partition: 8, Events: []history.EventID{late, next}},
		"audited 8":     {Kind: history.Audited, At: s(201.2), Topic: history.Main, Partition: 8, Events: []history.EventID{late, next}},
		"audit 8":       {Kind: history.AuditEnd, At: s(202.2), Topic: history.Main, Partition: 8, Offset: 2},

		"kill":     {Kind: history.Fault, Asked: s(2.3), At: s(2.3), ID: 1, Node: "n1", Effect: history.Down},
		"readable": {Kind: history.Readable, Asked: s(2.2), At: s(3.9), Node: "n2", Topic: history.Main, ByMember: true},
		"takeover": {Kind: history.TookOver, At: s(3.95), Node: "n2", Value: 1},
		"read a":   {Kind: history.Read, At: s(4.0), Client: "member", Group: "steady", Topic: history.Main, Events: []history.EventID{a}},
		"read b c": {Kind: history.Read, At: s(4.1), Client: "member", Group: "steady", Topic: history.Main, Offset: 1, Events: []history.EventID{b, c}},

		"commit 1":    {Kind: history.Commit, At: s(5.0), ID: 1, Conn: 1, Group: "steady", Offset: 1},
		"committed 1": {Kind: history.Committed, At: s(5.1), ID: 1, Group: "steady"},
		"commit 3":    {Kind: history.Commit, At: s(5.2), ID: 2, Conn: 1, Group: "steady", Offset: 3},
		"committed 3": {Kind: history.Committed, At: s(5.3), ID: 2, Group: "steady"},
		"resumed":     {Kind: history.Resumed, Asked: s(5.4), At: s(5.5), Group: "steady", Offset: 3},

		"latest":    {Kind: history.Latest, Asked: s(6.0), At: s(6.1), Topic: history.Main, Offset: 3},
		"epoch end": {Kind: history.EpochEnd, Asked: s(6.2), At: s(6.3), Topic: history.Main, Value: 2, Offset: 3},
		"not yet":   {Kind: history.Earliest, Asked: s(8), At: s(8.1), Topic: history.Brief},
		"earliest":  {Kind: history.Earliest, Asked: s(10.9), At: s(11), Topic: history.Brief, Offset: 1},

		"outage":     {Kind: history.Fault, Asked: s(20), At: s(20.1), ID: 2, Effect: history.Storeless},
		"refused":    {Kind: history.Refused, Asked: s(21), At: s(25), Node: "n2", Code: kerr.NotLeaderForPartition.Code},
		"sampled":    {Kind: history.Sampled, Asked: s(26), At: s(26.1), Node: "n2", Code: http.StatusServiceUnavailable, Value: 90 << 20},
		"healed":     {Kind: history.Healed, Asked: s(30), At: s(30.1), ID: 2},
		"stopped":    {Kind: history.Stopped, Asked: s(40), At: s(41), Node: "n2"},
		"member":     {Kind: history.Member, At: s(49), Client: "survivor", Group: "mortal-1", Text: "survivor-1"},
		"orphaned":   {Kind: history.Orphaned, At: s(50), Client: "victim", Group: "mortal-1", Partition: 4, Value: int64(s(10))},
		"inherited":  {Kind: history.Polled, At: s(64), Client: "survivor", Group: "mortal-1", Partition: 4},
		"survived":   {Kind: history.Member, At: s(95), Client: "survivor", Group: "mortal-1", Text: "survivor-1"},
		"blocked":    {Kind: history.Fault, Asked: s(155), At: s(155), ID: 21, Node: "n5", Effect: history.Flushless},
		"gave way":   {Kind: history.Rerouted, Asked: s(159), At: s(159.2), Node: "n5"},
		"stuck":      {Kind: history.Sampled, Asked: s(160.5), At: s(160.6), Node: "n5", Code: http.StatusServiceUnavailable},
		"unblocked":  {Kind: history.Healed, Asked: s(166), At: s(166), ID: 21},
		"cut":        {Kind: history.Fault, Asked: s(170), At: s(170), ID: 20, Node: "n4", Effect: history.ClientCut},
		"sent there": {Kind: history.Rerouted, Asked: s(171), At: s(171.1), Node: "n4", Value: 48, Text: "named"},
		"rerouted":   {Kind: history.Rerouted, Asked: s(179), At: s(179.2), Node: "n4"},
		"mended":     {Kind: history.Healed, Asked: s(185), At: s(185), ID: 20},
		"drained":    {Kind: history.Drained, At: s(200), Group: "steady"},
		"audited":    {Kind: history.Audited, At: s(201), Topic: history.Main, Events: []history.EventID{a, b, c}},
		"audit":      {Kind: history.AuditEnd, At: s(202), Topic: history.Main, Offset: 3},
		"sought":     {Kind: history.Sought, At: s(202.5), Topic: history.Main, Offset: 1, Value: 1},
		"verified":   {Kind: history.Verified, At: s(203)},
	}
}

func (h story) add(entries ...history.Entry) {
	for _, e := range entries {
		h[string(e.Kind)+e.At.String()] = &e
	}
}

func (h story) drop(names ...string) {
	for _, name := range names {
		delete(h, name)
	}
}

// onlyAudited leaves the audit as the one witness of what the log holds.
func (h story) onlyAudited(events ...history.EventID) {
	h.drop("ack a", "ack b", "ack c", "read a", "read b c", "latest")
	h.audits(events...)
}

func (h story) audits(events ...history.EventID) {
	h["audited"].Events, h["audit"].Offset = events, int64(len(events))
}

// commitInOutageOf has n2 acknowledge a probe's commit, which is never of an offset that was committed before,
// while only one node is without the store. It lands so long after the ack, unless that is never.
func (h story) commitInOutageOf(storeless string, at, lands float64) {
	h["outage"].Node = storeless
	h.add(history.Entry{Kind: history.Commit, At: s(at - 0.5), ID: 99, Conn: 99, Node: "n2", Group: "steady", Offset: 4})
	h.add(history.Entry{Kind: history.Committed, At: s(at), ID: 99, Node: "n2", Group: "steady"})
	if lands != never {
		h.add(history.Entry{Kind: history.Landed, Asked: s(at + lands), At: s(at + lands + 0.1), Group: "steady", Offset: 4})
	}
}

// ackInOutageOf does the same for x, and has n2 then name an owner, unless that is empty.
func (h story) ackInOutageOf(storeless, owner string, at, lands float64) {
	h["outage"].Node, h["send x"].At = storeless, s(at-0.5)
	h.add(history.Entry{Kind: history.Acked, At: s(at), Node: "n2", Topic: history.Main, Event: x, Offset: 3})
	if owner != "" {
		h.add(history.Entry{Kind: history.Routed, At: s(at + 0.1), Node: "n2", Server: owner, Event: x})
	}
	if lands != never {
		h.add(history.Entry{Kind: history.Landed, Asked: s(at + lands), At: s(at + lands + 0.1), Events: []history.EventID{x}})
	}
	h.audits(a, b, c, x)
	h.drop("drained")
}

// These are when something lands, in seconds from its ack.
const inTime, onceHealed, never = -0.05, 9, 0

// landsLast has an event turn up at the end of the partition that late and next are in.
func (h story) landsLast(id history.EventID) {
	h["audited 8"].Events, h["audit 8"].Offset = []history.EventID{late, next, id}, 3
}

// listsAhead has only a node's ListOffsets show an event, at 6.1 s, which n3 then denies to a fetch.
func (h story) listsAhead(node string, fetched float64) {
	h.onlyAudited(a, b, c)
	h["caught up"].Asked, h["caught up"].At = s(fetched), s(fetched+0.01)
	h.add(history.Entry{Kind: history.Latest, Asked: s(6.0), At: s(6.1), Node: node, Topic: history.Main, Offset: 3})
}

func (h story) expiresAfterSuspension(at, length float64) {
	h["earliest"].Asked, h["earliest"].At = s(8.9), s(9)
	h.add(history.Entry{Kind: history.Suspended, At: s(at), Value: int64(s(length))})
}

func (h story) judge(t *testing.T) *Report {
	t.Helper()
	var entries []history.Entry
	for _, e := range h {
		entries = append(entries, *e)
	}
	slices.SortFunc(entries, func(a, b history.Entry) int { return cmp.Compare(a.At, b.At) })
	report, err := History(func(yield func(history.Entry, error) bool) {
		for _, e := range entries {
			yield(e, nil)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func text(r *Report) string {
	var text strings.Builder
	r.Write(&text)
	return text.String()
}

func TestASoundHistoryTestsEveryPromiseAndKeepsIt(t *testing.T) {
	report := soundStory().judge(t)
	for p, verdict := range report.Promises {
		if verdict.Checked == 0 || verdict.Broken > 0 {
			t.Errorf("%s: %+v", p, verdict)
		}
	}
}

var violations = []struct {
	name   string
	breaks Promise
	doctor func(story)
}{
	{"acknowledged events are gone", Durable, func(h story) { h.audits(a) }},
	{"an acknowledged event cannot be read", Durable, func(h story) { h["audited"].Events = []history.EventID{a} }},
	{"an end was announced and then lost", Durable, func(h story) { h["latest"].Offset = 4 }},
	{"an event was read and then gone", OnlyDurableReads, func(h story) {
		h.add(history.Entry{Kind: history.Read, At: s(7), Topic: history.Main, Offset: 3, Events: []history.EventID{x}})
	}},
	{"an offset holds nothing", Dense, func(h story) {
		h.add(history.Entry{Kind: history.Audited, At: s(201.5), Topic: history.Main, Offset: 4, Events: []history.EventID{x}})
		h["audit"].Offset = 5
	}},
	{"an offset of the brief topic is passed over", Dense, func(h story) { h["ack old"].Offset = 1 }},
	{"an offset below an acknowledged one is filled later", Rising, func(h story) {
		h["send x"].At, h["ack c"].Offset = s(3), 3
		h.drop("read b c")
		h.audits(a, b, x, c)
	}},
	{"a partition is missing from the audit", Durable, func(h story) {
		h.add(history.Entry{Kind: history.Acked, At: s(7), Topic: history.Main, Partition: 1, Event: x})
	}},
	{"an ack has no offset", Dense, func(h story) { h["ack b"].Offset = -1 }},
	{"an offset is wild", Dense, func(h story) { h["ack c"].Offset = 1 << 60 }},
	{"two events are acknowledged at one offset", Identical, func(h story) {
		h.add(history.Entry{Kind: history.Acked, At: s(7), Topic: history.Main, Event: x, Offset: 2})
	}},
	{"the audit finds another event", Identical, func(h story) { h.audits(x, b, c) }},
	{"an event is torn", Whole, func(h story) { h["read a"].Events[0] = history.Torn }},
	{"an event is of another topic", Whole, func(h story) { h.audits(a, b, c, old) }},
	{"an event is stored twice", Once, func(h story) { h.audits(a, b, c, a) }},
	{"events change places", Ordered, func(h story) { h.onlyAudited(b, c, a) }},
	{"an event without idempotence is stored twice", PlainAppends, func(h story) { h["audited plain"].Events[1] = plain }},
	{"such events change places", PlainAppends, func(h story) { slices.Reverse(h["audited plain"].Events) }},
	{"an overtaken event is acknowledged too", MappedOrder, func(h story) {
		h["early refused"].Kind, h["early refused"].Code, h["early refused"].Offset = history.Acked, 0, 2
		h.landsLast(early)
	}},
	{"a producer that follows its map has an event stored twice", PlainAppends, func(h story) { h.landsLast(late) }},
	{"an append that was refused is stored", NotStored, func(h story) { h.landsLast(early) }},
	{"it was refused for the store's sake", NotStored, func(h story) { h["early refused"].Code = kerr.KafkaStorageError.Code; h.landsLast(early) }},
	{"an event is acknowledged at the offset of one that was given up", ReusedSequences, func(h story) {
		h["read 8"].Events[1], h["audited 8"].Events[1] = quit, quit
	}},
	{"that one had been read by then", ReusedSequences, func(h story) {
		h["read 8"].At, h["read 8"].Events[1], h["audited 8"].Events[1] = s(13.25), quit, quit
	}},
	{"half an append is stored", Atomic, func(h story) { h.onlyAudited(a, b) }},
	{"an append is split", Atomic, func(h story) { h.onlyAudited(a, b, x, c) }},

	{"a group starts past its commit", AtLeastOnce, func(h story) { h.drop("read a") }},
	{"a group never gets the last events", AtLeastOnce, func(h story) { h.drop("read b c") }},
	{"a member starts past the commit, within what the group has read", FromCommit, func(h story) {
		h.add(history.Entry{Kind: history.Read, At: s(4.5), Client: "next", Group: "steady", Topic: history.Main, Offset: 2, Events: []history.EventID{c}})
	}},
	{"a member goes back to the start in a rebalance", FromCommit, func(h story) {
		h.add(history.Entry{Kind: history.Assigned, At: s(6.9), Client: "member", Group: "steady"})
		h.add(history.Entry{Kind: history.Read, At: s(7), Client: "member", Group: "steady", Topic: history.Main, Events: []history.EventID{a}})
	}},
	{"a commit is lost", CommitsKept, func(h story) { h["resumed"].Offset = 1 }},
	{"all commits are lost", CommitsKept, func(h story) { h["resumed"].Offset = noCommit }},
	{"a commit is made up", CommitsKept, func(h story) { h["resumed"].Offset = 2 }},
	{"an unacknowledged commit replaces its client's later one", CommitsKept, func(h story) {
		h.drop("committed 1")
		h["commit 3"].Conn, h["resumed"].Offset = 2, 1
	}},
	{"commits on one connection change places", CommitsKept, func(h story) { h["committed 1"].At, h["resumed"].Offset = s(5.25), 1 }},
	{"a consumer goes back", NoReset, func(h story) {
		h.add(history.Entry{Kind: history.Read, At: s(7), Client: "member", Group: "steady", Topic: history.Main, Events: []history.EventID{a}})
	}},
	{"a steady group rebalances", NoRebalance, func(h story) { h["assigned"].At = s(3) }},

	{"a member is forgotten when all nodes die", NoRebalance, func(h story) {
		h["assigned"].At, h["kill"].Node = s(3), ""
		h.add(history.Entry{Kind: history.Dropped, At: s(2.5), Group: "steady", Code: kerr.UnknownMemberID.Code})
	}},
	{"one member is forgotten, and then another finds no node", NoRebalance, func(h story) {
		h["assigned"].At, h["kill"].Node = s(3), ""
		h.add(history.Entry{Kind: history.Dropped, At: s(2.5), Group: "steady", Code: kerr.UnknownMemberID.Code})
		h.add(history.Entry{Kind: history.Dropped, At: s(2.6), Group: "steady"})
	}},
	{"a group rebalances long after its member was stranded", NoRebalance, func(h story) {
		h["assigned"].At = s(13)
		h.add(history.Entry{Kind: history.Stranded, At: s(2.5), Group: "steady"})
	}},
	{"a member starts from its seeds though no node has gone", NoRebalance, func(h story) {
		h["assigned"].At = s(2)
		h.add(history.Entry{Kind: history.Stranded, At: s(1.5), Group: "steady"})
	}},
	{"a member gives up when one node dies", NoRebalance, func(h story) {
		h["assigned"].At = s(3)
		h.add(history.Entry{Kind: history.Dropped, At: s(2.5), Group: "steady"})
	}},

	{"a dead member's partition is read again late", DeadMembersGo, func(h story) { h["inherited"].At = s(75.1) }},
	{"only another partition is read", DeadMembersGo, func(h story) { h["inherited"].Partition = 3 }},
	{"only the dead member's last poll returns", DeadMembersGo, func(h story) { h["inherited"].Client = "victim" }},
	{"a live member has to join as a new one", LiveMembersStay, func(h story) { h["survived"].Text = "survivor-2" }},
	{"a live member loses its session, and comes back with its id", LiveMembersStay, func(h story) {
		h.add(history.Entry{Kind: history.Dropped, At: s(55), Client: "survivor", Group: "mortal-1"})
	}},

	{"a zombie lists an old end", Fresh, func(h story) { h["latest"].Offset = 2 }},
	{"an epoch ends short", Fresh, func(h story) { h["epoch end"].Offset = 2 }},
	{"an epoch is unknown", Fresh, func(h story) { h["epoch end"].Offset = -1 }},
	{"the end is out of range", Fresh, func(h story) { h["latest"].Kind = history.OutOfRange }},
	{"a topic is unknown", Fresh, func(h story) { h["latest"].Kind = history.NoTopic }},
	{"a topic has the id of a life long gone", Fresh, func(h story) { h["latest"].Kind = history.StaleID }},
	{"a seek passes its event", Seeks, func(h story) { h["sought"].Offset = 2 }},
	{"an event outstays its retention", ExpiresInTime, func(h story) { h["not yet"].Asked, h["not yet"].At = s(100), s(101) }},
	{"an event expires early", NothingEarly, func(h story) { h["earliest"].At = s(9) }},
	{"an event expires early, across a short suspension", NothingEarly, func(h story) { h.expiresAfterSuspension(5, 1) }},
	{"an event expires early, and is younger than a suspension", NothingEarly, func(h story) { h.expiresAfterSuspension(0.25, 8) }},
	{"a kept event expires", NothingEarly, func(h story) { h["earliest"].Topic = history.Main }},

	{"an append is acknowledged in an outage", NoFalseAcks, func(h story) {
		h["send x"].At = s(21)
		h.add(history.Entry{Kind: history.Acked, At: s(22), Topic: history.Main, Event: x, Offset: 3})
	}},
	{"an owner without the store acknowledges", NoFalseAcks, func(h story) { h.ackInOutageOf("n2", "n2", 22, onceHealed) }},
	{"a node without the store acknowledges, and names no owner", NoFalseAcks, func(h story) { h.ackInOutageOf("n2", "", 22, never) }},
	{"a member passes on the ack of an owner without the store", NoFalseAcks, func(h story) { h.ackInOutageOf("n3", "n3", 22, onceHealed) }},
	{"a node without the store acknowledges, and names a healthy owner", NoFalseAcks, func(h story) { h.ackInOutageOf("n2", "n3", 22, 0.05) }},
	{"an append is acknowledged just before it lands, with no fault", NoFalseAcks, func(h story) { h["land a b c"].Asked = s(2.001) }},
	{"it is acknowledged again once it has", NoFalseAcks, func(h story) {
		h["land a b c"].Asked = s(2.001)
		h.add(history.Entry{Kind: history.Acked, At: s(2.15), Topic: history.Main, Event: a})
	}},
	{"only another event has landed", NoFalseAcks, func(h story) { h["land a b c"].Events[0] = x }},
	{"a commit is acknowledged just before it lands, with no fault", NoFalseAcks, func(h story) { h["land 1"].Asked = s(5.101) }},
	{"only another partition's commit has landed", NoFalseAcks, func(h story) { h["land 3"].Partition = 1 }},
	{"the store's record is missing", NoFalseAcks, func(h story) { h.drop("land old", "land a b c", "land 1", "land 3", "land late", "land next") }},
	{"a node forwards long after it lost the store", Refuses, func(h story) { h.ackInOutageOf("n2", "n3", 27, inTime) }},
	{"a copy passes for current", CopiesKeepUp, func(h story) { h["caught up"].Asked, h["caught up"].At = s(4.3), s(4.31) }},
	{"it does so on waking, with its link cut", CopiesKeepUp, func(h story) {
		h["caught up"].Asked, h["caught up"].At = s(4.3), s(9)
		h.add(history.Entry{Kind: history.Fault, Asked: s(2), At: s(2), ID: 3, Node: "n3", Effect: history.Frozen})
		h.add(history.Entry{Kind: history.Fault, Asked: s(3), At: s(3), ID: 4, Effect: history.PeerCut})
	}},
	{"a copy is over 600 ms behind", CopiesAreClose, func(h story) { h["caught up"].Asked, h["caught up"].At = s(2.85), s(2.86) }},
	{"a node denies what it has itself just listed", ListedIsServed, func(h story) { h.listsAhead("n3", 6.2) }},
	{"a node denies what another listed long ago", ListedIsServed, func(h story) { h.listsAhead("n2", 8.2) }},
	{"a live group gets an event late", DeliveredInTime, func(h story) { h.deliversLate() }},
	{"a commit is acknowledged in an outage", NoFalseAcks, func(h story) { h["commit 3"].At, h["committed 3"].At = s(22), s(23) }},
	{"an owner without the store acknowledges a commit", NoFalseAcks, func(h story) { h.commitInOutageOf("n2", 22, never) }},
	{"a deputy without the store has become the owner", NoFalseAcks, func(h story) { h.commitInOutageOf("n2", 22, onceHealed) }},
	{"a deputy passes on the ack of an owner without the store", NoFalseAcks, func(h story) { h.commitInOutageOf("n3", 22, onceHealed) }},
	{"a deputy serves long after it lost the store", Refuses, func(h story) { h.commitInOutageOf("n2", 27, inTime) }},
	{"a producer is out of sequence", RetriableErrors, func(h story) { h["refused"].Code = kerr.OutOfOrderSequenceNumber.Code }},
	{"a retry gets no offset", RetriableErrors, func(h story) { h["refused"].Code = kerr.DuplicateSequenceNumber.Code }},
	{"a producer is unknown", RetriableErrors, func(h story) { h["refused"].Code = kerr.UnknownProducerID.Code }},
	{"a client gives up", NoClientErrors, func(h story) { h.add(history.Entry{Kind: history.Failed, At: s(7)}) }},
	{"a read is late", ReadableInTime, func(h story) { h["readable"].At = s(4.3) }},
	{"a read is later than the machine", ReadableInTime, func(h story) {
		h["readable"].At = s(4.5)
		h.add(history.Entry{Kind: history.Starved, Asked: s(3), At: s(3.2), Value: int64(s(0.2)), Text: history.TheTool})
	}},
	{"a read is late by more than any machine excuses", ReadableInTime, func(h story) {
		h["readable"].At = s(4.5)
		h.add(history.Entry{Kind: history.Starved, Asked: s(3), At: s(4), Value: int64(s(1)), Text: "n2"})
	}},
	{"a read is late, and a node that had no part in it was starved", ReadableInTime, func(h story) {
		h["readable"].At = s(4.3)
		h.add(history.Entry{Kind: history.Starved, Asked: s(3), At: s(4), Value: int64(s(1)), Text: "n3"})
	}},
	{"a read is late, and the machine was starved almost wholly before it", ReadableInTime, func(h story) {
		h["readable"].At = s(4.3)
		h.add(history.Entry{Kind: history.Starved, Asked: s(1.25), At: s(2.25), Value: int64(s(1)), Text: history.TheTool})
	}},
	{"a read is late after two failures", ReadableInTime, func(h story) {
		h["readable"].At, h["readable"].Direct = s(4.3), s(3)
		h.add(history.Entry{Kind: history.Fault, Asked: s(3), At: s(3), ID: 3, Node: "n3", Effect: history.Down})
	}},
	{"a read is late while the store takes no puts", ReadableInTime, func(h story) {
		h["readable"].At = s(4.3)
		h.add(history.Entry{Kind: history.Fault, Asked: s(2.3), At: s(2.3), ID: 3, Effect: history.StoreTrouble, ReadsWell: true})
	}},
	{"a read is late while clients are cut off from another node", ReadableInTime, func(h story) {
		h["readable"].At = s(4.3)
		h.add(history.Entry{Kind: history.Fault, Asked: s(3), At: s(3), ID: 3, Node: "n3", Effect: history.ClientCut})
	}},
	{"only the node that was asked serves a read, and it never named the one that is cut off", ReadableInTime, func(h story) {
		h["readable"].At, h["readable"].Direct, h["readable"].Named = s(4.3), s(3), []string{"n1"}
		h.add(history.Entry{Kind: history.Fault, Asked: s(3), At: s(3), ID: 3, Node: "n3", Effect: history.ClientCut})
	}},
	{"a read is late while chores fail", ReadableInTime, func(h story) {
		h["readable"].At = s(4.3)
		h.add(history.Entry{Kind: history.Fault, Asked: s(3), At: s(3), ID: 3, Effect: history.ChoreTrouble})
	}},
	{"a cut node's partitions are served late", Rerouted, func(h story) { h["rerouted"].At = s(180.3) }},
	{"one of them is never served", Rerouted, func(h story) { h["rerouted"].At, h["rerouted"].Value = s(184), 1 }},
	{"they are handed back during the cut", Rerouted, func(h story) { h["sent there"].Asked, h["sent there"].At = s(182), s(182.1) }},
	{"a node whose segments never land keeps its lane", GivesWay, func(h story) { h["gave way"].At, h["gave way"].Value = s(165.5), 9 }},
	{"it says that it is ready", StuckUnready, func(h story) { h["stuck"].Code = http.StatusOK }},
	{"a refusal is late", Refuses, func(h story) { h["refused"].At = s(26.5) }},
	{"a refusal is late, and the outage is blamed on the machine", Refuses, func(h story) {
		h["refused"].At = s(26.1)
		h.add(history.Entry{Kind: history.Starved, Asked: s(22), At: s(23), Value: int64(s(1)), Text: history.TheStore})
	}},
	{"a refusal waits for the outage to end", Refuses, func(h story) { h["refused"].At = s(31) }},
	{"an append goes unanswered", Refuses, func(h story) { h["refused"].Code = history.NoAnswer }},
	{"a node without a store is ready", Unready, func(h story) { h["sampled"].Code = http.StatusOK }},
	{"an ack takes minutes", Resumes, func(h story) { h["ack c"].At = s(150) }},
	{"clients never finish", Resumes, func(h story) { h.add(history.Entry{Kind: history.Stuck, At: s(190)}) }},
	{"SIGTERM is slow", StopsCleanly, func(h story) { h["stopped"].At = s(43) }},
	{"SIGTERM ends in an error", StopsCleanly, func(h story) { h["stopped"].Text = "exit status 1" }},
	{"a node crashes", NoExits, func(h story) { h.add(history.Entry{Kind: history.Exited, At: s(7)}) }},
	{"a node grows", WithinMemory, func(h story) { h["sampled"].Value = 101 << 20 }},
	{"the bucket is damaged", BucketSound, func(h story) { h["verified"].Text = "a segment is missing" }},
}

func TestEachViolationIsCaught(t *testing.T) {
	caught := map[Promise]bool{}
	for _, v := range violations {
		h := soundStory()
		v.doctor(h)
		if report := h.judge(t); !slices.Contains(report.Broken(), v.breaks) {
			t.Errorf("%s, and yet:\n%s", v.name, text(report))
		}
		caught[v.breaks] = true
	}
	if len(caught) != len(promises) {
		t.Errorf("only %d of %d promises are shown to be breakable", len(caught), len(promises))
	}
}

func TestWhatIsAllowedIsNotAViolation(t *testing.T) {
	readLate := func(h story, e history.Entry) {
		h["readable"].At = s(4.5)
		h.add(e)
	}
	for name, doctor := range map[string]func(story){
		"an event ages while the machine is suspended":   func(h story) { h.expiresAfterSuspension(5, 2) },
		"an unacknowledged event is stored":              func(h story) { h.audits(a, b, c, x) },
		"an unacknowledged append is absent":             func(h story) { h.onlyAudited(a) },
		"an overtaken event that timed out is stored":    func(h story) { h["early refused"].Code = kerr.RequestTimedOut.Code; h.landsLast(early) },
		"a deputy without the store passes on an ack":    func(h story) { h.commitInOutageOf("n2", 22, inTime) },
		"an unacknowledged commit lands":                 func(h story) { h.drop("committed 3") },
		"another client's lands late":                    func(h story) { h.drop("committed 1"); h["commit 1"].Client, h["resumed"].Offset = "other", 1 },
		"one is fetched before the next is acknowledged": func(h story) { h.drop("committed 1"); h["resumed"].Asked, h["resumed"].Offset = s(5.25), 1 },
		"a commit is fetched as the next is made":        func(h story) { h["resumed"].Asked, h["resumed"].Offset = s(5.25), 1 },
		"another node has just listed what a copy lacks": func(h story) { h.listsAhead("n2", 8) },
		"a node lists an end while it answers a fetch":   func(h story) { h.listsAhead("n3", 6.095) },
		"an end is asked for before the last ack":        func(h story) { h["latest"].Asked, h["latest"].Offset = s(2.15), 2 },
		"an ack from before an outage arrives late":      func(h story) { h["ack c"].At = s(22) },
		"a node that has just lost the store forwards":   func(h story) { h.ackInOutageOf("n2", "n3", 22, inTime) },
		"it names no owner afterwards":                   func(h story) { h.ackInOutageOf("n2", "", 22, inTime) },
		"it has itself become the owner by then":         func(h story) { h.ackInOutageOf("n2", "n2", 22, inTime) },
		"a member gives up when all nodes die": func(h story) {
			h["assigned"].At, h["kill"].Node = s(3), ""
			h.add(history.Entry{Kind: history.Dropped, At: s(2.5), Group: "steady"})
		},
		"a member has lost every node that it knew": func(h story) {
			h["assigned"].At = s(12)
			h.add(history.Entry{Kind: history.Stranded, At: s(2.5), Group: "steady"})
		},
		"it then waits at a seed that has just been frozen": func(h story) {
			h["assigned"].At = s(33)
			h.add(history.Entry{Kind: history.Stranded, At: s(2.5), Group: "steady"},
				history.Entry{Kind: history.Fault, Asked: s(2.6), At: s(2.6), ID: 3, Node: "n4", Effect: history.Frozen})
		},
		"a frozen node does not refuse": func(h story) {
			h["refused"].At = s(29)
			h.add(history.Entry{Kind: history.Fault, Asked: s(22), At: s(22), ID: 3, Node: "n2", Effect: history.Frozen})
		},
		"a read is late on a starved machine": func(h story) {
			h["readable"].At, h["readable"].Server = s(4.4), "n3"
			h.add(history.Entry{Kind: history.Starved, Asked: s(3), At: s(3.5), Value: int64(s(0.5)), Text: "n3"})
		},
		"a read is late after two failures, by way of a node that has just started": func(h story) {
			readLate(h, history.Entry{Kind: history.Fault, Asked: s(3), At: s(3), ID: 3, Node: "n3", Effect: history.Down})
			h["readable"].Young = true
		},
		"a read is late on a slow store": func(h story) {
			readLate(h, history.Entry{Kind: history.Fault, Asked: s(3), At: s(3), ID: 3, Effect: history.StoreTrouble})
		},
	} {
		h := soundStory()
		doctor(h)
		if report := h.judge(t); len(report.Broken()) > 0 {
			t.Errorf("%s, and yet:\n%s", name, text(report))
		}
	}
}
