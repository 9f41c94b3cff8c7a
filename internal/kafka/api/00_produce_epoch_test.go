package api

import (
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/batch/batchtest"
	"driftlog/internal/log/lane"
)

func TestTheFirstBatchOfANewEpochNamesItsConnection(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.holding = true })
		draft := batchtest.Draft(batchtest.Events([]byte("paid"))...)
		draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = 7, 1, 0
		req := produceRequest(10, "events", batchtest.Seal(draft))
		var last time.Duration
		for range 2 {
			time.Sleep(time.Second)
			c := s.dialAs("librdkafka", "2.16.2")
			c.send(req)
			synctest.Wait()
			s.fake.change(func() {
				from := s.fake.held[0].Sender
				if from.Client != 0 || from.Connection == last {
					t.Errorf("after connection %v, it is from %+v", last, from)
				}
				last = from.Connection
			})
			s.decide(0, lane.ErrResent, false)
			c.produced(req)
		}
	})
}
