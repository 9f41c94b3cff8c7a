package cluster

import (
	"encoding/binary"
	"io"

	"driftlog/internal/format"
)

// maxFrameBytes bounds a message. The largest is a segment's header.
const maxFrameBytes = 64 << 20

// A Message goes from one node to another. With nothing but a Digest, it is a ping.
type Message struct {
	// Digest sums up the statements that the sender has, so that a lost one is noticed.
	Digest  uint64
	Members []*format.Member
	// Offer is for [lane.Follower.Offer], from Lane's owner to its standby. The Core never sees it.
	Lane  format.LaneID
	Offer []byte
}

// Everyone addresses every peer to which there is a connection, heard lately or not.
const Everyone format.NodeID = 0

// An Envelope is a message to be sent. It may be lost.
type Envelope struct {
	To      format.NodeID
	Message Message
}

// frame is a message with its length before it.
func (m Message) frame() []byte {
	e := &format.Encoder{Buf: make([]byte, 4, 32+len(m.Offer))}
	e.Uint(m.Digest)
	format.EncodeList(e, m.Members, (*format.Encoder).Member)
	e.Lane(m.Lane)
	e.Bytes(m.Offer)
	binary.BigEndian.PutUint32(e.Buf, uint32(len(e.Buf)-4))
	return e.Buf
}

func readMessage(r io.Reader) (Message, error) {
	var length [4]byte
	if _, err := io.ReadFull(r, length[:]); err != nil {
		return Message{}, err
	}
	size := binary.BigEndian.Uint32(length[:])
	if size > maxFrameBytes {
		return Message{}, format.Damaged("a message of %d bytes", size)
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(r, body); err != nil {
		return Message{}, err
	}
	return decodeMessage(body)
}

func decodeMessage(body []byte) (Message, error) {
	d := format.NewDecoder(body)
	m := Message{d.Uint(), format.DecodeList(d, (*format.Decoder).Member), d.Lane(), d.Raw(d.Len())}
	return m, d.Finish()
}
