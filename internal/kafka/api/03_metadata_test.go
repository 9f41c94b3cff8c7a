package api

import (
	"fmt"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/internal/format"
	"driftlog/internal/log/lane"
)

func metadataRequest(version int16, topics ...string) *kmsg.MetadataRequest {
	req := &kmsg.MetadataRequest{Version: version, AllowAutoTopicCreation: true}
	for _, topic := range topics {
		req.Topics = append(req.Topics, kmsg.MetadataRequestTopic{Topic: &topic})
	}
	return req
}

func (c *rawClient) listOffset(version int16, timestamp int64) kmsg.ListOffsetsResponseTopicPartition {
	req := &kmsg.ListOffsetsRequest{Version: version, Topics: []kmsg.ListOffsetsRequestTopic{
		{Topic: "events", Partitions: []kmsg.ListOffsetsRequestTopicPartition{{Timestamp: timestamp}}},
	}}
	return ask[*kmsg.ListOffsetsResponse](c, req).Topics[0].Partitions[0]
}

func TestEveryAdvertisedVersionIsAnswered(t *testing.T) {
	c := startTCP(t).dial()
	for _, api := range ask[*kmsg.ApiVersionsResponse](c, kmsg.NewPtrApiVersionsRequest()).ApiKeys {
		if newest, _ := kversion.Stable().LookupMaxKeyVersion(api.ApiKey); api.MaxVersion > newest {
			t.Errorf("%s v%d is newer than Kafka's", kmsg.NameForKey(api.ApiKey), api.MaxVersion)
		}
		for version := api.MinVersion; version <= api.MaxVersion; version++ {
			req := kmsg.RequestForKey(api.ApiKey)
			if produce, ok := req.(*kmsg.ProduceRequest); ok {
				produce.Acks = 1
			}
			req.SetVersion(version)
			ask[kmsg.Response](c, req)
		}
	}
}

func TestANewerApiVersionsIsAnsweredInVersionZero(t *testing.T) {
	c := startTCP(t).dial()
	c.send(&kmsg.ApiVersionsRequest{Version: 99})
	resp := receive[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{Version: 0})
	expectCode(t, "v99", resp.ErrorCode, kerr.UnsupportedVersion)
	if !slices.ContainsFunc(resp.ApiKeys, func(k kmsg.ApiVersionsResponseApiKey) bool { return k.ApiKey == 18 && k.MaxVersion == 5 }) {
		t.Errorf("no version to try instead in %+v", resp.ApiKeys)
	}
}

func TestAClientThatExpectsAnotherNodeIsToldToStartAfresh(t *testing.T) {
	c := startTCP(t).dial()
	for want, req := range map[*kerr.Error]*kmsg.ApiVersionsRequest{
		nil:                      {Version: 5, ClusterID: new("fake"), NodeID: 1},
		kerr.RebootstrapRequired: {Version: 5, ClusterID: new("another"), NodeID: 1},
		kerr.InvalidRequest:      {Version: 5, NodeID: 1},
	} {
		expectCode(t, req, ask[*kmsg.ApiVersionsResponse](c, req).ErrorCode, want)
	}
}

func TestMetadataReadsTheCatalogBeforeItDeniesATopic(t *testing.T) {
	s := startTCP(t)
	s.setForCluster("auto.create.topics.enable", "false")
	s.fake.CreateTopic(t.Context(), "new", 1, nil, false)
	c := s.dial()
	for version := range int16(14) {
		s.fake.change(func() { s.fake.unseen["new"] = true })
		topics := ask[*kmsg.MetadataResponse](c, metadataRequest(version, "new", "new", "absent", "no/good")).Topics
		for i, want := range []*kerr.Error{nil, kerr.UnknownTopicOrPartition, kerr.InvalidTopicException} {
			expectCode(t, fmt.Sprintf("v%d %s", version, *topics[i].Topic), topics[i].ErrorCode, want)
		}
		if all := ask[*kmsg.MetadataResponse](c, metadataRequest(version)).Topics; len(all) != 2 {
			t.Errorf("v%d lists %d topics", version, len(all))
		}
	}
	byID := &kmsg.MetadataRequest{Version: 12, Topics: []kmsg.MetadataRequestTopic{{TopicID: fakeUUID("new")}, {TopicID: fakeUUID("absent")}}}
	topics := ask[*kmsg.MetadataResponse](c, byID).Topics
	expectCode(t, *topics[0].Topic, topics[0].ErrorCode, nil)
	expectCode(t, "absent", topics[1].ErrorCode, kerr.UnknownTopicID)
}

