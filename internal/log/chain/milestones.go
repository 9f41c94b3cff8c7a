package chain

import (
	"context"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// Nothing in a chain shows that its last objects were ever there. So its owner leaves milestones elsewhere in the bucket.

// keptMilestones is more than one, since the store may lose one of those too.
const keptMilestones = 2

// Milestone is for a committed tip.
func (t *Tip) Milestone(class store.Class) store.Request {
	return store.Request{
		Op: store.Put, Class: class, Key: format.MilestoneKey(t.Lane, t.Next), Body: [][]byte{format.EncodeMilestone(t.Lane, t.Next)}, Impatient: true,
	}
}

// FindMilestone begins to look for a lane's newest. What it returns gives that, or [Nowhere].
func FindMilestone(ctx context.Context, client store.Client, lane format.LaneID) (wait func() (format.Position, error)) {
	return findMilestone(ctx, client, lane, milestoneRequest(lane))
}

func milestoneRequest(lane format.LaneID) store.Request {
	return store.Request{Op: store.List, Class: store.Flush, Key: format.LaneMilestonesPrefix(lane), Limit: 1}
}

func findMilestone(ctx context.Context, client store.Client, lane format.LaneID, request store.Request) (wait func() (format.Position, error)) {
	listing := client.Start(ctx, request)
	return func() (format.Position, error) {
		first, err := store.FirstWanted(ctx, client, request, listing.Wait(), isMilestoneOf(lane))
		if first == nil {
			return Nowhere, err
		}
		return format.ParseMilestoneKey(lane, first.Key)
	}
}

func isMilestoneOf(lane format.LaneID) func(key string) bool {
	return func(key string) bool {
		_, stray := format.ParseMilestoneKey(lane, key)
		return stray == nil
	}
}

// CollectMilestones deletes all but the newest. It is safe for a zombie too.
func CollectMilestones(ctx context.Context, client store.Client, lane format.LaneID) error {
	client = store.Impatient(client)
	request := store.Request{Op: store.List, Class: store.Collect, Key: format.LaneMilestonesPrefix(lane), Limit: store.MaxDeleteKeys}
	milestones, err := store.ListWanted(ctx, client, request, isMilestoneOf(lane))
	if len(milestones) <= keptMilestones {
		return err
	}
	var keys []string
	for _, old := range milestones[keptMilestones:] {
		keys = append(keys, old.Key)
	}
	return store.Do(ctx, client, store.Request{Op: store.Delete, Class: store.Collect, Keys: keys}).Err
}
