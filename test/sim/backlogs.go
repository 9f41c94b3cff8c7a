package sim

import (
	"fmt"
	"strings"
	"time"

	"driftlog/internal/format"
	"driftlog/test/known"
)

// runUntilOrShow is runUntil, for a bound that an open bug is known to break. If what is lacking then is its symptom,
// the run says so, and has as long again. It is judged as any other from there.
func (w *world) runUntilOrShow(name string, isSymptom func(lack string) bool, bound, step time.Duration, lacking func() string) {
	deadline, late := w.now+bound, false
	w.runUntil(bound, step, func() string {
		lack := lacking()
		if bug, open := known.Find(name); open && w.now >= deadline && isSymptom(lack) {
			fmt.Println(bug.Shown(fmt.Sprintf("after %v, %s", bound, lack)))
			late, lack = true, ""
		}
		return lack
	})
	if late {
		w.runUntil(bound, step, lacking)
	}
}

// awaitRecoveryFromSlowness is awaitRecovery. Only a lane with one tiny segment in flight, which has been acknowledging all along, may be late.
func (w *world) awaitRecoveryFromSlowness(d drag) {
	const tinySegment, leastAcks = 200, 100
	began, acks, limits := w.now, w.reached[acknowledged], w.scenario.limits
	w.runUntilOrShow("small-cuts-after-slowness", func(lack string) bool {
		return strings.HasSuffix(lack, " is not acknowledged") && d.store > 0 && limits.Window == 1 && limits.SegmentBytes <= tinySegment && w.reached[acknowledged]-acks >= leastAcks
	}, recoveryBound, lookInterval, func() string { return w.unrecovered(began) })
}

// awaitCollection lets only dead packs be late, and only if some lane has thousands.
func (w *world) awaitCollection() {
	const manyPacks = 2000
	w.runUntilOrShow("slow-sweep", func(lack string) bool {
		most := 0
		for id := range format.LaneID(w.truth.catalog.Lanes()) {
			most = max(most, len(w.bucket.under(format.PacksPrefix(id))))
		}
		return strings.HasSuffix(lack, " packs are dead") && most > manyPacks
	}, garbageBound, 4*lookInterval, w.garbage)
}
