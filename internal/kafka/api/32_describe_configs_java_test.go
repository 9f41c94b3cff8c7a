package api

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestJavaIsMadeToAskForSettingsAgainIfTheStoreDoesNotAnswer(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		settingsOf := func(topic string) kmsg.Request {
			return &kmsg.DescribeConfigsRequest{Version: 4, Resources: []kmsg.DescribeConfigsRequestResource{{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: topic}}}
		}
		java := s.dialAs("apache-kafka-java", "4.4.0")
		expectCode(t, "no such topic", ask[*kmsg.DescribeConfigsResponse](java, settingsOf("none")).Resources[0].ErrorCode, kerr.UnknownTopicOrPartition)
		s.fake.change(func() { s.fake.storeDown = true })
		expectCode(t, "another client", ask[*kmsg.DescribeConfigsResponse](s.dial(), settingsOf("events")).Resources[0].ErrorCode, kerr.RequestTimedOut)
		java.send(settingsOf("events"))
		java.expectClosed()
	})
}
