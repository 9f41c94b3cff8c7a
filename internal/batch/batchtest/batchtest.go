// Package batchtest makes record batches for tests, with franz-go's encoders and not with ours.
package batchtest

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
)

// FirstTimestamp is that of every batch's first event.
const FirstTimestamp = 1_700_000_000_000

// Of returns an uncompressed batch of events that are a millisecond apart, with no producer id.
func Of(values ...[]byte) batch.Batch { return Seal(Draft(Events(values...)...)) }

// Events returns records that are a millisecond apart.
func Events(values ...[]byte) (records []kmsg.Record) {
	for i, value := range values {
		records = append(records, kmsg.Record{OffsetDelta: int32(i), TimestampDelta64: int64(i), Value: value})
	}
	return records
}

// Draft returns a batch that a test may change before it calls Seal.
func Draft(records ...kmsg.Record) kmsg.RecordBatch {
	draft := kmsg.RecordBatch{
		Magic: 2, NumRecords: int32(len(records)), LastOffsetDelta: int32(len(records) - 1),
		FirstTimestamp: FirstTimestamp, MaxTimestamp: FirstTimestamp, ProducerID: -1, ProducerEpoch: -1, FirstSequence: -1,
	}
	for _, record := range records {
		record.Length = int32(len(record.AppendTo(nil)) - 1)
		draft.Records = record.AppendTo(draft.Records)
		draft.MaxTimestamp = max(draft.MaxTimestamp, FirstTimestamp+record.TimestampDelta64)
	}
	return draft
}

// Compress compresses a draft's records.
func Compress(draft kmsg.RecordBatch, codec batch.Codec) kmsg.RecordBatch {
	if codec == batch.Uncompressed {
		return draft
	}
	compressor, err := kgo.DefaultCompressor(map[batch.Codec]kgo.CompressionCodec{
		batch.Gzip: kgo.GzipCompression(), batch.Snappy: kgo.SnappyCompression(),
		batch.LZ4: kgo.Lz4Compression(), batch.Zstd: kgo.ZstdCompression(),
	}[codec])
	if err != nil {
		panic(err)
	}
	draft.Records, _ = compressor.Compress(new(bytes.Buffer), draft.Records)
	draft.Attributes |= int16(codec)
	return draft
}

// Seal encodes a draft, with the right length and checksum whatever else is wrong with it.
func Seal(draft kmsg.RecordBatch) batch.Batch {
	b := draft.AppendTo(nil)
	binary.BigEndian.PutUint32(b[8:], uint32(len(b)-12))
	binary.BigEndian.PutUint32(b[17:], crc32.Checksum(b[21:], crc32.MakeTable(crc32.Castagnoli)))
	return b
}
