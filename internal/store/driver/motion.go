package driver

import (
	"context"
	"io"
	"sync/atomic"
)

// A motion is the progress of an attempt's body, either way. A transfer that is still moving is not late, however
// long it takes: its link is full, and a twin would only slow it. A trickle does not count. A nil one notes nothing.
type motion struct{ unseenBytes atomic.Int64 }

type motionKey struct{}

func withMotion(ctx context.Context, m *motion) context.Context {
	return context.WithValue(ctx, motionKey{}, m)
}

func motionIn(ctx context.Context) *motion {
	m, _ := ctx.Value(motionKey{}).(*motion)
	return m
}

func (m *motion) note(bytes int64) {
	if m != nil {
		m.unseenBytes.Add(bytes)
	}
}

// seen reports whether a whole drop has moved since it last did so.
func (m *motion) seen() bool { return m.unseenBytes.Load() >= dropBytes && m.unseenBytes.Swap(0) > 0 }

// A movingBody is an answer's.
type movingBody struct {
	io.ReadCloser
	motion *motion
}

func (b movingBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.motion.note(int64(n))
	return n, err
}
