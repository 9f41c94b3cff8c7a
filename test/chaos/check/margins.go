package check

import (
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"driftlog/test/chaos/history"
)

// A Margin is the observation that came nearest to failing a promise of time, or went furthest past its bound. It decides nothing:
// it shows which promise a run that has passed might break next.
type Margin struct {
	// Took leaves out what the promise's conditions and the open bugs excuse, but not what the machine explains.
	Took, Bound time.Duration
	At          time.Duration
	Who         string
}

// isNearest reports whether an observation of that length would be a promise's margin. One that is not need not be looked into.
func (c *checker) isNearest(p Promise, took, bound time.Duration) bool {
	nearest := c.report.Promises[p].Margin
	return nearest == nil || bound-took < nearest.Bound-nearest.Took
}

func (c *checker) noteMargin(p Promise, took, bound time.Duration, e history.Entry) {
	if c.isNearest(p, took, bound) {
		c.report.Promises[p].Margin = &Margin{took, bound, e.At, e.Client + e.Node}
	}
}

func (r *Report) writeMargins(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PROMISE OF TIME\tTO SPARE\tOF\tNEAREST")
	for _, p := range r.promises {
		if m := r.Promises[p].Margin; m != nil {
			fmt.Fprintf(table, "%s\t%.2fs\t%v\tat %.3fs (%s) %s\n", p, (m.Bound - m.Took).Seconds(), m.Bound, m.At.Seconds(), r.clock(m.At), m.Who)
		}
	}
	table.Flush()
	fmt.Fprintln(w)
}
