package storecheck

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/cluster/mesh"
	"driftlog/internal/format"
	"driftlog/internal/sleep"
	"driftlog/internal/store"
	"driftlog/internal/timing"
)

// A pack that a node cannot get may be bad for all, and to leave for that would hand its lane round the cluster. No probe can
// tell, since the store may refuse one prefix or one object. So the node has its peers get that very pack, and is stuck only while they can.

const (
	// A trial is trialGets small gets at once. A witness needs all answered and the node itself none, so a store that fails at random convicts nobody.
	trialGets, trialBytes = 8, 1 << 10
	// maxWitnesses are asked, and half of those must pass.
	maxWitnesses = 4
	// trialRest bounds what a pack that is bad for all costs the store.
	trialRest = 5 * time.Second
	// After so many rounds in a row without witnesses, the node is no worse off than they are.
	maxUnwitnessed = 3
)

// A witness has witnessTime, and the node itself four times as long, so a store that is slow for all convicts nobody either.
var witnessTime = store.Wait{RoundTrips: 4, AtLeast: time.Second}

// Refusals is the [store.Client] by which packs are read.
type Refusals struct {
	store.Client
	Latency func() time.Duration
	// failed is the key of the last pack whose get did.
	failed atomic.Pointer[string]
	// alone says that the store refuses this node a pack that it serves to others.
	alone atomic.Bool
}

func (r *Refusals) Start(ctx context.Context, request store.Request) store.Pending {
	pending := r.Client.Start(ctx, request)
	if request.Op != store.Get || !isPack(request.Key) {
		return pending
	}
	return watchedGet{pending, r, request.Key}
}

func isPack(key string) bool { return strings.HasPrefix(key, "packs/") }

type watchedGet struct {
	store.Pending
	refusals *Refusals
	key      string
}

func (g watchedGet) Wait() store.Result {
	result := g.Pending.Wait()
	if errors.Is(result.Err, store.ErrGivenUp) || errors.Is(result.Err, context.DeadlineExceeded) {
		g.refusals.failed.Store(new(g.key))
	}
	return result
}

// try counts the gets that the store answers in time. "Not found" is an answer: the pack may have been merged since.
func (r *Refusals) try(ctx context.Context, key string, within time.Duration) (answered int) {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	var gets [trialGets]store.Pending
	for i := range gets {
		gets[i] = r.Client.Start(ctx, store.Request{Op: store.Get, Class: store.CatchUp, Key: key, Range: store.Range{Length: trialBytes}, Impatient: true})
	}
	for _, get := range gets {
		if get.Wait().Err == nil {
			answered++
		}
	}
	return answered
}

// A packTrial is what a witness is asked. The time is the asker's, whose own trial follows from it.
type packTrial struct {
	Key    string
	Within time.Duration
}

// Alone reports whether the store refuses this node a pack that it serves to others.
func (r *Refusals) Alone() bool { return r.alone.Load() }

// Witness answers [mesh.PackTrial].
func (r *Refusals) Witness(ctx context.Context, trial packTrial) (passed bool, _ error) {
	return r.try(ctx, trial.Key, trial.Within) == trialGets, nil
}

// watch keeps alone up to date. witnessed reports whether enough peers pass a trial.
func (r *Refusals) watch(ctx context.Context, witnessed func(context.Context, packTrial) bool, warn func(key string)) {
	for sleep.For(ctx, store.RetrySoon) {
		key := r.failed.Swap(nil)
		if key == nil {
			continue
		}
		trial := packTrial{*key, witnessTime.At(r.Latency())}
		refused := func() bool { return r.try(ctx, trial.Key, 4*trial.Within) == 0 && ctx.Err() == nil }
		// The witnesses come between two failures, or they might only have seen an outage end.
		// A node that is short of bandwidth, or throttled, is late with any object.
		if refused() && witnessed(ctx, trial) && r.try(ctx, format.ClusterKey, trial.Within) == trialGets && refused() {
			warn(trial.Key)
			r.alone.Store(true)
			for unwitnessed := 0; unwitnessed < maxUnwitnessed && sleep.For(ctx, trialRest) && refused(); {
				if unwitnessed++; witnessed(ctx, trial) {
					unwitnessed = 0
				}
			}
			r.alone.Store(false)
		} else {
			sleep.For(ctx, trialRest)
		}
	}
}

// Run has peers try the packs that this node fails to get, until the context ends.
func (r *Refusals) Run(ctx context.Context, c *cluster.Cluster, logger *slog.Logger) {
	witnessed := func(ctx context.Context, trial packTrial) bool { return r.peersPass(ctx, c, trial) }
	r.watch(ctx, witnessed, func(key string) {
		logger.Warn("the store refuses this node a pack that it serves to others; check this node's rights, and its path to the store", "key", key)
	})
}

// peersPass asks the same peers each time, or a few that pass would sooner or later be drawn together.
func (r *Refusals) peersPass(ctx context.Context, c *cluster.Cluster, trial packTrial) bool {
	ctx, cancel := context.WithTimeout(ctx, trial.Within+timing.PeerAnswer)
	defer cancel()
	view := c.View()
	peers := slices.DeleteFunc(slices.Clone(view.Nodes), func(m *format.Statement) bool { return m.ID == view.Self.ID || m.Condition != format.Ready })
	peers = peers[:min(len(peers), maxWitnesses)]
	var passes atomic.Int64
	var asking sync.WaitGroup
	for _, peer := range peers {
		asking.Go(func() {
			if passed, err := cluster.Ask(ctx, c, peer, mesh.PackTrial, r.Witness, trial); passed && err == nil {
				passes.Add(1)
			}
		})
	}
	asking.Wait()
	return len(peers) > 0 && 2*int(passes.Load()) >= len(peers)
}
