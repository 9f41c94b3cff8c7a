package api

import (
	"testing"
	"time"
)

// holds returns how long each of four acks is held, when one commit keeps answering them all.
func holds(template committedAck) (held [4]time.Duration) {
	const roundTrip = 100 * time.Millisecond
	var s spacing
	for round := range time.Duration(3) {
		for i := range held {
			a := template
			a.arrived, a.committed = round*time.Second, round*time.Second+roundTrip
			held[i] = s.sendTime(a) - a.committed
		}
	}
	return held
}

func TestAcksToAFullWindowAreSpacedButNeverHeldLong(t *testing.T) {
	got := holds(committedAck{inFlight: 4, batches: 3, largestBatch: 1000})
	if want := [4]time.Duration{0, 30 * time.Millisecond, 30 * time.Millisecond, 30 * time.Millisecond}; got != want {
		t.Fatalf("held for %v, want %v", got, want)
	}
}

func TestAcksAreNotHeldWhereThatWouldCostThroughput(t *testing.T) {
	for client, a := range map[string]committedAck{
		"with room in its window": {inFlight: 2, batches: 3, largestBatch: 1000},
		"with a large window":     {inFlight: 20, batches: 3, largestBatch: 1000},
		"one partition at a time": {inFlight: 5, batches: 1, largestBatch: 1000},
		"with full batches":       {inFlight: 5, batches: 3, largestBatch: 16000},
	} {
		if got := holds(a); got != [4]time.Duration{} {
			t.Errorf("a client %s is held for %v", client, got)
		}
	}
}
