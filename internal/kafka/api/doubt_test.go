package api

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
	"driftlog/test/known"
)

func TestANodeInDoubtRefusesEventsAndChangesSoThatClientsTryAgain(t *testing.T) {
	refusals := []int16{compat.CodeRetry, kerr.NotCoordinator.Code}
	refused := func(codes []int16) bool { return len(codes) == 1 && slices.Contains(refusals, codes[0]) }
	for _, key := range []kmsg.Key{kmsg.Produce, kmsg.Fetch, kmsg.DeleteRecords, kmsg.OffsetCommit, kmsg.JoinGroup} {
		check := func(t *testing.T, s *testServer, c *rawClient) {
			version := s.apis[key].maxVersion
			req := requestAbout(key, version, "events")
			if key == kmsg.Produce {
				req = produceRequest(9, "events", eventOf(1))
			}
			for _, doubt := range []bool{true, false} {
				s.fake.inDoubt.Store(doubt)
				if codes := c.errorCodes(req); refused(codes) != doubt {
					t.Errorf("%s got %v; in doubt: %t", key.Name(), codes, doubt)
				}
			}
		}
		guarded(t, func(t *testing.T, s *testServer) { check(t, s, s.loginAs("root")) })
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) { check(t, s, s.dial()) })
	}
}

func TestANodeInDoubtStillLeadsClientsElsewhereAndTellsThemNothingMore(t *testing.T) {
	guarded(t, func(t *testing.T, s *testServer) {
		s.fake.inDoubt.Store(true)
		c := s.loginAs("root")
		if resp := ask[*kmsg.MetadataResponse](c, &kmsg.MetadataRequest{Version: 8}); len(resp.Brokers) == 0 {
			t.Error("Metadata lists no node")
		}
		c.send(requestAbout(kmsg.DescribeGroups, 5, "events"))
		c.expectClosed()

		c = s.dial()
		ask[*kmsg.SASLHandshakeResponse](c, &kmsg.SASLHandshakeRequest{Version: 1, Mechanism: auth.Plain})
		c.send(&kmsg.SASLAuthenticateRequest{Version: 2, SASLAuthBytes: plainMessage("root", "perhaps the new password")})
		c.expectClosed()
	})
}

func TestAChangeThatWaitsForTheStoreIsNotMadeByARightThatHasGoneMeanwhile(t *testing.T) {
	guarded(t, func(t *testing.T, s *testServer) {
		right := clerkMay(auth.Create, auth.Topic("new"))
		s.changeAccess(format.AccessChange{Granted: right})
		c := s.loginAs("clerk")
		s.fake.change(func() { s.fake.storeDown = true })
		c.send(requestAbout(kmsg.CreateTopics, 7, "new"))
		synctest.Wait()
		s.changeAccess(format.AccessChange{Revoked: right})
		s.fake.change(func() { s.fake.storeDown = false })
		c.expectClosed()
	})
}

// A pause that is long enough also leaves a node in doubt.
func TestFranzGoIsStillToldWhereToGoByANodeThatWakesInDoubt(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c := s.dialAs("kgo", "v1.22.4")
		c.append(eventOf(1))
		s.pause()
		s.fake.inDoubt.Store(true)
		p := ask[*kmsg.ProduceResponse](c, produceRequest(wire.ProduceHintsVersion, "events", eventOf(1))).Topics[0].Partitions[0]
		if p.ErrorCode != compat.CodeRetry || p.CurrentLeader.LeaderID < 0 {
			t.Errorf("got %d, with the hint %+v", p.ErrorCode, p.CurrentLeader)
		}
	})
}

// The user may have been deleted since, or given another password.
func TestANodeInDoubtNamesNoTopicToAPasswordThatMayBeOld(t *testing.T) {
	guarded(t, func(t *testing.T, s *testServer) {
		s.fake.inDoubt.Store(true)
		if topics := ask[*kmsg.MetadataResponse](s.loginAs("root"), &kmsg.MetadataRequest{Version: 8}).Topics; len(topics) > 0 {
			known.Shows(t, "old-password-in-doubt", "it logged in, and was told of the topic %q", *topics[0].Topic)
		}
	})
}
