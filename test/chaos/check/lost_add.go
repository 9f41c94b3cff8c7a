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
// It had sent AddPartitionsToTxn, and a fault had kept each of those from a coordinator, or its answer from the client.
func (f *features) lostItsAdd(t *transaction) bool {
	if !strings.Contains(t.Client, "-librdkafka-") || t.asked() || t.before == nil || t.before.Conn != t.Conn ||
		t.before.end.Outcome != history.WasCommitted || !strings.Contains(t.end.Text, kerr.InvalidTxnState.Message) {
		return false
	}
	var lost, refused bool
	for _, e := range t.answers {
		if refused = refused || e.Text == "EndTxn" && e.Code == kerr.InvalidTxnState.Code; e.Text != "AddPartitionsToTxn" {
			continue
		}
		unserved := slices.Contains([]int16{history.NoAnswer, kerr.NotCoordinator.Code, kerr.CoordinatorNotAvailable.Code}, e.Code)
		lately := span{e.Asked - recovery, e.At}
		isFelt := func(f *fault) bool { return f.effect != history.Down || f.outer.from >= lately.from || f.node == "" } // a node may stay dead
		if lost = unserved && f.conditions.any(lately, isFelt); !lost {
			return false
		}
	}
	return lost && refused
}
