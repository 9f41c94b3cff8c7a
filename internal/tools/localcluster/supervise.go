package localcluster

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"
)

// restartPause keeps a process that fails at once from spinning.
const restartPause = time.Second

// Supervise starts the store and the present nodes and doors again whenever one ends, until ctx does.
// It tells report why each ended, from several goroutines.
func (c *Cluster) Supervise(ctx context.Context, report func(error)) {
	var all sync.WaitGroup
	if c.Store != nil {
		all.Go(func() { c.Store.supervise(ctx, report) })
	}
	for _, n := range c.Nodes() {
		all.Go(func() { n.supervise(ctx, report) })
	}
	for _, d := range c.Doors() {
		all.Go(func() { d.supervise(ctx, report) })
	}
	all.Wait()
}

func (p *Process) supervise(ctx context.Context, report func(error)) {
	var startErr error
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.Exited():
		}
		report(cmp.Or(startErr, p.Wait(), errors.New(p.Name+" was stopped")))
		select {
		case <-ctx.Done():
			return
		case <-time.After(restartPause):
			startErr = p.Start()
		}
		if startErr == nil && p.WaitReady(ctx) != nil && ctx.Err() != nil {
			p.Kill() // it may be too young to catch SIGTERM, and dying of that would pass for a failure to stop
		}
	}
}
