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
	for name, c := range map[string]struct {
		closes  bool
		after   time.Duration
		offset  int64
		steered bool
	}{
		"it comes back with nothing":   {true, 40 * time.Second, 0, false},
		"it has read there":            {true, 40 * time.Second, 1, true},
		"a namesake starts beside it":  {false, 40 * time.Second, 0, true},
		"a namesake starts just after": {true, time.Second, 0, true},
		"a namesake starts much later": {true, 5 * time.Minute, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
				s.fake.change(func() { s.fake.steered = map[format.Partition]bool{events(0): true} })
				for range 2 {
					s.fake.Append([]lane.Append{{Partition: events(0), Batch: eventOf(100), Waiter: ignored{}}})
				}
				steered := func(offset int64) bool {
					conn, req := s.dial(), fetchRequestAt(12, offset)
					if conn.introduce("kgo", "v1.22.4"); c.closes {
						defer conn.Close()
					}
					req.Rack = "b"
					return conn.fetch(req)[0].PreferredReadReplica >= 0
				}
				if !steered(0) {
					t.Fatal("the reader is not steered")
				}
				time.Sleep(c.after)
				if got := steered(c.offset); got != c.steered {
					t.Errorf("steered is %v", got)
				}
			})
		})
	}
}

func TestAReaderThatGotNothingWhereItWasSteeredIsServedThoughMostOfItsPartitionsAreIdle(t *testing.T) {
	for busy := range int32(4) {
		for _, readThere := range []int64{0, 1} {
			inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
				s.fake.change(func() {
					s.fake.steered = map[format.Partition]bool{events(0): true, events(1): true, events(2): true, events(3): true}
				})
				offsets := make([]int64, 4)
				steered := func() bool {
					conn, req := s.dial(), fetchRequestAt(12, offsets...)
					defer conn.Close()
					conn.introduce("kgo", "v1.22.4")
					req.Rack = "b"
					return conn.fetch(req)[busy].PreferredReadReplica >= 0
				}
				if !steered() {
					t.Fatal("the reader is not steered")
				}
				for range 2 {
					s.fake.Append([]lane.Append{{Partition: events(busy), Batch: eventOf(100), Waiter: ignored{}}})
				}
				time.Sleep(40 * time.Second)
				offsets[busy] = readThere
				if got := steered(); got != (readThere > 0) {
					t.Errorf("it read %d events of partition %d there, and steered is %v", readThere, busy, got)
				}
			})
		}
	}
}

func TestAReaderThatComesBackWithOnlySomeOfItsPartitionsIsServed(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.steered = map[format.Partition]bool{events(0): true, events(1): true} })
		s.fake.Append([]lane.Append{{Partition: events(0), Batch: eventOf(100), Waiter: ignored{}}})
		steered := func(offsets ...int64) bool {
			conn, req := s.dial(), fetchRequestAt(12, offsets...)
			defer conn.Close()
			conn.introduce("kgo", "v1.22.4")
			req.Rack = "b"
			return conn.fetch(req)[0].PreferredReadReplica >= 0
		}
		if !steered(0, 0) {
			t.Fatal("the reader is not steered")
		}
		time.Sleep(40 * time.Second)
		if steered(0) {
			known.Shows(t, "steered-again", "it came back without its last partition, and is sent there again")
		}
	})
}
