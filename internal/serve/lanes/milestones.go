package lanes

import (
	"context"
	"time"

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

// leaveMilestones puts one as the epoch begins, and then whenever the lane has moved on.
func (t *ownership) leaveMilestones(ctx context.Context, l *laneio.Lane) {
	client, last, count := t.owner.Store, chain.Nowhere, 0
	watch := t.owner.Lanes.Metrics.Watch("milestone", t.owner.Lanes.Logger.With("lane", l.ID))
	defer watch.Close()
	leave := func() error {
		tip := tipOf(l)
		if tip.Next == last {
			return nil
		}
		if err := store.Do(ctx, client, tip.Milestone(store.Pack)).Err; err != nil {
			t.moved.Ring()
			return err
		}
		if last, count = tip.Next, count+1; count%milestonesPerCollection != 2 { // early in each epoch, but not in the rush of its takeover
			return nil
		}
		return chain.CollectMilestones(ctx, client, l.ID)
	}
	for t.moved.Ring(); ctx.Err() == nil && t.moved.Await(ctx); sleep.For(ctx, milestoneInterval) {
		_ = watch.Round(leave) // which reports a failure
	}
}

// declareNeeds lists the lane among the [Dependents], once a segment has needs. Every owner does, since an earlier one may have died too soon.
func (t *ownership) declareNeeds(ctx context.Context, l *laneio.Lane) {
	if l.Inspect(func(state *fold.State) { t.noteNeeds(state.Needs) }); !t.needs.Await(ctx) {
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
