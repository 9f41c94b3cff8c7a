package lane

import (
	"log/slog"
	"slices"
	"testing"

	"driftlog/internal/archive"
	"driftlog/internal/store"
)

type endings int

func (*endings) Committed(*Lane, Commit) {}
func (e *endings) Ended(*Lane, End)      { *e++ }

// An observer that heard of the end while it was still announcing the lane would announce it for ever.
func TestAnObserverHearsNothingBeforeStart(t *testing.T) {
	s, logger := newStage(t), slog.New(slog.DiscardHandler)
	driver := store.NewDriver(s.bucket, store.DriverOptions{})
	config := Config{
		Store: driver, Tail: NewTail(driver, 1<<20, logger), Limits: DefaultLimits, Logger: logger,
		Cold: archive.NewReader(t.Context(), archive.Index{Client: driver}, 1<<20),
	}
	config.Metrics = NewMetrics(nil, config.Tail, config.Cold)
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
