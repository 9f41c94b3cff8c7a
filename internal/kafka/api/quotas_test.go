package api

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
)

// quotaEntry takes an entity as "user=ann,client-id", in which a type alone is its default.
func quotaEntry(entity, key string, value float64) (entry kmsg.AlterClientQuotasRequestEntry) {
	for part := range strings.SplitSeq(entity, ",") {
		entityType, name, named := strings.Cut(part, "=")
		if entry.Entity = append(entry.Entity, kmsg.AlterClientQuotasRequestEntryEntity{Type: entityType}); named {
			entry.Entity[len(entry.Entity)-1].Name = &name
		}
	}
	entry.Ops = []kmsg.AlterClientQuotasRequestEntryOp{{Key: key, Value: value, Remove: value == 0}}
	return entry
}

func alterQuotas(entries ...kmsg.AlterClientQuotasRequestEntry) *kmsg.AlterClientQuotasRequest {
	return &kmsg.AlterClientQuotasRequest{Version: 1, Entries: entries}
}

func (s *testServer) setQuota(entity, key string, value float64) {
	resp := auth.Administer(s.t.Context(), s.fake, alterQuotas(quotaEntry(entity, key, value)))
	expectCode(s.t, key, resp.(*kmsg.AlterClientQuotasResponse).Entries[0].ErrorCode, nil)
}

func expectAbout(t *testing.T, what string, got, want time.Duration) {
	if t.Helper(); got < want*9/10 || got > want*11/10 {
		t.Errorf("%s: %v, want about %v", what, got, want)
	}
}

func TestQuotasAreAlteredOneByOneAndFoundByKafkasFilters(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		const key = "producer_byte_rate"
		c, dryRun := s.dial(), alterQuotas(quotaEntry("user=dry", key, 9))
		dryRun.ValidateOnly = true
		expectCode(t, "a dry run", ask[*kmsg.AlterClientQuotasResponse](c, dryRun).Entries[0].ErrorCode, nil)
		for i, entry := range ask[*kmsg.AlterClientQuotasResponse](c, alterQuotas(
			quotaEntry("client-id=app", key, 1), quotaEntry("user", key, 2), quotaEntry("user=ann", key, 3), quotaEntry("client-id,user=ann", key, 4),
			quotaEntry("ip=10.0.0.1", key, 5), quotaEntry("user=bob", "speed", 6), quotaEntry("user=eve", key, -1), quotaEntry("user=a,user=b", key, 7),
			quotaEntry("user=twice", key, 8), quotaEntry("user=twice", key, 9),
		)).Entries {
			expectCode(t, i, entry.ErrorCode, map[bool]*kerr.Error{true: kerr.InvalidRequest}[i >= 4])
		}
		type filter = []kmsg.DescribeClientQuotasRequestComponent
		for want, req := range map[string]*kmsg.DescribeClientQuotasRequest{
			"0 [1 2 3 4]": {},
			"0 []":        {Components: filter{{EntityType: "ip", MatchType: kmsg.QuotasMatchTypeAny}}},
			"0 [3 4]":     {Components: filter{{EntityType: "user", Match: new("ann")}}},
			"0 [3]":       {Components: filter{{EntityType: "user", Match: new("ann")}}, Strict: true},
			"0 [2]":       {Components: filter{{EntityType: "user", MatchType: kmsg.QuotasMatchTypeDefault}}},
			"0 [1 4]":     {Components: filter{{EntityType: "client-id", MatchType: kmsg.QuotasMatchTypeAny}}},
			"42 []":       {Components: filter{{EntityType: "user"}}},
			"35 []":       {Components: filter{{EntityType: "topic", MatchType: kmsg.QuotasMatchTypeAny}}},
		} {
			resp, values := ask[*kmsg.DescribeClientQuotasResponse](c, req), []float64{}
			for _, entry := range resp.Entries {
				values = append(values, entry.Values[0].Value)
			}
			if got := fmt.Sprint(resp.ErrorCode, values); got != want {
				t.Errorf("%+v gives %s, want %s", req, got, want)
			}
		}
	})
}

