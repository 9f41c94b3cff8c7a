package lane

import (
	"log/slog"
	"slices"
	"testing"

	"driftlog/internal/archive"
	"driftlog/internal/batch"
	"driftlog/internal/store"
	"driftlog/internal/storeio"
)

type endings int

func (*endings) Committed(*Lane, Commit) {}
func (e *endings) Ended(*Lane, End)      { *e++ }

func (s *stage) config(tailBytes int64) Config {
	driver, logger := storeio.NewDriver(s.bucket, storeio.DriverOptions{}), slog.New(slog.DiscardHandler)
	config := Config{
		Store: driver, Tail: NewTail(driver, tailBytes, logger), Limits: DefaultLimits, Logger: logger, Topics: catalogOf{},
		Cold: archive.NewReader(s.Context(), archive.Index{Client: driver, Cache: archive.NewIndexCache(1 << 20)}, 1<<20),
	}
	config.Metrics, config.Budget = NewMetrics(nil, config.Tail, config.Cold), NewBudget(config.Limits, store.TwinsAuto, driver)
	return config
}

// An observer that heard of the end while it was still announcing the lane would announce it for ever.
func TestAnObserverHearsNothingBeforeStart(t *testing.T) {
	s := newStage(t)
	config := s.config(1 << 20)
	var heard endings
	l := New(config, s.found().State(), &heard)
	if l.Abandon(); heard != 0 {
		t.Fatal("the observer was called before Start")
	}
	if l.Start(); heard != 1 {
		t.Fatalf("the observer heard of the end %d times", heard)
	}
}

// A release's last segment and its seal are decided together whenever the seal's put is the faster.
func TestWhatWasCommittedIsAnsweredBeforeTheEnd(t *testing.T) {
	var heard []string
	outcome := func(name string, err error) Outcome {
		return Outcome{done: func(error) { heard = append(heard, name) }, err: err}
	}
	effects := Effects{Outcomes: []Outcome{outcome("committed", nil), outcome("refused", ErrNotOwner)}, End: &End{}}
	effects.Conclude(func(End) { heard = append(heard, "end") })
	if want := []string{"committed", "end", "refused"}; !slices.Equal(heard, want) {
		t.Errorf("heard %v, want %v", heard, want)
	}
}

func TestAPackedRunIsForgottenOnceItsBodyHasLeftTheTail(t *testing.T) {
	const bodies = 3
	s := newStage(t)
	l := New(s.config(bodies*batch.HeaderBytes), s.found().State(), new(endings))
	defer l.Abandon()
	l.config.Tail.begin(l.ID, l.Epoch, l.owner.state.Next)
	l.deliverAll() // and start no chores
	for sequence := range int32(4 * bodies) {
		l.Append([]Append{{Partition: payments, Batch: header(7, 0, sequence, 1), Waiter: new(sent)}})
		s.must(l.confirm(t.Context()))
		_, err := l.chores.Pack(t.Context(), archive.PackBytes, archive.PackBytes)
		s.must(err)
	}
	l.Inspect(func(*State) {
		if runs := len(l.owner.packed[payments]); runs != bodies {
			t.Errorf("it has %d runs, for %d bodies", runs, bodies)
		}
	})
}
