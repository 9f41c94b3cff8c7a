package vetting

import (
	"context"
	"errors"
	"net"
	"time"

	"driftlog/internal/cluster/mesh"
	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/store/race"
)

// try is the caller's end of a trial.
func (v *Vetter) try(ctx context.Context, peer *format.Statement) {
	conn, err := v.config.Call(ctx, peer)
	if err == nil {
		defer conn.Close()
		v.Serve(ctx, peer.ID, conn)
	} else if mesh.IsUnoffered(err) {
		v.note(peer.ID, (*stranger).answered)
		v.note(peer.ID, (*stranger).missed)
		v.config.Outdated(peer)
	} else {
		v.note(peer.ID, func(s *stranger) { s.gone = true })
	}
}

// Serve is the [mesh.Handler] of [mesh.Vetting]. Both ends do the same.
func (v *Vetter) Serve(ctx context.Context, peer format.NodeID, conn net.Conn) {
	ctx, cancel := context.WithTimeout(ctx, trialTime.At(v.config.Latency()))
	defer cancel()
	v.note(peer, (*stranger).answered)
	key := race.NonceKey()
	err := race.SwapNonces(ctx, store.Impatient(v.config.Client), race.Over(conn), key, func() { v.note(peer, (*stranger).missed) })
	if err == nil {
		v.pass(peer)
	} else if errors.Is(err, race.ErrOtherBucket) {
		v.note(peer, (*stranger).missed).warning.Do(func() {
			v.config.Logger.Warn("ignoring a node that has this cluster's key and seems to use another bucket, such as a copy", "node", peer, "address", conn.RemoteAddr().String(), "err", err)
		})
	}
	v.config.Client.Start(v.life, store.Request{Op: store.Delete, Class: store.Collect, Key: key, Keys: []string{key}, Impatient: true})
}

// answered keeps a peer that has failed before in doubt during its next trial.
func (s *stranger) answered() {
	if s.gone = false; s.answeredAt.IsZero() {
		s.answeredAt = time.Now()
	}
	if !s.missedAt.IsZero() {
		s.missed()
	}
}

func (s *stranger) missed() { s.missedAt = time.Now() }
