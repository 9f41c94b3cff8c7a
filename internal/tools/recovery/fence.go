package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"driftlog/internal/cluster/roster"
	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/sleep"
	"driftlog/internal/store"
	"driftlog/internal/timing"
)

// A node that was paused may wake during a recovery, and a supervisor may start one. Heartbeats only spare the old cluster if that is
// noticed in time. What keeps its events is the store: a plan is carried out only once each lane is sealed where the plan has it end,
// and its next epoch is taken. A fence in place of the cluster's record stops the nodes themselves, and keeps new ones from starting.

// ErrLive refuses a bucket that something is writing to.
var ErrLive = errors.New("the bucket is in use")

// AwaitStillness returns ErrLive if a heartbeat changes. A copy has recent ones that never will, so it may take a beat to tell.
func AwaitStillness(ctx context.Context, bucket store.Bucket, waiting func(time.Duration)) error {
	const beat, look = 12 * time.Second, 500 * time.Millisecond
	client, beats := rawClientOf(bucket), map[format.NodeID]uint64{}
	for waited := time.Duration(0); waited <= beat; waited += look {
		census, err := roster.PreviewCensus(ctx, client, time.Now)
		if err != nil || len(census) == 0 {
			return err
		}
		for _, h := range census {
			if last, known := beats[h.Statement.ID]; waited > 0 && (!known || last != h.Beat) {
				return inUse(h)
			}
			beats[h.Statement.ID] = h.Beat
		}
		if waited == 0 {
			waiting(beat)
		}
		if !sleep.For(ctx, look) {
			return ctx.Err()
		}
	}
	return nil
}

func inUse(h format.Heartbeat) error {
	err := fmt.Errorf("%w: the node at %s is running on it, or is still being replicated to it; stop every node and the replication", ErrLive, h.Statement.Address())
	if h.Build.Recovery > 0 {
		return fmt.Errorf("%w. That node is of a recovered cluster: if a run was interrupted, it had done its work, and its report is %s", err, reportKey(h.Build.Recovery))
	}
	return err
}

func (p *Plan) listHeartbeats(ctx context.Context) (err error) {
	p.heartbeats, err = list(ctx, p.current, format.HeartbeatsPrefix, "")
	return err
}

// hasNewHeartbeat reports whether any has been written since the examination began.
func (p *Plan) hasNewHeartbeat(ctx context.Context) (bool, error) {
	known := map[string]time.Time{}
	for _, object := range p.heartbeats {
		known[object.Key] = object.Modified
	}
	listed, err := list(ctx, p.current, format.HeartbeatsPrefix, "")
	return slices.ContainsFunc(listed, func(o store.Object) bool {
		was, listed := known[o.Key]
		return !listed || !was.Equal(o.Modified)
	}), err
}

// checkUnchanged is the last refusal that leaves the bucket as it was.
func (p *Plan) checkUnchanged(ctx context.Context) error {
	if last, err := roster.LastRecovery(ctx, p.rawSource); err != nil {
		return err
	} else if last.Mark != "" && last.Mark != p.mark {
		return overtakenBy(last)
	}
	stirred, err := p.hasNewHeartbeat(ctx)
	if stirred {
		return fmt.Errorf("%w: a node has started or woken, or is still being replicated to it; stop every node and the replication", ErrLive)
	}
	return err
}

// fence sets the old cluster's record aside, and replaces it.
func (w *writer) fence(ctx context.Context) error {
	key, fence := w.mark.Stored(format.ClusterKey), w.mark.Fence()
	got := get(ctx, w.raw, key, store.Range{})
	record, _ := store.Decode(got, format.DecodeCluster)
	object, err := got.Bytes()
	if _, fenced := record.Fences(); fenced {
		return nil
	} else if err == nil {
		err = put(ctx, w.raw, format.SetAsidePrefix(w.recovery.Epoch)+key, object)
	}
	if err := unlessUnusable(err); err != nil {
		return err
	}
	return w.putFence(ctx, key, fence)
}

func (w *writer) putFence(ctx context.Context, key string, fence format.Cluster) error {
	if err := put(ctx, w.raw, fence.Mark().Stored(format.CatalogKey(0)), format.EncodeFence()); err != nil {
		return err
	}
	return put(ctx, w.raw, key, fence.Encode())
}

// stopLanes makes the plan anew until no node has done anything since it was made.
func (w *writer) stopLanes(ctx context.Context) error {
	const mostExaminations = 5
	for range mostExaminations {
		if stirred, err := w.sealAll(ctx); !stirred || err != nil {
			return err
		}
		if alive, err := w.hasNewHeartbeat(ctx); err != nil {
			return err
		} else if alive { // nodes see the fence meanwhile, and stop deleting packs and changing the catalog
			sleep.For(ctx, 2*timing.Poll)
		}
		again, err := Examine(ctx, w.bucket, w.Options)
		if err != nil {
			return err
		} else if again.mark != w.mark {
			return overtakenBy(again.last)
		}
		*w.Plan = *again
	}
	return fmt.Errorf("%w: a node or the replication goes on writing to it; stop every node and the replication", ErrLive)
}

// sealAll reports whether the bucket has something that the plan lacks.
func (p *Plan) sealAll(ctx context.Context) (bool, error) {
	var grown atomic.Bool
	err := each(p.lanes, requestsAtOnce, func(_ int, l *lane) error {
		further, err := l.seal(ctx, p.current)
		grown.CompareAndSwap(false, further)
		return err
	})
	if err != nil || grown.Load() {
		return grown.Load(), err
	}
	next := p.catalog.Slots()
	if _, err := store.Decode(get(ctx, p.current, format.CatalogKey(next), store.Range{}), format.CatalogSlotDecoder(next)); !unusable(err) {
		return true, err
	}
	return p.hasNewHeartbeat(ctx)
}

// findEnds reads each lane's open records to the last, since the next is to be taken.
func (p *Plan) findEnds(ctx context.Context) error {
	return each(p.lanes, lanesAtOnce, func(_ int, l *lane) error {
		for {
			if open, err := l.open(ctx, l.lastEpoch+1); open == nil || err != nil {
				return err
			}
		}
	})
}

// seal takes the first slot that is not known to be committed, and the next epoch. It reports whether the lane has gone further.
func (l *lane) seal(ctx context.Context, client store.Client) (further bool, err error) {
	end := format.Position{Epoch: l.lastEpoch, Slot: l.committed[l.lastEpoch]}
	// An owner that is at work outruns a seal in its next slot, so each goes twice as far ahead.
	for at, lead := end, format.Slot(1); ; at.Slot, lead = at.Slot+lead, 2*lead {
		key := format.SlotKey(l.id, at)
		result := claim(ctx, client, key, format.Seal{Lane: l.id, At: at}.Encode())
		if result.Won {
			break
		}
		segment, err := store.Decode(result, format.DecodeSegment)
		if err != nil && !unusable(err) {
			return false, format.InObject(key, err)
		} else if err != nil || segment.Lane != l.id || segment.At != at {
			break
		}
		further = true
	}
	key := format.OpenKey(l.id, end.Epoch+1)
	if result := claim(ctx, client, key, format.EncodeFence()); !result.Won {
		open, err := store.Decode(result, format.DecodeOpen)
		if err := unlessUnusable(err); err != nil {
			return false, format.InObject(key, err)
		}
		further = further || err == nil && open.Lane == l.id && open.Epoch == end.Epoch+1
	}
	// As in a takeover, the slot may have been empty because its segment was collected.
	newest, err := chain.NewestCheckpoint(ctx, client, l.id)
	return further || end.Before(newest), err
}
