package links

import (
	"time"

	"driftlog/internal/cluster/fitness"
	"driftlog/internal/format"
)

// A Message goes from one node to another. With nothing but a Digest and Signs, it is a ping.
type Message struct {
	// Digest sums up the statements that the sender has, so that a lost one is noticed.
	Digest uint64
	Signs  fitness.Signs
	// Probe is a ping's time by its sender's clock, if that wants it back at once as an Echo. Arrived is not sent: the receiver's shell sets it.
	Probe, Echo, Arrived time.Duration
	Statements           []*format.Statement
	// Offer is for [chain.Follower.Offer], from Lane's owner to its standby. No Table sees it.
	Lane  format.LaneID
	Offer []byte
	// Heard is the sender's [fitness.Clients.Heard], and comes alone. It travels as an offer for noLane.
	Heard fitness.Machines
	// Release is for [roles.Ownerships.TakeRelease], and for no Table either.
	Release []byte
	// Errand is passed from link to link along Path, which begins with this link's receiver. Only the mesh sees these.
	Path   []format.NodeID
	Errand []byte
}

const noLane = format.MaxLanes

// IsPing is for a message that has no Offer, Heard or Release.
func (m Message) IsPing() bool { return m.Echo == 0 && len(m.Statements) == 0 }

// IsStale reports whether a connection is better made anew. Behind a long queue it would
// go on showing that its peer lives, and bring word that the peer has given up only much later.
func (m Message) IsStale() bool { return m.Echo != 0 && m.Arrived-m.Echo > WireSilence }

// Everyone addresses every peer to which there is a connection, heard lately or not.
const Everyone format.NodeID = 0

// An Envelope is a message to be sent. It may be lost.
type Envelope struct {
	To      format.NodeID
	Message Message
}

// Encode writes a message for a peer that speaks a version. All that are served have the same bytes so far.
func (c *Codec) Encode(e *format.Encoder, m Message, _ format.Version) {
	if m.Heard != "" {
		m.Lane, m.Offer = noLane, []byte(m.Heard)
	}
	e.Uint(m.Digest)
	m.Signs.Encode(e)
	fitness.EncodeDuration(e, m.Probe)
	fitness.EncodeDuration(e, m.Echo)
	format.EncodeList(e, m.Statements, c.encodeStatement)
	e.Lane(m.Lane)
	e.Bytes(m.Offer)
	e.Bytes(m.Release)
	if format.EncodeList(e, m.Path, (*format.Encoder).Node); len(m.Path) > 0 {
		e.Bytes(m.Errand)
	}
}

func (c *Codec) Decode(d *format.Decoder, _ format.Version) Message {
	m := Message{Digest: d.Uint()}
	m.Signs, m.Probe, m.Echo = fitness.DecodeSigns(d), fitness.DecodeDuration(d), fitness.DecodeDuration(d)
	m.Statements = format.DecodeList(d, c.decodeStatement)
	m.Lane, m.Offer, m.Release = d.Lane(), d.Raw(d.Len()), d.Raw(d.Len())
	if m.Lane == noLane && len(m.Offer) > 0 {
		m.Lane, m.Offer, m.Heard = 0, nil, fitness.Machines(m.Offer)
	}
	if m.Path = format.DecodeList(d, (*format.Decoder).Node); len(m.Path) > 0 {
		m.Errand = d.Raw(d.Len())
	}
	return m
}
