package feed

import (
	"io"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/format"
)

// An Ask is all that a copy ever says. Each repeats the one before, brought up to date.
type Ask struct {
	Lane format.LaneID
	// Ping is the time by the asker's clock. The owner echoes it behind all that it has committed.
	Ping time.Duration
	// Ticket is the newest confirmation that is still wanted, or 0.
	Ticket int64
	// MaxBodyBytes is the largest body that is worth sending.
	MaxBodyBytes int
}

func (a Ask) Encode() []byte {
	return cluster.Frame(func(e *format.Encoder) {
		e.Lane(a.Lane)
		e.Uint(uint64(a.Ping))
		e.Uint(uint64(a.Ticket))
		e.Len(a.MaxBodyBytes)
	})
}

func ReadAsk(r io.Reader) (Ask, error) {
	return cluster.ReadFrame(r, func(d *format.Decoder) Ask {
		return Ask{d.Lane(), time.Duration(d.Uint62()), d.Uint62(), int(d.UintUpTo(format.MaxObjectBytes))}
	})
}

// A Kind is what a [Message] is.
type Kind uint8

const (
	// Image comes first. Its Head is what [fold.Borrow] takes.
	Image Kind = iota
	// Segment is the next that was committed, with or without its Body. The first few may be in the image already.
	Segment
	// Echo has an [Ask.Ping] as its Number.
	Echo
	// Confirmed has an [Ask.Ticket] as its Number.
	Confirmed
	// Lost comes last, if another node may have been acknowledging appends for a while.
	Lost
)

// A Message goes from an owner to a copy. Its bytes are shared, and never change.
type Message struct {
	Kind       Kind
	Number     int64
	Head, Body []byte
}

func (m *Message) bytes() int { return len(m.Head) + len(m.Body) }

// WriteTo puts the head and the body behind the frame, as they are.
func (m *Message) WriteTo(w io.Writer) (written int64, err error) {
	frame := cluster.Frame(func(e *format.Encoder) {
		e.Uint(uint64(m.Kind))
		e.Uint(uint64(m.Number))
		e.Len(len(m.Head))
		e.Len(len(m.Body))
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
	m, err := cluster.ReadFrame(r, func(d *format.Decoder) Message {
		m := Message{Kind: Kind(d.UintUpTo(uint64(Lost))), Number: d.Uint62()}
		headBytes, bodyBytes = d.UintUpTo(format.MaxObjectBytes), d.UintUpTo(format.MaxObjectBytes)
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
