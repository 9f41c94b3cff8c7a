package api

import (
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
)

func TestOnlyAWindowThatStaysFullAndCannotCarryMoreIsAHindrance(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		inFlight            int
		took                time.Duration
		partitions, batches int
		batchBytes          int
		want                Hindrance
	}{
		"librdkafka on many partitions": {5, 130 * ms, 100, 1, 100, partitionsInTurn},
		"librdkafka on a few":           {5, 130 * ms, 8, 1, 100, unhindered},
		"a light producer":              {2, 130 * ms, 100, 1, 100, unhindered},
		"no idempotence":                {50, 130 * ms, 100, 1, 100, unhindered},
		"Java on many partitions":       {5, 130 * ms, 100, 20, 100, unhindered},
		"Java with full batches":        {5, 130 * ms, 1, 1, 16 << 10, smallBatches},
		"large batches":                 {5, 130 * ms, 1, 1, 1 << 20, unhindered},
		"an overloaded cluster":         {5, 2 * time.Second, 100, 1, 100, unhindered},
	} {
		var s span
		var seen spacing
		got, now := unhindered, time.Minute
		for i := range 200 {
			now += c.took / time.Duration(c.inFlight)
			a := committedAck{now - c.took, now, c.inFlight, c.batches, c.batchBytes, uint32(i % c.partitions)}
			if seen.learn(a); s.add(a, now) {
				got, s = s.hindrance(&seen, now), span{}
			}
		}
		if got != c.want {
			t.Errorf("%s: hindrance %d, want %d", name, got, c.want)
		}
	}
}

func TestAWideMapDealsANodesPartitionsEvenlyToListedIDsAndOnlyForAProducer(t *testing.T) {
	s := startTCP(t)
	if _, err := s.fake.CreateTopic(t.Context(), "wide", 4*wideConnections, nil, false); err != nil {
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
	s.fake.wide.note(clientOf("127.0.0.1", "busy"), spanAcks, true)
	for id, share := range leaders("librdkafka", true) {
		if share != 4 {
			t.Errorf("broker %d has %d partitions", id, share)
		}
	}
	if consumer, java := leaders("librdkafka", false), leaders("apache-kafka-java", true); len(consumer) != 1 || len(java) != 1 {
		t.Errorf("its namesakes have leaders %v and %v", consumer, java)
	}
}

func TestAClientStaysWideWhileItIsBusyAndThereIsABoundToThem(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, _ *testServer) {
		var wide WideClients
		for key := range uint64(2 * format.MaxWideClients) {
			wide.note(Client{Key: key}, spanAcks, true)
		}
		if keys := wide.Keys(); len(keys) != format.MaxWideClients {
			t.Errorf("%d are wide", len(keys))
		}
		time.Sleep(keptFor / 2)
		wide.note(Client{Key: 1}, keptAcks, false)
		wide.note(Client{Key: 2}, spanAcks, false)
		if time.Sleep(keptFor/2 + time.Second); !slices.Equal(wide.Keys(), []uint32{1}) {
			t.Errorf("%v are still wide", wide.Keys())
		}
	})
}
