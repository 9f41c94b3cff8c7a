package node

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"driftlog/internal/format"
	"driftlog/internal/kafka/transport"
	"driftlog/internal/store"
	"driftlog/internal/timing"
)

// hangUpWhileStarting sends clients on to other nodes if the start takes long. It has no Kafka error
// to give them, since even who may ask is in the store. Every client retries a connection that is reset.
func (n *Node) hangUpWhileStarting() (stop func()) {
	listener := n.listeners.bareKafka
	ctx, cancel := context.WithCancel(context.Background())
	var task sync.WaitGroup
	task.Go(func() {
		for wait := timing.Request; sleep(ctx, wait); wait = timing.Tick {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				transport.Reset(conn)
			}
		}
	})
	return sync.OnceFunc(func() {
		cancel()
		listener.SetDeadline(time.Now())
		task.Wait()
		listener.SetDeadline(time.Time{})
	})
}

// A bucketWatch is what a node knows of whether the bucket is still its cluster's.
type bucketWatch struct {
	// replaced is closed once the bucket has been emptied or swapped for another.
	replaced chan struct{}
	closing  sync.Once
	// checkedAt is when the last check began that writes were held for. It is nil until the node knows its cluster.
	checkedAt atomic.Pointer[time.Time]
	checking  singleflight.Group
}

var errReplaced = errors.New("the bucket no longer holds this cluster")

// watchBucket is needed because every slot of an emptied bucket is free, so an owner would go on
// acknowledging events that no other node could find.
func (n *Node) watchBucket(ctx context.Context) {
	for more := true; more; more = sleep(ctx, pollInterval) {
		n.checkBucket(ctx)
	}
}

func (n *Node) checkBucket(ctx context.Context) {
	result := store.Do(ctx, n.store, store.Request{Op: store.Get, Class: store.Live, Key: format.ClusterKey})
	record, err := store.Decode(result, format.DecodeCluster)
	if result.Absent() || err == nil && record.PeerSecret != n.secret {
		n.bucket.closing.Do(func() {
			n.logger.Error("the bucket no longer holds this cluster, so the node serves nothing more; restore the bucket, and restart the node",
				"store", n.config.Store, "cluster", n.clusterID)
			close(n.bucket.replaced)
		})
	}
}

// holdWrite has a node that wakes check the bucket before it changes anything there, since another cluster may have begun
// meanwhile. It goes on without an answer, or a store that serves no gets would stop every write.
func (n *Node) holdWrite(ctx context.Context) error {
	if at := n.bucket.checkedAt.Load(); at != nil && n.pauses.PausedSince(*at) {
		checked := n.bucket.checking.DoChan(n.pauses.WokeAt().String(), func() (any, error) {
			began := time.Now()
			ctx, cancel := context.WithTimeout(context.Background(), store.Silent.At(n.store.Health().Latency))
			defer cancel()
			n.checkBucket(ctx)
			n.bucket.checkedAt.Store(&began)
			return nil, nil
		})
		select {
		case <-checked:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	select {
	case <-n.bucket.replaced:
		return errReplaced
	default:
		return nil
	}
}
