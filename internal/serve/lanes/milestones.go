package lanes

import (
	"context"
	"sync"
	"time"

	"driftlog/internal/cluster/mesh"
	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/laneio"
	"driftlog/internal/sleep"
	"driftlog/internal/store"
)

const (
	// milestoneInterval is the least time between a lane's milestones, and so about how long its last segment can go without one.
	milestoneInterval = time.Second
	// milestonesPerCollection is how many may gather.
	milestonesPerCollection = 16
)

// leaveMilestones puts one as the epoch begins, and then whenever the lane has moved on. It never waits for their collection.
func (t *ownership) leaveMilestones(ctx context.Context, l *laneio.Lane) {
	client, last, count, gathered := t.owner.Store, chain.Nowhere, 0, mesh.NewBell()
	repeat := func(due mesh.Bell, round func() error) {
		watch := t.owner.Lanes.Metrics.Watch("milestone", t.owner.Lanes.Logger.With("lane", l.ID))
		defer watch.Close()
		for ; ctx.Err() == nil && due.Await(ctx); sleep.For(ctx, milestoneInterval) {
			if watch.Round(round) != nil {
				due.Ring()
			}
		}
	}
	var collecting sync.WaitGroup
	defer collecting.Wait()
	collecting.Go(func() { repeat(gathered, func() error { return chain.CollectMilestones(ctx, client, l.ID) }) })
	t.moved.Ring()
	repeat(t.moved, func() error {
		tip := tipOf(l)
		if tip.Next == last {
			return nil
		}
		if err := store.Do(ctx, client, tip.Milestone(store.Pack)).Err; err != nil {
			return err
		}
		if last, count = tip.Next, count+1; count%milestonesPerCollection == 2 { // early in each epoch, but not in the rush of its takeover
			gathered.Ring()
		}
		return nil
	})
}

// inheritNeeds is for a lane that has needs already, and may not be listed among the [Dependents]. Either its last owner ended
// too soon for that, or an operator has waived them, and then its milestones are gone too. So this comes before the epoch's first milestone.
// Needs that are waived are dropped, or a lane that was taken short would be refused again.
// It reports false if the epoch has ended first, which must then leave no milestone.
func (t *ownership) inheritNeeds(ctx context.Context, l *laneio.Lane) (settled bool) {
	client := store.Impatient(t.owner.Store)
	listed := store.Do(ctx, client, store.Request{Op: store.Get, Class: store.Live, Key: format.DependentKey(l.ID)})
	if listed.Err == nil && !listed.Absent() {
		return true
	}
	if newest, err := chain.FindMilestone(ctx, client, l.ID)(); ctx.Err() != nil {
		return false
	} else if listed.Err == nil && err == nil && newest == chain.Nowhere {
		return l.DropNeeds(ctx) == nil
	}
	t.needs.Ring()
	return true
}

// declareNeeds lists the lane among the [Dependents], once it has needs.
func (t *ownership) declareNeeds(ctx context.Context, l *laneio.Lane) {
	if !t.needs.Await(ctx) {
		return
	}
	tip := tipOf(l)
	put := tip.Milestone(store.Live)
	for put.Key = format.DependentKey(l.ID); store.Do(ctx, t.owner.Store, put).Err != nil && sleep.For(ctx, store.RetrySoon); {
	}
}

func (t *ownership) noteNeeds(needs format.Needs) {
	if len(needs) > 0 {
		t.needs.Ring()
	}
}

func tipOf(l *laneio.Lane) (tip chain.Tip) {
	l.Inspect(func(state *fold.State) { tip = state.Tip })
	return tip
}
