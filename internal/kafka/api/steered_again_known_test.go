package api

import (
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/test/known"
)

// franz-go closes its idle connection to the leader while it waits for its zone's node.
func TestAReaderThatGotNothingWhereItWasSteeredIsServedOnANewConnection(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.steered = map[format.Partition]bool{events(0): true} })
		s.fake.Append([]lane.Append{{Partition: events(0), Batch: eventOf(100), Waiter: ignored{}}})
		steered := func() bool {
			c, req := s.dial(), fetchRequestAt(12, 0)
			c.introduce("kgo", "v1.22.4")
			req.Rack = "b"
			return c.fetch(req)[0].PreferredReadReplica >= 0
		}
		if !steered() {
			t.Fatal("the reader is not steered")
		}
		time.Sleep(40 * time.Second)
		if steered() {
			known.Shows(t, "steered-again", "it came back after 40 s at the same offset, and is sent there again")
		}
	})
}
