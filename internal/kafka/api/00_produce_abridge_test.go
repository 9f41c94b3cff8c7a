package api

import (
	"bytes"
	"io"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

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

// FuzzProduceAbridging checks that the decoder finds in what is kept all that it finds in the whole, but the skipped batches.
func FuzzProduceAbridging(f *testing.F) {
	for version := range int16(14) {
		f.Add(frameOf(produceRequest(version, "events", []byte("kept"), eventOf(200), nil, []byte("too")), 1)[transport.SizeBytes:])
	}
	server := &Server{apis: newAPITable(servedAPIs(), newMetrics(nil))}
	decode := func(frame []byte) (*produce, error) {
		c, d := &call{api: server.apis[kmsg.Produce]}, decoder{rest: frame}
		_, c.version, _, _ = d.int16(), d.int16(), d.int32(), d.nullableText()
		d.flexible = c.flexible()
		d.skipTags()
		p := new(produce)
		return p, p.decode(c, d.rest)
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		a := newAbridger(&io.LimitedReader{R: bytes.NewReader(frame), N: int64(len(frame))}, 10)
		a.request(server.apis[kmsg.Produce].firstFlexible)
		whole, wholeErr := decode(frame)
		if a.err != nil {
			if wholeErr == nil && len(frame) < usualOutlineBytes {
				t.Fatalf("refused: %v", a.err)
			}
			return
		}
		kept, err := decode(a.kept)
		if err == nil && len(kept.partitions) != a.partitions {
			t.Fatalf("%d partitions were counted as %d", len(kept.partitions), a.partitions)
		}
		if err != nil || wholeErr != nil {
			return
		}
		for _, b := range a.leftOut {
			if len(whole.partitions[b.place].records) != b.bytes {
				t.Fatalf("%+v was left out", b)
			}
			whole.partitions[b.place].records = nil
		}
		for i := range whole.partitions {
			if want, got := &whole.partitions[i], &kept.partitions[i]; got.index != want.index || !bytes.Equal(got.records, want.records) {
				t.Fatalf("partition %d differs", i)
			}
		}
	})
}
