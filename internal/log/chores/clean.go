package chores

import (
	"context"
	"errors"
	"maps"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/fold"
	"driftlog/internal/store"
)

// failedPassPause keeps a log from being read again and again, if its base is damaged or it has only aborted events so far.
const failedPassPause = time.Minute

// A Cleaner is what passes need of their host.
type Cleaner struct {
	Secret format.Nonce
	// InTurn runs one pass, when the node has no other, and gives it the memory.
	InTurn func(pass func(archive.Room))
	// InTurnToPack gives the context for a put.
	InTurnToPack func(func(context.Context))
	// GiveWay may wait while the node has more urgent work.
	GiveWay func()
	// Freed says that there are packs for Bury. Done is told of each pass.
	Freed func()
	Done  func(archive.Work)
}

// A Survey is the lane's compacted partitions at one moment.
type Survey struct {
	// Due are those that need a pass, for DirtyBytes of their logs.
	Due        []format.Partition
	DirtyBytes int64
}

// Urgency is the shortest time after which the lane's topics want an event cleaned, if that is less than otherwise.
// With unpacked it counts only partitions that have events to pack.
func (c *Chores) Urgency(otherwise time.Duration, unpacked bool) time.Duration {
	partitions, retentions := c.compacted()
	for _, p := range partitions {
		if overdue := retentions[p.Topic].Cleaning.Overdue(); overdue < otherwise {
			c.inspect(func(s *fold.State) {
				if held := s.Partition(p); held != nil && (!unpacked || len(held.Runs) > 0) {
					otherwise = overdue
				}
			})
		}
	}
	return otherwise
}

func (c *Chores) compacted() (partitions []format.Partition, retentions map[format.TopicID]archive.Retention) {
	var all []format.Partition
	c.inspect(func(s *fold.State) { all = s.Partitions() })
	retentions = map[format.TopicID]archive.Retention{}
	var retention archive.Retention
	for i, p := range all {
		if i == 0 || all[i-1].Topic != p.Topic {
			retention = c.host.Topics.Retention(p.Topic)
		}
		if retention.Cleaning.On {
			partitions, retentions[p.Topic] = append(partitions, p), retention
		}
	}
	return partitions, retentions
}

// subject has no root if the partition is not on the lane.
func (c *Chores) subject(p format.Partition, retention archive.Retention) (subject archive.Subject) {
	c.inspect(func(s *fold.State) {
		if held := s.Partition(p); held != nil {
			subject = archive.Subject{Root: s.History().Root(p), Start: held.Start, Stable: held.Stable(), Parts: held.Parts, Retention: retention}
		}
	})
	return subject
}

// Survey finds the partitions that are due for a pass. It also starts the time of the tombstones that passes have put in bases.
// It is called in turn with Clean.
func (c *Chores) Survey(ctx context.Context) (survey Survey, err error) {
	partitions, retentions := c.compacted()
	if len(partitions) == 0 || c.client.Time().IsZero() {
		return survey, nil
	}
	subjects := make([]archive.Subject, len(partitions))
	var plans []archive.Plan
	damage := c.retried(ctx, func() (err error) {
		for i, p := range partitions {
			subjects[i] = c.subject(p, retentions[p.Topic])
		}
		plans, err = c.host.Index.Plan(ctx, subjects, c.client.Time())
		return err
	})
	now := c.client.Time()
	maps.DeleteFunc(c.resting, func(_ format.Partition, until time.Time) bool { return !now.Before(until) })
	for i, p := range partitions {
		if _, rests := c.resting[p]; plans[i].Due {
			if survey.DirtyBytes += plans[i].DirtyBytes; !rests {
				survey.Due = append(survey.Due, p)
			}
		}
	}
	return survey, errors.Join(damage, c.timeNotes(ctx, subjects))
}

