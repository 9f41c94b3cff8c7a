package forward

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/part"
)

// A link carries frames both ways. Numbers are big-endian, and their sizes are in bytes.
//
//	frame    4 length of the body | 4 count of its items | body
//	hello    8 serial                       the caller's first body, which the owner answers with no items
//	request  8 ticket | 4 lane | 4 leader epoch | 4 topic | 4 partition | 4 digest | 1 flags | sender or transaction, if flagged | batch
//	sender   8 client | 8 what the owner's clock had shown before it connected | 8 when it connected, on the caller's clock | 8 the batch's number
//	         | 8 how long ago its request began to arrive | 1 flags
//	transaction  8 what the owner's clock had shown before its client connected | 2 length | transactional id
//	outcome  8 ticket | 8 offset | 8 start | 8 append time | 1 code | with a code: 1 in doubt | 1 length | message, unless it is the usual one
//
// An outcome with [sweptTicket] answers nothing. Its offset is the id of a producer to hang up on.
// Each of the owner's bodies opens with 8 bytes of its clock. A frame with no items from the caller is a ping, and one from the owner says that it is reading.
const (
	// HeaderBytes is the size of what precedes a frame's body.
	HeaderBytes = 8

	helloBytes, clockBytes, requestBytes, senderBytes, outcomeBytes = 8, 8, 29, 41, 33
	transactionBytes                                                = 10

	maxMessageBytes = 255
	// maxBodyBytes allows for the largest batch, at the end of a full frame.
	maxBodyBytes = GatherBytes + requestBytes + senderBytes + part.MaxIDBytes + format.MaxBodyBytes
)

// flagsOf are a request's, from the lowest bit. The two highest say what follows them.
// A transaction's batch has other uses for the last two. Earlier builds ignore NoNewStart and OnlyFirst in those places.
func flagsOf(a *lane.Append) [6]*bool {
	fifth, sixth := &a.NoNewStart, &a.Follows
	if a.TransactionalID != "" {
		fifth, sixth = &a.RaisesEpochs, &a.OnlyFirst
	}
	return [...]*bool{&a.Repeated, &a.RetriesLate, &a.Insisted, &a.OnlyRetry, fifth, sixth}
}

func senderFlagsOf(s *lane.Sender) [7]*bool {
	return [...]*bool{&s.Spared, &s.Numbered, &s.Fragile, &s.Shared, &s.Unacked, &s.AtDoor, &s.Stray}
}

const sweptTicket ticket = math.MaxInt64

const senderFlag, transactionFlag = 0x80, 0x40

var (
	errDamaged = errors.New("a frame between nodes is damaged")
	// errUnknown stands for any error that is not in the table. Clients retry it.
	errUnknown = errors.New("the owner could not store the batch")
)

