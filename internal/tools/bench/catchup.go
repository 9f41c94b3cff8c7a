package bench

import (
	"fmt"
	"time"
)

// paceEvents is how many events a lagging group takes at a time.
const paceEvents = 2000

// Quiet is the live latencies before any group read old data, and the measured window's p99 in them.
type Quiet struct {
	Ack            Percentiles `json:"ack"`
	DueToRead      Percentiles `json:"due_to_read"`
	R              *Unit       `json:"r,omitempty"`
	AckP99By       Figure      `json:"ack_p99_grew_by"`
	DueToReadP99By Figure      `json:"due_to_read_p99_grew_by"`
}

func (l *latencies) quiet(report *Report, maxR time.Duration) *Quiet {
	q := &Quiet{Ack: l.quietAck.percentiles(), DueToRead: l.quietDueToRead.percentiles()}
	if q.Ack.Count == 0 {
		return nil
	}
	q.R = newUnit(l.quietBarePuts.percentiles(), maxR, q.Ack, q.DueToRead)
	q.AckP99By = Figure(ratio(float64(report.Ack.P99), float64(q.Ack.P99)))
	q.DueToReadP99By = Figure(ratio(float64(report.DueToRead.P99), float64(q.DueToRead.P99)))
	return q
}

// A Lagger is how a group that keeps behind on purpose was served in the measured window.
type Lagger struct {
	LagSeconds float64 `json:"lag_s"`
	// LongestStallMillis is the longest that it asked for events and got none, after its first.
	LongestStallMillis Figure `json:"longest_stall_ms"`
}

func (r *run) laggers() (laggers []Lagger) {
	for _, g := range r.groups {
		if g.lag > 0 {
			laggers = append(laggers, Lagger{g.lag.Seconds(), millis(time.Duration(g.longestStall.Load()))})
		}
	}
	return laggers
}

// keepBehind holds a lagging group to the events that were due its lag ago, while the load lasts.
func (m *member) keepBehind() {
	r, g := m.run, m.group
	share := r.Rate / float64(r.sharesThatRead())
	due := time.Duration(float64(g.read.Load()) / share * float64(time.Second))
	sleep(r.pollCtx, min(due+g.lag, r.end())-r.now())
}

// Cold is what reads of packs cost the nodes, from the start of the measured window until every
// group had read everything.
type Cold struct {
	DeliveredGB      float64 `json:"delivered_gb"`
	GetsPerGB        float64 `json:"gets_per_gb"`
	ReadPerDelivered float64 `json:"read_per_delivered"`
}

func (u *usageLog) cold() *Cold {
	used := func(c counter) float64 { return growth(u.first, u.latest, c) }
	delivered := used(coldDeliveredBytes)
	if delivered == 0 {
		return nil
	}
	return &Cold{delivered / gigabyte, used(coldGets) / delivered * gigabyte, used(coldReadBytes) / delivered}
}

// A Throttle is how the store's limit was shared out in the measured window, in requests a second.
type Throttle struct {
	Limit   float64 `json:"limit"`
	CatchUp float64 `json:"catch_up"`
	Others  float64 `json:"others"`
	Refused float64 `json:"refused"`
	// LeftoverUsed is the share that catch-up took of what the others left.
	LeftoverUsed float64 `json:"leftover_used"`
}

func (u *usageLog) throttle(limit, seconds float64) *Throttle {
	if limit == 0 || len(u.first) == 0 {
		return nil
	}
	rate := func(c counter) float64 { return ratio(growth(u.first, u.last, c), seconds) }
	t := &Throttle{Limit: limit, CatchUp: rate(catchUpRequests), Others: rate(otherRequests), Refused: rate(refusedRequests)}
	t.LeftoverUsed = ratio(t.CatchUp, limit-t.Others)
	return t
}

// growth is how much a counter rose on all the nodes together.
func growth(from, to []Usage, c counter) (sum float64) {
	for i := range from {
		sum += to[i].counts[c] - from[i].counts[c]
	}
	return sum
}

func (r *Report) printCatchUp(row func(name, format string, args ...any)) {
	if q := r.Quiet; q != nil {
		const sideBySide = "p99 %.1f ms when quiet, %.1f ms after that: %.2f times; max %.0f and %.0f ms"
		row("live ack", sideBySide, q.Ack.P99, r.Ack.P99, q.AckP99By, q.Ack.Max, r.Ack.Max)
		row("live due to read", sideBySide, q.DueToRead.P99, r.DueToRead.P99, q.DueToReadP99By, q.DueToRead.Max, r.DueToRead.Max)
		if q.R != nil {
			row("when quiet", "R = %.1f ms; ack %v, p99 = %.2f R; due-to-read p99 = %.2f R", q.R.Millis, q.Ack, q.R.AckP99, q.R.DueToReadP99)
		}
	}
	for _, replay := range r.Replays {
		outcome := "caught up in"
		if replay.Unfinished {
			outcome = "WAS STILL BEHIND after"
		}
		row("late group", "%s %.1f s, at %.0f MB/s", outcome, replay.Seconds, replay.MegabytesPerSecond)
	}
	for _, lagger := range r.Laggers {
		row(fmt.Sprintf("%.0f s behind", lagger.LagSeconds), "longest stall %.0f ms", lagger.LongestStallMillis)
	}
	if c := r.Cold; c != nil {
		row("from packs", "%.1f GB, at %.0f gets per GB and %.2f bytes read for one delivered", c.DeliveredGB, c.GetsPerGB, c.ReadPerDelivered)
	}
	if t := r.Throttle; t != nil {
		row("throttle", "of %.0f requests/s the rest took %.1f, and catch-up %.1f: %.0f%% of what was left; %.1f/s refused",
			t.Limit, t.Others, t.CatchUp, 100*t.LeftoverUsed, t.Refused)
	}
}
