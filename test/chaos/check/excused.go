package check

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"driftlog/test/chaos/history"
)

// Excused measures how blind a run is to a new cause of late deliveries. Its times are summed over each partition of each
// live group, while events are written. A time counts if a stall in it would have been excused, whether or not there was one.
type Excused struct {
	Total time.Duration
	// Unpromised is outside the promise's own conditions. ByBug has none of that, and no time twice.
	Unpromised time.Duration
	ByBug      map[string]time.Duration
	// MostLeft is the most that was left of a late delivery with all its setbacks taken off. Over the bound, it fails the run.
	MostLeft time.Duration
}

// add counts one partition of one group.
func (x *Excused) add(run span, unpromised setbacks, explanations []explanation) {
	if x.ByBug == nil {
		x.ByBug = map[string]time.Duration{}
	}
	judged := unpromised.leave(run)
	x.Total += run.to - run.from
	x.Unpromised += run.to - run.from - judged
	for _, e := range explanations {
		left := merged(slices.Concat(unpromised, e.setbacks)).leave(run)
		x.ByBug[e.bug] += judged - left
		judged = left
	}
}

func (x *Excused) write(w io.Writer, who string) {
	promised := x.Total - x.Unpromised
	if promised <= 0 {
		return
	}
	percent := func(part, whole time.Duration) string {
		return fmt.Sprintf("%.1f%%", 100*part.Seconds()/whole.Seconds())
	}
	var all time.Duration
	var shares []string
	for _, bug := range slices.Sorted(maps.Keys(x.ByBug)) {
		all += x.ByBug[bug]
		shares = append(shares, bug+" "+percent(x.ByBug[bug], promised))
	}
	fmt.Fprintf(w, "%s read for %.0f partition-seconds, of which %s are outside the promise's conditions\n", who, x.Total.Seconds(), percent(x.Unpromised, x.Total))
	fmt.Fprintf(w, "open bugs excuse %s of the rest: %s\n", percent(all, promised), strings.Join(shares, ", "))
	fmt.Fprintf(w, "they leave at most %v of a late delivery unexplained, and %v is allowed\n", x.MostLeft.Round(time.Millisecond), readableBound)
}

// unpromised has the faults under which no node at all is held to the bound on reads.
func (c *conditions) unpromised() (spans []span) {
	for _, f := range c.faults {
		if f.stopsAllReads() {
			spans = append(spans, f.outer)
		}
	}
	return spans
}

// lastAck is when the writing of the main topic ended.
func (c *checker) lastAck() (at time.Duration) {
	for key, p := range c.partitions {
		if key.topic != history.Main {
			continue
		}
		for _, cell := range p.cells {
			if sent := c.event(cell.event); sent != nil {
				at = max(at, sent.ackedAt)
			}
		}
	}
	return at
}