func TestJavaGetsNoNullNameForAnUnknownTopicID(t *testing.T) {
	s := startTCP(t)
	byID := &kmsg.MetadataRequest{Version: 12, Topics: []kmsg.MetadataRequestTopic{{TopicID: fakeUUID("absent")}}}
	for software, wantsNull := range map[string]bool{"apache-kafka-java": false, "librdkafka": true} {
		topic := ask[*kmsg.MetadataResponse](s.dialGreeting(software), byID).Topics[0]
		if expectCode(t, software, topic.ErrorCode, kerr.UnknownTopicID); (topic.Topic == nil) != wantsNull {
			t.Errorf("%s gets %+v", software, topic)
		}
	}
}

func TestMetadataWaitsForANewOwnerAndListsIt(t *testing.T) {
	s := startTCP(t)
	s.fake.change(func() { s.fake.moved[events(1)] = true })
	resp := ask[*kmsg.MetadataResponse](s.dial(), metadataRequest(13, "events"))
	if p := resp.Topics[0].Partitions[1]; p.Leader != otherBroker.ID || p.LeaderEpoch != fakeLeaderEpoch+1 || len(resp.Brokers) != 2 {
		t.Errorf("partition %+v, brokers %+v", p, resp.Brokers)
	}
}

func TestMetadataThatWaitsBehindAnAppendNamesTheOwnerAsItLeaves(t *testing.T) {
	s := startTCP(t)
	s.fake.change(func() { s.fake.holding = true })
	c, produce, metadata := s.dial(), produceRequest(13, "events", eventOf(10)), metadataRequest(13, "events")
	c.send(produce)
	c.send(metadata)
	s.eventually("both are under way", func() (settled bool) {
		s.fake.change(func() { settled = s.fake.settled })
		return settled && s.fake.heldAppends() == 1
	})
	ask[*kmsg.MetadataResponse](s.dial(), metadata) // which is time enough to have made the first reply
	s.fake.change(func() { s.fake.moved[events(1)] = true })
	s.fake.stopHolding()
	c.produced(produce)
	if leader := receive[*kmsg.MetadataResponse](c, metadata).Topics[0].Partitions[1].Leader; leader != otherBroker.ID {
		t.Errorf("it names %d, which was the owner when the request came", leader)
	}
}

func TestDescribeTopicPartitionsPagesThroughEveryPartitionOnce(t *testing.T) {
	s := startTCP(t)
	s.fake.CreateTopic(t.Context(), "audit", 2, nil, false)
	c := s.dial()
	for limit := int32(1); limit <= 7; limit++ {
		var got []string
		for req := (&kmsg.DescribeTopicPartitionsRequest{ResponsePartitionLimit: limit}); ; {
			resp := ask[*kmsg.DescribeTopicPartitionsResponse](c, req)
			for _, topic := range resp.Topics {
				for _, p := range topic.Partitions {
					got = append(got, fmt.Sprint(*topic.Topic, p.Partition))
				}
			}
			if resp.NextCursor == nil {
				break
			}
			req.Cursor = &kmsg.DescribeTopicPartitionsRequestCursor{Topic: resp.NextCursor.Topic, Partition: resp.NextCursor.Partition}
		}
		if want := []string{"audit0", "audit1", "events0", "events1", "events2", "events3"}; !slices.Equal(got, want) {
			t.Errorf("in pages of %d: %v", limit, got)
		}
	}
}

func TestDescribeClusterNamesTheBrokers(t *testing.T) {
	resp := ask[*kmsg.DescribeClusterResponse](startTCP(t).dial(), &kmsg.DescribeClusterRequest{Version: 2, EndpointType: brokerEndpoints})
	if resp.ClusterID != "fake" || resp.ControllerID != 1 || len(resp.Brokers) != 1 {
		t.Errorf("%+v", resp)
	}
}

func TestListOffsetsAsksTheRightQuestion(t *testing.T) {
	c := startTCP(t).dial()
	for range 10 {
		c.append(eventOf(10))
	}
	for timestamp, want := range map[int64]int64{
		latestTimestamp: 10, earliestTimestamp: int64(lane.Earliest), maxTimestamp: int64(lane.NewestTime), 1234: int64(lane.AtTime),
		earliestLocalTimestamp: int64(lane.Earliest), latestTieredTimestamp: -1, pendingUploadTimestamp: -1,
	} {
		if got := c.listOffset(11, timestamp); got.ErrorCode != 0 || got.Offset != want || timestamp > 0 && got.Timestamp != timestamp {
			t.Errorf("timestamp %d: %+v, want offset %d", timestamp, got, want)
		}
	}
	expectCode(t, "a meaning from the future", c.listOffset(11, -7).ErrorCode, kerr.UnsupportedVersion)
}

