package lanes

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/cluster/mesh"
	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/fold"
	"driftlog/internal/timing"
)

// This file is how a node that takes a lane over learns how far the others have seen it. A
// lane's last segments leave no trace in a store that loses them, but their readers' nodes remember.

// A takeover waits for answers until so long after it asked. Its own requests to the store take about as long as a
// standby waits, so a frozen peer costs that next to nothing. Any other node has only its peers to go by.
const standbysWait, strangersWait = timing.Tick, timing.Hiccup

// maxAsked bounds the handshakes of one takeover. With hundreds, the answers that matter would come too late.
const maxAsked = 64

// likeliest are the nodes to ask about a lane: those that own, follow or serve it, and then those that its readers are sent to.
func likeliest(nodes []*format.Statement, id format.LaneID) []*format.Statement {
	rank := func(m *format.Statement) uint64 {
		owns := slices.ContainsFunc(m.Claims, func(c format.Claim) bool { return c.Lane == id })
		if owns || m.Seat.Taken && m.Seat.Lane == id || slices.Contains(m.Warm, id) {
			return 0
		}
		return format.Mix(m.ID, id)
	}
	nodes = slices.SortedFunc(slices.Values(nodes), func(a, b *format.Statement) int { return cmp.Compare(rank(a), rank(b)) })
	return nodes[:min(len(nodes), maxAsked)]
}

// witnesses has how far each lane is known to be committed, from this node's followers and its peers' answers.
type witnesses struct {
	mu   sync.Mutex
	next map[format.LaneID]format.Position
}

// note returns the furthest so far.
func (w *witnesses) note(id format.LaneID, next format.Position) format.Position {
	w.mu.Lock()
	defer w.mu.Unlock()
	if known, has := w.next[id]; has {
		next = format.Later(next, known)
	} else if w.next == nil {
		w.next = map[format.LaneID]format.Position{}
	}
	w.next[id] = next
	return next
}

// ask is [chain.Follower.AskPeers]. It does not wait for the old owner, which is most likely why there is a takeover.
func (w *witnesses) ask(ctx context.Context, id format.LaneID, peers []*format.Statement, owner format.NodeID, followed bool,
	ask func(context.Context, *format.Statement, format.LaneID) (format.Position, error)) (answer func() format.Position) {
	wait := strangersWait
	if followed {
		wait = standbysWait
	}
	deadline, awaited := time.After(wait), 0
	ended := make(chan struct{}, len(peers))
	for _, peer := range peers {
		if peer.ID != owner {
			awaited++
		}
		go func() {
			ctx, cancel := context.WithTimeout(ctx, timing.PeerAnswer)
			defer cancel()
			if next, err := ask(ctx, peer, id); err == nil {
				w.note(id, next)
			}
			if peer.ID != owner {
				ended <- struct{}{}
			}
		}()
	}
	return func() format.Position {
		for ; awaited > 0; awaited-- {
			select {
			case <-ended:
			case <-deadline:
				awaited = 0
			}
		}
		return w.note(id, chain.Nowhere)
	}
}

// AskSeen asks a peer how far it has seen a lane.
func (f *Follower) AskSeen(ctx context.Context, peer *format.Statement, id format.LaneID) (format.Position, error) {
	return cluster.Ask(ctx, f.Cluster, peer, mesh.Seen, f.TellSeen, id)
}

// seen is the slot after the newest that this node knows to be committed, unless it owns the lane.
func (f *Follower) seen(id format.LaneID) format.Position {
	return f.witnesses.note(id, f.Replicas.Reached(id))
}

// TellSeen answers AskSeen.
func (f *Follower) TellSeen(_ context.Context, id format.LaneID) (format.Position, error) {
	if l := f.Owned.Lane(id); l != nil {
		l.Inspect(func(state *fold.State) { f.witnesses.note(id, state.Next) })
	}
	return f.seen(id), nil
}
