package chores

import (
	"context"
	"slices"

	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/store"
)

// findGaps fills in those of trims that end within packs. The trims hold even with an error.
func (c *Chores) findGaps(ctx context.Context, s snapshot, trims []format.Trim) error {
	var searches []archive.GapSearch
	for i, trim := range trims {
		at, _ := slices.BinarySearchFunc(s.partitions, trim.Partition, func(p *format.PartitionState, name format.Partition) int { return p.Partition.Compare(name) })
		if search := (archive.GapSearch{Trim: &trims[i], State: s.partitions[at]}); !search.Over() {
			search.Root = s.history.Root(trim.Partition)
			searches = append(searches, search)
		}
	}
	return c.host.Index.FindGaps(ctx, store.Collect, searches)
}