func TestOffsetForLeaderEpochGivesTheEndOrARetriableError(t *testing.T) {
	s := startTCP(t)
	c := s.dial()
	c.append(eventOf(10))
	s.fake.change(func() { s.fake.moved[events(1)] = true })
	got := ask[*kmsg.OffsetForLeaderEpochResponse](c, &kmsg.OffsetForLeaderEpochRequest{Version: 4, Topics: []kmsg.OffsetForLeaderEpochRequestTopic{
		{Topic: "events", Partitions: []kmsg.OffsetForLeaderEpochRequestTopicPartition{{Partition: 0}, {Partition: 1}}},
	}}).Topics[0].Partitions
	if got[0].ErrorCode != 0 || got[0].EndOffset != 1 || got[0].LeaderEpoch != fakeLeaderEpoch {
		t.Errorf("%+v", got[0])
	}
	expectCode(t, "moved", got[1].ErrorCode, kerr.NotLeaderForPartition)
}

func TestGroupsHaveACoordinator(t *testing.T) {
	s := startOn(t, Config{}, listenTCP(t))
	c := s.dial()
	one := ask[*kmsg.FindCoordinatorResponse](c, &kmsg.FindCoordinatorRequest{CoordinatorKey: "g"})
	many := ask[*kmsg.FindCoordinatorResponse](c, &kmsg.FindCoordinatorRequest{Version: 6, CoordinatorKeys: []string{"g", "h"}})
	if one.NodeID != 1 || len(many.Coordinators) != 2 || many.Coordinators[1].Key != "h" || many.Coordinators[1].NodeID != 1 {
		t.Errorf("%+v and %+v", one, many)
	}
}

func TestPartitionsAreEncodedOnceForEachVersionOfTheRoutes(t *testing.T) {
	s := startTCP(t)
	wide, err := s.fake.CreateTopic(t.Context(), "wide", minSharedBytes, nil, false)
	if err != nil {
		t.Fatal(err)
	}
	c, last := s.dialUnlikeKafkaJS(), wide.Partitions()-1
	wantLeader := func(want int32) {
		t.Helper()
		for version := range int16(14) {
			resp := ask[*kmsg.MetadataResponse](c, metadataRequest(version, "events", "wide", "unknown"))
			listed := slices.ContainsFunc(resp.Brokers, func(b kmsg.MetadataResponseBroker) bool { return b.NodeID == want })
			if got := resp.Topics[1].Partitions[last]; got.Leader != want || got.Partition != last || !listed {
				t.Fatalf("v%d has %+v among %+v, want leader %d", version, got, resp.Brokers, want)
			}
		}
	}
	s.fake.fixedRoutes.Store(1)
	wantLeader(s.fake.Self().ID)
	s.fake.change(func() { s.fake.moved[format.Partition{Topic: wide.ID, Index: last}] = true })
	wantLeader(s.fake.Self().ID)
	s.fake.fixedRoutes.Store(2)
	wantLeader(otherBroker.ID)
}

func TestAClientThatOnlyWritesIsNotSentToANodeThatOnlyServesReaders(t *testing.T) {
	s := startTCP(t)
	s.fake.fixedRoutes.Store(1)
	s.fake.change(func() {
		s.fake.ownerless, s.fake.mirrored = map[format.Partition]bool{events(1): true}, map[format.Partition]bool{events(1): true}
	})
	for software, afterAnAppend := range map[string]int32{"apache-kafka-java": -1, "librdkafka": -1, "kgo": otherBroker.ID} {
		c := s.dial()
		c.introduce(software, "4.4.0")
		for _, want := range []int32{otherBroker.ID, afterAnAppend} {
			if got := ask[*kmsg.MetadataResponse](c, metadataRequest(12, "events")).Topics[0].Partitions[1].Leader; got != want {
				t.Errorf("%s is sent to %d, want %d", software, got, want)
			}
			c.append(eventOf(10))
		}
	}
}

func TestAPartitionHasALeaderInTheMiddleOfAPlannedChange(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() {
			s.fake.ownerless = map[format.Partition]bool{events(1): true}
			s.fake.inTransit = s.fake.ownerless
		})
		writer := s.dialAs("apache-kafka-java", "4.4.0")
		writer.append(eventOf(10))
		for _, c := range []*rawClient{s.dial(), writer} {
			resp := ask[*kmsg.MetadataResponse](c, metadataRequest(12, "events"))
			listed := slices.ContainsFunc(resp.Brokers, func(b kmsg.MetadataResponseBroker) bool { return b.NodeID == otherBroker.ID })
			if p := resp.Topics[0].Partitions[1]; p.ErrorCode != 0 || p.Leader != otherBroker.ID || !listed {
				t.Errorf("%+v, of %+v", p, resp.Brokers)
			}
		}
	})
}
