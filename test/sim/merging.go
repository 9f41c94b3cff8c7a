package sim

import (
	"bytes"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/batch"
	"driftlog/internal/catalog"
	"driftlog/internal/log/lane"
)

// One seed in mergingShare has topics that name a codec, and change it.
const mergingShare = 3

func (w *world) withCodec(overrides map[string]string) map[string]string {
	if w.scenario.codecs {
		overrides[catalog.CompressionType] = oneOf(w, "zstd", "zstd", "snappy", "lz4", "producer")
	}
	return overrides
}

// Merge takes a while, so that later slots are put first, and epochs end meanwhile.
func (s shell) Merge(m *lane.Merge, done func()) {
	s.after(oneOf(s.world, 0, s.upTo(5*ms), s.upTo(5*ms), s.upTo(60*ms)), func() {
		for share := range m.Divide() {
			m.Work(share)
		}
		m.Finish()
		s.count(mergeOutlivesEpoch, s.owner.Ended())
		done()
	})
}

// sentIn returns the batches that a stored one was made of. Those are held to what was sent, and its own events, as a consumer
// decodes them, to theirs. Outside a topic that has named a codec it must be just what was sent.
func (t *truth) sentIn(history *topicHistory, b batch.Batch, stored []byte) []byte {
	if len(b) == len(stored) && b.Codec() == batch.Uncompressed {
		return b
	}
	if b.Transactional() || !slices.ContainsFunc(history.settings, func(s setting) bool { return s.Compression.Recompress && !s.Cleaning.On }) {
		t.failf("torn: offset %d of %s is merged or compressed, and is in a transaction or a topic that has never asked for that", b.BaseOffset(), history.name)
	}
	sent := must(batch.AsSent(stored))
	if t.count(mergedBatchCompressed, b.Codec() != batch.Uncompressed); !t.count(batchesMerged, len(b) < len(stored)) {
		sent = must(batch.Recompress(b, batch.Uncompressed, batch.Levels{}, batch.MergedBytes))
	}
	var events []trueEvent
	for part := range batch.All(sent) {
		events = append(events, eventsOf(part)...)
	}
	same := func(a, b trueEvent) bool {
		return a.offset == b.offset && a.timestamp == b.timestamp && bytes.Equal(contentOf(a.Record), contentOf(b.Record))
	}
	if !slices.EqualFunc(eventsOf(b), events, same) || events[len(events)-1].offset+1 != b.NextOffset() {
		t.failf("torn: the merged batch at offset %d of %s has other events than went into it", b.BaseOffset(), history.name)
	}
	return sent
}

var decompressor = kgo.DefaultDecompressor()

func inflated(b batch.Batch) []byte {
	return must(decompressor.Decompress(b[batch.HeaderBytes:], kgo.CompressionCodecType(b.Codec())))
}
