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

// A StockReport is what FailoverOfStock measured.
type StockReport struct {
	Libraries []string
	Trials    []StockTrial
	Events    int
	// Within, unless it is 0, is the longest that any wait may be. Then no group may rebalance either.
	Within time.Duration
	// Wrongs are events that failed, or were lost, repeated or out of order. Complaints are consumers' errors that cost no event.
	Wrongs, Complaints []string
}

// A StockTrial is one failure, and the recovery from it.
type StockTrial struct {
	Name, Victim string
	// Connections are those that the victim had.
	Connections  int
	Began, Ended time.Time
	Costs        []Cost // by library
	// Starved is the longest that the machine held any process back.
	Starved time.Duration
}

// A Cost is what a trial meant for one library.
type Cost struct {
	// Ack is the longest from when an event was due, and Read the longest from any library's ack until this one's group had the event.
	Ack, Read      Wait
	AckP50, AckP99 time.Duration
	Rebalances     int
}

// A Wait says when it ended, which is where to look in the client's log.
type Wait struct {
	Took  time.Duration
	Ended time.Time
}

// openBugOf names the one that makes a library late in a trial, or is empty.
func openBugOf(library, trial string) string {
	switch replaced := strings.HasPrefix(trial, "replace-all"); {
	case replaced && library == "sarama":
		return "replaced-behind-a-door"
	case !replaced && (library == "sarama" || library == "kafkajs"):
		return "backs-off-behind-a-door"
	}
	return ""
}

// Err names each wrong, and each cost that is not within the bound.
func (r StockReport) Err() error {
	failures := slices.Clone(r.Wrongs)
	replaced := slices.ContainsFunc(r.Trials, func(t StockTrial) bool { return strings.HasPrefix(t.Name, "replace-all") })
	for i, wrong := range failures {
		if replaced && strings.HasPrefix(wrong, "sarama: an append failed") {
			failures[i] = known.Beside(wrong, "replaced-behind-a-door")
		}
	}
	for _, t := range r.Trials {
		for i, cost := range t.Costs {
			if r.Within > 0 && (max(cost.Ack.Took, cost.Read.Took) > r.Within || cost.Rebalances > 0) {
				miss := fmt.Sprintf("%s: %s %s cost it %v", r.Libraries[i], t.Name, t.Victim, cost)
				failures = append(failures, known.Beside(miss, openBugOf(r.Libraries[i], t.Name)))
			}
		}
	}
	if len(failures) == 0 {
		return nil
	}
	return fmt.Errorf("the run failed:\n  %s", strings.Join(failures, "\n  "))
}

func (c Cost) String() string {
	text := fmt.Sprintf("%.2f / %.2f", c.Ack.Took.Seconds(), c.Read.Took.Seconds())
	if c.Rebalances > 0 {
		text += fmt.Sprintf(" +%d", c.Rebalances)
	}
	return text
}

// Write prints the report for people.
func (r StockReport) Write(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "ACK / READ IN SECONDS, +REBALANCES\t%s\tITS CONNECTIONS\tMACHINE LATE BY\n", strings.Join(r.Libraries, "\t"))
	for _, t := range r.Trials {
		fmt.Fprint(table, t.Name, " ", t.Victim)
		for _, cost := range t.Costs {
			fmt.Fprint(table, "\t", cost)
		}
		fmt.Fprintf(table, "\t%d\t%d ms\n", t.Connections, t.Starved.Milliseconds())
		if t.Name == noFailure {
			fmt.Fprint(table, "its acks' p50 / p99")
			for _, cost := range t.Costs {
				fmt.Fprintf(table, "\t%.2f / %.2f", cost.AckP50.Seconds(), cost.AckP99.Seconds())
			}
			fmt.Fprintln(table, "\t\t")
		}
	}
	table.Flush()
	for _, complaint := range r.Complaints {
		fmt.Fprintln(w, "complaint of", complaint)
	}
	fmt.Fprintf(w, "%d events were checked\n", r.Events)
}

// explain says when each long wait ended.
func (t StockTrial) explain(w io.Writer, libraries []string) {
	const long = 2 * time.Second
	fmt.Fprintln(w, " ", t.Costs)
	for i, cost := range t.Costs {
		for what, wait := range map[string]Wait{"an ack": cost.Ack, "a read": cost.Read} {
			if wait.Took > long {
				fmt.Fprintf(w, "  %s waited %.2f s for %s, until %s\n", libraries[i], wait.Took.Seconds(), what, wait.Ended.Format(clockTime))
			}
		}
	}
}
