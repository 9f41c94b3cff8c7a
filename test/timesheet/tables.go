package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

const (
	ackBuckets = `driftlog_ack_seconds_bucket{`
	putBuckets = `driftlog_store_request_seconds_bucket{class="flush",op="claim",`
	megabyte   = 1e6
)

func owning(s sample) bool    { return s["driftlog_lanes_owned"] > 0 }
func following(s sample) bool { return s["driftlog_members"] > 0 && !owning(s) }

func writeHead(w io.Writer, columns ...string) {
	fmt.Fprintf(w, "\n| %s |\n|---|%s\n", strings.Join(columns, " | "), strings.Repeat("--:|", len(columns)-1))
}

// spreadOf writes the spread of a figure over the machines of a role.
func spreadOf(machines []machine, role, format string, figure func(machine) float64) string {
	var values []float64
	for _, m := range machines {
		if m.role == role {
			values = append(values, figure(m))
		}
	}
	half, most, last := spread(values)
	return fmt.Sprintf(format+" / "+format+" / "+format, half, most, last)
}

func writePhases(w io.Writer, machines []machine) {
	writeHead(w, "ms", "typical", "slowest 1%", "each node's typical: half / 90% / last", "its slowest 1%")
	for _, phase := range []struct {
		name, buckets string
		keep          func(sample) bool
	}{
		{"a flush's put", putBuckets, owning},
		{"from reading a request to its ack, at an owner", ackBuckets, owning},
		{"the same at a member", ackBuckets, following},
	} {
		all := sample{}
		for _, m := range machines {
			all.add(m.process.growth(phase.keep))
		}
		each := func(share float64) string {
			return spreadOf(machines, "node", "%.0f", func(m machine) float64 { return 1000 * m.process.growth(phase.keep).quantile(phase.buckets, share) })
		}
		fmt.Fprintf(w, "| %s | %.0f | %.0f | %s | %s |\n", phase.name,
			1000*all.quantile(phase.buckets, 0.5), 1000*all.quantile(phase.buckets, 0.99), each(0.5), each(0.99))
	}
}

// percent is the share of a machine's processor time that went to some of the kernel's counters.
func (m machine) percent(names ...string) (share float64) {
	used := m.kernel.growth(always)
	for _, name := range names {
		share += used[name]
	}
	return 100 * share / (used["user"] + used["system"] + used["interrupts"] + used["disk"] + used["stolen"] + used["idle"])
}

// perSecond is how fast the counters with a prefix grew.
func perSecond(grown sample, prefix string) float64 { return grown.sum(prefix) / grown["time"] }

func writeUsage(w io.Writer, machines []machine) {
	roles := []string{"node", "producer", "reader", "store"}
	writeHead(w, append([]string{"machines: half / 90% / last"}, roles...)...)
	percent := func(names ...string) func(machine) float64 {
		return func(m machine) float64 { return m.percent(names...) }
	}
	kernel := func(name string, unit float64) func(machine) float64 {
		return func(m machine) float64 { return perSecond(m.kernel.growth(always), name) / unit }
	}
	process := func(keep func(sample) bool, prefix string, unit float64) func(machine) float64 {
		return func(m machine) float64 { return perSecond(m.process.growth(keep), prefix) / unit }
	}
	for _, row := range []struct {
		name, format string
		figure       func(machine) float64
	}{
		{"% computing, in programs", "%.0f", percent("user")},
		{"% in the kernel, mostly sending", "%.0f", percent("system", "interrupts")},
		{"% waiting for a disk", "%.0f", percent("disk")},
		{"% taken by the host", "%.0f", percent("stolen")},
		{"% idle", "%.0f", percent("idle")},
		{"% of the time that some thread waits for a core", "%.0f", kernel("stalled-µs", 1e4)},
		{"MB/s sent", "%.0f", kernel("sent", megabyte)},
		{"packets sent again a second", "%.0f", kernel("resent", 1)},
		{"cores of the node's or door's process", "%.2f", process(always, "process_cpu_seconds_total", 1)},
		{"an owner's MB/s of flushes, with copies", "%.0f", process(owning, `driftlog_store_bytes_total{class="flush",op="claim"`, megabyte)},
		{"of packs", "%.0f", process(owning, `driftlog_store_bytes_total{class="pack",op="put"`, megabyte)},
		{"of feeds", "%.0f", process(owning, "driftlog_fed_bytes_total", megabyte)},
		{"a member's appends a second", "%.0f", process(following, "driftlog_ack_seconds_count", 1)},
		{"its MB/s to readers", "%.0f", process(following, "driftlog_kafka_sent_bytes_total", megabyte)},
	} {
		fmt.Fprintf(w, "| %s |", row.name)
		for _, role := range roles {
			cell := spreadOf(machines, role, row.format, row.figure)
			if strings.HasPrefix(cell, "NaN") {
				cell = ""
			}
			fmt.Fprintf(w, " %s |", cell)
		}
		fmt.Fprintln(w)
	}
}

