package api

import (
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/steer"
)

func TestAWideMapDealsANodesPartitionsEvenlyToListedIDsAndOnlyForAProducer(t *testing.T) {
	s := startTCP(t)
	if _, err := s.fake.CreateTopic(t.Context(), "wide", 4*steer.WideConnections, nil, false); err != nil {
		t.Fatal(err)
	}
	leaders := func(software string, producer bool) map[int32]int {
		c, req, shares := s.dial(), metadataRequest(12, "wide"), map[int32]int{}
		c.introduce(software, "2.16.1")
		req.AllowAutoTopicCreation = producer
		c.write(kmsg.NewRequestFormatter(kmsg.FormatterClientID("busy")).AppendRequest(nil, req, 2))
		resp := receive[*kmsg.MetadataResponse](c, req)
		for _, p := range resp.Topics[0].Partitions {
			listed := slices.ContainsFunc(resp.Brokers, func(b kmsg.MetadataResponseBroker) bool { return b.NodeID == p.Leader && b.Port == s.fake.self.Port })
			if shares[p.Leader]++; !listed || p.Replicas[0] != p.Leader || !slices.Contains(p.ISR, p.Leader) {
				t.Fatalf("%+v, with brokers %+v", p, resp.Brokers)
			}
		}
		return shares
	}
	if before := leaders("librdkafka", true); len(before) != 1 {
		t.Errorf("it has leaders %v before it is hindered", before)
	}
	s.fake.wide.Note(compat.ClientOf("127.0.0.1", "busy"), compat.SpanAcks, true, time.Now())
	for id, share := range leaders("librdkafka", true) {
		if share != 4 {
			t.Errorf("broker %d has %d partitions", id, share)
		}
	}
	if consumer, java := leaders("librdkafka", false), leaders("apache-kafka-java", true); len(consumer) != 1 || len(java) != 1 {
		t.Errorf("its namesakes have leaders %v and %v", consumer, java)
	}
}
