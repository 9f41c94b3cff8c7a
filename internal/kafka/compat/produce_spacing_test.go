package compat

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

func TestOnlyAWindowThatStaysFullAndCannotCarryMoreIsAHindrance(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		inFlight            int
		took                time.Duration
		partitions, batches int
		batchBytes          int
		want                Hindrance
	}{
		"librdkafka on many partitions": {5, 130 * ms, 100, 1, 100, PartitionsInTurn},
		"librdkafka on a few":           {5, 130 * ms, 8, 1, 100, unhindered},
		"a light producer":              {2, 130 * ms, 100, 1, 100, unhindered},
		"no idempotence":                {50, 130 * ms, 100, 1, 100, unhindered},
		"Java on many partitions":       {5, 130 * ms, 100, 20, 100, unhindered},
		"Java with full batches":        {5, 130 * ms, 1, 1, 16 << 10, smallBatches},
		"large batches":                 {5, 130 * ms, 1, 1, 1 << 20, unhindered},
		"an overloaded cluster":         {5, 2 * time.Second, 100, 1, 100, unhindered},
	} {
		var s span
		var seen spacing
		got, now := unhindered, time.Minute
		for i := range 200 {
			now += c.took / time.Duration(c.inFlight)
			a := committedAck{now - c.took, now, c.inFlight, c.batches, c.batchBytes, uint32(i % c.partitions)}
			if seen.learn(a); s.add(a, now) {
				got, s = s.hindrance(&seen, now), span{}
			}
		}
		if got != c.want {
			t.Errorf("%s: hindrance %d, want %d", name, got, c.want)
		}
	}
}
