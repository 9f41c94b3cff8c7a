package chaos

import (
	"slices"
	"testing"
)

func TestTheFirstRoundIsTheWholeDeckWithTheOpeningFirst(t *testing.T) {
	deck, _ := Plan{}.deck()
	if first, remainder := openingOf(deck); len(first) != len(opening) || len(first)+len(remainder) != len(deck) {
		t.Errorf("%d and %d of %d episodes", len(first), len(remainder), len(deck))
	}
}

func TestEveryEpisodeIsInTheEarlierHalfOfTheDeck(t *testing.T) {
	deck, _ := Plan{}.deck()
	early, late := cutDeck(deck)
	for _, e := range episodes {
		if !slices.ContainsFunc(early, func(dealt episode) bool { return dealt.name == e.name }) || len(early)+len(late) != len(deck) {
			t.Errorf("%q is not among the first %d of %d", e.name, len(early), len(early)+len(late))
		}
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
