package storecheck

import (
	"context"
	"errors"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/sleep"
	"driftlog/internal/store"
	"driftlog/internal/timing"
)

var ErrReplaced = errors.New("the bucket no longer holds this cluster")

// WatchBucket is needed because every slot of an emptied bucket is free, so an owner would go on
// acknowledging events that no other node could find.
//
// It also follows the peers' secret. A node that starts while the cluster's record is lost writes one with a new secret, and an operator may put the old one back.
func (w *Watch) WatchBucket(ctx context.Context) {
	secret := w.record.PeerSecret
	for more := true; more; more = sleep.For(ctx, timing.Poll) {
		first := w.firstSlot.Load()
		if first == nil && w.record.Mark() == "" {
			first, _ = w.readFirstSlot(ctx) // before the record, which shows that it is this cluster's
		}
		record := w.checkBucket(ctx, store.Routine)
		if record.ID != w.record.ID {
			continue
		}
		if w.firstSlot.Store(first); record.PeerSecret != secret {
			secret = record.PeerSecret
			w.Logger.Warn("the cluster's record has been replaced, so this node takes its key for peers", "err", w.UseSecret(secret))
		}
	}
}

// holdsCluster reports whether the bucket does, if the store says. One that still has the cluster's mark has lost an object, and has not been emptied.
// The record is zero unless it was read.
func (w *Watch) holdsCluster(ctx context.Context, rank store.Rank) (record format.Cluster, holds, known bool) {
	result := store.Do(ctx, w.Store, store.Request{Op: store.Get, Class: store.Live, Rank: rank, Key: format.ClusterKey})
	if result.Absent() {
		if holds, known = w.showsOrigin(ctx); holds {
			w.complaints.Do(func() {
				w.Logger.Error("the cluster's record is missing from the bucket: put a copy back", "key", format.ClusterKey)
			})
		}
		return format.Cluster{}, holds, known
	}
	record, err := store.Decode(result, format.DecodeCluster)
	if err != nil {
		return format.Cluster{}, false, false
	}
	return record, record.ID == w.record.ID, true
}

// showsOrigin reports whether the bucket has the cluster's mark, or else the slot with which its catalog began.
func (w *Watch) showsOrigin(ctx context.Context) (shows, known bool) {
	ours := w.firstSlot.Load()
	if ours == nil {
		return w.Store.ShowsMark(ctx)
	}
	found, known := w.readFirstSlot(ctx)
	return found != nil && *found == *ours, known
}

func (w *Watch) readFirstSlot(ctx context.Context) (_ *format.Nonce, known bool) {
	got := store.Do(ctx, w.Store, store.Request{Op: store.Get, Class: store.Live, Key: format.CatalogKey(0), Impatient: true})
	if slot, err := store.Decode(got, format.CatalogSlotDecoder(0)); err == nil {
		return &slot.Nonce, true
	}
	return nil, got.Err == nil
}

func (w *Watch) checkBucket(ctx context.Context, rank store.Rank) format.Cluster {
	record, holds, known := w.holdsCluster(ctx, rank)
	if known && !holds {
		w.closing.Do(func() {
			w.Logger.Error("the bucket no longer holds this cluster, so the node serves nothing more; restore the bucket, and restart the node",
				"store", w.URL, "cluster", w.clusterID)
			close(w.replaced)
		})
	}
	return record
}

// HoldWrite has a node that wakes check the bucket before it changes anything there, since another cluster may have begun
// meanwhile. It goes on without an answer, or a store that serves no gets would stop every write.
func (w *Watch) HoldWrite(ctx context.Context) error {
	if at := w.checkedAt.Load(); at != nil && w.Pauses.PausedSince(*at) {
		checked := w.checking.DoChan(w.Pauses.WokeAt().String(), func() (any, error) {
			began := time.Now()
			ctx, cancel := context.WithTimeout(context.Background(), store.Silent.At(w.Store.Health().Latency))
			defer cancel()
			w.checkBucket(ctx, store.Usual)
			w.checkedAt.Store(&began)
			return nil, nil
		})
		select {
		case <-checked:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	select {
	case <-w.replaced:
		return ErrReplaced
	default:
		return nil
	}
}