func TestRemovingTheMutationRateWhichCannotBeSetFailsNoOtherQuota(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c, reconciled := s.dial(), quotaEntry("user=ann", "producer_byte_rate", 5)
		reconciled.Ops = append(reconciled.Ops, quotaEntry("user=ann", "controller_mutation_rate", 0).Ops...)
		entries := ask[*kmsg.AlterClientQuotasResponse](c, alterQuotas(reconciled, quotaEntry("user=bob", "controller_mutation_rate", 1))).Entries
		expectCode(t, "removing it", entries[0].ErrorCode, nil)
		expectCode(t, "setting it", entries[1].ErrorCode, kerr.InvalidRequest)
		if all := ask[*kmsg.DescribeClientQuotasResponse](c, &kmsg.DescribeClientQuotasRequest{}).Entries; len(all) != 1 || all[0].Values[0].Value != 5 {
			t.Errorf("the quotas are %+v", all)
		}
	})
}

func TestAProducerIsAskedToWaitAndKeptToItsRateIfItDoesNot(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.setQuota("client-id=test", "producer_byte_rate", 10_000)
		noisy, quiet, req := s.dial(), s.dial(), produceRequest(13, "events", eventOf(30_000))
		quiet.clientID = "quiet"
		began := time.Now()
		expectAbout(t, "the throttle time", fromMillis(ask[*kmsg.ProduceResponse](noisy, req).ThrottleMillis), 2*time.Second)
		ask[*kmsg.MetadataResponse](noisy, &kmsg.MetadataRequest{Version: 12})
		if asked := ask[*kmsg.ProduceResponse](quiet, req).ThrottleMillis; asked != 0 || time.Since(began) > time.Second {
			t.Errorf("another client is asked to wait %d ms, after %v", asked, time.Since(began))
		}
		for range 10 {
			noisy.append(eventOf(30_000))
		}
		expectAbout(t, "ten more", time.Since(began), 29*time.Second)
		began = time.Now()
		for range 10 {
			again := s.dial()
			ask[*kmsg.ApiVersionsResponse](again, &kmsg.ApiVersionsRequest{})
			again.append(eventOf(30_000))
		}
		expectAbout(t, "ten on new connections", time.Since(began), 30*time.Second)
	})
}

func TestAnAppendWaitsForItsQuotaUntilThatIsRemoved(t *testing.T) {
	onBothSockets(t, Config{}, func(t *testing.T, s *testServer) {
		s.setQuota("user", "producer_byte_rate", 1)
		c, req := s.dial(), produceRequest(13, "events", eventOf(5000))
		c.append(eventOf(5000))
		begun := s.conns()[0].BulkBegun()
		c.send(req)
		s.eventually("the request waits", func() bool { return s.conns()[0].BulkBegun() != begun })
		if sent := s.usage.topics.Of("events").Produced.Load(); sent != int64(len(eventOf(5000))) {
			t.Errorf("%d bytes got in", sent)
		}
		s.setQuota("user", "producer_byte_rate", 0)
		if stored := c.produced(req)[0]; stored.ErrorCode != 0 || stored.BaseOffset != 1 {
			t.Errorf("%+v", stored)
		}
	})
}

func TestAConsumerIsKeptToItsRateInShortWaits(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c, event := s.dial(), eventOf(1000)
		for range 220 {
			c.append(event)
		}
		s.setQuota("user", "consumer_byte_rate", float64(10*len(event)))
		began, longest := time.Now(), int32(0)
		for offset := 0; offset < 220; {
			resp := ask[*kmsg.FetchResponse](c, fetchRequestAt(12, int64(offset)))
			offset, longest = offset+len(resp.Topics[0].Partitions[0].RecordBatches)/len(event), max(longest, resp.ThrottleMillis)
		}
		expectAbout(t, "reading all", time.Since(began), 20*time.Second)
		expectAbout(t, "the longest throttle time", fromMillis(longest), time.Second)
		user := s.usage.users.Of("ANONYMOUS")
		expectAbout(t, "the metric", time.Duration(user.Throttled.Load()), 21*time.Second)
		if want := int64(220 * len(event)); user.Consumed.Load() != want || s.usage.topics.Of("events").Consumed.Load() != want {
			t.Errorf("the user has read %d bytes, and not %d", user.Consumed.Load(), want)
		}
	})
}

