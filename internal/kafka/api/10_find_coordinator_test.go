package api

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/kafka/steer"
	"driftlog/internal/kafka/wire"
)

func TestJavaIsToldOfNoCoordinatorWhileItsGroupHasNoOwner(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		find := func(software, version string) int16 {
			return ask[*kmsg.FindCoordinatorResponse](s.dialAs(software, version), &kmsg.FindCoordinatorRequest{Version: 3, CoordinatorKey: "readers"}).ErrorCode
		}
		expectCode(t, "with an owner", find("apache-kafka-java", "4.4.0"), nil)
		s.fake.noGroupOwner.Store(true)
		askInVain := func(member *string, epoch int32) {
			s.fake.change(func() { s.fake.storeDown = true })
			ask[*kmsg.OffsetFetchResponse](s.dialAs("apache-kafka-java", "4.4.0"), &kmsg.OffsetFetchRequest{
				Version: 9, Groups: []askedGroup{{Group: "readers", MemberID: member, MemberEpoch: epoch}},
			})
			s.fake.change(func() { s.fake.storeDown = false })
		}
		askInVain(nil, -1)
		expectCode(t, "a classic member, which reads on only if it has a coordinator", find("apache-kafka-java", "4.4.0"), nil)
		askInVain(new("member"), 1)
		expectCode(t, "with none", find("apache-kafka-java", "4.4.0"), kerr.CoordinatorNotAvailable)
		expectCode(t, "franz-go", find("kgo", "v1.22.4"), nil)
		s.silence(otherBroker)
		expectCode(t, "beside a frozen node", find("apache-kafka-java", "4.4.0"), nil)
	})
}

// A node that froze or was late meanwhile would cost the member its session: see TestAFranzGoMemberGivesUpIfOneBrokerRefusesItAndTheNextIsSilent.
func TestFranzGoIsNotKeptWaitingForItsCoordinatorAfterADeath(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		franzGo, java := s.dialAs("kgo", "v1.22.4"), s.dialAs("apache-kafka-java", "4.4.0")
		expectWait := func(what string, c *rawClient, want bool) {
			t.Helper()
			s.fake.change(func() { s.fake.settled = false })
			found := ask[*kmsg.FindCoordinatorResponse](c, &kmsg.FindCoordinatorRequest{Version: 3, CoordinatorKey: "readers"})
			var waited bool
			s.fake.change(func() { waited = s.fake.settled })
			if waited != want || found.ErrorCode != 0 {
				t.Errorf("%s: the code is %d, and it waited for owners: %t", what, found.ErrorCode, waited)
			}
		}
		s.fake.change(func() { s.fake.idle = []wire.Broker{otherBroker} })
		time.Sleep(time.Second)
		expectWait("while all nodes live", franzGo, true)
		s.fake.change(func() { s.fake.idle = nil })
		expectWait("at the death", franzGo, false)
		time.Sleep(time.Second)
		expectWait("a second later", franzGo, false)
		expectWait("Java", java, true)
		s.fake.change(func() { s.fake.stopping = true })
		expectWait("at a node that cannot be a deputy", franzGo, true)
		s.fake.change(func() { s.fake.stopping = false })
		time.Sleep(steer.LingerTime)
		expectWait("long after", franzGo, true)
		s.silence(otherBroker)
		expectWait("after a freeze", franzGo, true)
	})
}
