package kafka

import (
	"testing"
	"testing/synctest"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
)

func TestOnlyAConnectionThatWasServedIsMissed(t *testing.T) {
	visits := new(Visits)
	inVirtualTime(t, Config{Visits: visits}, func(t *testing.T, s *testServer) {
		expect := func(after string, want Visited) {
			t.Helper()
			synctest.Wait()
			got := visits.Take()
			if got.Shards, got.AppendTook = 0, 0; got != want {
				t.Fatalf("after %s: %+v", after, got)
			}
		}
		monitor, first, second := s.dial(), s.dial(), s.dial()
		monitor.listOffset(1, latestTimestamp)
		monitor.Close()
		expect("a question", Visited{Reached: true})
		for _, member := range []*rawClient{first, first, second} {
			ask[*kmsg.HeartbeatResponse](member, &kmsg.HeartbeatRequest{Group: ledger})
		}
		expect("heartbeats", Visited{Served: true, Connected: true})
		ask[*kmsg.LeaveGroupResponse](first, &kmsg.LeaveGroupRequest{Group: ledger})
		expect("a farewell", Visited{Reached: true, Quit: true, Connected: true})
		ask[*kmsg.FindCoordinatorResponse](first, &kmsg.FindCoordinatorRequest{CoordinatorKey: ledger})
		expect("a search", Visited{Asked: true, Sought: 1 << format.ShardOf(ledger), Connected: true})
		first.Close()
		expect("one has left", Visited{Left: true, Connected: true})
		second.Close()
		expect("both have left", Visited{Left: true})
		expect("that", Visited{})
	})
}
