package cluster

import (
	"context"
	"sync"

	"driftlog/internal/cluster/mesh"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/timing"
)

// Await reports whether the view came to satisfy a condition before the context ended.
func (c *Cluster) Await(ctx context.Context, satisfied func(*routing.View) bool) bool {
	for {
		changed := c.Changed.Next()
		if satisfied(c.View()) {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// Watch calls f with the view, and with each new one until the context ends.
func (c *Cluster) Watch(ctx context.Context, f func(*routing.View)) {
	c.Await(ctx, func(v *routing.View) bool {
		f(v)
		return false
	})
}

// Ask puts a question to a node, which may be this one. local is the function behind the service.
func Ask[Q, A any](ctx context.Context, c *Cluster, m *format.Statement, service mesh.Service,
	local func(context.Context, Q) (A, error), question Q) (answer A, err error) {
	if m.ID == c.config.Self.ID {
		return local(ctx, question)
	}
	err = c.Mesh.Ask(ctx, m, service, question, &answer)
	return answer, err
}

// AskEach asks some nodes side by side, and returns the answers that come in time.
func AskEach[A any](ctx context.Context, c *Cluster, nodes []*format.Statement, service mesh.Service,
	local func(context.Context, struct{}) (A, error)) (answers []A) {
	ctx, cancel := context.WithTimeout(ctx, timing.PeerAnswer)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, m := range nodes {
		asking.Go(func() {
			if answer, err := Ask(ctx, c, m, service, local, struct{}{}); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers = append(answers, answer)
			}
		})
	}
	asking.Wait()
	return answers
}
