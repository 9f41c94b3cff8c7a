package check

import (
	"slices"
	"strings"
	"time"

	"driftlog/test/chaos/history"
)

const (
	// DoorsServe is for franz-go with its stock settings. Without a door that waits for a frozen node for as long as it is frozen, up to a minute.
	DoorsServe Promise = "through a door, served within 10 s of any node's failure"

	// doorBound is no published figure, and so fails even a run that is about safety alone. It tells a client that a door
	// has moved from one that has waited for its own timeouts, and leaves room for a busy machine and for failures in a row.
	doorBound = 10 * time.Second

	EndedAtADoor Case = "a transaction ended through a door"
	DoorEnded    Case = "a door was killed or stopped"
	DoorFroze    Case = "a door froze"
)

func (r *Report) useDoors(doors int) {
	if doors == 0 {
		return
	}
	r.promises, r.Promises[DoorsServe] = append(slices.Clone(r.promises), DoorsServe), &Verdict{}
	r.doorCases = []Case{DoorEnded, DoorFroze}
	if slices.Contains(r.cases, EndedSinceKIP890) {
		r.doorCases = append(r.doorCases, EndedAtADoor)
	}
	r.cases = slices.Concat(r.cases, r.doorCases)
}

func isStock(clientOrGroup string) bool { return strings.HasSuffix(clientOrGroup, history.StockSuffix) }

// isBehindDoors is true of a group that has no direct member: a stock franz-go one, or another library's.
func (c *checker) isBehindDoors(group string) bool {
	for client, its := range c.deliveries.groupOf {
		if its == group && strings.HasPrefix(client, history.OwnClientPrefix) && !isStock(client) {
			return false
		}
	}
	return len(c.report.doorCases) > 0
}

// checkThroughDoor starts the clock again after whatever no door can help: a store that is unwell, no node, or the door's own freeze.
func (c *checker) checkThroughDoor(took span, about history.Entry, what string) {
	if took.to-took.from <= doorBound && !c.isNearest(DoorsServe, took.to-took.from, doorBound) {
		c.kept(DoorsServe)
		return
	}
	since := took.from
	for _, f := range c.conditions.faults {
		if beyondHelp := f.node == "" && f.effect != history.PeerCut || f.effect == history.DoorFrozen; beyondHelp && f.outer.overlaps(took) {
			since = max(since, min(f.outer.to, took.to))
		}
	}
	c.within(DoorsServe, span{since, took.to}, doorBound, about, what)
}
