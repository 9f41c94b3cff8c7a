package api

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/pause"
	"driftlog/internal/timing"
)

// pause leaves the server's watch unasked for long enough. It is for virtual time.
func (s *testServer) pause() {
	synctest.Wait()
	s.asleep.Store(true)
	time.Sleep(2 * pause.Long)
	s.config.Pauses.WokeAt()
	s.asleep.Store(false)
	time.Sleep(time.Millisecond)
}

// keepAwake does for the watch what a node does.
func (s *testServer) keepAwake() {
	for ticks := time.Tick(timing.Tick); s.ctx.Err() == nil; {
		select {
		case <-s.ctx.Done():
		case <-ticks:
			if !s.asleep.Load() {
				s.config.Pauses.WokeAt()
			}
		}
	}
}

func TestEveryAPISaysWhetherItChangesAnything(t *testing.T) {
	for _, a := range servedAPIs() {
		if a.effect < reads || a.effect > appends {
			t.Errorf("%s does not", a.key.Name())
		}
	}
}

// harmless is apart from the table of APIs, so that a new one has to be called harmless twice.
var harmless = []kmsg.Key{
	kmsg.Fetch, kmsg.ListOffsets, kmsg.OffsetForLeaderEpoch, kmsg.DescribeCluster, kmsg.DescribeTopicPartitions,
	kmsg.DescribeLogDirs, kmsg.DescribeProducers, kmsg.DescribeConfigs, kmsg.ListConfigResources, kmsg.ElectLeaders, kmsg.AlterPartitionAssignments,
	kmsg.ListPartitionReassignments, kmsg.DescribeUserSCRAMCredentials, kmsg.DescribeClientQuotas, kmsg.DescribeACLs, kmsg.FindCoordinator,
	kmsg.Heartbeat, kmsg.OffsetFetch, kmsg.ListGroups, kmsg.DescribeGroups, kmsg.ConsumerGroupDescribe, kmsg.DescribeTransactions, kmsg.ListTransactions,
}

func TestAfterAPauseEveryAPIThatChangesAnythingRefusesWhatIsOldAndTakesItsRetry(t *testing.T) {
	refusals := []int16{compat.CodeRetry, kerr.NotCoordinator.Code, kerr.LeaderNotAvailable.Code}
	refused := func(codes []int16) bool { return len(codes) == 1 && slices.Contains(refusals, codes[0]) }
	for key, version := range everyVersion {
		guarded(t, func(t *testing.T, s *testServer) {
			req := requestAbout(key, version, "events")
			switch key {
			case kmsg.Produce:
				req = produceRequest(version, "events", eventOf(1))
			case kmsg.InitProducerID: // without an id it changes nothing
				req.(*kmsg.InitProducerIDRequest).TransactionalID = new("ledger")
			case kmsg.TxnOffsetCommit: // in no group, so that its retry does not wait for a transaction
				pend := req.(*kmsg.TxnOffsetCommitRequest)
				pend.TransactionalID, pend.Group = "ledger", ""
			case kmsg.Metadata:
				req = &kmsg.MetadataRequest{Version: version, AllowAutoTopicCreation: true, Topics: []kmsg.MetadataRequestTopic{{Topic: new("new")}}}
			}
			c := s.loginAs("root")
			s.pause()
			switch {
			case slices.Contains(harmless, key):
			case s.apis[key].effect == changes:
				c.send(req)
				c.expectClosed()
				c = s.loginAs("root")
			default:
				if codes := c.errorCodes(req); !refused(codes) {
					t.Errorf("%s v%d got %v", key.Name(), version, codes)
				}
			}
			if codes := c.errorCodes(req); refused(codes) {
				t.Errorf("%s v%d is still refused with %v", key.Name(), version, codes)
			}
		})
	}
}

func TestAfterAPauseAnInitProducerIDWithoutAnIDIsServedAtOnce(t *testing.T) {
	for key, version := range everyVersion {
		if key != kmsg.InitProducerID {
			continue
		}
		for _, none := range []*string{nil, new("")} {
			guarded(t, func(t *testing.T, s *testServer) {
				c := s.loginAs("root")
				s.pause()
				expectCode(t, version, ask[*kmsg.InitProducerIDResponse](c, &kmsg.InitProducerIDRequest{Version: version, TransactionalID: none}).ErrorCode, nil)
			})
		}
	}
}

func TestAChangeThatAPauseOvertakesLosesItsConnection(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.storeDown = true })
		c := s.dial()
		c.send(requestAbout(kmsg.CreateTopics, 7, "new"))
		s.pause()
		s.fake.change(func() { s.fake.storeDown = false })
		c.expectClosed()
	})
}

func TestAProducerThatWasSilentWhenTheNodeWokeIsNotRefused(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c := s.dial()
		c.append(eventOf(1))
		s.pause()
		time.Sleep(pause.Backlog)
		c.append(eventOf(1))
	})
}

// missChange pauses the server, which learns of a change only by catching up.
func (s *testServer) missChange(change format.AccessChange) {
	synctest.Wait()
	s.fake.catchUp.Store(new(func() error {
		err := s.fake.ChangePolicy(context.Background(), func(*auth.Policy) format.AccessChange { return change })
		s.fake.catchUp.Store(nil)
		return err
	}))
}

func TestANodeThatWakesCatchesUpBeforeItJudgesAccess(t *testing.T) {
	guarded(t, func(t *testing.T, s *testServer) {
		clerk, events := s.loginAs("clerk"), auth.Topic("events")
		s.missChange(format.AccessChange{Granted: clerkMay(auth.Write, events)})
		clerk.append(eventOf(1))
		s.missChange(format.AccessChange{Revoked: clerkMay(auth.Write, events)})
		expectCode(t, "append", clerk.produce(produceRequest(13, "events", eventOf(1)))[0].ErrorCode, kerr.TopicAuthorizationFailed)

		s.grant(auth.Read, events)
		parked := longPoll(1)
		clerk.send(parked)
		s.missChange(format.AccessChange{Revoked: clerkMay(auth.Read, events)})
		s.fake.change(func() {})
		expectCode(t, "a parked fetch", clerk.fetched(parked)[0].ErrorCode, kerr.TopicAuthorizationFailed)

		s.fake.catchUp.Store(new(func() error { return errors.New("no store") }))
		clerk.send(&kmsg.MetadataRequest{Version: 1})
		clerk.expectClosed()
	})
}
