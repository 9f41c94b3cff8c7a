package api

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
)

func (s *testServer) setForCluster(name, value string) {
	if err := s.fake.ConfigureCluster(s.t.Context(), func(overrides map[string]string) { overrides[name] = value }, false); err != nil {
		s.t.Fatal(err)
	}
}

func (c *rawClient) use(topic string) kmsg.MetadataResponseTopic {
	return ask[*kmsg.MetadataResponse](c, metadataRequest(12, topic)).Topics[0]
}

func TestATopicIsCreatedOnFirstUseIfTheRequestAsksOrCannotSay(t *testing.T) {
	s := startTCP(t)
	s.setForCluster("num.partitions", "3")
	c := s.dial()
	for version := range int16(14) {
		for _, asks := range []bool{false, true} {
			req := metadataRequest(version, fmt.Sprintf("new-%d-%v", version, asks))
			req.AllowAutoTopicCreation = asks
			topic := ask[*kmsg.MetadataResponse](c, req).Topics[0]
			if created := topic.ErrorCode == 0 && len(topic.Partitions) == 3; created != (asks || version < 4) {
				t.Errorf("v%d, asking %v: %+v", version, asks, topic)
			}
		}
	}
}

func TestHealthChecksAndKafkasOwnTopicsCreateNothing(t *testing.T) {
	s := startTCP(t)
	c := s.dial()
	for _, topics := range [][]kmsg.MetadataRequestTopic{nil, {}, {{TopicID: fakeUUID("absent")}}, {{Topic: new("")}}, {{Topic: new("no/good")}}} {
		ask[kmsg.Response](c, &kmsg.MetadataRequest{Version: 12, AllowAutoTopicCreation: true, Topics: topics})
	}
	expectCode(t, "offsets", c.use("__consumer_offsets").ErrorCode, kerr.UnknownTopicOrPartition)
	if attempts := s.fake.firstUses.Load(); attempts > 0 {
		t.Errorf("%d attempts", attempts)
	}
}

func TestFirstUseNeedsTheRightToCreate(t *testing.T) {
	guarded(t, func(t *testing.T, s *testServer) {
		clerk := s.loginAs("clerk")
		s.grant(auth.Write, auth.Topic("own"))
		s.grant(auth.Write, auth.Topic("other"))
		expectCode(t, "with no right", clerk.use("own").ErrorCode, kerr.TopicAuthorizationFailed)
		s.grant(auth.Create, auth.Topic("own"))
		expectCode(t, "on the topic", clerk.use("own").ErrorCode, nil)
		expectCode(t, "on another topic", clerk.use("other").ErrorCode, kerr.TopicAuthorizationFailed)
		s.setForCluster("auto.create.topics.enable", "false")
		expectCode(t, "turned off", clerk.use("other").ErrorCode, kerr.UnknownTopicOrPartition)
		s.setForCluster("auto.create.topics.enable", "true")
		s.grant(auth.Create, auth.Cluster)
		expectCode(t, "on the cluster", clerk.use("other").ErrorCode, nil)
		expectCode(t, "with no right to describe", clerk.use("hidden").ErrorCode, kerr.TopicAuthorizationFailed)
		if attempts := s.fake.firstUses.Load(); attempts != 2 {
			t.Errorf("%d attempts", attempts)
		}
	})
}

func TestAStormOfFirstUsesMakesOneAttemptAndFewWait(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.creating = make(chan struct{})
		const clients = 3 * maxCreationWaiters
		codes := make(chan int16, clients)
		for range clients {
			c := s.dial()
			go func() { codes <- c.use("new").ErrorCode }()
		}
		time.Sleep(creationWait / 2)
		if len(codes) != clients-maxCreationWaiters {
			t.Errorf("%d of %d have their answers", len(codes), clients)
		}
		for range clients {
			expectCode(t, "meanwhile", <-codes, kerr.LeaderNotAvailable)
		}
		close(s.fake.creating) // the attempt has outlived every request
		synctest.Wait()
		if attempts := s.fake.firstUses.Load(); attempts != 1 || s.fake.TopicByName("new") == nil {
			t.Errorf("%d attempts", attempts)
		}
	})
}

func TestARequestForVeryManyNewTopicsCreatesThemInTurns(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.creating = make(chan struct{})
		var names []string
		for i := range 2 * maxCreations {
			names = append(names, fmt.Sprint("new", i))
		}
		c := s.dial()
		ask[kmsg.Response](c, metadataRequest(12, names...))
		if attempts := s.fake.firstUses.Load(); attempts != maxCreations {
			t.Errorf("%d attempts at once", attempts)
		}
		close(s.fake.creating)
		synctest.Wait()
		for _, topic := range ask[*kmsg.MetadataResponse](c, metadataRequest(12, names...)).Topics {
			expectCode(t, *topic.Topic, topic.ErrorCode, nil)
		}
	})
}

func TestATopicThatTheCatalogHasNoRoomForStaysUnknown(t *testing.T) {
	s := startTCP(t)
	s.setForCluster("num.partitions", "20000")
	expectCode(t, "too many", s.dial().use("new").ErrorCode, kerr.UnknownTopicOrPartition)
}
