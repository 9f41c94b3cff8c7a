package transaction

import (
	"maps"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
)

func TestAProducerThatStartsOnACopyFencesAllThoseOfTheOriginal(t *testing.T) {
	r := newRig(t)
	zombies, copied := []Epoch{r.start()}, maps.Clone(r.stored)
	zombies = append(zombies, r.start(), r.start())
	r.takeOver()
	zombies = append(zombies, r.start())

	r.stored = copied
	r.takeOver()
	r.connect()
	for p := r.start(); p.Number < 5; p = answer(r, r.endEpoch(p, commit)) {
		for _, zombie := range zombies {
			wantRefusal(r, r.end(zombie, commit), kerr.ProducerFenced)
			wantRefusal(r, r.endEpoch(zombie, commit), kerr.ProducerFenced)
			wantRefusal(r, r.init(zombie), kerr.ProducerFenced)
		}
	}
}

func TestOnlyTheFirstProducerUnderAnOwnerGetsANewProducerID(t *testing.T) {
	r := newRig(t)
	first := r.start()
	r.takeOver()
	wantEqual(r, answer(r, r.init(first)), Epoch{first.ProducerID, 1})
	second := r.start()
	wantEqual(r, second, Epoch{r.numbers, 2})
	wantEqual(r, r.start(), Epoch{second.ProducerID, 3})
}
