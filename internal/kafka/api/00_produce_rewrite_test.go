package api

import (
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
)

func (s *testServer) setForEvents(name, value string) {
	if err := s.fake.ConfigureTopic(s.t.Context(), events(0).Topic, func(overrides map[string]string) { overrides[name] = value }, false); err != nil {
		s.t.Fatal(err)
	}
}

func zstdOf(bytes int) []byte {
	return batchtest.Seal(batchtest.Compress(batchtest.Draft(batchtest.Events(make([]byte, bytes))...), batch.Zstd))
}

func TestABatchIsHeldToTheTopicsLimitAsItIsStored(t *testing.T) {
	s := startTCP(t)
	s.setForEvents("compression.type", "uncompressed")
	outcomes := s.dial().produce(produceRequest(13, "events", zstdOf(1000), zstdOf(2<<20)))
	expectCode(t, "small", outcomes[0].ErrorCode, nil)
	expectCode(t, "large", outcomes[1].ErrorCode, kerr.MessageTooLarge)
	s.fake.change(func() {
		if stored := s.fake.logs[events(0)][0]; !slices.Equal(stored[16:], eventOf(1000)[16:]) {
			t.Errorf("stored %x", stored)
		}
	})
}

func TestOnlyABatchThatCanBeMergedGoesToItsOwnerUncompressed(t *testing.T) {
	for name, c := range map[string]struct {
		setting [2]string
		sent    []byte
		want    batch.Codec
	}{
		"small":                    {sent: eventOf(1000), want: batch.Uncompressed},
		"small and compressed":     {sent: zstdOf(1000), want: batch.Uncompressed},
		"large":                    {sent: eventOf(20_000), want: batch.LZ4},
		"small until it is opened": {sent: zstdOf(20_000), want: batch.LZ4},
		"over the limit if opened": {setting: [2]string{"max.message.bytes", "500"}, sent: zstdOf(1000), want: batch.LZ4},
		"to be compacted":          {setting: [2]string{"cleanup.policy", "compact"}, sent: batch.OfOne([]byte("ann"), nil, 0), want: batch.LZ4},
	} {
		s := startTCP(t)
		if s.setForEvents("compression.type", "lz4"); c.setting[0] != "" {
			s.setForEvents(c.setting[0], c.setting[1])
		}
		expectCode(t, name, s.dial().produce(produceRequest(13, "events", c.sent))[0].ErrorCode, nil)
		s.fake.change(func() {
			if stored := batch.First(s.fake.logs[events(0)][0]); stored.Codec() != c.want || !stored.Intact() || stored.Digest() != batch.First(c.sent).Digest() {
				t.Errorf("a batch that is %s has codec %d, or other events", name, stored.Codec())
			}
		})
	}
}

func TestARequestThatInflatesBeyondTheNodesMemoryIsStoredInPart(t *testing.T) {
	const memoryBytes, batches = 8 << 20, 64
	s := startOn(t, Config{MemoryBytes: memoryBytes}, listenTCP(t))
	s.setForEvents("compression.type", "uncompressed")
	s.fake.GrowTopic(t.Context(), events(0).Topic, batches, false)
	stored := 0
	for _, outcome := range s.dial().produce(produceRequest(13, "events", slices.Repeat([][]byte{zstdOf(1_000_000)}, batches)...)) {
		if outcome.ErrorCode == 0 {
			stored++
		} else {
			expectCode(t, "the rest", outcome.ErrorCode, kerr.NotLeaderForPartition)
		}
	}
	if stored == 0 || stored*1_000_000 > memoryBytes*5/4 {
		t.Errorf("%d were in memory at once", stored)
	}
}

func TestAConsumerThatCannotReadZstdIsToldSo(t *testing.T) {
	s := startTCP(t)
	s.setForEvents("compression.type", "zstd")
	c := s.dial()
	c.append(eventOf(10))
	expectCode(t, "v9", c.fetch(fetchRequestAt(9, 0))[0].ErrorCode, kerr.UnsupportedCompressionType)
	expectCode(t, "v10", c.fetch(fetchRequestAt(10, 0))[0].ErrorCode, nil)
}

func TestTheRetryOfACleanedBatchGetsNoOtherEventsAppendTime(t *testing.T) {
	const appended = batchtest.FirstTimestamp
	draft := batchtest.Draft(kmsg.Record{OffsetDelta: 2})
	draft.LastOffsetDelta = 2
	cleaned := batch.Batch(batchtest.Seal(draft))
	cleaned.AskForAppendTime()
	cleaned.SetMaxTimestamp(appended)
	for offset, want := range []int64{0, appended, appended} {
		if got := appendTimeIn(cleaned, int64(offset), 2); got != want {
			t.Errorf("the two events from offset %d get the time %d, want %d", offset, got, want)
		}
	}
}
