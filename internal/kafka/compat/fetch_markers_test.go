package compat

import (
	"bytes"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
)

func TestOnlyAnAbortedBatchThatMayHaveTheKeyZeroIsBlanked(t *testing.T) {
	const producer, transactional = 7, 0x10
	for name, c := range map[string]struct {
		key     string
		codec   batch.Codec
		blanked bool
	}{
		"the key 0":   {"\x00\x00\x00\x00", batch.Uncompressed, true},
		"compressed":  {"\x00\x00\x00\x00", batch.Gzip, true},
		"another key": {"\x00\x00\x00\x01", batch.Uncompressed, false},
	} {
		draft := batchtest.Compress(batchtest.Draft(kmsg.Record{Key: []byte(c.key), Value: []byte("debit")}), c.codec)
		draft.ProducerID, draft.Attributes = producer, draft.Attributes|transactional
		stored := batchtest.Seal(draft)
		read := lane.Read{Batches: [][]byte{stored}, Bytes: len(stored), Aborts: []format.Abort{{Producer: producer, Marker: 1}}}
		BlankAborts(&read)
		sent := batch.Batch(bytes.Join(read.Batches, nil))
		if sent.Control() != c.blanked || bytes.Equal(sent, stored) == c.blanked || (read.Aborts == nil) != c.blanked {
			t.Errorf("%s: the reply has a marker: %v, and the aborts %v", name, sent.Control(), read.Aborts)
		}
	}
}
