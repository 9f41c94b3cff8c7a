package api

import (
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestACensusFindsEveryItemAndTagInEveryVersion(t *testing.T) {
	var tag kmsg.Tags
	tag.Set(9, []byte("tag"))
	name, opaque, apis := new("name"), []byte("opaque"), newAPITable(servedAPIs(), newMetrics(nil))
	for _, test := range []struct {
		req   kmsg.Request
		count func(*census)
		items int
	}{
		{&kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: name}, {Topic: name, UnknownTags: tag}}, UnknownTags: tag}, (*census).metadata, 2},
		{&kmsg.DescribeConfigsRequest{Resources: []kmsg.DescribeConfigsRequestResource{{ResourceName: *name}, {ConfigNames: []string{"a", ""}, UnknownTags: tag}},
			UnknownTags: tag}, (*census).describeConfigs, 4},
		{&kmsg.JoinGroupRequest{Group: "g", MemberID: "m", InstanceID: name, ProtocolType: "consumer", Reason: name,
			Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range", Metadata: opaque}, {UnknownTags: tag}}, UnknownTags: tag}, (*census).joinGroup, 2},
		{&kmsg.SyncGroupRequest{Group: "g", MemberID: "m", InstanceID: name, Protocol: name,
			GroupAssignment: []kmsg.SyncGroupRequestGroupAssignment{{MemberID: "m", MemberAssignment: opaque}, {UnknownTags: tag}}, UnknownTags: tag}, (*census).syncGroup, 2},
	} {
		for version := range apis[test.req.Key()].maxVersion + 1 {
			test.req.SetVersion(version)
			n, tags := census{decoder: decoder{rest: test.req.AppendTo(nil), flexible: test.req.IsFlexible()}, version: version}, 0
			if test.count(&n); n.flexible {
				tags = 2
			}
			if n.failed || len(n.rest) > 0 || n.items != test.items || n.tags != tags {
				t.Errorf("%T v%d: %+v", test.req, version, n)
			}
		}
	}
}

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
