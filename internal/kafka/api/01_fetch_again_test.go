package api

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
	"driftlog/internal/kafka/transport"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/log/lane"
	"driftlog/internal/timing"
)

func TestFranzGoIsRefusedItsWholeSessionOnceItsFetchesAreInVain(t *testing.T) {
	for software, steady := range map[string]bool{"kgo": true, "apache-kafka-java": false} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			c := s.dialAs(software, "v1.22.4")
			refusedWhole := func() bool {
				req, began := fetchRequestAt(16, 0), time.Now()
				req.SessionEpoch, req.Topics[0].Partitions[0].CurrentLeaderEpoch = wire.NewSessionEpoch, fakeLeaderEpoch
				resp := ask[*kmsg.FetchResponse](c, req)
				whole := resp.ErrorCode == kerr.FetchSessionTopicIDError.Code
				if whole && (len(resp.Topics) > 0 || resp.SessionID != wire.NoSessionID || time.Since(began) < timing.Brief) {
					t.Errorf("after %v: %+v", time.Since(began), resp)
				}
				return whole
			}
			s.fake.change(func() {
				s.fake.faults[events(0)], s.fake.ownerless = lane.ErrNotOwner, map[format.Partition]bool{events(0): true}
			})
			if first, second, third := refusedWhole(), refusedWhole(), refusedWhole(); first || second != steady || third != steady {
				t.Errorf("%s: %v, %v, %v", software, first, second, third)
			}
			s.fake.change(func() { s.fake.ownerless, s.fake.raises = nil, 1 })
			if refusedWhole() {
				t.Errorf("%s is denied a hint", software)
			}
		})
	}
}

func TestWhenACutEndsTheReadersThatHaveBeenSilentAreReset(t *testing.T) {
	others := []wire.Broker{otherBroker, {ID: 3}}
	for name, test := range map[string]struct {
		cut   func(*fakeBackend)
		reset bool
	}{
		"from all":           {func(f *fakeBackend) { f.idle, f.silent = nil, []int32{otherBroker.ID, 3} }, true},
		"from clients":       {func(f *fakeBackend) { f.shunned = []int32{f.self.ID} }, true},
		"another node's cut": {func(f *fakeBackend) { f.idle, f.silent = others[1:], []int32{otherBroker.ID} }, false},
	} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			isReset := func(c *rawClient) bool {
				c.SetReadDeadline(time.Now().Add(2 * transport.CheckInterval))
				_, err := c.Read(make([]byte, 1))
				return !errors.Is(err, os.ErrDeadlineExceeded)
			}
			s.fake.change(func() { s.fake.idle = others })
			silent, heard, noReader := s.dial(), s.dial(), s.dial()
			silent.fetch(fetchRequestAt(12, 0))
			time.Sleep(time.Second)
			s.fake.change(func() { test.cut(s.fake) })
			if time.Sleep(5 * time.Second); isReset(silent) {
				t.Errorf("%s: the reset would be lost", name)
			}
			heard.fetch(fetchRequestAt(12, 0))
			s.fake.change(func() { s.fake.idle, s.fake.silent, s.fake.shunned = others, nil, nil })
			if a, b, c := isReset(silent), isReset(heard), isReset(noReader); a != test.reset || b || c {
				t.Errorf("%s: the silent reader is reset: %v, one that was heard: %v, another client: %v", name, a, b, c)
			}
		})
	}
}
