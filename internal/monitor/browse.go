package monitor

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"driftlog/internal/batch"
	"driftlog/internal/cluster"
	"driftlog/internal/cluster/mesh"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/serve/metadata"
)

const (
	// PageEvents is how many a page holds at most.
	PageEvents = 25
	// previewBytes is how much of each is shown, and pageReadBytes how much is read at once.
	previewBytes, pageReadBytes = 8 << 10, 256 << 10
	// maxSearchReads bounds what one page costs an owner, however few events pass its filter.
	maxSearchReads = 16
	// browser stands for the console among the consumers of packs.
	browser = math.MaxUint64
)

var errNoOwner = errors.New("the partition has no owner just now; try again")

// A Seek says where a page starts: at the first event from Millis on if that is set, and else
// at Offset, which counts back from the end if it is negative.
type Seek struct {
	Partition format.Partition
	Offset    int64
	Millis    *int64
	Filter    batch.Filter
}

// A Page is some of a partition's events, from the offset From.
type Page struct {
	Start, End, From int64
	// Stable is the last stable offset.
	Stable int64
	Events []batch.Preview
	// Searched is set if there was a filter.
	Searched *Searched `json:",omitempty"`
}

// Searched says that no event before the offset Next passes but the page's, and about what time that is.
type Searched struct{ Next, Millis int64 }

// Browse reads a page from whichever node owns the partition.
func (m *Monitor) Browse(ctx context.Context, seek Seek) (Page, error) {
	if m.InDoubt() {
		return Page{}, metadata.ErrInDoubt
	}
	owner, _ := m.Cluster.View().Leader(seek.Partition)
	if owner == nil {
		return Page{}, errNoOwner
	}
	page, err := cluster.Ask(ctx, m.Cluster, owner, mesh.Browse, m.BrowseHere, seek)
	if err == nil && !seek.Filter.Empty() && page.Searched == nil {
		return Page{}, errors.New("the partition's owner runs an earlier release, which cannot search")
	}
	return page, err
}

// BrowseHere answers [mesh.Browse].
func (m *Monitor) BrowseHere(ctx context.Context, seek Seek) (Page, error) {
	if m.Reads.Owner(seek.Partition) == nil {
		return Page{}, errNoOwner
	}
	page, err := m.locate(ctx, seek)
	searching, next, millis := !seek.Filter.Empty(), page.From, int64(0)
	for round := 0; err == nil && next < page.End && len(page.Events) < PageEvents && (!searching || round < maxSearchReads); round++ {
		reads := []lane.Read{{Partition: seek.Partition, LeaderEpoch: lane.AnyLeaderEpoch, Offset: next, MaxBytes: pageReadBytes, Consumer: browser, Committed: next < page.Stable}}
		r, changed := &reads[0], m.Reads.Read(ctx, reads, pageReadBytes).Changed
		earlier := len(page.Events)
		for _, data := range r.Batches {
			page.Events = seek.Filter.Previews(page.Events, data, next, PageEvents, previewBytes)
			if first := batch.First(data); first != nil {
				millis = first.MaxTimestamp()
			}
		}
		if r.Committed {
			settle(page.Events[earlier:], r.Aborts)
		}
		read := next
		if next, err = batch.Next(r.Batches, next), r.Err; err == nil && next == read {
			select {
			case <-changed:
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
	}
	if len(page.Events) == PageEvents {
		next, millis = page.Events[PageEvents-1].Offset+1, page.Events[PageEvents-1].Timestamp
	}
	if searching {
		page.Searched = &Searched{next, millis}
	}
	return page, err
}

// settle says of stable events how their transactions ended.
func settle(events []batch.Preview, aborts []format.Abort) {
	for i := range events {
		e := &events[i]
		hides := func(a format.Abort) bool {
			return a.Producer == e.Producer && a.First <= e.Offset && e.Offset < a.Marker
		}
		if e.Standing == batch.Unstable && slices.ContainsFunc(aborts, hides) {
			e.Standing = batch.Aborted
		} else if e.Standing == batch.Unstable {
			e.Standing = batch.Committed
		}
	}
}

// locate returns a page that has no events yet.
func (m *Monitor) locate(ctx context.Context, seek Seek) (Page, error) {
	question := func(q lane.Question) lane.Lookup {
		return lane.Lookup{Partition: seek.Partition, LeaderEpoch: lane.AnyLeaderEpoch, Question: q}
	}
	lookups := []lane.Lookup{question(lane.Earliest), question(lane.Latest), question(lane.Latest), question(lane.AtTime)}
	start, stable, end, timed := &lookups[0], &lookups[1], &lookups[2], &lookups[3]
	stable.Committed = true
	if seek.Millis != nil {
		timed.Argument = *seek.Millis
	} else {
		lookups = lookups[:3]
	}
	m.Reads.Lookup(ctx, lookups)
	from := seek.Offset
	switch {
	case seek.Millis != nil && timed.Offset < 0:
		from = end.Offset
	case seek.Millis != nil:
		from = timed.Offset
	case from < 0:
		from += end.Offset
	}
	page := Page{Start: start.Offset, End: end.Offset, Stable: stable.Offset, From: min(max(from, start.Offset), end.Offset)}
	return page, cmp.Or(start.Err, stable.Err, end.Err, timed.Err)
}
