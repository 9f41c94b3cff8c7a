package importer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"golang.org/x/sync/errgroup"

	"driftlog/internal/catalog"
	"driftlog/internal/sleep"
)

const (
	// electionTime is how long a source's new leader may take to know how far its log is stable.
	electionTime = 5 * time.Second
	// markInterval is how much of a long comparison a kill can waste.
	markInterval = 10 * time.Second
)

// ask returns one offset of each partition.
func (im *importer) ask(ctx context.Context, l *link, partitions []*partition, at int64, isolation int8) (found map[place]int64, _ error) {
	err := im.insist(ctx, func() (err error) {
		found, err = l.offsets(ctx, placesOf(partitions), at, isolation)
		return err
	})
	return found, err
}

func (im *importer) setGoals(ctx context.Context, partitions []*partition) error {
	goals, err := im.ask(ctx, im.source, partitions, latest, committed)
	if err != nil {
		return err
	}
	im.mu.Lock()
	defer im.mu.Unlock()
	for _, p := range partitions {
		if p.goal != goals[p.place] || im.grewAt.IsZero() {
			p.goal, im.grewAt = goals[p.place], time.Now()
		}
	}
	return nil
}

// aim sets the goals. A target that is past one has events that the source never had, or has lost.
func (im *importer) aim(ctx context.Context, partitions []*partition) error {
	for began := time.Now(); ; sleep.For(ctx, copyInterval) {
		if err := im.setGoals(ctx, partitions); err != nil {
			return err
		}
		i := slices.IndexFunc(partitions, func(p *partition) bool { return p.copied.Load() > p.goal })
		if i < 0 {
			return nil
		} else if time.Since(began) > electionTime {
			return refusal{Mismatch{position{partitions[i].place, partitions[i].goal}, "only the target has that offset"}}
		}
	}
}

// copyRound copies all that is stable in the source as it begins.
func (im *importer) copyRound(ctx context.Context) error {
	_, partitions := im.list(false)
	if err := im.aim(ctx, partitions); err != nil {
		return err
	}
	behind := slices.DeleteFunc(slices.Clone(partitions), func(p *partition) bool { return p.copied.Load() >= p.goal })
	err := spread(ctx, im.copiers, behind, func(p *partition) int64 { return p.goal - max(p.start, p.copied.Load()) }, (*stream).copy)
	if err != nil {
		return err
	}
	for _, p := range partitions {
		p.reached.Store(p.copied.Load())
	}
	return im.trim(ctx, partitions)
}

// spread gives each stream about as much work, and keeps the items' order.
func spread[T any](ctx context.Context, streams []*stream, items []T, size func(T) int64, work func(*stream, context.Context, []T) error) error {
	bySize := make([]int, len(items))
	for i := range bySize {
		bySize[i] = i
	}
	slices.SortFunc(bySize, func(a, b int) int { return cmp.Compare(size(items[b]), size(items[a])) })
	loads, streamOf := make([]int64, len(streams)), make([]int, len(items))
	for _, i := range bySize {
		streamOf[i] = slices.Index(loads, slices.Min(loads))
		loads[streamOf[i]] += max(1, size(items[i]))
	}
	shares := make([][]T, len(streams))
	for i, item := range items {
		shares[streamOf[i]] = append(shares[streamOf[i]], item)
	}
	working, ctx := errgroup.WithContext(ctx)
	for i, share := range shares {
		if len(share) > 0 {
			working.Go(func() error { return work(streams[i], ctx, share) })
		}
	}
	return working.Wait()
}

// noteStarts has the next trim go as far as the source's starts.
func (im *importer) noteStarts(ctx context.Context, partitions []*partition) error {
	starts, err := im.ask(ctx, im.source, partitions, earliest, uncommitted)
	if err != nil {
		return err
	}
	for _, p := range partitions {
		p.start, p.trimTo = starts[p.place], starts[p.place]
	}
	return nil
}

// trim deletes what is before the source's starts, spacers and all.
func (im *importer) trim(ctx context.Context, partitions []*partition) error {
	partitions = slices.DeleteFunc(slices.Clone(partitions), func(p *partition) bool { return p.trimTo == 0 })
	return im.insist(ctx, func() error {
		starts, err := im.target.offsets(ctx, placesOf(partitions), earliest, uncommitted)
		if err != nil {
			return err
		}
		goal := func(p *partition) int64 { return min(p.trimTo, p.copied.Load()) }
		due := slices.DeleteFunc(slices.Clone(partitions), func(p *partition) bool { return goal(p) <= starts[p.place] })
		settings, err := im.target.settings(ctx, topicsOf(placesOf(due)))
		var before kadm.Offsets
		for _, p := range due {
			switch has := overridesOf(settings[p.topic]); {
			case has[catalog.ImportLock] != "true": // see [link.unlocked]
			case has[catalog.Protection] == "true":
				return refuse("the source has deleted the offsets of %v before %d, which %s keeps in the target: remove that setting there until the cutover", p.place, goal(p), catalog.Protection)
			default:
				before.AddOffset(p.topic, p.index, goal(p), -1)
			}
		}
		if err == nil && len(before) > 0 {
			var deleted kadm.DeleteRecordsResponses
			if deleted, err = kadm.NewClient(im.target.Client).DeleteRecords(ctx, before); err == nil {
				err = deleted.Error()
			}
			if err = im.target.wrap(err); errors.Is(err, kerr.PolicyViolation) {
				err = errUnlocked // it is compacted or protected, which counts from the cutover
			}
		}
		for _, p := range partitions {
			if err == nil {
				p.trimTo = 0
			}
		}
		return err
	})
}

// compareRound compares all that has been copied as it begins.
func (im *importer) compareRound(ctx context.Context) error {
	topics, _ := im.list(false)
	var all []*comparison
	var moved []*partition
	for _, t := range topics {
		for _, p := range t.partitions {
			if c := p.nextComparison(t, &im.comparedEvents); c.from < c.to {
				all, moved = append(all, c), append(moved, p)
			}
		}
	}
	comparing, stop := context.WithCancel(ctx)
	var marking sync.WaitGroup
	marking.Go(func() {
		for sleep.For(comparing, markInterval) {
			_ = im.remember(comparing, moved) // the one below reports a failure
		}
	})
	err := im.compareAll(ctx, all)
	stop()
	marking.Wait()
	if err != nil {
		return err
	}
	return im.remember(ctx, moved)
}

// compareAll gives the streams that would be idle a share of each long range, since one stream compares more slowly than it copies.
func (im *importer) compareAll(ctx context.Context, all []*comparison) error {
	const mostPieces, leastPieceBytes = 4, 2 * fetchBytes
	eventBytes := max(1, im.copiedBytes.Load()/max(1, im.copiedEvents.Load()))
	var pieces []*comparison
	for _, c := range all {
		worth := (c.to - c.from) / max(1, leastPieceBytes/eventBytes)
		pieces = append(pieces, c.split(min(worth, mostPieces, int64(streams/len(all))))...)
	}
	return spread(ctx, im.comparers, pieces, func(c *comparison) int64 { return c.to - c.from }, (*stream).compare)
}
