package chores

import (
	"context"
	"errors"
	"slices"

	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/store"
)

// maxGapFailures is how many rounds in a row may put trims off. That outlasts a store's bad minute, and a pack that is never served stops no retention.
const maxGapFailures = 8

// findGaps fills in those of trims that end within packs, and returns the trims that may be committed. One whose search has failed
// waits for another round, since its gap cannot be found once its packs are freed.
func (c *Chores) findGaps(ctx context.Context, s snapshot, trims []format.Trim) ([]format.Trim, error) {
	var searches []archive.GapSearch
	searched := map[format.Partition]bool{}
	for i, trim := range trims {
		at, _ := slices.BinarySearchFunc(s.partitions, trim.Partition, func(p *format.PartitionState, name format.Partition) int { return p.Partition.Compare(name) })
		search := archive.GapSearch{Trim: &trims[i], State: s.partitions[at]}
		if parts := &search.State.Parts; parts.MarkedTo == 0 && len(parts.Open) == 0 {
			continue
		}
		if search.Root = s.history.Root(trim.Partition); trim.Start == search.State.Start {
			search.State = beforeDeletion(search.State, search.Root)
		}
		if !search.Over() {
			searches, searched[trim.Partition] = append(searches, search), true
		}
	}
	err := c.host.Index.FindGaps(ctx, store.Collect, searches)
	switch {
	case err == nil:
		c.gapFailures = 0
	case !errors.Is(err, format.ErrDamaged) && c.gapFailures < maxGapFailures:
		c.gapFailures++
		trims = slices.DeleteFunc(trims, func(t format.Trim) bool { return searched[t.Partition] })
	}
	return trims, err
}

// beforeDeletion is for a partition whose start DeleteRecords has moved. That could not wait for the store, so its search is
// made again while the packs are still kept. A cleaning since then has left no sign of the events before the start.
func beforeDeletion(p *format.PartitionState, root *format.Root) *format.PartitionState {
	if root.CleanTo() > root.KeptFrom {
		return p
	}
	earlier := *p
	earlier.Start, earlier.Parts.Gap, earlier.Parts.OpenGap = root.KeptFrom, format.Gap{}, nil
	return &earlier
}
