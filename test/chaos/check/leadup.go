package check

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"driftlog/test/chaos/history"
)

// This file says what led up to a group's first breach that no open bug explains. It judges nothing.
// CI may keep only a run's last few lines, and real processes do not repeat their timing.

const (
	// leadTime is how far before a breach the account begins.
	leadTime = 2 * time.Second
	// The account keeps its last lines, which test/failures prints whole.
	maxLeadUpLines, maxLeadUpLineLength = 5, 290
	anyPartition                        = -1
)

// A trail has what was done to the cluster, and what consumers met there, in order.
type trail []history.Entry

var (
	clusterNews  = []history.Kind{history.Fault, history.Healed, history.TookOver, history.Moved}
	consumerNews = []history.Kind{
		history.FetchRefused, history.Turned, history.KeptWaiting, history.DialFailed, history.LookupSent, history.LookupLost, history.Dropped,
	}
)

func (t *trail) take(e history.Entry) {
	if slices.Contains(clusterNews, e.Kind) || slices.Contains(consumerNews, e.Kind) {
		*t = append(*t, e)
	}
}

// noteLeadUp is called after a group's reading of a partition, or its session, has been judged.
func (c *checker) noteLeadUp(p Promise, key groupKey, breach span) {
	unexplained := c.report.Promises[p].Breaches[""]
	if unexplained == nil || unexplained.LeadUp != nil {
		return
	}
	var steps []string
	for _, f := range c.conditions.faults {
		if begins := breach.from - leadTime; f.outer.from < begins && begins < f.outer.to {
			steps = append(steps, fmt.Sprintf("since %.2f %s %s", f.outer.from.Seconds(), f.node, f.effect))
		}
	}
	for _, e := range c.trail {
		if breach.from-leadTime <= e.At && e.At <= breach.to && c.bearsOn(e, key) {
			steps = append(steps, stepOf(e))
		}
	}
	unexplained.LeadUp = lastLines(steps)
}

func (c *checker) bearsOn(e history.Entry, key groupKey) bool {
	switch {
	case slices.Contains(clusterNews, e.Kind):
		return true
	case c.deliveries.groupOf[e.Client] != key.group:
		return false
	case e.Kind == history.FetchRefused:
		return slices.Contains(e.Partitions, key.partition)
	case e.Kind == history.Turned:
		return e.Partition == key.partition
	}
	return true
}

func stepOf(e history.Entry) string {
	step := fmt.Sprintf("%.2f %s %s", e.At.Seconds(), e.Node, e.Kind)
	switch e.Kind {
	case history.Fault, history.Healed:
		step += " " + e.Text
	case history.KeptWaiting:
		step += fmt.Sprintf(" %s for %.2f", e.Text, (e.At - e.Asked).Seconds())
	case history.FetchRefused:
		step += fmt.Sprintf(" with %d after %.2f", e.Code, (e.At - e.Asked).Seconds())
	case history.DialFailed, history.LookupSent:
		step += fmt.Sprintf(" as broker %d", e.Value)
	}
	return strings.Join(strings.Fields(step), " ")
}

// lastLines never returns nil.
func lastLines(steps []string) []string {
	lines := []string{}
	for _, step := range steps {
		if last := len(lines) - 1; last >= 0 && len(lines[last])+len("; ")+len(step) <= maxLeadUpLineLength {
			lines[last] += "; " + step
		} else {
			lines = append(lines, step)
		}
	}
	return lines[max(0, len(lines)-maxLeadUpLines):]
}
