package api

import (
	"context"
	"sync"
	"time"

	"driftlog/internal/timing"
)

// storeContext bounds a wait for the store.
func (c *conn) storeContext() (context.Context, context.CancelFunc) {
	ctx := &lazyContext{parent: c.ctx, deadline: time.Now().Add(timing.Request)}
	return ctx, ctx.end
}

// A lazyContext is a [context.WithDeadline] that is made only once somebody needs it. A live fetch has three and waits on none,
// and each would set a timer and take the lock of the server's context twice.
type lazyContext struct {
	parent   context.Context // which has no deadline
	deadline time.Time

	mu     sync.Mutex
	made   context.Context
	cancel context.CancelFunc
	ended  bool
}

func (l *lazyContext) Deadline() (time.Time, bool) { return l.deadline, true }
func (l *lazyContext) Done() <-chan struct{}       { return l.need().Done() }
func (l *lazyContext) Err() error                  { return l.need().Err() }

func (l *lazyContext) Value(key any) any {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.made == nil {
		return l.parent.Value(key)
	}
	return l.made.Value(key)
}

func (l *lazyContext) need() context.Context {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.made == nil {
		if l.made, l.cancel = context.WithDeadline(l.parent, l.deadline); l.ended {
			l.cancel()
		}
	}
	return l.made
}

func (l *lazyContext) end() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ended = true; l.made != nil {
		l.cancel()
	}
}
