package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"driftlog/internal/cluster/mesh"
	"driftlog/internal/format"
	"driftlog/internal/timing"
)

// A node answers Metadata and judges access from its own copy of the catalog, since clients must find other nodes
// through one that has no store. This file keeps that copy recent when followCatalog cannot: a
// node without the store takes a peer's, and one that was paused catches up before it serves anything.

var errBehind = errors.New("this node was paused, and has not been able to read the users and ACLs since")

// watchForPauses keeps an idle process from looking like a paused one.
func (n *Node) watchForPauses() (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		for known := (time.Time{}); sleep(ctx, timing.Tick); {
			if wokeAt := n.pauses.WokeAt(); wokeAt.After(known) {
				known = wokeAt
				n.logger.Warn("this process was paused, so requests from before now will change nothing")
			}
		}
	}()
	return stop
}

func (n *Node) keepUp(ctx context.Context) {
	for {
		_ = n.CatchUp(ctx) // which is tried again in the next round
		// The store has a moment to supply the slots that a peer is known to have.
		known := n.View().CatalogSlots
		if !sleep(ctx, timing.Brief) {
			return
		}
		if n.catalog.Snapshot().Slots() < known {
			n.borrowCatalog(ctx, known)
		}
	}
}

// Behind implements [api.Access].
func (n *Node) Behind() bool {
	return n.pauses.PausedSince(n.began.Add(time.Duration(n.caughtUpAt.Load())))
}

// CatchUp implements [api.Access]. A node that has no ACLs to apply goes on after one failure.
func (n *Node) CatchUp(ctx context.Context) error {
	for n.Behind() {
		done := n.catchingUp.DoChan("", func() (any, error) {
			began := n.now()
			switch read := n.readCatalogAnywhere(); {
			case n.pauses.PausedSince(n.began.Add(began)): // which is why it failed, or has made its success worthless
			case !read && n.guard != nil, !n.admitted.Load():
				return nil, errBehind
			default:
				n.caughtUpAt.Store(int64(began))
			}
			return nil, nil
		})
		select {
		case outcome := <-done:
			if outcome.Err != nil {
				return outcome.Err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// readCatalogAnywhere reports whether the node has got the store's catalog, or else that of a peer with the most slots.
func (n *Node) readCatalogAnywhere() bool {
	patience := 2 * timing.PeerAnswer
	if n.guard != nil {
		patience = catalogPatience // it serves nothing until then, so a slow store must do
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	read := make(chan bool, 2)
	go func() { read <- n.refreshCatalog(ctx) == nil }()
	go func() {
		read <- sleep(ctx, timing.PeerAnswer) && n.serving.Load() && n.borrowCatalog(ctx, n.View().CatalogSlots)
	}()
	first := <-read
	return first || <-read
}

// borrowCatalog reports whether it has taken the catalog of a peer that has so many slots.
func (n *Node) borrowCatalog(ctx context.Context, slots int64) bool {
	ahead := slices.DeleteFunc(slices.Clone(n.View().Nodes), func(m *format.Statement) bool { return m.CatalogSlots < slots || m.ID == n.self.ID })
	if len(ahead) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, timing.PeerAnswer)
	defer cancel()
	checkpoint, err := ask(ctx, n, ahead[rand.IntN(len(ahead))], mesh.Catalog, n.lendCatalog, struct{}{})
	if err == nil {
		err = n.catalog.Take(checkpoint)
	}
	if err != nil {
		n.logger.Debug("cannot take a peer's catalog", "err", err)
	}
	return err == nil
}

// lendCatalog does not let two nodes that wake together vouch for each other.
func (n *Node) lendCatalog(context.Context, struct{}) ([]byte, error) {
	if n.Behind() {
		return nil, errBehind
	}
	return n.catalog.Snapshot().Checkpoint().Encode(), nil
}
