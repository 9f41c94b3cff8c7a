package chaos

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"driftlog/test/known"
)

// A FailoverReport is what Failover measured.
type FailoverReport struct {
	Clients []string
	// QuietGaps is as Stalls.Gaps, for the seconds before each failure.
	QuietGaps [][]time.Duration
	Failures  []Stalls
	Nuisances []Takeovers
}

// Stalls are what one kind of failure cost.
type Stalls struct {
	Name   string
	Target time.Duration // 0 if there is none
	// Gaps has, for each trial and client, the longest gap in acks on any partition.
	Gaps [][]time.Duration
	// Starved has, for each trial, the longest that the machine held any process back.
	Starved []time.Duration
	// The rest is for the first client: its longest gap when a node came back, and its ack p99 on
	// other nodes' partitions, before the failures and in their first two seconds.
	ReturnGap, QuietP99, OthersP99 time.Duration
}

// Takeovers are counted for each trial of a nuisance. Every second trial is on idle lanes.
type Takeovers struct {
	Name          string
	During, After []int64
	// Allowed is the lanes of a node that the trial left alone. It yields each once, and may get as many back.
	Allowed []int64
}

// stockSuffix ends the names of clients with no settings, for which there is no target.
const stockSuffix = ", stock"

// Err names every target that was missed in any trial.
func (r FailoverReport) Err() error {
	var missed []string
	for _, s := range r.Failures {
		for client, name := range r.Clients {
			if worst := quantile(s.gapsOf(client), 1); s.Target > 0 && worst > s.Target && !strings.HasSuffix(name, stockSuffix) {
				miss := fmt.Sprintf("%s stalls for %v on %s, and may for %v", name, worst, s.Name, s.Target)
				if name == "librdkafka" {
					miss = known.Beside(miss, "librdkafka-stalls")
				}
				missed = append(missed, miss)
			}
		}
	}
	for _, n := range r.Nuisances {
		for trial, allowed := range n.Allowed {
			if max(n.During[trial], n.After[trial]) > allowed {
				missed = append(missed, fmt.Sprintf("%s causes %d takeovers and then %d, and may cause %d", n.Name, n.During[trial], n.After[trial], allowed))
			}
		}
	}
	if len(missed) == 0 {
		return nil
	}
	return fmt.Errorf("targets were missed:\n  %s", strings.Join(missed, "\n  "))
}

func (s Stalls) gapsOf(client int) (gaps []time.Duration) {
	for _, trial := range s.Gaps {
		gaps = append(gaps, trial[client])
	}
	return gaps
}

func quantile(all []time.Duration, share float64) time.Duration {
	if len(all) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(all))[min(len(all)-1, int(share*float64(len(all))))]
}

// Write prints the report for people.
func (r FailoverReport) Write(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer table.Flush()
	if len(r.Failures) > 0 {
		fmt.Fprintf(table, "LONGEST GAP, WORST (MEDIAN)\tTRIALS\tTARGET\t%s\n", strings.Join(r.Clients, "\t"))
		for _, s := range append([]Stalls{{Name: "no failure", Gaps: r.QuietGaps}}, r.Failures...) {
			fmt.Fprintf(table, "%s\t%d\t%s", s.Name, len(s.Gaps), seconds(s.Target))
			for client := range r.Clients {
				gaps := s.gapsOf(client)
				fmt.Fprintf(table, "\t%s (%s)", seconds(quantile(gaps, 1)), seconds(quantile(gaps, 0.5)))
			}
			fmt.Fprintln(table)
		}
		fmt.Fprintf(table, "\n%s\tOTHER LANES' P99 BEFORE\tDURING\tLONGEST GAP ON RETURN\tMACHINE LATE BY\n", r.Clients[0])
		for _, s := range r.Failures {
			fmt.Fprintf(table, "%s\t%d ms\t%d ms\t%s\t%d ms\n", s.Name, s.QuietP99.Milliseconds(), s.OthersP99.Milliseconds(),
				seconds(s.ReturnGap), quantile(s.Starved, 1).Milliseconds())
		}
	}
	if len(r.Nuisances) > 0 {
		fmt.Fprintln(table, "\nTAKEOVERS (BUSY, IDLE, ...)\tDURING\tAFTER\tALLOWED")
		for _, n := range r.Nuisances {
			fmt.Fprintf(table, "%s\t%v\t%v\t%v\n", n.Name, n.During, n.After, n.Allowed)
		}
	}
}

func seconds(d time.Duration) string {
	switch {
	case d == 0:
		return "-"
	case d >= mostFailure-time.Second: // the failure was ended for it
		return "no end"
	default:
		return fmt.Sprintf("%.2f s", d.Seconds())
	}
}