// timeNotes takes the later of two readings of the store's clock, since one answer with a wrong date must not end a tombstone's day.
func (c *Chores) timeNotes(ctx context.Context, subjects []archive.Subject) error {
	timed := func(now time.Time) (upkeep format.Upkeep) {
		for _, s := range subjects {
			if s.Root == nil {
				continue
			}
			if base, changed := archive.Timed(s.Root.Base, now); changed {
				upkeep.Bases = append(upkeep.Bases, format.BaseNotice{Partition: s.Root.Partition, Base: base})
			}
		}
		return upkeep
	}
	now := c.stamp()
	if c.client.Time().IsZero() || len(timed(now).Bases) == 0 {
		return nil
	}
	if err := c.host.Topics.RefreshTopics(ctx); err != nil {
		return err
	}
	if again := c.stamp(); c.client.Time().IsZero() || now.Sub(again) > store.MaxDateAge {
		return nil // a jump of the clock must not keep them for a fortnight either
	} else if again.After(now) {
		now = again
	}
	return c.host.Commit(ctx, timed(now))
}

// Clean makes a pass over a partition, if it is still due for one.
func (c *Chores) Clean(ctx context.Context, cleaner Cleaner, p format.Partition) (err error) {
	cleaner.InTurn(func(room archive.Room) {
		retention := c.host.Topics.Retention(p.Topic)
		subject, now := c.subject(p, retention), c.client.Time()
		plans, _ := c.host.Index.Plan(ctx, []archive.Subject{subject}, now) // the survey has reported its damage
		if !plans[0].Due {
			return
		}
		var work archive.Work
		pass := archive.Pass{
			Index: c.host.Index, Partition: p, Room: room, Secret: cleaner.Secret, Work: &work, GiveWay: cleaner.GiveWay,
			Look:   func() (archive.Subject, error) { return c.subject(p, retention), nil },
			Afresh: func(step func() error) error { return c.retried(ctx, step) },
			Commit: func(r archive.Replacement) error {
				// The topic may have stopped being compacted through another node before these events came, and this one not have heard.
				if r.Version == subject.Root.Base.Version {
					if err := c.host.Topics.RefreshTopics(ctx); err != nil {
						return err
					}
				}
				return c.replace(ctx, cleaner, r, retention, now)
			},
		}
		if err = pass.Run(ctx, subject, plans[0]); errors.Is(err, archive.ErrOvertaken) {
			err = nil
		} else if err != nil || work.Passes == 0 {
			c.resting[p] = c.client.Time().Add(min(failedPassPause, retention.Cleaning.Overdue()))
		}
		cleaner.Done(work)
	})
	return err
}

// replace commits a pack of a base, unless the settings or the time that its pass went by have turned out wrong.
func (c *Chores) replace(ctx context.Context, cleaner Cleaner, r archive.Replacement, retention archive.Retention, planned time.Time) (err error) {
	if c.host.Topics.Retention(r.Partition.Topic) != retention || c.client.Time().Before(planned) {
		return archive.ErrOvertaken
	}
	var earlier, later *format.Root
	var upkeep format.Upkeep
	// In the turn no release is under way, and no later pack is announced first, which would make a sweep take this one for an orphan.
	cleaner.InTurnToPack(func(putCtx context.Context) {
		if earlier = c.subject(r.Partition, retention).Root; earlier == nil {
			err = archive.ErrOvertaken
			return
		}
		if upkeep, err = c.packer.Replace(putCtx, earlier, r); err != nil {
			upkeep = format.Upkeep{}
		}
		err = c.announce(ctx, upkeep, err)
		later = c.subject(r.Partition, retention).Root
	})
	if err != nil {
		return err
	}
	freed := []format.PackID{upkeep.Packs[0].Pack}
	if later == nil || later.Base.Version != r.Version+1 {
		err = archive.ErrOvertaken
	} else {
		freed = archive.Keeper{Index: c.host.Index}.Dropped(ctx, earlier, later)
	}
	c.locked(func() { c.freed = appendUpTo(maxLeftFor, c.freed, freed) })
	cleaner.Freed()
	return err
}