// codes has each error that a lane can give at its number on the wire. New ones go at the end.
var codes = []error{
	nil, errUnknown, lane.ErrNotOwner, lane.ErrOvertaking, lane.ErrMidstream, lane.ErrUnrecalled, lane.ErrNoMoreOffsets,
	lane.ErrOutOfOrder, lane.ErrDuplicate, lane.ErrTooLate, lane.ErrOldProducerEpoch, lane.ErrOutOfRange,
	format.ErrTooLarge, batch.ErrCorrupt, lane.ErrOldRoute, lane.ErrNoRetry, lane.ErrExpired,
	lane.ErrUnenlisted, lane.ErrTooManyParts, lane.ErrPartClosed, lane.ErrNotFirst, lane.ErrPlainInPart, lane.ErrResent,
	lane.ErrNotAdded,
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

func appendRequest(b []byte, t ticket, to Destination, a *lane.Append, clock ownerClock, now time.Time) []byte {
	b = wire.AppendUint64(b, uint64(t))
	for _, field := range [...]int32{int32(to.Lane), to.LeaderEpoch, int32(a.Partition.Topic), a.Partition.Index, int32(a.Digest)} {
		b = wire.AppendUint32(b, uint32(field))
	}
	var flags byte
	for bit, flag := range flagsOf(a) {
		if *flag {
			flags |= 1 << bit
		}
	}
	if id := a.TransactionalID; id != "" {
		b = wire.AppendUint64(append(b, flags|transactionFlag), uint64(clock.before(a.Sender.Connected)))
		return append(append(wire.AppendUint16(b, uint16(len(id))), id...), a.Batch...)
	}
	if a.Sender.Client == 0 && a.Sender.Connection == 0 {
		return append(append(b, flags), a.Batch...)
	}
	b = wire.AppendUint64(append(b, flags|senderFlag), a.Sender.Client)
	b = wire.AppendUint64(b, uint64(clock.before(a.Sender.Connected)))
	b = wire.AppendUint64(b, uint64(a.Sender.Connection))
	b = wire.AppendUint64(b, uint64(a.Sender.Number))
	b, flags = wire.AppendUint64(b, uint64(now.Sub(a.Sender.Arrived))), 0
	for bit, flag := range senderFlagsOf(&a.Sender) {
		if *flag {
			flags |= 1 << bit
		}
	}
	return append(append(b, flags), a.Batch...)
}

// cutRequest leaves the batch where it is.
func (i *Inlet) cutRequest(b []byte, r *request) (rest []byte, whole bool) {
	if len(b) < requestBytes+senderBytes { // any batch is longer than a sender
		return nil, false
	}
	field := func(i int) int32 { return int32(wire.Uint32(b[8+4*i:])) }
	flags, rest := b[requestBytes-1], b[requestBytes:]
	r.ticket, r.lane = ticket(wire.Uint64(b)), format.LaneID(field(0))
	r.Append = lane.Append{
		Partition: format.Partition{Topic: format.TopicID(field(2)), Index: field(3)}, Digest: uint32(field(4)),
		Forwarded: true, LeaderEpoch: field(1), Waiter: r,
	}
	if flags&senderFlag != 0 {
		r.Sender = lane.Sender{
			Client: wire.Uint64(rest), Node: i.from, Connected: i.intake.began.Add(time.Duration(wire.Uint64(rest[8:]))),
			Connection: time.Duration(wire.Uint64(rest[16:])), Number: int64(wire.Uint64(rest[24:])),
			Arrived: i.intake.now().Add(-time.Duration(wire.Uint64(rest[32:]))),
		}
		for bit, flag := range senderFlagsOf(&r.Sender) {
			*flag = rest[40]&(1<<bit) != 0
		}
		if rest = rest[senderBytes:]; r.Sender.AtDoor {
			r.Sender.PlaceAtDoor(r.Sender.Number)
		}
	} else if flags&transactionFlag != 0 {
		end := transactionBytes + int(wire.Uint16(rest[8:]))
		if end > len(rest) {
			return nil, false
		}
		r.Sender.Connected = i.intake.began.Add(time.Duration(wire.Uint64(rest)))
		r.TransactionalID, rest = string(rest[transactionBytes:end]), rest[end:]
	}
	for bit, flag := range flagsOf(&r.Append) {
		*flag = flags&(1<<bit) != 0
	}
	r.Batch = batch.First(rest)
	return rest[len(r.Batch):], r.Batch != nil
}

// An outcome is what became of an append.
type outcome struct {
	offset, start, appendTime int64
	err                       error
	inDoubt                   bool
}

func outcomeOf(a *lane.Append) outcome {
	return outcome{a.Offset, a.Start, a.AppendTime, a.Err, a.InDoubt}
}

func appendOutcome(b []byte, t ticket, o outcome) []byte {
	b = wire.AppendUint64(wire.AppendUint64(wire.AppendUint64(b, uint64(t)), uint64(o.offset)), uint64(o.start))
	b = wire.AppendUint64(b, uint64(o.appendTime))
	if o.err == nil {
		return append(b, 0)
	}
	f, inDoubt := FailureOf(o.err), byte(0)
	if o.inDoubt {
		inDoubt = 1
	}
	return append(append(b, f.Code, inDoubt, byte(len(f.Message))), f.Message...)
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
	if len(rest) < 2 || len(rest) < 2+int(rest[1]) {
		return 0, o, nil, false
	}
	end := 2 + int(rest[1])
	o.err, o.inDoubt = Failure{code, string(rest[2:end])}.Err(), rest[0] != 0
	return t, o, rest[end:], true
}
