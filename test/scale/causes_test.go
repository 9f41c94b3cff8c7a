package main

import (
	"testing"
	"time"
)

func TestALateAckIsPutDownToTheWorstTroubleOfItsPartition(t *testing.T) {
	var c causes
	began := time.Now()
	at := func(seconds int) time.Time { return began.Add(time.Duration(seconds) * time.Second) }
	c.sawOwners(at(0), map[int32]string{0: "a", 1: "b", 2: "c"})
	c.starved(at(10), "a", 20*time.Second)
	c.failed(at(15), "b", "killed")
	c.failed(at(15), "d", "frozen")
	c.sawOwners(at(16), map[int32]string{0: "a", 1: "e"})
	c.sawOwners(at(25), map[int32]string{0: "f"})
	for _, want := range []struct {
		partition int32
		second    int
		cause     string
	}{
		{0, 5, "none known"}, {0, 16, "a starved owner"}, {1, 16, "an owner killed"}, {2, 16, "a member frozen"},
		{0, 26, "a move or a hand-over"}, {1, 26, "a starved member"},
	} {
		if got := c.causeOf(lateAck{want.partition, at(want.second), time.Second}); got != want.cause {
			t.Errorf("partition %d at %d s: %s, and not %s", want.partition, want.second, got, want.cause)
		}
	}
}
