package importer

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/sleep"
)

// While following, these are how often events are copied and compared, and how often topics, settings, starts and commits are copied.
const copyInterval, compareInterval, surveyInterval = 200 * time.Millisecond, time.Second, 3 * time.Second

// follow returns nil once every topic has been cut over.
func (im *importer) follow(ctx context.Context) error {
	for {
		err := im.followUntilChange(ctx)
		_, mismatch := errors.AsType[Mismatch](err)
		if ctx.Err() != nil || err != nil && !mismatch && !errors.Is(err, errUnlocked) && !errors.Is(err, kerr.UnknownTopicOrPartition) {
			return err
		}
		locked, _ := im.list(false)
		if err := im.survey(ctx); err != nil {
			return err
		}
		// After a cutover the target is compacted again, and so may differ.
		if still, _ := im.list(false); len(still) == 0 {
			return nil
		} else if mismatch && len(still) >= len(locked) {
			return err
		}
	}
}

// followUntilChange has events, comparisons and commits each go at their own pace.
func (im *importer) followUntilChange(ctx context.Context) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var working sync.WaitGroup
	every := func(interval time.Duration, step func() error) {
		for ctx.Err() == nil {
			next := time.Now().Add(interval)
			if err := step(); err != nil {
				stop(err)
			}
			sleep.For(ctx, time.Until(next))
		}
	}
	working.Go(func() { every(compareInterval, func() error { return im.compareRound(ctx) }) })
	working.Go(func() {
		every(surveyInterval, func() error {
			_, err := im.carryCommits(ctx)
			return err
		})
	})
	surveyed := time.Now()
	every(copyInterval, func() error {
		if time.Since(surveyed) > surveyInterval {
			if err := im.survey(ctx); err != nil {
				return err
			}
			_, partitions := im.list(false)
			if err := im.noteStarts(ctx, partitions); err != nil {
				return err
			}
			surveyed = time.Now()
		}
		if locked, _ := im.list(false); len(locked) == 0 {
			return errUnlocked
		}
		return im.copyRound(ctx)
	})
	working.Wait()
	return context.Cause(ctx)
}
