// Package vetting keeps a node from any dealings with a peer until the two have shown that they use one bucket. The peers' key
// does not show that: a copy of the bucket has the key too, and the heartbeats that lead to the live nodes.
//
// Any of three things shows it, for as long as both processes live. So a link is made again without the store.
//
//   - The two have each read a nonce that the other has just written. A caller begins with this.
//   - The peer is reachable, so every link on the way to it has been vetted.
//   - The peer calls this very node, and its heartbeat is in this node's bucket. It has then vetted this node.
//
// See journal/one-bucket.md.
package vetting

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"driftlog/internal/cluster/mesh"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/sleep"
	"driftlog/internal/store"
	"driftlog/internal/timing"
)

const (
	// maxPeers are remembered. That is a hundred restarts of the largest cluster that has been tried.
	maxPeers = 30_000
	// ignoreFor is how long a peer's heartbeats count for nothing once it has failed. They then lead to another trial.
	ignoreFor = time.Minute
	// newsTick is how often a connection that waits for its peer to be vetted looks again.
	newsTick = timing.Tick / 10
)

var (
	// linkWait is how long a starting node waits for a link to a peer that has answered.
	linkWait = store.Wait{RoundTrips: 8, Plus: 4 * time.Second}
	// trialTime bounds a trial, with all of its looks.
	trialTime = store.Wait{RoundTrips: 20, Plus: 2 * store.Patience}
)

var errUnvetted = errors.New("the peer has not shown that it uses this node's bucket")

// Config is what a Vetter needs from its node.
type Config struct {
	Client  store.Client
	Latency func() time.Duration
	View    func() *routing.View
	// Call connects to [mesh.Vetting].
	Call mesh.Caller
	// Outdated hears of a peer whose build cannot be vetted.
	Outdated func(*format.Statement)
	Logger   *slog.Logger
}

// A Vetter knows which peers use its node's bucket.
type Vetter struct {
	config Config
	// life is that of the trials, which outlast the calls that wait for them.
	life context.Context
	end  context.CancelFunc

	mu     sync.Mutex
	vetted *simplelru.LRU[format.NodeID, struct{}]
	// strangers are the peers that have been tried, until they are reachable.
	strangers *simplelru.LRU[format.NodeID, *stranger]
}

type stranger struct {
	// trying says that a trial which this node began is under way, and gone that the last found nobody at the peer's address.
	trying atomic.Bool
	gone   bool
	// answeredAt is when it was first found to be alive, and missedAt when it last seemed to use another bucket.
	answeredAt, missedAt time.Time
	warning              sync.Once
}

// New returns a Vetter, which must be closed.
func New(config Config) *Vetter {
	v := &Vetter{config: config}
	v.life, v.end = context.WithCancel(context.Background())
	v.vetted, _ = simplelru.NewLRU[format.NodeID, struct{}](maxPeers, nil) // they refuse only a size below 1
	v.strangers, _ = simplelru.NewLRU[format.NodeID, *stranger](maxPeers, nil)
	return v
}

// Close ends the trials.
func (v *Vetter) Close() { v.end() }

// Reached takes the reachable nodes of each view, before anyone acts on it.
func (v *Vetter) Reached(nodes []*format.Statement) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, node := range nodes {
		v.vetted.Add(node.ID, struct{}{})
		v.strangers.Remove(node.ID)
	}
}

func (v *Vetter) pass(peer format.NodeID) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.vetted.Add(peer, struct{}{})
}

func (v *Vetter) check(peer format.NodeID) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if !v.vetted.Contains(peer) {
		return errUnvetted
	}
	return nil
}

// note changes a peer's record under the lock, and returns it.
func (v *Vetter) note(peer format.NodeID, change func(*stranger)) *stranger {
	v.mu.Lock()
	defer v.mu.Unlock()
	s, tried := v.strangers.Get(peer)
	if !tried {
		s = &stranger{}
		v.strangers.Add(peer, s)
	}
	change(s)
	return s
}

// MayCall is [mesh.Config.MayCall]. It waits no longer than a handshake may take, and the trial goes on for the next call.
func (v *Vetter) MayCall(ctx context.Context, peer *format.Statement) error {
	if v.check(peer.ID) == nil {
		return nil
	}
	s := v.note(peer.ID, func(*stranger) {})
	if !s.trying.Swap(true) {
		go func() {
			defer s.trying.Store(false)
			v.try(v.life, peer)
		}()
	}
	ctx, cancel := context.WithTimeout(ctx, timing.PeerAnswer)
	defer cancel()
	return v.await(ctx, peer.ID, s.trying.Load)
}

// await returns as soon as a peer is vetted, in whichever way.
func (v *Vetter) await(ctx context.Context, peer format.NodeID, hopeful func() bool) error {
	for hopeful() && v.check(peer) != nil && sleep.For(ctx, newsTick) {
	}
	return v.check(peer)
}

// MayAnswer is [mesh.Config.MayAnswer]. Word that the caller is reachable may be just behind its call, and then the store is not needed.
func (v *Vetter) MayAnswer(ctx context.Context, caller format.NodeID, awaitWord func() error) error {
	if v.check(caller) == nil {
		return nil
	} else if err := awaitWord(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, store.GiveUp.At(v.config.Latency()))
	defer cancel()
	go func() {
		defer cancel()
		got := store.Do(ctx, v.config.Client, store.Request{Op: store.Get, Class: store.Flush, Key: format.HeartbeatKey(caller)})
		if heartbeat, err := store.Decode(got, format.DecodeHeartbeat); err == nil && heartbeat.Statement.ID == caller {
			v.pass(caller)
		}
	}()
	return v.await(ctx, caller, func() bool { return true })
}

// Heeds reports whether a heartbeat is to be believed. One may have been copied from another bucket, and then says nothing of this one's lanes.
// An owner that has in truth been replaced by a node that it has never met learns so from the seal.
func (v *Vetter) Heeds(h format.Heartbeat) bool {
	view := v.config.View()
	contests := func(claim format.Claim) bool {
		route := view.Lane(claim.Lane)
		return route.Owner != nil && claim.Epoch >= route.Epoch && slices.Contains(view.Nodes, route.Owner)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	s, tried := v.strangers.Peek(h.Statement.ID)
	foreign := tried && time.Since(s.missedAt) < ignoreFor
	return v.vetted.Contains(h.Statement.ID) || !foreign && !slices.ContainsFunc(h.Statement.Claims, contests)
}

// Awaits reports whether some peer has just answered, and may be about to link. A starting node must not take itself for the only one meanwhile.
func (v *Vetter) Awaits() bool {
	wait := linkWait.At(v.config.Latency())
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.ContainsFunc(v.strangers.Values(), func(s *stranger) bool { return !s.gone && time.Since(s.answeredAt) < wait })
}