func TestAConsumerThatHangsUpWhileItWaitsIsChargedNothingAndFreesItsConnection(t *testing.T) {
	onBothSockets(t, Config{}, func(t *testing.T, s *testServer) {
		s.setQuota("user", "consumer_byte_rate", 1)
		c, event := s.dial(), eventOf(5000)
		c.append(event)
		ask[*kmsg.FetchResponse](c, fetchRequestAt(12, 0))
		c.send(fetchRequestAt(12, 0))
		c.Close()
		s.eventually("its user has no connection", func() bool {
			s.usage.mu.Lock()
			defer s.usage.mu.Unlock()
			return len(s.usage.connections) == 0
		})
		if read := s.usage.users.Of("ANONYMOUS").Consumed.Load(); read != int64(len(event)) {
			t.Errorf("it is charged for %d bytes", read)
		}
	})
}

func TestRequestsOfAnyKindAreKeptToTheirShareOfACore(t *testing.T) {
	for _, req := range []kmsg.Request{&kmsg.MetadataRequest{Version: 12}, &kmsg.ListGroupsRequest{Version: 4}, fetchRequestAt(12, 0), produceRequest(13, "events", eventOf(1))} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			s.setQuota("user", "request_percentage", 0.05) // ten a second
			c, began, asked := s.dial(), time.Now(), int32(0)
			for range 111 {
				asked, _ = ask[kmsg.Response](c, req).(kmsg.ThrottleResponse).Throttle()
			}
			expectAbout(t, kmsg.NameForKey(req.Key()), time.Since(began), 10*time.Second)
			expectAbout(t, "its throttle time", fromMillis(asked), 100*time.Millisecond)
		})
	}
}

func TestNewProducersWaitForTheirIDsOrAskAgain(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.setQuota("user", "producer_id_rate", 4)
		req, crowd, codes := &kmsg.InitProducerIDRequest{Version: 4, ProducerID: -1}, []*rawClient{}, map[int16]int{}
		for i := range 50 {
			crowd = append(crowd, s.dial())
			crowd[i].send(req)
		}
		for _, c := range crowd {
			codes[receive[*kmsg.InitProducerIDResponse](c, req).ErrorCode]++
		}
		if codes[0] != 12 || codes[kerr.CoordinatorLoadInProgress.Code] != 38 { // its savings, 1.75 s, and one that overdraws
			t.Error(codes)
		}
	})
}

func TestAUserHasNoMoreConnectionsThanItsQuota(t *testing.T) {
	guarded(t, func(t *testing.T, s *testServer) {
		s.setQuota("user", "max_connections", 2)
		first, _, third := s.loginAs("clerk"), s.loginAs("clerk"), s.dial()
		ask[*kmsg.SASLHandshakeResponse](third, &kmsg.SASLHandshakeRequest{Version: 1, Mechanism: auth.Plain})
		third.send(&kmsg.SASLAuthenticateRequest{Version: 2, SASLAuthBytes: plainMessage("clerk", testPassword)})
		third.expectClosed()
		s.loginAs("root")
		first.Close()
		synctest.Wait()
		s.loginAs("clerk")
	})
}

func TestAConnectionBeyondTheQuotaStoresNothingWithoutLoginsEither(t *testing.T) {
	onBothSockets(t, Config{}, func(t *testing.T, s *testServer) {
		s.setQuota("user=ANONYMOUS", "max_connections", 1)
		first, second := s.dial(), s.dial()
		first.append(eventOf(1))
		ask[*kmsg.ApiVersionsResponse](second, &kmsg.ApiVersionsRequest{})
		second.send(produceRequest(13, "events", eventOf(1)))
		if second.expectClosed(); first.produce(produceRequest(13, "events", eventOf(1)))[0].BaseOffset != 1 {
			t.Error("its append was stored")
		}
	})
}
