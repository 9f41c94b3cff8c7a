package verify

import (
	"context"
	"errors"
	"fmt"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

const (
	// maxProbes waits out an outage of a minute or more.
	maxProbes = 40
	// maxUnserved ends an audit for which whole prefixes fail.
	maxUnserved = 100
)

// A persistent client tells an object that the store will not serve from a store that is away.
// When a request is given up, it waits until the store answers another, and then asks once more.
type persistent struct {
	store.Client
	audit    *audit
	unserved int
}

func (c *persistent) Start(ctx context.Context, r store.Request) store.Pending {
	p := &persistentRequest{client: c, ctx: ctx, request: r}
	if c.audit.err == nil {
		p.pending = c.Client.Start(ctx, r)
	}
	return p
}

type persistentRequest struct {
	client  *persistent
	ctx     context.Context
	request store.Request
	pending store.Pending
	retried bool
}

func (p *persistentRequest) Wait() store.Result {
	c, a := p.client, p.client.audit
	if a.err != nil {
		return store.Result{Err: a.err}
	}
	if p.retried || !errors.Is(p.pending.Wait().Err, store.ErrGivenUp) {
		return p.pending.Wait()
	}
	if a.err = c.awaitStore(p.ctx); a.err != nil {
		return store.Result{Err: a.err}
	}
	p.pending, p.retried = c.Client.Start(p.ctx, p.request), true
	result := p.pending.Wait()
	if result.Err != nil {
		if c.unserved++; c.unserved == maxUnserved {
			a.err = fmt.Errorf("the store has failed %d requests, and the last with: %w", maxUnserved, result.Err)
		}
	}
	return result
}

func (c *persistent) awaitStore(ctx context.Context) (err error) {
	for range maxProbes {
		if err = store.Do(ctx, c.Client, store.Request{Op: store.Get, Class: store.CatchUp, Key: format.ClusterKey}).Err; err == nil {
			break
		}
	}
	return err
}
