package node

import (
	"context"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/fold"
	"driftlog/internal/sleep"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

// whileOwning runs a test in virtual time, beside a node that has taken over a lane with some needs.
func whileOwning(t *testing.T, bucket store.Bucket, needs format.Needs, test func(n *Node)) {
	fromTakeover(t, bucket, needs, func(n *Node) {
		time.Sleep(2 * time.Second)
		test(n)
	})
}

func fromTakeover(t *testing.T, bucket store.Bucket, needs format.Needs, test func(n *Node)) {
	ctx, stop := context.WithCancel(t.Context())
	client := driver.NewDriver(bucket, driver.DriverOptions{})
	must(t, catalog.New(client, func() catalog.Layout { return catalog.Layout{} }, func() {}).Change(ctx, catalog.Create("payments", format.NewNonce(), 1, nil, func(int) int64 { return 0 })))
	n := assembleDeafNode(t, bucket)
	n.listeners.close() // a socket that is waited on would stop virtual time
	first, err := fold.NewFollower(client, 0).TakeOver(ctx, n.self.ID+1, format.NewNonce())
	must(t, err)
	segment := format.Segment{At: first.Next, Nonce: first.Nonce, Needs: needs}
	must(t, bucket.Put(ctx, format.SlotKey(0, first.Next), [][]byte{segment.Head()}))
	state, err := fold.NewFollower(client, 0).TakeOver(ctx, n.self.ID, format.NewNonce())
	must(t, err)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stop()
	tasks.Go(func() { n.owner.Own(ctx, state) })
	test(n)
}

type hangingDeletes struct{ store.Bucket }

func (b hangingDeletes) Delete(ctx context.Context, keys []string) error {
	if strings.HasPrefix(keys[0], format.MilestonesPrefix) {
		<-ctx.Done()
		return ctx.Err()
	}
	return b.Bucket.Delete(ctx, keys)
}

func TestMilestonesKeepUpWhileTheirDeletionHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		whileOwning(t, hangingDeletes{driver.NewMemory()}, nil, func(n *Node) {
			for range 30 {
				n.owned.Lane(0).RaiseLeaderEpochs(func(error) {})
				time.Sleep(1100 * time.Millisecond)
				state, err := fold.ReadBare(t.Context(), n.store, 0)
				must(t, err)
				if newest, err := chain.FindMilestone(t.Context(), n.store, 0)(); newest != state.Next {
					t.Fatalf("the lane is at %v, and its milestone at %v: %v", state.Next, newest, err)
				}
			}
		})
	})
}

func TestALaneDropsItsNeedsOnlyIfAnOperatorHasWaivedThem(t *testing.T) {
	for _, waived := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			bucket := driver.NewMemory()
			if !waived {
				must(t, bucket.Put(t.Context(), format.DependentKey(0), nil))
			}
			whileOwning(t, bucket, format.Needs{{Lane: 1, At: format.Position{Epoch: 5}}}, func(n *Node) {
				if state, err := fold.ReadBare(t.Context(), n.store, 0); err != nil || (len(state.Needs) == 0) != waived {
					t.Errorf("waived=%v, and the lane needs %v: %v", waived, state.Needs, err)
				}
			})
		})
	}
}

// A milestoned bucket has a milestone of the first owner's beside its segment.
type milestoned struct{ store.Bucket }

func (b milestoned) Put(ctx context.Context, key string, body [][]byte) error {
	if key == format.SlotKey(0, format.Position{}) {
		milestone := new(chain.Tip).Milestone(store.Live)
		if err := b.Bucket.Put(ctx, milestone.Key, milestone.Body); err != nil {
			return err
		}
	}
	return b.Bucket.Put(ctx, key, body)
}

func TestNeedsAreKeptAndListedThoughTheirOwnerCrashedBeforeItListedThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := driver.NewMemory()
		whileOwning(t, milestoned{bucket}, format.Needs{{Lane: 1, At: format.Position{Epoch: 5}}}, func(n *Node) {
			if state, err := fold.ReadBare(t.Context(), n.store, 0); err != nil || len(state.Needs) == 0 {
				t.Errorf("the lane needs nothing: %v", err)
			}
			if store.Do(t.Context(), n.store, store.Request{Op: store.Get, Class: store.Live, Key: format.DependentKey(0)}).Absent() {
				t.Error("the lane is not listed")
			}
		})
	})
}

// slowMilestones takes a second to list them.
type slowMilestones struct{ store.Bucket }

func (b slowMilestones) List(ctx context.Context, prefix, after string, limit int) ([]store.Object, error) {
	if strings.HasPrefix(prefix, format.MilestonesPrefix) {
		sleep.For(ctx, time.Second)
	}
	return b.Bucket.List(ctx, prefix, after, limit)
}

func TestAStopJustAfterAWaiverDoesNotUndoIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := driver.NewMemory()
		fromTakeover(t, slowMilestones{bucket}, format.Needs{{Lane: 1, At: format.Position{Epoch: 5}}}, func(n *Node) {
			time.Sleep(100 * time.Millisecond)
			n.owned.Lane(0).HandOver()
			time.Sleep(5 * time.Second)
			if state, err := fold.ReadBare(t.Context(), n.store, 0); err != nil || len(state.Needs) == 0 {
				t.Fatalf("it has had time to drop its needs: %v", err)
			}
			for _, prefix := range []string{format.MilestonesPrefix, format.DependentsPrefix} {
				if left, err := bucket.List(t.Context(), prefix, "", 1); err != nil || len(left) > 0 {
					t.Errorf("the next owner would keep them, for it has left %v: %v", left, err)
				}
			}
		})
	})
}
