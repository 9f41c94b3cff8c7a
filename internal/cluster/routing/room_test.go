package routing

import (
	"slices"
	"testing"

	"driftlog/internal/format"
)

func TestAStandbyKeepsOnlyTheStatesThatItsOwnLanesLeaveRoomFor(t *testing.T) {
	const keep, follow, take = Keep, Follow, Take
	for name, c := range map[string]struct {
		actions []Action
		owners  format.Condition
		room    int
		want    []format.LaneID
	}{
		"room for all":           {[]Action{follow, follow, keep}, format.Ready, 30, nil},
		"room for one more":      {[]Action{follow, follow, keep}, format.Ready, 29, []format.LaneID{1}},
		"a takeover comes first": {[]Action{follow, take, keep}, format.Ready, 29, []format.LaneID{0}},
		"a node with no lane":    {[]Action{Ignore, follow}, format.Ready, 5, nil},
		"an owner that leaves":   {[]Action{follow, keep}, format.Leaving, 5, nil},
		"no limit":               {[]Action{follow, keep}, format.Ready, 0, nil},
	} {
		var v View
		for _, action := range c.actions {
			holdings := &format.Holdings{Partitions: make([]format.HeldPartition, 10)}
			v.Lanes = append(v.Lanes, Route{Role: Role{Action: action}, Holdings: holdings, Owner: &format.Statement{Condition: c.owners}})
		}
		var lacking []format.LaneID
		for id := range format.LaneID(len(v.Lanes)) {
			if v.CannotStandBy(id, c.room) {
				lacking = append(lacking, id)
			}
		}
		if !slices.Equal(lacking, c.want) {
			t.Errorf("%s: it does without lanes %v", name, lacking)
		}
	}
}
