package catalog

import (
	"context"
	"sync"

	"driftlog/internal/store"
)

// rounds lets callers share trips to the store. Each is served by a round that begins after it
// came, together with everyone else who came while the last was running.
type rounds[T any] struct {
	// run returns one error for each item.
	run func(ctx context.Context, items []T) []error
	// limit bounds the items of a round, unless it is zero.
	limit int

	mu      sync.Mutex
	waiting []*caller[T]
	running bool
}

type caller[T any] struct {
	ctx  context.Context
	item T
	done chan error
}

func (r *rounds[T]) join(ctx context.Context, item T) error {
	c := &caller[T]{ctx, item, make(chan error, 1)}
	r.mu.Lock()
	r.waiting = append(r.waiting, c)
	if !r.running {
		r.running = true
		go r.serve()
	}
	r.mu.Unlock()
	select {
	case err := <-c.done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r *rounds[T]) serve() {
	for callers := r.take(); len(callers) > 0; callers = r.take() {
		items := make([]T, len(callers))
		for i, c := range callers {
			items[i] = c.item
		}
		ctx, cancel := context.WithTimeout(context.Background(), store.LongPatience)
		for i, err := range r.run(ctx, items) {
			callers[i].done <- err
		}
		cancel()
	}
}

// take returns the next round's callers, leaving out those who have given up.
func (r *rounds[T]) take() (callers []*caller[T]) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(r.waiting) > 0 && (r.limit == 0 || len(callers) < r.limit) {
		if r.waiting[0].ctx.Err() == nil {
			callers = append(callers, r.waiting[0])
		}
		r.waiting[0], r.waiting = nil, r.waiting[1:]
	}
	r.running = len(callers) > 0
	return callers
}
