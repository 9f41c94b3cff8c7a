package api

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/known"
)

// The member was refused its commits at other nodes. Once that has gone on for 60 s, one more refusal makes poll throw.
func TestJavaIsToldOfNoCoordinatorByANodeThatItFirstMeetsLateInAnOutage(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.noGroupOwner.Store(true)
		s.fake.change(func() { s.fake.storeDown = true })
		time.Sleep(time.Minute)
		c := s.dialAs("apache-kafka-java", "4.4.0")
		code := ask[*kmsg.FindCoordinatorResponse](c, &kmsg.FindCoordinatorRequest{Version: 3, CoordinatorKey: "readers"}).ErrorCode
		if code != 0 {
			expectCode(t, "FindCoordinator", code, kerr.CoordinatorNotAvailable)
			return
		}
		fetched := ask[*kmsg.OffsetFetchResponse](c, &kmsg.OffsetFetchRequest{
			Version: 9, Groups: []askedGroup{{Group: "readers", MemberID: new("member"), MemberEpoch: 1}},
		})
		if err := kerr.ErrorForCode(fetched.Groups[0].ErrorCode); kerr.IsRetriable(err) {
			known.Shows(t, "java-throws-in-outage", "it was given a coordinator, and then %v", err)
		} else {
			t.Errorf("OffsetFetch got %v", err)
		}
	})
}
