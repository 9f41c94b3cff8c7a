package batch

import (
	"encoding/binary"
	"slices"
)

// LogAppendTime reports whether every event in the batch has its MaxTimestamp, which is the time of the append.
func (b Batch) LogAppendTime() bool { return b.attributes()&logAppendTimeFlag != 0 }

// AskForAppendTime marks a batch for its lane's owner, which sets the time itself. As in Kafka, the records stay as they are.
func (b Batch) AskForAppendTime() { b.setAttributes(b.attributes() | logAppendTimeFlag) }

// SetMaxTimestamp keeps the checksum right.
func (b Batch) SetMaxTimestamp(timestamp int64) {
	binary.BigEndian.PutUint64(b[maxTimestampAt:], uint64(timestamp))
	b.seal()
}

func (b Batch) setAttributes(attributes uint16) {
	binary.BigEndian.PutUint16(b[attributesAt:], attributes)
	b.seal()
}

func (b Batch) seal() { binary.BigEndian.PutUint32(b[checksumAt:], b.checksum()) }

// timestampOf is what consumers make of a record's delta.
func (b Batch) timestampOf(delta int64) int64 {
	if b.LogAppendTime() {
		return b.MaxTimestamp()
	}
	return b.FirstTimestamp() + delta
}

// Header is a copy of the batch without its records. It is [Batch.Intact], but not fit to be stored.
func (b Batch) Header() Batch {
	header := slices.Clone(b[:HeaderBytes])
	binary.BigEndian.PutUint32(header[8:], HeaderBytes-lengthEnd)
	header.seal()
	return header
}
