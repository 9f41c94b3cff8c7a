package kafka

import (
	"testing"
	"time"

	"driftlog/internal/batch/batchtest"
)

func TestAnIdempotentProducerThatItsMapSendsElsewhereIsNudgedEverMoreSeldom(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.crew = []Broker{otherBroker} }) // for all but partition 0
		nudges := func(partition int32, batch []byte) (at []time.Duration) {
			c, req := s.dial(), produceRequest(11, "events", batch)
			req.Topics[0].Partitions[0].Partition = partition
			for began := time.Now(); time.Since(began) < 90*time.Second; time.Sleep(time.Second / 2) {
				if got := c.produce(req)[0]; got.ErrorCode == codeRetry && got.CurrentLeader.LeaderID <= 0 {
					at = append(at, time.Since(began))
				} else if got.ErrorCode != 0 {
					t.Fatalf("got %+v", got)
				}
			}
			return at
		}
		draft := batchtest.Draft(batchtest.Events(nil)...)
		draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = 7, 0, 1
		idempotent := batchtest.Seal(draft)
		if at := nudges(1, idempotent); len(at) != 3 || at[0] < strayGrace || at[0] > 2*strayGrace || at[2]-at[1] < 4*strayRest {
			t.Errorf("a stray was nudged at %v", at)
		}
		if inPlace, plain := nudges(0, idempotent), nudges(1, eventOf(10)); len(inPlace)+len(plain) > 0 {
			t.Errorf("one in its place was nudged at %v, and a plain one at %v", inPlace, plain)
		}
	})
}
