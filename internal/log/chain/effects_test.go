package chain

import (
	"slices"
	"testing"
)

// A release's last segment and its seal are decided together whenever the seal's put is the faster.
func TestWhatWasCommittedIsAnsweredBeforeTheEnd(t *testing.T) {
	var heard []string
	outcome := func(name string, err error) Outcome {
		return Tell(func(error) { heard = append(heard, name) }, err)
	}
	effects := Effects{Outcomes: []Outcome{outcome("committed", nil), outcome("refused", ErrNotOwner)}, End: &End{}}
	effects.Conclude(func(End) { heard = append(heard, "end") })
	if want := []string{"committed", "end", "refused"}; !slices.Equal(heard, want) {
		t.Errorf("heard %v, want %v", heard, want)
	}
}
