package monitor

import (
	"cmp"
	"slices"
	"time"
)

const (
	// lagSeriesPerRanking bounds a node's series, since clients choose groups' names.
	lagSeriesPerRanking = 200
	// recentlyStopped is long enough for an alert to fire on a group whose consumers have all crashed, and for someone to see it.
	recentlyStopped = 24 * time.Hour
)

// A lagSeries is the lag of one group in one topic.
type lagSeries struct {
	group, topic string
	lag, seconds int64
	// counted says that lag is known, and dated that seconds is.
	counted, dated bool
	hasMembers     bool
	// lastActive is when a group without members last committed, or lost its last member.
	lastActive time.Time
}

// live is true of a group that somebody is likely to depend on.
func (s lagSeries) live(now time.Time) bool {
	return s.hasMembers || now.Sub(s.lastActive) < recentlyStopped
}

// chooseLagSeries gives each kind of group a ranking of its own. Abandoned groups lag most, so one ranking by lag would show only them.
func chooseLagSeries(all []lagSeries, now time.Time) (chosen, omitted []lagSeries) {
	byLag := func(a, b lagSeries) int {
		return cmp.Or(cmp.Compare(b.lag, a.lag), cmp.Compare(a.group, b.group), cmp.Compare(a.topic, b.topic))
	}
	omitted = all
	choose := func(order func(a, b lagSeries) int, eligible func(lagSeries) bool) {
		slices.SortFunc(omitted, order)
		rest, limit := omitted[:0], len(chosen)+lagSeriesPerRanking
		for _, s := range omitted {
			if len(chosen) < limit && eligible(s) {
				chosen = append(chosen, s)
			} else {
				rest = append(rest, s)
			}
		}
		omitted = rest
	}
	choose(byLag, func(lagSeries) bool { return true })
	choose(byLag, func(s lagSeries) bool { return s.hasMembers })
	// A quiet topic's stalled group has few events to its name.
	choose(func(a, b lagSeries) int { return cmp.Or(cmp.Compare(b.seconds, a.seconds), byLag(a, b)) },
		func(s lagSeries) bool { return s.seconds > 0 && s.live(now) })
	choose(byLag, func(s lagSeries) bool { return !s.hasMembers && s.live(now) })
	// Consumers that assign their own partitions, such as Flink's, commit without being members.
	choose(func(a, b lagSeries) int { return cmp.Or(b.lastActive.Compare(a.lastActive), byLag(a, b)) },
		func(s lagSeries) bool { return !s.hasMembers && s.live(now) })
	return chosen, omitted
}
