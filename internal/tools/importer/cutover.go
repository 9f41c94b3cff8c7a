package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"driftlog/internal/catalog"
	"driftlog/internal/sleep"
)

const (
	// maxRounds is how often a cutover goes back for events that came meanwhile.
	maxRounds = 3
	// tailOffsets is how much of a topic is compared again once it has been cut over.
	tailOffsets = 100

	tooLate = "The topic was cut over and has changed here since, so the source's later events cannot keep their offsets. Leave it out to go on with the others"
)

// catchUp copies and compares until the source has nothing more.
func (im *importer) catchUp(ctx context.Context) error {
	for round := 1; ; round++ {
		if err := im.copyAndCompare(ctx); err != nil {
			return err
		}
		if im.Snapshot {
			// What has replaced an orphan may be just past the copy's end.
			if err := im.checkOrphans(); err == nil || round == maxRounds {
				return err
			}
			continue
		}
		if err := im.awaitQuiet(ctx); err == nil {
			return im.checkOrphans()
		} else if round == maxRounds || !errors.Is(err, ErrSourceInUse) {
			return err
		}
	}
}

// copyAndCompare compares close behind the copy, while both clusters still have the events in memory.
func (im *importer) copyAndCompare(ctx context.Context) error {
	working, ctx := errgroup.WithContext(ctx)
	copying, copied := context.WithCancel(ctx)
	defer copied()
	working.Go(func() error {
		err := im.copyRound(ctx)
		if err == nil {
			copied()
		}
		return err
	})
	working.Go(func() error {
		for more := true; more; {
			more = sleep.For(copying, copyInterval)
			if err := im.compareRound(ctx); err != nil {
				return err
			}
			_, partitions := im.list(false)
			more = more || slices.ContainsFunc(partitions, (*partition).hasLapsed)
		}
		return nil
	})
	return working.Wait()
}

// cutOver gives the topics the source's starts and commits, and only then unlocks them.
func (im *importer) cutOver(ctx context.Context) ([]Group, error) {
	if err := im.checkTails(ctx); err != nil {
		return nil, err
	}
	_, partitions := im.list(false)
	if err := im.noteStarts(ctx, partitions); err != nil {
		return nil, err
	}
	ourStarts, err := im.ask(ctx, im.target, partitions, earliest, uncommitted)
	if err != nil {
		return nil, err
	}
	for _, p := range partitions {
		if ourStarts[p.place] > p.start {
			im.Warn("%v: offsets %d to %d have been deleted from the target, and the source still has them", p.place, p.start, ourStarts[p.place]-1)
		}
	}
	if err := im.trim(ctx, partitions); err != nil {
		return nil, err
	}
	var groups []Group
	if !im.Follow { // a follower gets here only after another run's cutover
		if groups, err = im.carryCommits(ctx); err != nil {
			return nil, err
		}
		if err := im.unlock(ctx); err != nil {
			return nil, err
		}
	}
	_, finished := im.list(true)
	if err := im.forget(ctx, append(finished, partitions...)); err != nil {
		im.Warn("the group %s is no longer needed for these topics, and could not be deleted: %v", progressGroup, err)
	}
	return groups, nil
}

// unlock looks at the source once more, since the trims and commits have taken time, and so does the unlock itself.
func (im *importer) unlock(ctx context.Context) error {
	topics, partitions := im.list(false)
	check := func() error {
		err := im.insist(ctx, func() error {
			_, err := im.source.checkEpochs(ctx, partitions)
			return err
		})
		if i := slices.IndexFunc(partitions, (*partition).hasLapsed); err == nil && i >= 0 {
			return refuse("%v has a new leader in the source, whose events may be others: run the command again to compare them", partitions[i].place)
		} else if err != nil || im.Snapshot {
			return err
		}
		return im.checkStill(ctx, partitions)
	}
	if err := check(); err != nil {
		return err
	}
	changes := map[string]map[string]*string{}
	for _, t := range topics {
		changes[t.name] = map[string]*string{catalog.ImportLock: nil}
		if t.protected {
			changes[t.name][catalog.Protection] = new("true")
		}
	}
	if err := im.insist(ctx, func() error { return im.target.configure(ctx, changes) }); err != nil {
		return err
	}
	err := check()
	if err == nil {
		return nil
	}
	if failure := im.lockAgain(ctx); failure != nil {
		return fmt.Errorf("just after the unlock: %v\nNot every topic could be locked again: %v", err, failure)
	}
	return err
}

// checkTails is for topics that an earlier run has cut over. It finds events that have reached the source since.
func (im *importer) checkTails(ctx context.Context) error {
	topics, partitions := im.list(true)
	if err := im.setGoals(ctx, partitions); err != nil {
		return err
	}
	ends, err := im.ask(ctx, im.target, partitions, latest, uncommitted)
	var all []*comparison
	for _, t := range topics {
		for _, p := range t.partitions {
			if err == nil && p.goal > ends[p.place] {
				err = Mismatch{position{p.place, ends[p.place]}, "only the source has that offset"}
			}
			all = append(all, &comparison{partition: p, from: max(0, p.goal-tailOffsets), to: p.goal, sparse: t.compacted, cleanedTo: p.goal})
		}
	}
	if err == nil {
		err = im.compareAll(ctx, all)
	}
	if _, differs := errors.AsType[Mismatch](err); differs {
		return fmt.Errorf("%v\n%s", err, tooLate)
	}
	return err
}

func (im *importer) carryCommits(ctx context.Context) (groups []Group, _ error) {
	err := im.insist(ctx, func() (err error) {
		ends, finished := map[place]int64{}, map[string]bool{}
		_, partitions := im.list(false)
		for _, p := range partitions {
			ends[p.place] = p.copied.Load()
		}
		if _, partitions = im.list(true); !im.Follow {
			for _, p := range partitions {
				ends[p.place], finished[p.topic] = p.goal, true
			}
		}
		groups, err = im.commits.carry(ctx, ends, finished)
		return err
	})
	return groups, err
}
