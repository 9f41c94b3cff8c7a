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
		expectCode(t, "with none", find("apache-kafka-java", "4.4.0"), kerr.CoordinatorNotAvailable)
		expectCode(t, "franz-go", find("kgo", "v1.22.4"), nil)
		s.silence(otherBroker)
		expectCode(t, "beside a frozen node", find("apache-kafka-java", "4.4.0"), nil)
	})
}
