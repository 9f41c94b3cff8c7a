package check

import (
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/test/chaos/history"
)

// abortAfterALostAdd is an open bug, as those in known.go are. Only a run with transactions can show it.
const abortAfterALostAdd = "abort-after-a-lost-add"

// lostItsAdd has that bug's symptom. librdkafka aborted the transaction that follows a commit, and a node answered INVALID_TXN_STATE.
// It had sent only AddPartitionsToTxn. Each of those came to nothing during a fault, which may be another node's since any node passes requests on,
// and the client left its connection before an abort could be taken there.
func (f *features) lostItsAdd(t *transaction) bool {
	if !strings.Contains(t.Client, "-librdkafka-") || t.asked() || t.before == nil || t.before.Conn != t.Conn ||
		t.before.end.Outcome != history.WasCommitted || !strings.Contains(t.end.Text, kerr.InvalidTxnState.Message) ||
		slices.ContainsFunc(t.writes, func(w *write) bool { return w.ackedAt > 0 }) {
		return false
	}
	refusal := slices.IndexFunc(t.answers, func(e history.Entry) bool { return e.Text == "EndTxn" && e.Code == kerr.InvalidTxnState.Code })
	if refusal < 0 {
		return false
	}
	var lost bool
	for _, e := range t.answers {
		if e.Text == "AddOffsetsToTxn" {
			return false
		} else if e.Text != "AddPartitionsToTxn" {
			continue
		}
		lately := span{e.Asked - recovery, e.At}
		isFelt := func(f *fault) bool { return f.effect != history.Down || f.outer.from >= lately.from || f.node == "" } // a node may stay dead
		if lost = f.cameToNothing(t, e, t.answers[refusal]) && f.conditions.any(lately, isFelt); !lost {
			return false
		}
	}
	return lost
}

// takeAnswer gives a request to the transaction that sent it. One that a cut has held is recorded only as the cut ends, which may be many transactions later.
func (f *features) takeAnswer(e history.Entry) {
	t := f.latest[e.Client]
	for t != nil && e.Asked < t.At {
		t = t.before
	}
	if t != nil {
		t.answers = append(t.answers, e)
	}
}

// cameToNothing is false if the refusal came on the Add's connection. An Add that was put off must also have had no
// repeat there that was put off too, and no abort at a node that was running: either has a coordinator record the new transaction.
func (f *features) cameToNothing(t *transaction, add, refusal history.Entry) bool {
	if add.Asked > refusal.Asked || add.Conn == refusal.Conn {
		return false
	}
	if add.Code != kerr.ConcurrentTransactions.Code {
		return slices.Contains(unservedCodes, add.Code)
	}
	return !slices.ContainsFunc(t.answers, func(e history.Entry) bool { // it was put off, to see whether it is late
		repeats := e.Text == add.Text && e.Code == add.Code && e.Asked != add.Asked
		return e.Conn == add.Conn && (repeats || e.Text == "EndTxn" && f.conditions.running(e.Node, span{e.Asked, e.At}))
	})
}

var unservedCodes = []int16{history.NoAnswer, kerr.NotCoordinator.Code, kerr.CoordinatorNotAvailable.Code, kerr.CoordinatorLoadInProgress.Code}
