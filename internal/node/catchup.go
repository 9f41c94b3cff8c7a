package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/format"
)

// A node answers Metadata from its own copy of the catalog, since clients must find other nodes
// through one that has no store. This file keeps that copy recent when followCatalog cannot: a
// node without the store takes a peer's, and one that was paused catches up before it answers.

const (
	// catchUpInterval is how long the store has to supply slots that a peer is known to have.
	catchUpInterval = 500 * time.Millisecond
	// catchUpTimeout bounds the wait for the store, and then that for a peer.
	catchUpTimeout = time.Second
	// pausedAfter is longer than any round of keepUp in a process that runs.
	pausedAfter = catchUpInterval + catchUpTimeout + 500*time.Millisecond
)

func (n *Node) keepUp(ctx context.Context) {
	for {
		n.CatchUp(ctx)
		n.keptUpAt.Store(int64(n.now()))
		known := n.View().CatalogSlots
		if !sleep(ctx, catchUpInterval) {
			return
		}
		n.borrowCatalog(ctx, known)
	}
}

// CatchUp implements [kafka.Topics].
func (n *Node) CatchUp(ctx context.Context) {
	if last := time.Duration(n.keptUpAt.Load()); last == 0 || n.now()-last <= pausedAfter {
		return
	}
	done := n.catchingUp.DoChan("", func() (any, error) {
		reading, cancel := context.WithTimeout(context.Background(), catchUpTimeout)
		defer cancel()
		if n.refreshCatalog(reading) != nil {
			n.borrowCatalog(context.Background(), n.View().CatalogSlots)
		}
		n.keptUpAt.Store(int64(n.now()))
		return nil, nil
	})
	select {
	case <-done:
	case <-ctx.Done():
	}
}

// borrowCatalog takes the catalog of a peer that has so many slots, unless this node has them.
func (n *Node) borrowCatalog(ctx context.Context, slots int64) {
	if n.catalog.Snapshot().Slots() >= slots {
		return
	}
	ahead := slices.DeleteFunc(slices.Clone(n.View().Members), func(m *format.Member) bool { return m.CatalogSlots < slots })
	if len(ahead) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	checkpoint, err := ask(ctx, n, ahead[rand.IntN(len(ahead))], cluster.Catalog, n.lendCatalog, struct{}{})
	if err == nil {
		err = n.catalog.Take(checkpoint)
	}
	if err != nil {
		n.logger.Debug("cannot take a peer's catalog", "err", err)
	}
}

func (n *Node) lendCatalog(context.Context, struct{}) ([]byte, error) {
	return n.catalog.Snapshot().Checkpoint().Encode(), nil
}
