package metadata

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/cluster/mesh"
	"driftlog/internal/format"
	"driftlog/internal/sleep"
	"driftlog/internal/timing"
)

// A node answers Metadata and judges access from its own copy of the catalog, since clients must find other nodes
// through one that has no store. This file keeps that copy recent when Follow cannot: a
// node without the store takes a peer's, and one that was paused catches up before it serves anything.

var errBehind = errors.New("this node was paused, and has not been able to read the users and ACLs since")

// KeepUp catches up after each pause, and takes a peer's catalog when the store does not supply what that peer has.
func (t *Tracker) KeepUp(ctx context.Context) {
	for {
		_ = t.CatchUp(ctx) // which is tried again in the next round
		// The store has a moment to supply the slots that a peer is known to have.
		known := t.Cluster.View().CatalogSlots
		if !sleep.For(ctx, timing.Brief) {
			return
		}
		if t.Catalog.Snapshot().Slots() < known {
			t.borrowCatalog(ctx, known)
		}
	}
}

// Behind implements [api.Access].
func (t *Tracker) Behind() bool {
	return t.Pauses.PausedSince(t.Began.Add(time.Duration(t.caughtUpAt.Load())))
}

// CatchUp implements [api.Access]. A node that has no ACLs to apply goes on after one failure.
func (t *Tracker) CatchUp(ctx context.Context) error {
	for t.Behind() {
		done := t.catchingUp.DoChan("", func() (any, error) {
			began := t.now()
			switch read := t.readCatalogAnywhere(); {
			case t.Pauses.PausedSince(t.Began.Add(began)): // which is why it failed, or has made its success worthless
			case !read && t.Security.Authenticates(), !t.admitted.Load():
				return nil, errBehind
			default:
				t.caughtUpAt.Store(int64(began))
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
func (t *Tracker) readCatalogAnywhere() bool {
	patience := 2 * timing.PeerAnswer
	if t.Security.Authenticates() {
		patience = catalogPatience // it serves nothing until then, so a slow store must do
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	read := make(chan bool, 2)
	go func() { read <- t.Refresh(ctx) == nil }()
	go func() {
		read <- sleep.For(ctx, timing.PeerAnswer) && t.Serving() && t.borrowCatalog(ctx, t.Cluster.View().CatalogSlots)
	}()
	first := <-read
	return first || <-read
}

// borrowCatalog reports whether it has taken the catalog of a peer that has so many slots.
func (t *Tracker) borrowCatalog(ctx context.Context, slots int64) bool {
	ahead := slices.DeleteFunc(slices.Clone(t.Cluster.View().Nodes), func(m *format.Statement) bool { return m.CatalogSlots < slots || m.ID == t.Self })
	if len(ahead) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, timing.PeerAnswer)
	defer cancel()
	checkpoint, err := cluster.Ask(ctx, t.Cluster, ahead[rand.IntN(len(ahead))], mesh.Catalog, t.Lend, struct{}{})
	if err == nil {
		err = t.Catalog.Take(checkpoint)
	}
	if err != nil {
		t.Logger.Debug("cannot take a peer's catalog", "err", err)
	}
	return err == nil
}

// Lend answers [mesh.Catalog]. It does not let two nodes that wake together vouch for each other.
func (t *Tracker) Lend(context.Context, struct{}) ([]byte, error) {
	if t.Behind() {
		return nil, errBehind
	}
	return t.Catalog.Snapshot().Checkpoint().Encode(), nil
}
