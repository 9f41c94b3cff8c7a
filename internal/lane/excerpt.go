package lane

import (
	"sort"

	"driftlog/internal/format"
)

// An Extent is what another node needs to know of a partition to serve its readers.
type Extent struct {
	LeaderEpoch int32
	// The events from Start up to End are committed. Those before ColdEnd are only in Root's packs.
	Start, ColdEnd, End int64
	Root                *format.Root
}

// Excerpt is Read for a relay. It gives only what is in memory: from any other offset, it moves
// r.Offset on to the partition's end.
func (o *Owner) Excerpt(memory Memory, r *Read, atLeastOne bool) Extent {
	p, err := o.serve(r.Partition, r.LeaderEpoch)
	if r.Err = err; err != nil {
		return Extent{}
	}
	root := o.state.History().Root(r.Partition)
	extent := Extent{o.state.LeaderEpoch(r.Partition), p.Start, root.End(), p.End, root}
	packed := o.packed[r.Partition]
	if i := sort.Search(len(packed), func(i int) bool { return o.segments(memory).batches(&packed[i]) != nil }); i < len(packed) {
		extent.ColdEnd = min(extent.ColdEnd, packed[i].Base)
	}
	if r.Offset >= extent.ColdEnd {
		o.read(memory, r, new(recentBodies), r.MaxBytes, atLeastOne)
	}
	if r.Offset < extent.ColdEnd || r.Err != nil || r.Loading || r.Cold() {
		r.Reset()
		r.Offset = p.End
	}
	return extent
}
