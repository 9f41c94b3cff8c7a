package batch

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
)

// Reasons to refuse a batch. They are wrapped in a message that is meant for the user.
var (
	// ErrCorrupt means that the bytes are not those that the client made.
	ErrCorrupt = errors.New("corrupt batch")
	// ErrInvalid means that the client made something that breaks the format's rules.
	ErrInvalid        = errors.New("invalid batch")
	ErrOldFormat      = errors.New("only the record format of Kafka 0.11 and later (magic 2) is supported")
	ErrTooLarge       = errors.New("batch is larger than the topic's max.message.bytes, or than 16 MiB")
	ErrInflatesTooFar = fmt.Errorf("batch decompresses to more than the node has memory for, or than %d bytes", MaxInflatedBytes)
)

const (
	magicAt          = 16
	checksumAt       = 17
	attributesAt     = 21 // the checksum covers everything from here
	lastDeltaAt      = 23
	firstTimestampAt = 27
	maxTimestampAt   = 35

	codecMask         = 0x07
	logAppendTimeFlag = 0x08
	transactionalFlag = 0x10
	controlFlag       = 0x20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Codec is how the batch's records are compressed.
func (b Batch) Codec() Codec { return Codec(b.attributes() & codecMask) }

// FirstTimestamp is always the producer's.
func (b Batch) FirstTimestamp() int64 { return int64(binary.BigEndian.Uint64(b[firstTimestampAt:])) }

func (b Batch) attributes() uint16 { return binary.BigEndian.Uint16(b[attributesAt:]) }
func (b Batch) checksum() uint32   { return crc32.Checksum(b[attributesAt:], castagnoli) }

// Validate checks that data is exactly one batch that every consumer can read, and that its
// records take exactly the offsets that its header claims. It never waits unless the batch is
// compressed.
//
// Lookups by time trust the header's max timestamp, and some clients (Sarama) do not fill it
// in. So a wrong one is corrected in place, with the checksum, as Kafka does.
//
// It also returns the [Batch.Digest].
func Validate(data []byte, maxBytes int) (valid Batch, digest uint32, err error) {
	valid, digest, _, err = Examine(data, maxBytes)
	return valid, digest, err
}

// Examine is [Validate], and also returns the batch's [Contents].
func Examine(data []byte, maxBytes int) (valid Batch, digest uint32, contents Contents, err error) {
	return examine(data, maxBytes, anySize)
}

// Examined is what [Examine] returns for a batch that is valid.
type Examined struct {
	Batch    Batch
	Digest   uint32
	Contents Contents
}

// ExamineSmall is [Examine] for a caller that must not wait, and has bounded the size of data. It reports false, and soon,
// unless the batch is valid and decompresses to little. Only Examine can then say which it is.
func ExamineSmall(data []byte) (_ Examined, ok bool) {
	valid, digest, contents, err := examine(data, len(data), onlySmall)
	return Examined{valid, digest, contents}, err == nil
}

func examine(data []byte, maxBytes int, inflate inflation) (valid Batch, digest uint32, contents Contents, err error) {
	if len(data) > magicAt && data[magicAt] != 2 {
		return nil, 0, contents, ErrOldFormat
	}
	b := First(data)
	switch {
	case len(data) == 0 || b != nil && len(b) < len(data):
		return nil, 0, contents, fmt.Errorf("%w: a request must hold exactly one for each partition", ErrInvalid)
	case b == nil:
		return nil, 0, contents, fmt.Errorf("%w: its length disagrees with its bytes", ErrCorrupt)
	case len(b) > maxBytes:
		return nil, 0, contents, TooLarge(len(b), maxBytes)
	case b.checksum() != binary.BigEndian.Uint32(b[checksumAt:]):
		return nil, 0, contents, fmt.Errorf("%w: wrong checksum", ErrCorrupt)
	case b.LogAppendTime():
		return nil, 0, contents, fmt.Errorf("%w: a producer may not set LogAppendTime", ErrInvalid)
	}
	if err := b.validateHeader(); err != nil {
		return nil, 0, contents, err
	}
	contents = noContents()
	newest, compressed := int64(math.MinInt64), b.Codec() != Uncompressed
	digest, err = eachPortableRecord(b, inflate, func(r outline) bool {
		newest = max(newest, r.timestamp)
		contents.add(r, compressed)
		return true
	})
	if err != nil {
		return nil, 0, contents, err
	}
	if newest != b.MaxTimestamp() {
		b.SetMaxTimestamp(newest)
	}
	return b, digest, contents, nil
}

// TooLarge is an [ErrTooLarge] with the figures.
func TooLarge(bytes, maxBytes int) error {
	return fmt.Errorf("%w: %d > %d", ErrTooLarge, bytes, maxBytes)
}

// Intact reports whether a batch that was once validated has not been damaged since. It does not look at the records.
func (b Batch) Intact() bool {
	return b[magicAt] == 2 && b.CheckBytes() == nil && (b.validateHeader() == nil || b.Positioned() && b.validatePositionedHeader() == nil)
}

func (b Batch) validateHeader() error {
	lastDelta := b.lastDelta()
	switch {
	case b.Control():
		return fmt.Errorf("%w: a producer may not write a control batch", ErrInvalid)
	case b.Transactional() && !b.Idempotent():
		return fmt.Errorf("%w: it is transactional, and has no producer id", ErrInvalid)
	case b.Count() < 1 || lastDelta != b.Count()-1:
		return fmt.Errorf("%w: %d records, with a last offset delta of %d", ErrInvalid, b.Count(), lastDelta)
	case b.ProducerID() < -1 || b.Idempotent() && (b.ProducerEpoch() < 0 || b.BaseSequence() < 0):
		return fmt.Errorf("%w: a negative producer id, epoch or sequence", ErrInvalid)
	}
	return nil
}
