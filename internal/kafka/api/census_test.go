package api

import (
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestARequestIsTooLargeByWhatItHolds(t *testing.T) {
	const memoryBytes, requestBytes = 8 << 20, 600_000
	inVirtualTime(t, Config{MemoryBytes: memoryBytes}, func(t *testing.T, s *testServer) {
		c, opaque, name := s.dial(), make([]byte, requestBytes), strings.Repeat("n", 200)
		ask[*kmsg.SyncGroupResponse](c, &kmsg.SyncGroupRequest{Version: 5, Group: "g", GroupAssignment: []kmsg.SyncGroupRequestGroupAssignment{{MemberAssignment: opaque}}})
		ask[*kmsg.JoinGroupResponse](c, &kmsg.JoinGroupRequest{Version: 9, Group: "g", Protocols: []kmsg.JoinGroupRequestProtocol{{Metadata: opaque}}})
		ask[*kmsg.MetadataResponse](c, metadataRequest(12, slices.Repeat([]string{name}, requestBytes/len(name))...))
		ask[*kmsg.DescribeConfigsResponse](c, &kmsg.DescribeConfigsRequest{Version: 4,
			Resources: slices.Repeat([]kmsg.DescribeConfigsRequestResource{{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: name}}, requestBytes/len(name))})

		c.send(&kmsg.SyncGroupRequest{Version: 5, Group: "g", GroupAssignment: make([]kmsg.SyncGroupRequestGroupAssignment, requestBytes/3)})
		c.expectClosed()
	})
}
