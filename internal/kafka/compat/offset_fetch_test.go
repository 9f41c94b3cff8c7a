package compat

import "testing"

func TestOnlyASlowOffsetFetchKeepsItsClientWaiting(t *testing.T) {
	var f offsetFetches
	const slow = instant(slowOffsetFetch)
	f.begin(0)
	f.begin(slow)
	if f.keptWaiting(slow) || !f.keptWaiting(slow+1) {
		t.Error("it does not go by the older of two")
	}
	if f.end(2*slow, false); f.keptWaiting(3 * slow) {
		t.Error("a client that is being answered is kept waiting")
	}
}

func TestATransactionMakesTheCoordinatorWaitButNotTheNode(t *testing.T) {
	var f offsetFetches
	f.noteUnstable(0)
	if f.keptWaiting(1) || !f.mayBeRepeated(1) || f.mayBeRepeated(instant(OffsetFetchBackoff)) {
		t.Error("an unstable offset is not taken for a short wait at the coordinator alone")
	}
}
