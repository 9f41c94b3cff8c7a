package metadata

import (
	"context"
	"time"

	"driftlog/internal/catalog"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
)

// Peers and lanes say how much of the catalog they have had. In a bucket that was copied while it was written,
// the lanes alone show that the catalog went on, and they hold events under the ids that its next topics would get.

// heedWitnesses has the catalog expect all that a view speaks of, and reports whether it lacks any of that.
func heedWitnesses(c *catalog.Catalog, v *routing.View) (short bool) {
	c.Expect(v.CatalogSlots)
	for _, lane := range v.Lanes {
		c.Expect(lane.Holdings.CatalogSlots)
	}
	return c.Short()
}

// hearWitnesses comes before any change. While the node is new, it waits to hear of each lane that it found at its start.
// One that stays silent is stuck, and must not keep topics from being made.
func (a *Admin) hearWitnesses(ctx context.Context) {
	if until := a.Began.Add(placementWait); time.Now().Before(until) {
		waiting, cancel := context.WithDeadline(ctx, until)
		defer cancel()
		var silent stuckLanes
		heard := a.Cluster.Await(waiting, func(v *routing.View) bool {
			silent = stuckLanes{}
			for id := range format.LaneID(a.FoundLanes) {
				if v.Lane(id).Holdings == routing.UnknownHoldings {
					silent[id] = 0
				}
			}
			return len(silent) == 0
		})
		if !heard && ctx.Err() == nil {
			a.stuckLanes.Store(silent)
		}
	}
	heedWitnesses(a.Catalog, a.Cluster.View())
}
