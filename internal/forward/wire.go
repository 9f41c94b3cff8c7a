package forward

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/lane"
)

// A link carries frames both ways. Numbers are big-endian, and their sizes are in bytes.
//
//	frame    4 length of the body | 4 count of its items | body
//	hello    8 serial                       the caller's first body, which the owner answers with an empty one
//	request  8 ticket | 4 lane | 4 leader epoch | 4 topic | 4 partition | 1 flags | batch
//	outcome  8 ticket | 8 offset | 8 start | 8 append time | 1 code | with a code: 1 length | message, unless it is the usual one
//
// An empty frame from the caller is a ping, and one from the owner says that it is reading.
const (
	// HeaderBytes is the size of what precedes a frame's body.
	HeaderBytes = 8

	helloBytes, requestBytes, outcomeBytes = 8, 25, 33
	maxMessageBytes                        = 255
	// maxBodyBytes allows for the largest batch, at the end of a full frame.
	maxBodyBytes = GatherBytes + requestBytes + format.MaxBodyBytes

	repeatedFlag, retriesLateFlag = 1, 2
)

var (
	errDamaged = errors.New("a frame between nodes is damaged")
	// errUnknown stands for any error that is not in the table. Clients retry it.
	errUnknown = errors.New("the owner could not store the batch")
)

// codes has each error that a lane can give at its number on the wire. New ones go at the end.
var codes = []error{
	nil, errUnknown, lane.ErrNotOwner, lane.ErrOvertaking, lane.ErrMidstream, lane.ErrUnrecalled, lane.ErrNoMoreOffsets,
	lane.ErrOutOfOrder, lane.ErrDuplicate, lane.ErrTooLate, lane.ErrOldProducerEpoch, lane.ErrOutOfRange,
	format.ErrTooLarge, batch.ErrCorrupt,
}

// A Failure is a lane's error, or none, on its way between nodes.
type Failure struct {
	Code    uint8
	Message string
}

// FailureOf keeps what [errors.Is] can tell of an error, and its message.
func FailureOf(err error) Failure {
	code := slices.IndexFunc(codes, func(known error) bool { return errors.Is(err, known) })
	if code >= 0 && err == codes[code] {
		return Failure{Code: uint8(code)}
	}
	message := err.Error()
	return Failure{uint8(max(code, 1)), message[:min(len(message), maxMessageBytes)]}
}

// Err undoes FailureOf.
func (f Failure) Err() error {
	known := errUnknown
	if int(f.Code) < len(codes) {
		known = codes[f.Code]
	}
	if known == nil || f.Message == "" {
		return known
	}
	return worded{known, f.Message}
}

type worded struct {
	known   error
	message string
}

func (w worded) Error() string { return w.message }
func (w worded) Unwrap() error { return w.known }

var wire = binary.BigEndian

func beginFrame(buffer []byte) []byte { return wire.AppendUint64(buffer[:0], 0) }

func endFrame(frame []byte, count int) []byte {
	wire.PutUint32(frame, uint32(len(frame)-HeaderBytes))
	wire.PutUint32(frame[4:], uint32(count))
	return frame
}

// A Header is what precedes a frame's body.
type Header struct{ BodyBytes, Count int }

// ParseHeader takes HeaderBytes.
func ParseHeader(b []byte) (Header, error) {
	h := Header{int(wire.Uint32(b)), int(wire.Uint32(b[4:]))}
	if h.BodyBytes > maxBodyBytes || h.Count > h.BodyBytes/min(requestBytes, outcomeBytes) {
		return Header{}, fmt.Errorf("%w: %d items in %d bytes", errDamaged, h.Count, h.BodyBytes)
	}
	return h, nil
}

func appendHello(b []byte, serial uint64) []byte { return wire.AppendUint64(b, serial) }

func appendRequest(b []byte, t ticket, to Destination, a *lane.Append) []byte {
	b = wire.AppendUint64(b, uint64(t))
	for _, field := range [...]int32{int32(to.Lane), to.LeaderEpoch, int32(a.Partition.Topic), a.Partition.Index} {
		b = wire.AppendUint32(b, uint32(field))
	}
	var flags byte
	if a.Repeated {
		flags |= repeatedFlag
	}
	if a.RetriesLate {
		flags |= retriesLateFlag
	}
	return append(append(b, flags), a.Batch...)
}

// cutRequest leaves the batch where it is. The one before it may have gone by any node, so it is always Reconnected.
func cutRequest(b []byte, r *request) (rest []byte, whole bool) {
	if len(b) < requestBytes {
		return nil, false
	}
	field := func(i int) int32 { return int32(wire.Uint32(b[8+4*i:])) }
	flags := b[requestBytes-1]
	r.ticket, r.lane = ticket(wire.Uint64(b)), format.LaneID(field(0))
	r.Append = lane.Append{
		Partition: format.Partition{Topic: format.TopicID(field(2)), Index: field(3)}, Batch: batch.First(b[requestBytes:]),
		Forwarded: true, LeaderEpoch: field(1), Waiter: r,
		Reconnected: true, Repeated: flags&repeatedFlag != 0, RetriesLate: flags&retriesLateFlag != 0,
	}
	return b[requestBytes+len(r.Batch):], r.Batch != nil
}

// An outcome is what became of an append.
type outcome struct {
	offset, start, appendTime int64
	err                       error
}

func appendOutcome(b []byte, t ticket, o outcome) []byte {
	b = wire.AppendUint64(wire.AppendUint64(wire.AppendUint64(b, uint64(t)), uint64(o.offset)), uint64(o.start))
	b = wire.AppendUint64(b, uint64(o.appendTime))
	if o.err == nil {
		return append(b, 0)
	}
	f := FailureOf(o.err)
	return append(append(b, f.Code, byte(len(f.Message))), f.Message...)
}

func cutOutcome(b []byte) (t ticket, o outcome, rest []byte, whole bool) {
	if len(b) < outcomeBytes {
		return 0, o, nil, false
	}
	t, o.offset, o.start = ticket(wire.Uint64(b)), int64(wire.Uint64(b[8:])), int64(wire.Uint64(b[16:]))
	o.appendTime = int64(wire.Uint64(b[24:]))
	code, rest := b[outcomeBytes-1], b[outcomeBytes:]
	if code == 0 {
		return t, o, rest, true
	}
	if len(rest) == 0 || len(rest) <= int(rest[0]) {
		return 0, o, nil, false
	}
	end := 1 + int(rest[0])
	o.err = Failure{code, string(rest[1:end])}.Err()
	return t, o, rest[end:], true
}
