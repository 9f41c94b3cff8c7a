// Package batch reads Kafka's record batches (magic 2), which Driftlog stores and serves as
// the client sent them. Only the base offset and the leader epoch are changed, and the batch's
// own checksum covers neither. A topic may ask for more: see rewrite.go, deflate.go and merge.go.
//
//	0            8        12             16      17    21           23
//	| base offset | length | leader epoch | magic | CRC | attributes | last offset delta |
//	27                35              43            51               53              57      61
//	| first timestamp | max timestamp | producer id | producer epoch | base sequence | count | records
package batch

import "encoding/binary"

// HeaderBytes is the size of what precedes a batch's records.
const HeaderBytes = 61

// lengthEnd is where the bytes counted by the length field begin.
const lengthEnd = 12

// A Batch is exactly one record batch, at least HeaderBytes long.
type Batch []byte

func (b Batch) BaseOffset() int64    { return int64(binary.BigEndian.Uint64(b)) }
func (b Batch) MaxTimestamp() int64  { return int64(binary.BigEndian.Uint64(b[35:])) }
func (b Batch) ProducerID() int64    { return int64(binary.BigEndian.Uint64(b[43:])) }
func (b Batch) ProducerEpoch() int16 { return int16(binary.BigEndian.Uint16(b[51:])) }
func (b Batch) BaseSequence() int32  { return int32(binary.BigEndian.Uint32(b[53:])) }
func (b Batch) Count() int32         { return int32(binary.BigEndian.Uint32(b[57:])) }
func (b Batch) LeaderEpoch() int32   { return int32(binary.BigEndian.Uint32(b[lengthEnd:])) }

func (b Batch) lastDelta() int32 { return int32(binary.BigEndian.Uint32(b[lastDeltaAt:])) }

// NextOffset is the offset after the batch's last. A batch of a base has more offsets than events.
func (b Batch) NextOffset() int64 { return b.BaseOffset() + int64(b.lastDelta()) + 1 }

// Idempotent reports whether the batch carries a producer id and a sequence.
func (b Batch) Idempotent() bool { return b.ProducerID() >= 0 }

// Place gives the batch its position in a partition.
func (b Batch) Place(baseOffset int64, leaderEpoch int32) {
	binary.BigEndian.PutUint64(b, uint64(baseOffset))
	binary.BigEndian.PutUint32(b[lengthEnd:], uint32(leaderEpoch))
}

// First returns the batch at the start of data, or nil if there is not a whole one.
func First(data []byte) Batch {
	if len(data) < HeaderBytes {
		return nil
	}
	size := lengthEnd + int64(binary.BigEndian.Uint32(data[8:]))
	if size < HeaderBytes || size > int64(len(data)) {
		return nil
	}
	return data[:size:size]
}

// noLeaderEpoch is -1, as a batch's header has it.
var noLeaderEpoch = []byte{0xff, 0xff, 0xff, 0xff}

// WithoutLeaderEpochs returns pieces that read as the runs of batches do, but with no leader epoch
// in any batch. It neither copies nor changes the runs, which other readers share.
func WithoutLeaderEpochs(runs [][]byte) [][]byte {
	pieces := make([][]byte, 0, len(runs)+2*CountIn(runs))
	for _, run := range runs {
		from, at := 0, 0
		for b := First(run); b != nil; b = First(run[at:]) {
			pieces = append(pieces, run[from:at+lengthEnd], noLeaderEpoch)
			from, at = at+lengthEnd+len(noLeaderEpoch), at+len(b)
		}
		pieces = append(pieces, run[from:])
	}
	return pieces
}

// CountIn is how many batches the runs hold.
func CountIn(runs [][]byte) (batches int) {
	for _, run := range runs {
		for b := First(run); b != nil; b = First(run) {
			run, batches = run[len(b):], batches+1
		}
	}
	return batches
}

// From skips the batches that end at or before offset.
func From(data []byte, offset int64) []byte {
	for b, _, rest := Cut(data); b != nil && b.NextOffset() <= offset; b, _, rest = Cut(rest) {
		data = rest
	}
	return data
}
