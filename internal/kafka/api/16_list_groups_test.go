package api

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestAListingThatFailsEndsTheConnectionOfAClientThatWouldIgnoreItsError(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.groups.closeAll()
		list := &kmsg.ListGroupsRequest{Version: 2}
		expectCode(t, "librdkafka", ask[*kmsg.ListGroupsResponse](s.dialGreeting("librdkafka"), list).ErrorCode, kerr.CoordinatorLoadInProgress)
		for _, c := range []*rawClient{s.dial(), s.dialGreeting("sarama"), s.dialGreeting("")} {
			c.send(list)
			c.expectClosed()
		}
	})
}
