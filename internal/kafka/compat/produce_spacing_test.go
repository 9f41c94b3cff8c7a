package compat

import (
	"testing"
	"time"

	"driftlog/internal/format"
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

func TestAWaitForAnOwnerIsNotTakenForANewConnectionsRoundTrip(t *testing.T) {
	const outage, roundTrip = 4 * time.Second, 100 * time.Millisecond
	var s spacing
	arrived, committed := instant(0), outage
	for range 4 {
		for range maxWindow {
			if held := s.sendTime(committedAck{arrived: arrived, committed: committed, inFlight: maxWindow, batches: 3}) - committed; held > 3*roundTrip {
				t.Fatalf("an ack that took %v is held for %v more", committed-arrived, held)
			}
		}
		arrived, committed = s.lastAck, s.lastAck+roundTrip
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

func TestPartitionsWaitInTurnOnlyInAWindowThatStaysFullAndCannotCarryMore(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		inFlight            int
		took                time.Duration
		partitions, batches int
		want                bool
	}{
		"librdkafka on many partitions": {5, 130 * ms, 100, 1, true},
		"librdkafka on a few":           {5, 130 * ms, 9, 1, false},
		"a light producer":              {2, 130 * ms, 100, 1, false},
		"no idempotence":                {50, 130 * ms, 100, 1, false},
		"Java on many partitions":       {5, 130 * ms, 100, 20, false},
		"an overloaded cluster":         {5, 2 * time.Second, 100, 1, false},
	} {
		var s span
		var seen spacing
		got, now := false, time.Minute
		for i := range 200 {
			now += c.took / time.Duration(c.inFlight)
			a := committedAck{now - c.took, now, c.inFlight, c.batches, 100, format.Partition{Index: int32(i % c.partitions)}, 1}
			seen.learn(a)
			got = s.add(a, &seen, now).InTurn != nil || got
		}
		if got != c.want {
			t.Errorf("%s: in turn is %v", name, got)
		}
	}
}

func TestBusyPartitionsAreFewIfTheyGoOneAtATimeAndCannotFillTheWindow(t *testing.T) {
	for name, c := range map[string]struct {
		partitions, batches, events int
		want                        bool
	}{
		"librdkafka on four":       {4, 1, 80, true},
		"librdkafka on six":        {6, 1, 80, false},
		"a light one on four":      {4, 1, 3, false},
		"any client on one":        {1, 1, 80, false},
		"a client that sends four": {4, 4, 80, false},
	} {
		var s span
		var seen spacing
		got, now := false, time.Minute
		for i := range 200 {
			now += 30 * time.Millisecond
			a := committedAck{now - 120*time.Millisecond, now, min(c.partitions, maxWindow), c.batches, 100, format.Partition{Index: int32(i % c.partitions)}, c.events}
			seen.learn(a)
			got = s.add(a, &seen, now).Few != nil || got
		}
		if got != c.want {
			t.Errorf("%s: few is %v", name, got)
		}
	}
}
