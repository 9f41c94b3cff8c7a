package chaos

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTheFirstRoundIsTheWholeDeckWithTheOpeningFirst(t *testing.T) {
	deck := Plan{}.deck(episodes)
	if first, remainder := openingOf(deck, opening); len(first) != len(opening) || len(first)+len(remainder) != len(deck) {
		t.Errorf("%d and %d of %d episodes", len(first), len(remainder), len(deck))
	}
}

func TestEveryEpisodeIsInTheEarlierHalfOfTheDeck(t *testing.T) {
	deck := Plan{}.deck(episodes)
	early, late := cutDeck(deck)
	for _, e := range episodes {
		if !slices.ContainsFunc(early, func(dealt episode) bool { return dealt.name == e.name }) || len(early)+len(late) != len(deck) {
			t.Errorf("%q is not among the first %d of %d", e.name, len(early), len(early)+len(late))
		}
	}
}

func TestTheOpeningIsPlayedWhicheverEpisodesAreAskedFor(t *testing.T) {
	deck := Plan{Only: []string{"zombie"}}.deck(episodes)
	if first, remainder := openingOf(deck, opening); len(first) != len(opening) || len(remainder) != len(deck) {
		t.Errorf("%d and %d of %d episodes", len(first), len(remainder), len(deck))
	}
	if (Plan{Only: []string{"locusts"}}).check() == nil {
		t.Error("an unknown episode is accepted")
	}
}

func TestADealerDealsItsWholeDeckBeforeItStartsAgain(t *testing.T) {
	d := dealer{random: rand.New(rand.NewPCG(1, 1)), deck: Plan{}.deck(crewEpisodes)}
	for round := 1; round <= 2; round++ {
		dealt := map[string]int{}
		for range d.deck {
			dealt[d.deal().name]++
		}
		for _, e := range crewEpisodes {
			if dealt[e.name] != e.copies {
				t.Errorf("round %d has %q %d times, not %d", round, e.name, dealt[e.name], e.copies)
			}
		}
	}
}
