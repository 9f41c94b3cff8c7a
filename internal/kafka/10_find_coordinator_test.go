package kafka

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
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
