package node

import (
	"cmp"
	"context"
	"errors"
	"math"

	"driftlog/internal/batch"
	"driftlog/internal/cluster"
	"driftlog/internal/format"
	"driftlog/internal/lane"
	"driftlog/internal/laneio"
)

const (
	// PageEvents is how many a page holds at most.
	PageEvents = 25
	// previewBytes is how much of each is shown, and pageReadBytes how much is read at once.
	previewBytes, pageReadBytes = 8 << 10, 256 << 10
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
}

// A Page is some of a partition's events, from the offset From.
type Page struct {
	Start, End, From int64
	Events           []batch.Preview
}

// Browse reads a page from whichever node owns the partition.
func (n *Node) Browse(ctx context.Context, seek Seek) (Page, error) {
	owner, _ := n.View().Leader(seek.Partition)
	if owner == nil {
		return Page{}, errNoOwner
	}
	return ask(ctx, n, owner, cluster.Browse, n.browse, seek)
}

func (n *Node) browse(ctx context.Context, seek Seek) (Page, error) {
	l := n.laneOf(seek.Partition)
	if l == nil {
		return Page{}, errNoOwner
	}
	page, err := locate(ctx, l, seek)
	for next := page.From; err == nil && next < page.End && len(page.Events) < PageEvents; {
		changed := n.lanes.Tail.ChangedOrLoaded.Next()
		reads := []lane.Read{{Partition: seek.Partition, LeaderEpoch: lane.AnyLeaderEpoch, Offset: next, MaxBytes: pageReadBytes, Consumer: browser}}
		r := &reads[0]
		if l.Read(ctx, reads, pageReadBytes, true); r.Cold() {
			n.lanes.ReadCold(l.ID, []*lane.Read{r}, pageReadBytes, true)
		}
		for _, data := range r.Batches {
			page.Events = batch.Previews(page.Events, data, next, PageEvents, previewBytes)
		}
		read := next
		if next, err = page.From+int64(len(page.Events)), r.Err; err == nil && next == read {
			select {
			case <-changed:
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
	}
	return page, err
}

// locate returns a page that has no events yet.
func locate(ctx context.Context, l *laneio.Lane, seek Seek) (Page, error) {
	question := func(q lane.Question) *lane.Lookup {
		return &lane.Lookup{Partition: seek.Partition, LeaderEpoch: lane.AnyLeaderEpoch, Question: q}
	}
	start, end, timed := question(lane.Earliest), question(lane.Latest), question(lane.AtTime)
	lookups := []*lane.Lookup{start, end}
	if seek.Millis != nil {
		timed.Argument, lookups = *seek.Millis, append(lookups, timed)
	}
	l.Lookup(ctx, lookups)
	from := seek.Offset
	switch {
	case seek.Millis != nil && timed.Offset < 0:
		from = end.Offset
	case seek.Millis != nil:
		from = timed.Offset
	case from < 0:
		from += end.Offset
	}
	page := Page{Start: start.Offset, End: end.Offset, From: min(max(from, start.Offset), end.Offset)}
	return page, cmp.Or(start.Err, end.Err, timed.Err)
}
