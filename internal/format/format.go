// Package format defines every byte that reaches the store, and every key.
//
// All objects begin with the same envelope. Integers in it are big-endian:
//
//	0       4         5      6         10        14
//	+-------+---------+------+---------+---------+--------+------+
//	| DRFT  | version | kind | length  | CRC32C  | header | body |
//	+-------+---------+------+---------+---------+--------+------+
//
// The length is the header's. The checksum covers the version, kind, length and header. Only
// large objects have a body, and their header then holds a checksum for each piece of it that
// can be read alone. Headers are written with an [Encoder].
//
// Decoding never trusts its input: it returns an error and allocates in proportion to the bytes
// that it was given. The bounds that writers keep to are in bounds.go. An envelope has the oldest
// version that can read its object, and version.go says which of those may be written.
//
// A cluster's keys end in its mark, some random digits, so that a later cluster in the same bucket shares none of them.
package format

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

const (
	magic = "DRFT"
	// EnvelopeBytes is the size of what precedes a header.
	EnvelopeBytes = 14
)

// A Kind says what an object is. The numbers are stored, and never change.
type Kind uint8

const (
	KindSegment           Kind = 1
	KindSeal              Kind = 2
	KindOpen              Kind = 3
	KindCheckpoint        Kind = 4
	KindCheckpointPart    Kind = 5
	KindCatalog           Kind = 6
	KindIDBlock           Kind = 7
	KindBroker            Kind = 8
	KindMember            Kind = 9
	KindCluster           Kind = 10
	KindProbe             Kind = 11
	KindPack              Kind = 12
	KindIndexPage         Kind = 13
	KindKnock             Kind = 14
	KindStandIn           Kind = 15
	KindCatalogCheckpoint Kind = 16
	KindFragments         Kind = 17
	KindFragment          Kind = 18
	KindSpill             Kind = 20
	KindBuild             Kind = 21
	KindSparse            Kind = 22
	KindGreeters          Kind = 23
	KindAudit             Kind = 32
	KindRecovery          Kind = 30
)

var (
	// ErrDamaged means that bytes are not what was written.
	ErrDamaged = errors.New("damaged")
	// ErrTooNew means that a later release wrote an object.
	ErrTooNew = errors.New("written in a newer format: upgrade this node")
)

// Damaged returns an ErrDamaged that says what is wrong. Callers add the key, with [InObject].
func Damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}

// InObject names the object in which err was found. It returns nil for nil.
func InObject(key string, err error) error {
	if err == nil {
		return nil
	}
	return &ObjectError{key, err}
}

// An ObjectError is what [InObject] returns.
type ObjectError struct {
	Key string
	Err error
}

func (e *ObjectError) Error() string { return fmt.Sprintf("object %s: %v", e.Key, e.Err) }
func (e *ObjectError) Unwrap() error { return e.Err }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum is CRC32C.
func Checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

// ExtendChecksum continues a checksum over more bytes.
func ExtendChecksum(sum uint32, b []byte) uint32 { return crc32.Update(sum, castagnoli, b) }

// Begin returns an Encoder for the header of a new object, which [Encoder.Object] finishes.
func Begin(kind Kind, sizeHint int) *Encoder {
	buf := make([]byte, EnvelopeBytes, EnvelopeBytes+sizeHint)
	copy(buf, magic)
	buf[4], buf[5] = byte(Oldest), byte(kind)
	return &Encoder{Buf: buf}
}

// Object completes the envelope made by [Begin] and returns it with the header.
func (e *Encoder) Object() []byte {
	e.Buf[4] = max(e.Buf[4], byte(e.needs))
	binary.BigEndian.PutUint32(e.Buf[6:], uint32(len(e.Buf)-EnvelopeBytes))
	binary.BigEndian.PutUint32(e.Buf[10:], headChecksum(e.Buf))
	return e.Buf
}

func headChecksum(head []byte) uint32 {
	return ExtendChecksum(Checksum(head[4:10]), head[EnvelopeBytes:])
}

// Peek reads an envelope, unchecked. The head is the envelope and the header together: a body
// starts where it ends.
func Peek(object []byte) (kind Kind, headBytes int, err error) {
	if len(object) < EnvelopeBytes || string(object[:4]) != magic {
		return 0, 0, Damaged("not a Driftlog object")
	}
	return Kind(object[5]), EnvelopeBytes + int(binary.BigEndian.Uint32(object[6:])), nil
}

// Unwrap checks an object's head and returns a Decoder of its header. The body may be missing.
func Unwrap(object []byte, want Kind) (*Decoder, error) {
	kind, headBytes, err := Peek(object)
	switch {
	case err != nil:
		return nil, err
	case headBytes > len(object):
		return nil, Damaged("cut short at %d of %d bytes", len(object), headBytes)
	case headChecksum(object[:headBytes]) != binary.BigEndian.Uint32(object[10:]):
		return nil, Damaged("wrong header checksum")
	case Version(object[4]) > Newest:
		return nil, fmt.Errorf("%w (format %d, this build reads %d)", ErrTooNew, object[4], Newest)
	case kind != want:
		return nil, Damaged("of kind %d where %d belongs", kind, want)
	}
	return NewDecoder(object[EnvelopeBytes:headBytes]), nil
}
