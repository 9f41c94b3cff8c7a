package laneio

import "testing"

// Fetches go through the map without a lock.
func TestAMapOfOwnedLanesOutlivesTheirChanges(t *testing.T) {
	var owned Owned
	first, second := new(Lane), new(Lane)
	owned.Set(1, first)
	before := owned.All()
	owned.Set(2, second)
	owned.Set(1, nil)
	if len(before) != 1 || before[1] != first {
		t.Errorf("an earlier map has become %v", before)
	}
	if len(owned.All()) != 1 || owned.Lane(2) != second || owned.Append(1, nil) {
		t.Errorf("the node owns %v", owned.All())
	}
}