// successions are the next takings of the lanes that a machine was the last to take before a fault.
func successions(machines []machine, victim machine, at time.Time) (next []taking) {
	last, after, owners := map[string]taking{}, map[string]taking{}, map[string]string{}
	for _, m := range machines {
		for _, t := range m.taken {
			if t.at.Before(at) && t.at.After(last[t.lane].at) {
				last[t.lane], owners[t.lane] = t, m.name
			} else if first, known := after[t.lane]; !t.at.Before(at) && (!known || t.at.Before(first.at)) {
				after[t.lane] = t
			}
		}
	}
	for lane, t := range after {
		if owners[lane] == victim.name {
			next = append(next, t)
		}
	}
	return next
}

func writeTakeovers(w io.Writer, machines []machine) {
	waits := map[string][]float64{}
	for _, m := range machines {
		for _, f := range m.faults {
			for _, t := range successions(machines, m, f.at) {
				if kind := f.kind; f.owner && !t.empty {
					if t.cold {
						kind += ", with a cold heir"
					}
					waits[kind] = append(waits[kind], 1000*t.at.Sub(f.at).Seconds())
				}
			}
		}
	}
	writeHead(w, "a fault of a busy lane's owner", "times", "ms until its lane was taken: half / 90% / last")
	for _, kind := range slices.Sorted(maps.Keys(waits)) {
		times := len(waits[kind])
		half, most, last := spread(waits[kind])
		fmt.Fprintf(w, "| %s | %d | %.0f / %.0f / %.0f |\n", kind, times, half, most, last)
	}
}

// writeLatest sets the nodes with the latest acks, and with the latest puts, beside the one in the middle.
func writeLatest(w io.Writer, machines []machine) {
	writeHead(w, "node", "mean ms", "% taken by the host", "% idle", "MB/s sent", "appends a second", "connections held back", "faults")
	for _, phase := range []struct {
		name, sum, count string
		keep             func(sample) bool
	}{
		{"acks", "driftlog_ack_seconds_sum", "driftlog_ack_seconds_count", always},
		{"puts", `driftlog_store_request_seconds_sum{class="flush",op="claim"}`, `driftlog_store_request_seconds_count{class="flush",op="claim"}`, owning},
	} {
		mean := func(m machine) float64 {
			grown := m.process.growth(phase.keep)
			return 1000 * grown[phase.sum] / grown[phase.count]
		}
		nodes := slices.DeleteFunc(slices.Clone(machines), func(m machine) bool { return math.IsNaN(mean(m)) })
		slices.SortFunc(nodes, func(a, b machine) int { return cmp.Compare(mean(b), mean(a)) })
		for i, m := range nodes {
			if i < 3 || i == len(nodes)/2 {
				fmt.Fprintf(w, "| %s, %d of %d | %.0f | %.0f | %.0f | %.0f | %.0f | %.0f | %d |\n", phase.name, i+1, len(nodes), mean(m), m.percent("stolen"), m.percent("idle"),
					perSecond(m.kernel.growth(always), "sent")/megabyte, perSecond(m.process.growth(always), "driftlog_ack_seconds_count"),
					m.process.mean("driftlog_kafka_held_connections"), len(m.faults))
			}
		}
	}
}
