package batch_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
)

var everyCodec = []batch.Codec{batch.Uncompressed, batch.Gzip, batch.Snappy, batch.LZ4, batch.Zstd}

func TestABatchGoesFromAnyCodecToAnyOtherAndKeepsItsRecords(t *testing.T) {
	noise := make([]byte, 200<<10)
	rand.NewChaCha8([32]byte{}).Read(noise)
	for size, values := range map[string][][]byte{
		"tiny": {nil}, "several blocks": {noise, bytes.Repeat([]byte("paid "), 50_000)}, "beyond the usual tier": {make([]byte, 9<<20)},
	} {
		draft := batchtest.Draft(batchtest.Events(values...)...)
		draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = 7, 1, 40
		for _, from := range everyCodec {
			sent := batchtest.Seal(batchtest.Compress(draft, from))
			for _, to := range everyCodec {
				what := fmt.Sprintf("%s, from %d to %d", size, from, to)
				got, err := batch.Recompress(sent, to, batch.Levels{}, 16<<20)
				if err == nil {
					_, _, err = batch.Validate(got, 16<<20)
				}
				if err != nil {
					t.Fatalf("%s: %v", what, err)
				}
				records, err := kgo.DefaultDecompressor().Decompress(got[batch.HeaderBytes:], kgo.CompressionCodecType(to))
				if err != nil || got.Codec() != to || !bytes.Equal(records, draft.Records) || !bytes.Equal(got[23:batch.HeaderBytes], sent[23:batch.HeaderBytes]) {
					t.Fatalf("%s: codec %d, %d bytes of records, %v", what, got.Codec(), len(records), err)
				}
			}
		}
	}
}

func TestABatchThatOutgrowsItsBoundIsRefusedAndSpoilsNoOther(t *testing.T) {
	noise := make([]byte, 1<<20)
	rand.NewChaCha8([32]byte{}).Read(noise)
	large := batchtest.Seal(batchtest.Compress(batchtest.Draft(batchtest.Events(noise, noise)...), batch.Zstd))
	for _, to := range everyCodec {
		if _, err := batch.Recompress(large, to, batch.Levels{}, 100<<10); !errors.Is(err, batch.ErrTooLarge) {
			t.Errorf("to %d: %v", to, err)
		}
		small, err := batch.Recompress(batchtest.Of([]byte("paid")), to, batch.Levels{}, 100<<10)
		if _, _, invalid := batch.Validate(small, 100<<10); err != nil || invalid != nil {
			t.Errorf("the next, to %d: %v, %v", to, err, invalid)
		}
	}
}

func TestEveryEventOfAStampedBatchHasTheTimeOfItsAppend(t *testing.T) {
	const appended = batchtest.FirstTimestamp - 5000 // the producer's clock is ahead
	b := batchtest.Of(nil, nil, nil)
	b.AskForAppendTime()
	if b.SetMaxTimestamp(appended); !b.Intact() {
		t.Error("it is not intact")
	}
	if event, found, err := batch.Search(b, 1, appended); err != nil || !found || event.Offset != 1 || event.Timestamp != appended {
		t.Errorf("a search found %+v", event)
	}
	if _, found, err := batch.Search(b, 0, appended+1); err != nil || found || batch.MaxTimestampFrom(b, 1) != appended || batch.Previews(nil, b, 2, 1, 100)[0].Timestamp != appended {
		t.Error("an event has its producer's time")
	}
}
