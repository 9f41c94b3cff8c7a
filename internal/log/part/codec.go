package part

import (
	"math"

	"driftlog/internal/format"
)

// These encodings are stored in shards' records, and sent between nodes.

func (p Place) Encode(e *format.Encoder) {
	if e.Text(p.Group); !p.IsGroup() {
		e.Partition(p.Partition)
	}
}

func DecodePlace(d *format.Decoder) (p Place) {
	if p.Group = d.Text(); !p.IsGroup() {
		p.Partition = d.Partition()
	}
	return p
}

func (n Name) Encode(e *format.Encoder) {
	n.Place.Encode(e)
	e.Uint(uint64(n.Opened))
	e.Uint(uint64(n.First))
}

func DecodeName(d *format.Decoder) Name { return Name{DecodePlace(d), Term(d.Uint31()), d.Uint62()} }

func (p Producer) Encode(e *format.Encoder) {
	e.Text(p.TransactionalID)
	e.Int(p.ID)
	e.Uint(uint64(uint16(p.Epoch)))
}

func DecodeProducer(d *format.Decoder) Producer {
	return Producer{d.Text(), d.Int(), int16(d.UintUpTo(math.MaxUint16))}
}

func (m Message) Encode(e *format.Encoder) {
	e.Uint(uint64(m.Kind))
	m.Producer.Encode(e)
	m.Part.Encode(e)
	e.Uint(uint64(m.Term))
	e.Bool(*m.flag())
	e.Uint(m.Nonce)
}

func DecodeMessage(d *format.Decoder) Message {
	m := Message{Kind: Kind(d.UintUpTo(math.MaxUint8)), Producer: DecodeProducer(d), Part: DecodeName(d), Term: Term(d.Uint31())}
	*m.flag(), m.Nonce = d.Bool(), d.Uint()
	return m
}

// flag is the one that a message of this kind can have. The encoding has room for no second.
func (m *Message) flag() *bool {
	if m.Kind.ToShard() {
		return &m.NeedsAdd
	}
	return &m.Fenced
}
