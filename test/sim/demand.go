package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/format"
)

// retireBound is for lanes to follow a load that has stopped.
const retireBound = 5 * time.Minute

// A demand is what the number of lanes follows.
type demand struct {
	// laneLoad is zero for a lane a node.
	laneLoad int64
	// While faults last, the load counts for nothing in a lull, and lanes retire after so long.
	lull        bool
	retireAfter time.Duration
}

// drawDemand has a source of its own, so that a seed's other draws are as they were. A partition
// counts for 4 KiB a second, and a producer for 2 to 1,000 more.
func drawDemand(seed uint64) demand {
	r := rand.New(rand.NewPCG(seed, 0xde))
	loads := []int64{0, 0, 0, 0, 8 << 10, 24 << 10, 64 << 10, 128 << 10, 128 << 10, cluster.DefaultLaneLoad}
	return demand{laneLoad: loads[r.IntN(len(loads))], retireAfter: time.Duration(1+r.IntN(4)) * time.Second / 2}
}

// startLulls makes the load seem to come and go. Some seeds go on for long enough for it to come back.
func (w *world) startLulls() {
	const period = 9 * time.Second
	d := &w.scenario.demand
	if d.laneLoad == 0 {
		return
	}
	if d.laneLoad >= 64<<10 && d.laneLoad < cluster.DefaultLaneLoad && w.scenario.loadWeight > 1 && w.chance(0.5) {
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

func (w *world) tellDemand(local *cluster.Local) {
	if local.LaneLoad = w.scenario.demand.laneLoad; w.faulty {
		local.RetireAfter = w.scenario.demand.retireAfter
	}
}

// countShed is for a move that is beginning.
func (t *ownership) countShed(shed cluster.Shed) {
	if shed == (cluster.Shed{}) {
		return
	}
	v := t.view()
	retires := t.scenario.demand.laneLoad > 0 && !slices.Contains(v.Layout.Takers, t.lane)
	t.count(loadShed, shed.Gap > 0)
	t.count(lanesMerged, shed.Gap == 0)
	t.count(laneSplit, shed.Splits)
	t.count(laneRetired, retires && shed.Gap == 0)
	t.count(laneUsedAgain, shed.Splits && len(v.Lane(shed.To).Holdings.Moves.Adopted) > 0)
}

// awaitOneLane is for a cluster whose clients have stopped, and whose partitions alone are not worth a second lane.
func (w *world) awaitOneLane() {
	const idleLoad = 4 << 10
	// A parcel may fit in no segment, and a node that was strained counts its load double.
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
