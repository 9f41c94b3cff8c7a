package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/cluster/placement"
	"driftlog/internal/format"
)

// retireBound is for lanes to follow a load that has stopped.
const retireBound = 5 * time.Minute

// ampleLaneLoad is more than any run comes to.
const ampleLaneLoad = 80 << 20

// A demand is what the number of lanes follows.
type demand struct {
	// laneLoad is zero for a lane a node.
	laneLoad int64
	// carries, if set, is what a lane takes before it is split, and lets it spend two shares.
	carries int64
	// firstLanes is zero for a cluster that begins with as many as it may have.
	firstLanes int
	// While faults last, the load counts for nothing in a lull, and lanes retire after so long.
	lull        bool
	retireAfter time.Duration
	// clientBytesPerSecond is what a node exchanges with its clients while it has any. Batches are far smaller here than in life.
	clientBytesPerSecond int64
}

// drawDemand has a source of its own, so that a seed's other draws are as they were. A partition
// counts for 4 KiB a second, and a producer for 2 to 1,000 more.
func drawDemand(seed uint64) demand {
	r := rand.New(rand.NewPCG(seed, 0xde))
	loads := []int64{0, 0, 0, 0, 8 << 10, 24 << 10, 64 << 10, 128 << 10, 128 << 10, ampleLaneLoad}
	d := demand{
		laneLoad: loads[r.IntN(len(loads))], retireAfter: time.Duration(1+r.IntN(4)) * time.Second / 2,
	}
	if d.laneLoad == ampleLaneLoad || r.IntN(4) > 0 { // or there would be few crews
		d.firstLanes = 1
	}
	d.clientBytesPerSecond = []int64{200 << 20, 10 << 20, 1 << 20, 16 << 10}[r.IntN(4)]
	if r.IntN(3) == 0 {
		d.carries = 4 * d.laneLoad
	}
	return d
}

// startLulls makes the load seem to come and go. Some seeds go on for long enough for it to come back.
func (w *world) startLulls() {
	const period = 9 * time.Second
	d := &w.scenario.demand
	if d.laneLoad == 0 {
		return
	}
	if d.laneLoad >= 64<<10 && d.laneLoad < ampleLaneLoad && w.scenario.loadWeight > 1 && w.chance(0.5) {
		w.scenario.faultyFor += 3 * period
	}
	for at := period; at < w.scenario.faultyFor; at += period {
		w.after(at, func() { d.lull = !d.lull })
	}
}

func (w *world) weightOfLoad() int {
	if w.faulty && w.scenario.demand.lull {
		return 0
	}
	return w.scenario.loadWeight
}

// tellDemand is for each tick.
func (n *node) tellDemand(local *cluster.Local) {
	d, v := n.scenario.demand, n.view()
	n.budget.Allow(v.Shares, v.OwnLanes)
	if local.LaneLoad, local.FirstLanes, local.Carries = d.laneLoad, d.firstLanes, d.carries; n.faulty {
		local.RetireAfter = d.retireAfter
	}
}

// countShed is for a move that is beginning.
func (t *ownership) countShed(shed placement.Shed) {
	if shed.None() {
		return
	}
	v := t.view()
	retires := t.scenario.demand.laneLoad > 0 && !slices.Contains(v.Layout.Takers, t.lane)
	splits, merges := shed.Parts > 0, shed.Merges()
	t.count(loadShed, !merges)
	t.count(lanesMerged, merges)
	t.count(laneSplit, splits)
	t.count(laneRetired, retires && merges)
	t.count(laneUsedAgain, splits && len(v.Lane(shed.To[0]).Holdings.Moves.Adopted) > 0)
}

// awaitOneLane is for a cluster whose clients have stopped, and whose partitions alone are not worth a second lane.
func (w *world) awaitOneLane() {
	const idleLoad = 4 << 10
	// A parcel may fit in no segment.
	if w.scenario.hasTightBounds() || 4*idleLoad*int64(len(w.truth.partitions())+1) > w.scenario.demand.laneLoad || !w.chance(0.2) {
		return
	}
	w.runUntil(retireBound, 4*lookInterval, func() string {
		var busy []format.LaneID
		for id, route := range w.runningNodes()[0].view().Lanes {
			if !route.Holdings.Empty() {
				busy = append(busy, format.LaneID(id))
			}
		}
		if len(busy) > 1 {
			return fmt.Sprintf("lanes %v are busy with no load", busy)
		}
		return ""
	})
	w.count(oneLaneLeft, w.truth.catalog.Lanes() > 1)
	w.awaitRecovery()
}
