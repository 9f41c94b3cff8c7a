package api

import (
	"context"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// The catalog holds a change to what its request saw only if the handler's context says what that was.
func TestADeletionIsBoundToTheCatalogOfItsArrival(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		bound := make(chan any, 1)
		s.apis[kmsg.DeleteTopics].handler = admin(func(_ *Server, ctx context.Context, req *kmsg.DeleteTopicsRequest) kmsg.Response {
			bound <- ctx.Value(boundKey{})
			return req.ResponseKind()
		})
		s.fake.catchUp.Store(nil) // as in judged
		c, sent := s.dial(), time.Now()
		ask[*kmsg.DeleteTopicsResponse](c, &kmsg.DeleteTopicsRequest{Version: 1, TopicNames: []string{"events"}, TimeoutMillis: 5000})
		if at, is := (<-bound).(time.Time); !is || at.After(sent) {
			t.Errorf("it was sent at %v, and is bound to %v", sent, at)
		}
	})
}
