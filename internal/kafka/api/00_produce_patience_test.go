package api

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/kafka/transport"
)

func TestAProducersPatienceIsItsTimeoutUnlessItWantsNoAck(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c := &conn{server: s.Server}
		for version := range int16(14) {
			for _, test := range []struct {
				acks   int16
				millis int32
				want   time.Duration
			}{{-1, 30_000, 30 * time.Second}, {1, 1, leastPatience}, {-1, 0, transport.Endless}, {0, 1000, transport.Endless}} {
				frame := frameOf(&kmsg.ProduceRequest{Version: version, Acks: test.acks, TimeoutMillis: test.millis}, 1)[transport.SizeBytes:]
				if got := c.Patience(frame); got != test.want {
					t.Errorf("v%d, %+v: got %v", version, test, got)
				}
				if got := c.Patience(frame[:transport.OpeningBytes]); got != transport.Endless {
					t.Errorf("v%d, cut short: got %v", version, got)
				}
			}
		}
	})
}
