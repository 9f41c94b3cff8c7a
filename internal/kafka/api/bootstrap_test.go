package api

import (
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestOnlyClientsThatForgetTheirSeedsAreToldOfTheBootstrapAddress(t *testing.T) {
	for _, host := range []string{"balancer", ""} {
		inVirtualTime(t, Config{BootstrapHost: host, BootstrapPort: 9092}, func(t *testing.T, s *testServer) {
			for name, test := range map[string]struct {
				software       string
				version        int16
				noTopics, told bool
			}{
				"Java":                 {software: "apache-kafka-java", version: 12, told: true},
				"Java's admin client":  {software: "apache-kafka-java", version: 12, noTopics: true, told: true},
				"kafka-python":         {software: "kafka-python", version: 12, told: true},
				"kafka-python's tools": {software: "kafka-python", version: 12, noTopics: true},
				"aiokafka":             {version: 5, told: true},
				"KafkaJS":              {version: 6},
				"librdkafka":           {software: "librdkafka", version: 4},
				"franz-go":             {software: "kgo", version: 12},
			} {
				req := &kmsg.MetadataRequest{Version: test.version, Topics: []kmsg.MetadataRequestTopic{{Topic: new("events")}}}
				if test.noTopics {
					req.Topics = req.Topics[:0]
				}
				listed := ask[*kmsg.MetadataResponse](s.dialAs(test.software, "3.9.2"), req).Brokers
				told := slices.ContainsFunc(listed, func(b kmsg.MetadataResponseBroker) bool { return b.NodeID != s.fake.self.ID && b.Host == host })
				if told != (test.told && host != "") {
					t.Errorf("with the address %q, %s is told of %+v", host, name, listed)
				}
			}
		})
	}
}
