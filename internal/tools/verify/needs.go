package verify

import (
	"fmt"

	"driftlog/internal/format"
)

// checkNeeds makes sure that no lane ends before what another's transactions need of it.
func (a *audit) checkNeeds() {
	var needs format.Needs
	for _, c := range a.chains {
		needs = needs.With(c.state.Needs...)
	}
	for _, need := range needs {
		if int(need.Lane) < len(a.chains) { // or else the catalog is short, which has been named
			a.chains[need.Lane].checkReaches(need.At)
		}
	}
}

func (c *laneAudit) checkReaches(needed format.Position) {
	if c.state.Next.Before(needed) {
		c.follow() // the other lane may only have been read later
	}
	end := c.state.Next
	if !c.whole || !end.Before(needed) {
		return
	}
	key := format.SlotKey(c.id, end)
	if end.Epoch < needed.Epoch {
		key = format.OpenKey(c.id, end.Epoch+1)
	}
	c.problem(key, fmt.Errorf("%w, though transactions on another lane need this one up to slot %v, as in a copy that was made while nodes ran", errMissing, needed))
}
