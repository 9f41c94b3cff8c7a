package batch

import (
	"encoding/binary"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// Of returns an uncompressed batch of events with one timestamp, no keys and no producer. It needs at least one value.
func Of(values [][]byte, millis int64) Batch { return keyed(nil, values, millis) }

// OfOne is [Of] for one event, which may have a key.
func OfOne(key, value []byte, millis int64) Batch { return keyed(key, [][]byte{value}, millis) }

func keyed(key []byte, values [][]byte, millis int64) Batch {
	draft := kmsg.RecordBatch{
		Magic: 2, NumRecords: int32(len(values)), LastOffsetDelta: int32(len(values) - 1),
		FirstTimestamp: millis, MaxTimestamp: millis, ProducerID: -1, ProducerEpoch: -1, FirstSequence: -1,
	}
	for i, value := range values {
		record := kmsg.Record{OffsetDelta: int32(i), Key: key, Value: value}
		record.Length = int32(len(record.AppendTo(nil)) - 1) // less the one byte of a length of 0
		draft.Records = record.AppendTo(draft.Records)
	}
	b := Batch(draft.AppendTo(nil))
	binary.BigEndian.PutUint32(b[8:], uint32(len(b)-lengthEnd))
	b.seal()
	return b
}
