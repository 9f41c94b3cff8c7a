package chaos

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"
)

// A Plan says which episodes a run has, and how fast they come.
type Plan struct {
	// Rest is the average time between one episode and the next.
	Rest time.Duration
	// Only names the episodes that follow the opening. Empty means all.
	Only []string
}

func (p Plan) deck() (deck []episode, err error) {
	var names []string
	for _, e := range episodes {
		if names = append(names, e.name); len(p.Only) == 0 || slices.Contains(p.Only, e.name) {
			deck = append(deck, slices.Repeat([]episode{e}, e.copies)...)
		}
	}
	for _, name := range p.Only {
		if !slices.Contains(names, name) {
			return nil, fmt.Errorf("there is no episode %q; choose from %q", name, names)
		}
	}
	return deck, nil
}

// breakThings plays the opening, and then the deck again and again for a duration. It returns
// when every fault is over.
func (r *rig) breakThings(ctx context.Context, deck []episode, duration, rest time.Duration, progress io.Writer) {
	s, dealer := &schedule{rig: r, dealt: map[string]uint64{}}, r.session.random(scheduleStream)
	playAll := func(ctx context.Context, hand []episode, play func(*turn, episode)) bool {
		for _, e := range shuffled(dealer, hand) {
			if s.restoreSize(); !sleep(ctx, between(dealer, 0, 2*rest+1)) || r.life.Err() != nil {
				return false
			}
			fmt.Fprintf(progress, "%s %7.1fs %5d takeovers  %s\n", time.Now().Format(time.TimeOnly), r.Now().Seconds(), r.takeovers.Load(), e.name)
			play(&turn{s, ctx, rand.New(rand.NewPCG(dealer.Uint64(), 0))}, e)
		}
		return true
	}
	first, remainder := openingOf(deck)
	more := playAll(ctx, first, func(t *turn, e episode) { e.play(t) })
	limited, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	defer s.background.Wait()
	for hand := remainder; more; hand = deck {
		early, late := cutDeck(hand)
		more = playAll(limited, early, (*turn).play) && playAll(limited, late, (*turn).play)
	}
}

// cutDeck puts every second copy of an episode in the later half. A whole deck outlasts a default
// run, and this way the run still has every episode.
func cutDeck(deck []episode) (early, late []episode) {
	seen := map[string]int{}
	for _, e := range deck {
		if seen[e.name]++; seen[e.name]%2 == 1 {
			early = append(early, e)
		} else {
			late = append(late, e)
		}
	}
	return early, late
}

// openingOf takes the opening out of a deck, so that a round is no longer for it.
func openingOf(deck []episode) (first, remainder []episode) {
	remainder = slices.Clone(deck)
	for _, name := range opening {
		named := func(e episode) bool { return e.name == name }
		first = append(first, episodes[slices.IndexFunc(episodes, named)])
		if i := slices.IndexFunc(remainder, named); i >= 0 {
			remainder = slices.Delete(remainder, i, i+1)
		}
	}
	return first, remainder
}

func shuffled(random *rand.Rand, hand []episode) []episode {
	hand = slices.Clone(hand)
	random.Shuffle(len(hand), func(i, j int) { hand[i], hand[j] = hand[j], hand[i] })
	return hand
}

// inTurn returns each of a list's variants before it repeats one.
func inTurn[T any](s *schedule, list string, variants []T) T {
	s.dealt[list]++
	return variants[(s.dealt[list]+s.seed)%uint64(len(variants))]
}
