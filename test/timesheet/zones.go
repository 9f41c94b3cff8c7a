package main

import (
	"fmt"
	"io"
	"slices"
)

// writeCrossing writes nothing for a run with no zones. It takes the kernels' counts, which have all that a cloud would charge for.
func writeCrossing(w io.Writer, machines []machine) {
	if !slices.ContainsFunc(machines, func(m machine) bool { return len(m.crossing) > 0 }) {
		return
	}
	total := func(role string, rate func(machine) float64) (sum float64) {
		for _, m := range machines {
			if m.role == role && len(m.crossing) > 1 {
				sum += rate(m)
			}
		}
		return sum
	}
	sent := func(role, column string) float64 {
		return total(role, func(m machine) float64 { return perSecond(m.crossing.growth(always), column) })
	}
	// A node that is down reports nothing, so its time is the kernel's. What it had counted since its last report is lost with it.
	counted := func(prefix string) float64 {
		return total("node", func(m machine) float64 {
			return m.process.growth(always).sum(prefix) / m.crossing.growth(always)["time"]
		})
	}
	appended, all := counted("driftlog_topic_produced_bytes_total"), 0.0
	row := func(name string, rate float64) float64 {
		fmt.Fprintf(w, "| %s | %.1f | %.3f |\n", name, rate/megabyte, rate/appended)
		return rate
	}
	writeHead(w, "between zones", "MB/s", "for a byte appended")
	all += row("from nodes to peers that they called: appends, pings", sent("node", "peer-calls"))
	all += row("from those peers: outcomes, feeds, pings", sent("node", "peer-answers"))
	all += row("producers' requests", sent("producer", "requests"))
	all += row("readers' requests", sent("reader", "requests"))
	all += row("replies to both", sent("node", "replies"))
	row("all", all)
	row("by the nodes' own count", counted("driftlog_cross_zone_bytes_total"))
	row("appended", appended)
}
