package node

import (
	"context"
	"maps"
	"sync"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/format"
)

// A stock consumer that is sent to a frozen coordinator waits 30 s there, which is most of its
// session, and the view names a node for about a second after it has frozen. So a node calls a
// coordinator before it names it. See journal/sessions.md.

const (
	rollCallTimeout = 250 * time.Millisecond
	// rollCallLife is how long one call's outcome serves, which bounds the calls in a storm of questions.
	rollCallLife = 100 * time.Millisecond
	// maxWithheld outlasts a failover. A node that is still in the view by then is only cut off from this one.
	maxWithheld = 3 * time.Second
	// absenceMemory is how long a silence is taken to last while nobody asks.
	absenceMemory = 2 * time.Second
)

// rollCalls has the latest call to each node.
type rollCalls struct {
	mu    sync.Mutex
	calls map[format.NodeID]*rollCall
}

type rollCall struct {
	done chan struct{}
	// These are guarded by the lock. silentSince is the end of the first of a series of unanswered calls.
	ended, answered      bool
	endedAt, silentSince time.Duration
}

// vouchesFor says whether a client may be sent to a node.
func (r *rollCalls) vouchesFor(id format.NodeID, now func() time.Duration, call func() (answered bool)) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.calls, func(_ format.NodeID, c *rollCall) bool { return c.ended && now()-c.endedAt > absenceMemory })
	c := r.calls[id]
	if last := c; last == nil || last.ended && now()-last.endedAt >= rollCallLife {
		c = &rollCall{done: make(chan struct{})}
		if r.calls == nil {
			r.calls = map[format.NodeID]*rollCall{}
		}
		r.calls[id] = c
		r.mu.Unlock()
		answered := call()
		r.mu.Lock()
		c.ended, c.answered, c.endedAt, c.silentSince = true, answered, now(), now()
		if last != nil && !last.answered {
			c.silentSince = last.silentSince
		}
		close(c.done)
	} else {
		r.mu.Unlock()
		<-c.done
		r.mu.Lock()
	}
	return c.answered || c.endedAt-c.silentSince >= maxWithheld
}

// awakeCoordinator is nil if the shard has no owner. If its owner is silent it waits for the next,
// since a client that had to ask again might ask the frozen node.
func (n *Node) awakeCoordinator(ctx context.Context, shard format.Shard) *format.Member {
	owner := n.cluster.View().Coordinator(shard)
	if owner == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxWithheld+2*rollCallTimeout)
	defer cancel()
	for owner == nil || !n.isAwake(ctx, owner) {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(rollCallLife):
			owner = n.cluster.View().Coordinator(shard)
		}
	}
	return owner
}

func (n *Node) isAwake(ctx context.Context, peer *format.Member) bool {
	return peer.ID == n.self.ID || !n.WriteVersion().Has(format.RollCalls) || n.rollCalls.vouchesFor(peer.ID, n.now, func() bool {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), rollCallTimeout) // others share the call
		defer cancel()
		conn, err := n.cluster.Call(ctx, peer, cluster.RollCall)
		if err == nil {
			conn.Close()
		}
		return err == nil
	})
}
