package cluster

import (
	"encoding/binary"
	"io"
	"math"
	"time"

	"driftlog/internal/format"
)

// maxFrameBytes bounds a message. The largest has a segment's head.
const maxFrameBytes = format.MaxHeadBytes + 16<<20

// A Message goes from one node to another. With nothing but a Digest and Signs, it is a ping.
type Message struct {
	// Digest sums up the statements that the sender has, so that a lost one is noticed.
	Digest uint64
	Signs  Signs
	// Probe is a ping's time by its sender's clock, if that wants it back at once as an Echo. Arrived is not sent: the receiver's shell sets it.
	Probe, Echo, Arrived time.Duration
	Members              []*format.Member
	// Offer is for [chain.Follower.Offer], from Lane's owner to its standby. The Core never sees it.
	Lane  format.LaneID
	Offer []byte
	// Release is for [Ownerships.TakeRelease], and not for the Core either.
	Release []byte
}

// IsStale reports whether a connection is better made anew. Behind a long queue it would
// go on showing that its peer lives, and bring word that the peer has given up only much later.
func (m Message) IsStale() bool { return m.Echo != 0 && m.Arrived-m.Echo > wireSilence }

// Everyone addresses every peer to which there is a connection, heard lately or not.
const Everyone format.NodeID = 0

// An Envelope is a message to be sent. It may be lost.
type Envelope struct {
	To      format.NodeID
	Message Message
}

func (m Message) frame(spoken format.Version) []byte {
	return Frame(func(e *format.Encoder) {
		e.Uint(m.Digest)
		if spoken.Has(format.HealthSigns) {
			m.Signs.encode(e)
			encodeDurations(e, m.Probe, m.Echo)
		}
		format.EncodeList(e, m.Members, func(e *format.Encoder, m *format.Member) { e.Member(m, spoken) })
		e.Lane(m.Lane)
		e.Bytes(m.Offer)
		e.Bytes(m.Release)
	})
}

func readMessage(r io.Reader, spoken format.Version) (Message, error) {
	return ReadFrame(r, func(d *format.Decoder) Message {
		m := Message{Digest: d.Uint()}
		if spoken.Has(format.HealthSigns) {
			m.Signs, m.Probe, m.Echo = decodeSigns(d), decodeDuration(d), decodeDuration(d)
		}
		m.Members = format.DecodeList(d, func(d *format.Decoder) *format.Member { return d.Member(spoken) })
		m.Lane, m.Offer, m.Release = d.Lane(), d.Raw(d.Len()), d.Raw(d.Len())
		return m
	})
}

func (s Signs) encode(e *format.Encoder) {
	encodeDurations(e, s.Lag, s.Latency, s.Stalled, s.Link, s.Put, s.Append, s.Unfed)
	e.Uint(uint64(s.Sending))
	e.Uint(uint64(s.TrialBytes))
	e.Bool(s.Served)
	e.Bool(s.Asked)
	e.Bool(s.Left)
	e.Bool(s.Missing)
	e.Uint(s.Named)
	e.Uint(s.Sent)
	e.Uint(s.Sought)
	e.Uint(uint64(s.Spell))
}

func decodeSigns(d *format.Decoder) Signs {
	const maxSending = 1 << 40
	return Signs{
		Lag: decodeDuration(d), Latency: decodeDuration(d),
		Delays:     Delays{decodeDuration(d), decodeDuration(d), decodeDuration(d), decodeDuration(d), decodeDuration(d)},
		Sending:    int64(d.UintUpTo(maxSending)),
		TrialBytes: d.Uint62(), Served: d.Bool(), Asked: d.Bool(), Left: d.Bool(), Missing: d.Bool(),
		Referrals: Referrals{d.Uint(), d.Uint(), d.Uint()}, Spell: format.Condition(d.UintUpTo(math.MaxUint8)),
	}
}

// encodeDurations rounds up, since zero means none.
func encodeDurations(e *format.Encoder, durations ...time.Duration) {
	for _, d := range durations {
		e.Uint(uint64((d + time.Microsecond - 1).Microseconds()))
	}
}

func decodeDuration(d *format.Decoder) time.Duration {
	const maxMicroseconds = 1 << 50
	return time.Duration(d.UintUpTo(maxMicroseconds)) * time.Microsecond
}

// Frame is whatever one node sends another at a time, with its length before it.
func Frame(encode func(*format.Encoder)) []byte {
	const lengthBytes, usualBytes = 4, 64
	e := &format.Encoder{Buf: make([]byte, lengthBytes, usualBytes)}
	encode(e)
	binary.BigEndian.PutUint32(e.Buf, uint32(len(e.Buf)-lengthBytes))
	return e.Buf
}

// ReadFrame reads and decodes what Frame made.
func ReadFrame[T any](r io.Reader, decode func(*format.Decoder) T) (content T, err error) {
	var length [4]byte
	if _, err := io.ReadFull(r, length[:]); err != nil {
		return content, err
	}
	size := binary.BigEndian.Uint32(length[:])
	if size > maxFrameBytes {
		return content, format.Damaged("a message of %d bytes", size)
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(r, body); err != nil {
		return content, err
	}
	d := format.NewDecoder(body)
	content = decode(d)
	return content, d.Finish()
}
