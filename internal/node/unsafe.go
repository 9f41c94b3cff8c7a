package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/cluster/racing"
	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/store"
	"driftlog/internal/store/race"
)

// This file is what a node does about a store whose put-if-absent is not atomic. One that has proof stops for good, and records
// the proof in the bucket, where it stops every other node until an operator removes it. See journal/bugs/unsafe-stores.md.

// A verdict is the proof, once the node has any.
type verdict struct {
	// reached ends when unsafe is set.
	reached context.Context
	reach   context.CancelFunc
	once    sync.Once
	unsafe  *race.Unsafe
}

func (n *Node) condemn(unsafe *race.Unsafe) {
	n.verdict.once.Do(func() {
		n.verdict.unsafe = unsafe
		n.verdict.reach()
	})
}

// recordVerdict leaves a record that the node has only read as it is.
func (n *Node) recordVerdict(ctx context.Context, key string, unsafe *race.Unsafe) {
	if unsafe.Key != "" {
		return
	}
	if err := race.Record(ctx, n.store, key, unsafe.Evidence); err != nil {
		n.logger.Error("could not record that the store is unsafe; stop every node", "err", err)
	}
}

// refuseStore ends a start.
func (n *Node) refuseStore(ctx context.Context, key string, unsafe *race.Unsafe) error {
	ctx, cancel := context.WithTimeout(ctx, store.Patience)
	defer cancel()
	n.recordVerdict(ctx, key, unsafe)
	return unsafe
}

// newRacer keeps the node from any work until the Racer admits it.
func (n *Node) newRacer(bucket store.Bucket) *racing.Racer {
	n.cluster.Update(func(c *cluster.Core) { c.HoldBack(true) })
	return racing.New(racing.Config{
		Bucket: bucket, Client: n.store, Latency: func() time.Duration { return n.store.Health().Latency },
		View: n.cluster.View, Call: n.cluster.Mesh.Call, Founding: n.catalog.Snapshot().Lanes() == 0, MayWrite: n.holdWrite,
		Admit:   func() { n.cluster.Update(func(c *cluster.Core) { c.HoldBack(false) }) },
		Condemn: n.condemn, Logger: n.logger,
	})
}

// watchVerdict is how a node learns what another has proved.
func (n *Node) watchVerdict(ctx context.Context) {
	for more := true; more; more = sleep(ctx, pollInterval) {
		err := race.Recorded(ctx, store.Impatient(n.store), store.Live, format.UnsafeStoreKey)
		if unsafe, recorded := errors.AsType[*race.Unsafe](err); recorded {
			n.condemn(unsafe)
		}
	}
}

// wonTwice is [driver.DriverOptions.WonTwice].
func (n *Node) wonTwice(key string) {
	ctx, cancel := context.WithTimeout(n.verdict.reached, store.LongPatience)
	defer cancel()
	if chain.NeverDeleted(ctx, n.store, key) {
		n.condemnOwnBucket(ctx, fmt.Sprintf("it let two puts with If-None-Match: * win %s", n.storedKey(key)))
	}
}

// checkLostLane looks for a successor that was given what this node had won. That may take a moment to open its epoch.
func (n *Node) checkLostLane(ctx context.Context, tip chain.Tip) {
	ctx, cancel := context.WithTimeout(ctx, store.Patience)
	defer cancel()
	for more := true; more; more = sleep(ctx, store.RetrySoon) {
		key, known := tip.Usurped(ctx, n.store)
		if key != "" {
			n.condemnOwnBucket(ctx, fmt.Sprintf("it told one node that it had won %s, and let another write there", n.storedKey(key)))
		}
		if known {
			return
		}
	}
}

// condemnOwnBucket first makes sure that the bucket has not been emptied, after which any key can be won again.
func (n *Node) condemnOwnBucket(ctx context.Context, evidence string) {
	if n.bucket.checkedAt.Load() == nil {
		return // the node does not know its cluster yet, and has its races ahead of it
	}
	got := store.Do(ctx, n.store, store.Request{Op: store.Get, Class: store.Live, Key: format.ClusterKey})
	if record, err := store.Decode(got, format.DecodeCluster); err == nil && record.PeerSecret == n.secret {
		n.condemn(&race.Unsafe{Evidence: evidence})
	}
}

func (n *Node) storedKey(key string) string {
	if mark := n.mark.Load(); mark != nil {
		return mark.Stored(key)
	}
	return key
}
