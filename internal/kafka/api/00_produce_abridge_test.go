package api

import (
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/kafka/transport"
)

var smallNode = Config{MemoryBytes: transport.MinMemoryBytes}

func (s *testServer) allowLargeBatches() {
	if _, err := s.fake.CreateTopic(s.t.Context(), "large", 4, map[string]string{"max.message.bytes": "16777216"}, false); err != nil {
		s.t.Fatal(err)
	}
}

func TestABatchThatIsTooLargeForTheNodeIsRefusedAndTheRestIsStored(t *testing.T) {
	huge := eventOf(transport.MinMemoryBytes)
	onBothSockets(t, smallNode, func(t *testing.T, s *testServer) {
		s.allowLargeBatches()
		c := s.dial()
		for version := range int16(14) {
			req, next := produceRequest(version, "large", eventOf(10), huge, eventOf(100_000)), produceRequest(13, "events", eventOf(10))
			req.UnknownTags.Set(7, []byte("tag"))
			go c.Write(append(c.frame(req), c.frame(next)...))
			got := c.produced(req)
			for i, want := range []*kerr.Error{nil, kerr.MessageTooLarge, nil} {
				expectCode(t, version, got[i].ErrorCode, want)
			}
			if version >= 8 && !strings.Contains(*got[1].ErrorMessage, "memory") {
				t.Errorf("v%d: the message is %q", version, *got[1].ErrorMessage)
			}
			expectCode(t, "the request behind it", c.produced(next)[0].ErrorCode, nil)
		}
	})
}

func TestABatchThatIsTooLargeForTheNodeIsNeverHeld(t *testing.T) {
	s := startOn(t, smallNode, listenTCP(t))
	s.allowLargeBatches()
	c, req := s.dial(), produceRequest(13, "large", eventOf(16<<20-100))
	frame := c.frame(req)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	c.write(frame)
	expectCode(t, "produce", c.produced(req)[0].ErrorCode, kerr.MessageTooLarge)
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > transport.MinMemoryBytes/2 {
		t.Errorf("it took %d bytes", allocated)
	}
}

func TestBatchesThatFitOnlyOneAtATimeAreStoredInTurn(t *testing.T) {
	inVirtualTime(t, smallNode, func(t *testing.T, s *testServer) {
		s.allowLargeBatches()
		c, large := s.dial(), eventOf(3<<20)
		c.produce(produceRequest(13, "large", eventOf(10), eventOf(10)))
		got := c.produce(produceRequest(13, "large", large, large))
		expectCode(t, "the first", got[0].ErrorCode, nil)
		expectCode(t, "the second", got[1].ErrorCode, kerr.NotLeaderForPartition)
	})
}

func TestAClientThatStallsInABatchThatIsSkippedIsDropped(t *testing.T) {
	inVirtualTime(t, smallNode, func(t *testing.T, s *testServer) {
		c := s.dial()
		c.write(frameOf(produceRequest(13, "events", eventOf(8<<20)), 1)[:1<<20])
		time.Sleep(transport.StallTimeout + 2*transport.CheckInterval)
		if usage := s.transport.Usage(); usage != (transport.Usage{}) {
			t.Errorf("it still has %+v", usage)
		}
	})
}
