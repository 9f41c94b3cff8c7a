package kafka

import (
	"slices"
	"testing"

	"driftlog/test/known"
)

func TestAProduceOfVeryManyPartitionsIsAnswered(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c := s.dial()
		c.send(produceRequest(13, "events", slices.Repeat([][]byte{eventOf(1)}, maxProduceEntries)...))
		if _, err := readFrame(c); err != nil {
			known.Shows(t, "wide-produce", "%v", err)
		}
	})
}
