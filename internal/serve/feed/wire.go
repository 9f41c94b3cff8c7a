package feed

import (
	"encoding/binary"
	"io"
	"math"
	"time"

	"driftlog/internal/cluster/mesh"
	"driftlog/internal/format"
)

// An Ask is all that a replica ever says. Each repeats the one before, brought up to date.
type Ask struct {
	Lane format.LaneID
	// Ping is the time by the asker's clock. The owner echoes it behind all that it has committed.
	Ping time.Duration
	// Ticket is the newest confirmation that is still wanted, or 0.
	Ticket int64
	// MaxBodyBytes is the largest body that is worth sending.
	MaxBodyBytes int
	// Sharing must be zero unless the feed's image said [Shares].
	Sharing Sharing
}

// Sharing is a replica's part in passing bodies on. With the zero value it takes none.
type Sharing struct {
	// Borrows says that it wants every body, and will ask a mate in its Zone for one. Lends says that it may be that mate.
	Borrows, Lends bool
	Zone           string
	// Spares says that its feed has to queue. As the lender it then reads the body from the store, and leaves the owner's link to the puts.
	Spares bool
}

func (a Ask) Encode() []byte {
	return mesh.Frame(func(e *format.Encoder) {
		e.Lane(a.Lane)
		e.Uint(uint64(a.Ping))
		e.Uint(uint64(a.Ticket))
		if e.Len(a.MaxBodyBytes); a.Sharing.Borrows {
			e.Bool(a.Sharing.Lends)
			e.Text(a.Sharing.Zone)
			e.Bool(a.Sharing.Spares)
		}
	})
}

func ReadAsk(r io.Reader) (Ask, error) {
	return mesh.ReadFrame(r, func(d *format.Decoder) Ask {
		a := Ask{Lane: d.Lane(), Ping: time.Duration(d.Uint62()), Ticket: d.Uint62(), MaxBodyBytes: int(d.UintUpTo(format.MaxObjectBytes))}
		if d.More() {
			a.Sharing = Sharing{true, d.Bool(), d.Text(), d.Bool()}
		}
		return a
	})
}

// A Kind is what a [Message] is.
type Kind uint8

const (
	// Image comes first. Its Head is what [fold.Borrow] takes.
	Image Kind = iota
	// Segment is the next that was committed, with or without its Body. The first few may be in the image already.
	Segment
	// Echo has an [Ask.Ping] as its Number, and [Message.Undecided] as its Head.
	Echo
	// Confirmed has an [Ask.Ticket] as its Number.
	Confirmed
	// Lost comes last, if another node may have been acknowledging appends for a while.
	Lost
)

// Shares is the Number of an image whose sender can read an [Ask.Sharing]. An older build would hang up.
const Shares = 1

// A Lender is the one replica of a zone from which the others get a body. The zero value is none.
type Lender struct {
	Node format.NodeID
	// Fed says that the owner has sent it the body. Otherwise it reads that from the store.
	Fed bool
}

// A Message goes from an owner to a replica. Its bytes are shared, and never change.
type Message struct {
	Kind       Kind
	Number     int64
	Head, Body []byte
	// Lender is of a segment, and is named only to a replica that borrows.
	Lender Lender
}

// UnknownAge is what an echo says is undecided if it is to vouch for nothing, since its sender may have lost the lane during a pause.
const UnknownAge = time.Hour

// Undecided is for how long the sender of an echo had been waiting for the store. An echo that does not say means 0.
func (m *Message) Undecided() time.Duration {
	millis, _ := binary.Uvarint(m.Head)
	return time.Duration(min(millis, math.MaxInt32)) * time.Millisecond
}

func (m *Message) bytes() int { return len(m.Head) + len(m.Body) }

// WriteTo puts the head and the body behind the frame, as they are.
func (m *Message) WriteTo(w io.Writer) (written int64, err error) {
	frame := mesh.Frame(func(e *format.Encoder) {
		e.Uint(uint64(m.Kind))
		e.Uint(uint64(m.Number))
		e.Len(len(m.Head))
		if e.Len(len(m.Body)); m.Lender.Node != 0 {
			e.Node(m.Lender.Node)
			e.Bool(m.Lender.Fed)
		}
	})
	for _, part := range [][]byte{frame, m.Head, m.Body} {
		n, err := w.Write(part)
		if written += int64(n); err != nil {
			return written, err
		}
	}
	return written, nil
}

// ReadMessage gives the body memory of its own, since it outlives the head.
func ReadMessage(r io.Reader) (Message, error) {
	var headBytes, bodyBytes uint64
	m, err := mesh.ReadFrame(r, func(d *format.Decoder) Message {
		m := Message{Kind: Kind(d.UintUpTo(uint64(Lost))), Number: d.Uint62()}
		headBytes, bodyBytes = d.UintUpTo(format.MaxObjectBytes), d.UintUpTo(format.MaxObjectBytes)
		if d.More() {
			m.Lender = Lender{d.Node(), d.Bool()}
		}
		return m
	})
	if err == nil {
		m.Head, m.Body = make([]byte, headBytes), make([]byte, bodyBytes)
		_, err = io.ReadFull(r, m.Head)
	}
	if err == nil {
		_, err = io.ReadFull(r, m.Body)
	}
	return m, err
}
