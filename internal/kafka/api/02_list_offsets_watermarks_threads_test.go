package api

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/log/lane"
	"driftlog/test/known"
)

// A watermarkAsker is a connection of librdkafka's that asks about one partition.
type watermarkAsker struct {
	server *testServer
	conn   *rawClient
}

// refused asks for one end, while the partition has a fault or none.
func (a watermarkAsker) refused(timestamp int64, faulty bool) bool {
	a.server.fake.change(func() {
		if clear(a.server.fake.faults); faulty {
			a.server.fake.faults[events(0)] = lane.ErrNotOwner
		}
	})
	return ask[*kmsg.ListOffsetsResponse](a.conn, watermarkRequest(0, timestamp)).Topics[0].Partitions[0].ErrorCode != 0
}

// Nothing says which thread a request for the latest is from.
func TestTwoThreadsAreBothRefusedTheLatestIfEitherWasRefusedTheEarliest(t *testing.T) {
	for _, firstFails := range []bool{true, false} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			a := watermarkAsker{s, s.dialNamed("librdkafka")}
			if a.refused(earliestTimestamp, firstFails) != firstFails || a.refused(earliestTimestamp, !firstFails) == firstFails {
				t.Fatal("an earliest has the other's outcome")
			}
			for i := range 2 {
				if !a.refused(latestTimestamp, false) {
					t.Errorf("latest %d is answered (the first earliest failed: %t)", i, firstFails)
				}
			}
			time.Sleep(watermarksApart)
			a.refused(latestTimestamp, false)
			if a.refused(latestTimestamp, false) {
				t.Error("a lone latest is refused again and again")
			}
		})
	}
}

func TestCallsThatFollowEachOtherCloselyOutliveARefusalOfTheEarliest(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		a := watermarkAsker{s, s.dialNamed("librdkafka")}
		a.refused(earliestTimestamp, true)
		for began := time.Now(); time.Since(began) < 3*watermarksApart; time.Sleep(watermarksApart / 10) {
			after := time.Since(began)
			if low, high := a.refused(earliestTimestamp, false), a.refused(latestTimestamp, false); low || high && after >= watermarksApart {
				t.Errorf("a call fails %v after the fault", after)
			}
		}
	})
}

func TestAThreadThatStallsBetweenItsTwoWatermarksIsRefusedTheSecond(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		a := watermarkAsker{s, s.dialNamed("librdkafka")}
		a.refused(earliestTimestamp, true)
		time.Sleep(2 * watermarksApart)
		if a.refused(earliestTimestamp, false) {
			t.Error("another thread is refused the earliest")
		}
		if !a.refused(latestTimestamp, false) {
			known.Shows(t, "empty-watermarks", "its latest is answered %v after its earliest was refused", 2*watermarksApart)
		}
	})
}
