package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"driftlog/internal/sleep"
)

// This file keeps a cutover from leaving events behind. No cluster shows a producer between two of its events,
// so the source must stand still for [Config.Quiet], and is looked at again on both sides of the unlock.

// ErrSourceInUse refuses a cutover that would leave events behind.
var ErrSourceInUse = errors.New("the source still has producers")

func inUse(p *partition) error {
	return fmt.Errorf("%w: %v has new events, or an open transaction, from offset %d", ErrSourceInUse, p.place, min(p.goal, p.compared.Load()))
}

// checkStill returns nil if the source has the partitions that this run knows of, and each ends where it has been compared to.
func (im *importer) checkStill(ctx context.Context, partitions []*partition) error {
	if len(partitions) == 0 {
		return nil
	}
	var grown string
	err := im.insist(ctx, func() error {
		if err := im.source.locate(ctx, placesOf(partitions)); err != nil {
			return err
		}
		for at := range im.source.leaders {
			if int(at.index) >= len(im.topics[at.topic].partitions) {
				grown = at.topic
			}
		}
		return nil
	})
	if err != nil {
		return err
	} else if grown != "" {
		return fmt.Errorf("%w: topic %s has new partitions", ErrSourceInUse, grown)
	}
	ends, err := im.ask(ctx, im.source, partitions, latest, uncommitted)
	for _, p := range partitions {
		if err == nil && (ends[p.place] != p.goal || p.compared.Load() != p.goal) {
			return inUse(p)
		}
	}
	return err
}

// awaitQuiet returns nil once the source has stood still for long enough, and neither side has more than has been compared.
func (im *importer) awaitQuiet(ctx context.Context) error {
	const lookInterval = time.Second
	_, partitions := im.list(false)
	for len(partitions) > 0 && time.Since(im.grewAt) < im.Quiet {
		sleep.For(ctx, min(lookInterval, im.Quiet-time.Since(im.grewAt)))
		if err := im.checkStill(ctx, partitions); errors.Is(err, ErrSourceInUse) {
			break // the survey may have more to add
		} else if err != nil {
			return err
		}
	}
	if err := im.survey(ctx); err != nil {
		return err
	}
	_, partitions = im.list(false)
	ours, err := im.ask(ctx, im.target, partitions, latest, uncommitted)
	if err != nil {
		return err
	}
	for _, p := range partitions {
		p.copied.Store(ours[p.place])
	}
	if i := slices.IndexFunc(partitions, func(p *partition) bool { return p.copied.Load() > p.compared.Load() }); i >= 0 {
		return inUse(partitions[i])
	}
	if err := im.checkStill(ctx, partitions); err != nil || len(partitions) == 0 || time.Since(im.grewAt) >= im.Quiet {
		return err
	}
	return fmt.Errorf("%w: its topics have only just changed", ErrSourceInUse)
}

// lockAgain takes back this run's unlock.
func (im *importer) lockAgain(ctx context.Context) error {
	err := im.insist(ctx, func() error {
		plans, err := im.look(ctx)
		if err != nil {
			return err
		}
		plans = slices.DeleteFunc(plans, func(p *plan) bool { return im.topics[p.name] == nil || im.topics[p.name].finished || p.target == nil })
		for _, p := range plans {
			p.reopened = map[place]int64{}
			for _, known := range im.topics[p.name].partitions {
				p.reopened[known.place] = known.compared.Load()
			}
		}
		return im.prepare(ctx, plans)
	})
	if err == nil {
		_, partitions := im.list(false)
		_ = im.remember(ctx, partitions) // which only saves the next run time
	}
	return err
}
