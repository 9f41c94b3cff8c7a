package chaos

import "testing"

func TestTheFirstRoundIsTheWholeDeckWithTheOpeningFirst(t *testing.T) {
	deck, _ := Plan{}.deck()
	if first, remainder := openingOf(deck); len(first) != len(opening) || len(first)+len(remainder) != len(deck) {
		t.Errorf("%d and %d of %d episodes", len(first), len(remainder), len(deck))
	}
}

func TestTheOpeningIsPlayedWhicheverEpisodesAreAskedFor(t *testing.T) {
	deck, err := Plan{Only: []string{"zombie"}}.deck()
	if first, remainder := openingOf(deck); err != nil || len(first) != len(opening) || len(remainder) != len(deck) {
		t.Errorf("%d and %d of %d episodes, %v", len(first), len(remainder), len(deck), err)
	}
	if _, err := (Plan{Only: []string{"locusts"}}).deck(); err == nil {
		t.Error("an unknown episode is accepted")
	}
}
