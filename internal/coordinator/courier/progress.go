package courier

import (
	"math"
	"slices"

	"driftlog/internal/cluster/mesh"
	"driftlog/internal/format"
	"driftlog/internal/log/part"
)

// A frame begins with how far its sender's lanes have committed, so that whatever follows from its messages can record its [format.Needs].

// progress is the kind of those first messages. They are about no topic, so earlier builds drop them.
const progress part.Kind = math.MaxUint8

// Notify sends a node a frame, even if there is no message for it.
func (c *Courier) Notify(to *format.Statement) {
	if to != nil && to.ID != c.config.Self {
		c.enqueue(to, func(*format.Encoder) {})
	}
}

func (c *Courier) withProgress(frame []byte) []byte {
	if c.config.Progress == nil {
		return frame
	}
	var e format.Encoder
	for _, next := range c.config.Progress.Own() {
		part.Message{Kind: progress, Nonce: uint64(next.Lane), Part: part.Name{Opened: part.Term(next.At.Epoch), First: int64(next.At.Slot)}}.Encode(&e)
	}
	return slices.Insert(frame, mesh.LengthBytes, e.Buf...)
}

func (c *Courier) deliver(messages []part.Message) {
	messages = slices.DeleteFunc(messages, func(m part.Message) bool {
		if m.Kind == progress && c.config.Progress != nil {
			c.config.Progress.Hear(format.LaneSlot{Lane: format.LaneID(m.Nonce), At: format.Position{Epoch: format.Epoch(m.Part.Opened), Slot: format.Slot(m.Part.First)}})
		}
		return m.Kind == progress
	})
	if len(messages) > 0 {
		c.config.Deliver(messages)
	}
}
