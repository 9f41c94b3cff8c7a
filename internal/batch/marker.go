package batch

import "encoding/binary"

// Transactional reports whether the batch is in a transaction's part, or is the marker of one.
func (b Batch) Transactional() bool { return b.attributes()&transactionalFlag != 0 }

// Control reports whether the batch is a marker, which no producer has sent and no application sees.
func (b Batch) Control() bool { return b.attributes()&controlFlag != 0 }

// markerRecord is the one record of a marker, as Kafka has it.
var markerRecord = [...]byte{
	2 * 16, 0, 0, 0, // length, attributes, timestamp delta, offset delta
	2 * 4, 0, 0, 0, 0, // key: version, and 1 for a commit
	2 * 6, 0, 0, 0, 0, 0, 0, // value: version, and the coordinator's epoch
	0, // headers
}

const (
	// MarkerBytes is the size of every marker.
	MarkerBytes = HeaderBytes + len(markerRecord)
	commitAt    = HeaderBytes + 8
)

// Marker returns the control batch that ends a producer's transaction in a partition. It has yet to be placed.
func Marker(producer int64, epoch int16, commit bool, timestamp int64) Batch {
	b := append(make(Batch, HeaderBytes, MarkerBytes), markerRecord[:]...)
	binary.BigEndian.PutUint32(b[8:], uint32(MarkerBytes-lengthEnd))
	binary.BigEndian.PutUint64(b[firstTimestampAt:], uint64(timestamp))
	binary.BigEndian.PutUint64(b[maxTimestampAt:], uint64(timestamp))
	binary.BigEndian.PutUint64(b[43:], uint64(producer))
	binary.BigEndian.PutUint16(b[51:], uint16(epoch))
	binary.BigEndian.PutUint32(b[53:], 0xffffffff) // no sequence
	binary.BigEndian.PutUint32(b[57:], 1)
	if b[magicAt] = 2; commit {
		b[commitAt] = 1
	}
	b.setAttributes(transactionalFlag | controlFlag)
	return b
}

// Commits reports whether a marker is that of a commit. One that ends a base may have a longer offset delta.
func (b Batch) Commits() bool { return len(b) >= MarkerBytes && b[len(b)-(MarkerBytes-commitAt)] == 1 }

// Before returns the batches that begin before an offset.
func Before(data []byte, offset int64) []byte {
	size := 0
	for b, _, rest := Cut(data); b != nil && b.BaseOffset() < offset; b, _, rest = Cut(rest) {
		size = len(data) - len(rest)
	}
	return data[:size]
}

// Next is the offset after the last of some batches, or otherwise if there are none.
func Next(runs [][]byte, otherwise int64) int64 {
	if len(runs) == 0 {
		return otherwise
	}
	for b := range All(runs[len(runs)-1]) {
		otherwise = b.NextOffset()
	}
	return otherwise
}
