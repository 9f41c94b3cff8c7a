package lanes

import (
	"testing"

	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
)

func TestAWatchThatEndsAtAHandOverHasLostNoOwner(t *testing.T) {
	const living, dead = 1, 2
	view := &routing.View{
		Nodes: []*format.Statement{{ID: living}},
		Lanes: []routing.Route{{Role: routing.Role{Action: routing.Take}}, {Role: routing.Role{Action: routing.Watch}}},
	}
	if !gaveUp(view, 0, living) {
		t.Error("an owner that released its lane counts as lost")
	}
	if gaveUp(view, 0, dead) || gaveUp(view, 1, living) {
		t.Error("an owner that is gone, or still claims its lane, counts as having handed it over")
	}
}
