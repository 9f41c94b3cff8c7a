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

func (p Plan) check() error {
	var names []string
	for _, e := range slices.Concat(episodes, crewEpisodes, doorEpisodes) {
		names = append(names, e.name)
	}
	for _, name := range p.Only {
		if !slices.Contains(names, name) {
			return fmt.Errorf("there is no episode %q; choose from %q", name, names)
		}
	}
	return nil
}

func (p Plan) deck(from []episode) (deck []episode) {
	for _, e := range from {
		if len(p.Only) == 0 || slices.Contains(p.Only, e.name) {
			deck = append(deck, slices.Repeat([]episode{e}, e.copies)...)
		}
	}
	return deck
}

// A dealer deals one deck again and again.
type dealer struct {
	random     *rand.Rand
	deck, hand []episode
	// next is what is left of the round after the hand.
	next []episode
}

func (d *dealer) deal() episode {
	for len(d.hand) == 0 {
		if d.hand, d.next = d.next, nil; len(d.hand) == 0 {
			d.hand, d.next = cutDeck(d.deck)
		}
		d.hand = shuffled(d.random, d.hand)
	}
	e := d.hand[0]
	d.hand = d.hand[1:]
	return e
}

// breakThings plays the opening, and then the deck again and again for a duration. The crews' episodes
// come between, and their time does not count, so they crowd no other out. It returns when every fault is over.
func (r *rig) breakThings(ctx context.Context, plan Plan, duration time.Duration, progress io.Writer) {
	s := &schedule{rig: r, dealt: map[string]uint64{}}
	defer s.background.Wait()
	ctx, end := context.WithCancel(ctx)
	defer end()
	playOne := func(random *rand.Rand, e episode, play func(*turn, episode)) {
		if s.restoreSize(); sleep(ctx, between(random, 0, 2*plan.Rest+1)) && r.life.Err() == nil {
			fmt.Fprintf(progress, "%s %7.1fs %5d takeovers  %s\n", time.Now().Format(time.TimeOnly), r.Now().Seconds(), r.takeovers.Load(), e.name)
			play(&turn{s, ctx, rand.New(rand.NewPCG(random.Uint64(), 0))}, e)
		}
	}
	all, names := episodes, opening
	if len(r.doors) > 0 {
		all, names = slices.Concat(episodes, doorEpisodes), doorsOpening()
	}
	main := &dealer{random: r.random(scheduleStream), deck: plan.deck(all)}
	crews := &dealer{random: r.random(crewStream), deck: plan.deck(crewEpisodes)}
	first, remainder := openingOf(main.deck, names)
	for _, e := range shuffled(main.random, first) {
		playOne(main.random, e, func(t *turn, e episode) { e.play(t) })
	}
	main.hand, main.next = cutDeck(remainder)
	main.hand = shuffled(main.random, main.hand)
	if len(main.deck) == 0 {
		main, crews = crews, main
	}
	deadline := r.Now() + duration
	timer := time.AfterFunc(duration, end)
	for ctx.Err() == nil && r.life.Err() == nil {
		playOne(main.random, main.deal(), (*turn).play)
		if paused := r.Now(); len(crews.deck) > 0 && crews.random.Float64() < crewShare && timer.Stop() {
			playOne(crews.random, crews.deal(), (*turn).play)
			deadline += r.Now() - paused
			timer.Reset(deadline - r.Now())
		}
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
func openingOf(deck []episode, names []string) (first, remainder []episode) {
	all := slices.Concat(episodes, doorEpisodes)
	remainder = slices.Clone(deck)
	for _, name := range names {
		named := func(e episode) bool { return e.name == name }
		first = append(first, all[slices.IndexFunc(all, named)])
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
