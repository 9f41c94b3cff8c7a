package links

import (
	"bytes"
	"sync"

	"driftlog/internal/format"
)

// A Codec encodes and decodes messages. A statement comes and goes on every link, so it remembers each node's
// last one with its bytes, and does that work once. The zero Codec is ready for use, by many goroutines.
type Codec struct {
	mu   sync.Mutex
	last map[format.NodeID]coded
}

type coded struct {
	*format.Statement
	bytes []byte
}

// Forget is to be called now and then, or the statements of the dead would be kept for ever.
func (c *Codec) Forget() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.last = nil
}

func (c *Codec) recall(id format.NodeID) coded {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.last[id]
}

func (c *Codec) remember(s *format.Statement, encoded []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.last == nil {
		c.last = map[format.NodeID]coded{}
	}
	if last := c.last[s.ID]; last.Statement == nil || last.Version <= s.Version {
		c.last[s.ID] = coded{s, bytes.Clone(encoded)}
	}
}

func (c *Codec) encodeStatement(e *format.Encoder, s *format.Statement) {
	if last := c.recall(s.ID); last.Statement == s {
		e.Raw(last.bytes)
		return
	}
	from := len(e.Buf)
	e.Statement(s)
	c.remember(s, e.Buf[from:])
}

func (c *Codec) decodeStatement(d *format.Decoder) *format.Statement {
	rest := d.Rest()
	if last := c.recall(format.NewDecoder(rest).Node()); last.Statement != nil && bytes.HasPrefix(rest, last.bytes) {
		d.Raw(len(last.bytes))
		return last.Statement
	}
	s := d.Statement()
	if d.Err() == nil {
		c.remember(s, rest[:len(rest)-len(d.Rest())])
	}
	return s
}
