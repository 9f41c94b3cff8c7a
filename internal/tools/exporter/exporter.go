// Package exporter writes a topic's committed events to Parquet files, each event exactly once.
//
// A partition is exported in steps. A step's range of offsets is first claimed with a put-if-absent whose key is the range's start,
// so all exporters agree on where it ends. Its files are named by that start too, and are also put only if absent.
// Whoever finds a step unfinished reads the range again and finishes it, before it claims the next. No lock or clock is involved.
package exporter

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"

	"driftlog/internal/sleep"
	"driftlog/internal/store"
	"driftlog/internal/tools/schemas"
)

const progressInterval = 5 * time.Second

// A Config says what to export, and where to.
type Config struct {
	Topic  string
	Client []kgo.Opt
	To     store.Client
	// Folder is what To leads to, if that is one.
	Folder Folder
	// Columns are taken from each value. With InferColumns the topic's first events decide them. An export keeps those that it began with.
	Columns      []Column
	InferColumns bool
	// Registry may be nil.
	Registry *schemas.Registry
	// Every is how often to look for new events. If it is zero, the export ends with those that are there now.
	Every time.Duration
	// Workers partitions are exported at once, and each holds about StepBytes of events.
	Workers, StepBytes int

	Warn func(format string, args ...any)
	Show func(Report)
}

// A Report says what this run has done so far. It counts a step that it has finished for another exporter.
type Report struct {
	Events      int64 `json:"events"`
	EventBytes  int64 `json:"event_bytes"`
	Files       int64 `json:"files"`
	FileBytes   int64 `json:"file_bytes"`
	Undecodable int64 `json:"undecodable"`
	// Skipped offsets were deleted from the topic before they were exported, and Left are still to be looked at.
	Skipped int64   `json:"skipped_offsets"`
	Left    int64   `json:"offsets_left"`
	Seconds float64 `json:"seconds"`
}

type exporter struct {
	Config
	began   time.Time
	ledger  ledger
	table   *table
	sources []*source

	mu     sync.Mutex
	report Report
	// reached is how far each partition is known to be exported, and ends how far it is to be.
	reached, ends map[int32]int64
}

// Run may be stopped at any moment, and any number may run at once. The report holds even if there is an error.
func Run(ctx context.Context, config Config) (Report, error) {
	e := &exporter{Config: config, began: time.Now(), ledger: ledger{client: store.Impatient(config.To), topic: config.Topic}, reached: map[int32]int64{}}
	for range config.Workers {
		s, err := dial(config.Topic, config.Client)
		if err != nil {
			return Report{}, err
		}
		defer s.Close()
		e.sources = append(e.sources, s)
	}
	if err := e.prepare(ctx); err != nil {
		return Report{}, err
	}
	showing, stop := context.WithCancel(ctx)
	var shown sync.WaitGroup
	shown.Go(func() { e.showProgress(showing) })
	err := e.follow(ctx)
	stop()
	shown.Wait()
	return e.progress(), err
}

func (e *exporter) follow(ctx context.Context) error {
	for {
		next := time.Now().Add(e.Every)
		err := e.round(ctx)
		if _, refused := errors.AsType[refusal](err); ctx.Err() != nil {
			return ctx.Err()
		} else if refused || e.Every == 0 {
			return err
		} else if err != nil {
			e.Warn("%v; trying again in the next round", err)
		}
		sleep.For(ctx, time.Until(next))
	}
}

// round exports what is committed now. A worker whose partition fails leaves the rest to the others.
func (e *exporter) round(ctx context.Context) error {
	ends, err := e.sources[0].stableEnds(ctx)
	if err != nil {
		return err
	}
	e.mu.Lock()
	e.ends = ends
	behind := make(chan int32, len(ends))
	for _, p := range rand.Perm(len(ends)) { // so that two exporters mostly work on different ones
		if reached, known := e.reached[int32(p)]; !known || reached != ends[int32(p)] {
			behind <- int32(p)
		}
	}
	e.mu.Unlock()
	close(behind)

	var workers errgroup.Group
	for _, s := range e.sources {
		workers.Go(func() error {
			for p := range behind {
				if err := e.catchUp(ctx, s, p, ends[p]); err != nil {
					return fmt.Errorf("partition %d: %w", p, err)
				}
			}
			return nil
		})
	}
	return workers.Wait()
}

func (e *exporter) note(change func(*Report)) {
	e.mu.Lock()
	defer e.mu.Unlock()
	change(&e.report)
}

func (e *exporter) progress() Report {
	e.mu.Lock()
	defer e.mu.Unlock()
	report := e.report
	for p, end := range e.ends {
		report.Left += max(0, end-max(e.reached[p], e.ledger.start(p)))
	}
	report.Seconds = time.Since(e.began).Seconds()
	return report
}

// showProgress is silent while a follower has nothing to do.
func (e *exporter) showProgress(ctx context.Context) {
	for last := (Report{}); sleep.For(ctx, progressInterval); {
		now := e.progress()
		if now.Left > 0 || now.Files != last.Files {
			e.Show(now)
		}
		last = now
	}
}

// A refusal is an error that trying again cannot mend.
type refusal struct{ error }

func (r refusal) Unwrap() error { return r.error }

func refuse(format string, args ...any) error { return refusal{fmt.Errorf(format, args...)} }
