package remote

import (
	"context"
	"io"
	"sync/atomic"
)

// DropBytes is how much of a body leaves at once, if it is paced or watched: a fraction of a busy lane's segment.
const DropBytes = 256 << 10

type paceKey struct{}

// WithPace has a put call pace before it sends each part of its body. That returns when so many bytes may leave.
func WithPace(ctx context.Context, pace func(bytes int64)) context.Context {
	return context.WithValue(ctx, paceKey{}, pace)
}

func paceIn(ctx context.Context) func(bytes int64) {
	pace, _ := ctx.Value(paceKey{}).(func(int64))
	return pace
}

// A Motion is the progress of an attempt's body, either way. A transfer that is still moving is not late, however
// long it takes: its link is full, and a twin would only slow it. A trickle does not count. A nil one notes nothing.
type Motion struct{ unseenBytes atomic.Int64 }

type motionKey struct{}

// WithMotion has an attempt note its progress in m.
func WithMotion(ctx context.Context, m *Motion) context.Context {
	return context.WithValue(ctx, motionKey{}, m)
}

// MotionIn is nil if nobody watches the attempt.
func MotionIn(ctx context.Context) *Motion {
	m, _ := ctx.Value(motionKey{}).(*Motion)
	return m
}

// Note counts bytes that have moved.
func (m *Motion) Note(bytes int64) {
	if m != nil {
		m.unseenBytes.Add(bytes)
	}
}

// Seen reports whether a whole drop has moved since it last did so.
func (m *Motion) Seen() bool { return m.unseenBytes.Load() >= DropBytes && m.unseenBytes.Swap(0) > 0 }

// A movingBody is an answer's.
type movingBody struct {
	io.ReadCloser
	motion *Motion
}

func (b movingBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.motion.Note(int64(n))
	return n, err
}
