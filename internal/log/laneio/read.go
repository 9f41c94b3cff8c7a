package laneio

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/store"
)

// readsPerLock bounds how long a fetch of many partitions keeps appends waiting.
const readsPerLock = 64

// Read fills in reads from memory, up to maxBytes in all. With atLeastOne, a first batch is given
// whatever its size, or a reader could never get past it.
func (l *Lane) Read(ctx context.Context, reads []lane.Read, maxBytes int, atLeastOne bool) (bytes int) {
	bytes = l.ReadUnconfirmed(reads, maxBytes, atLeastOne)
	var outOfRange []*lane.Read
	for i := range reads {
		if reads[i].Err == lane.ErrOutOfRange {
			outOfRange = append(outOfRange, &reads[i])
		}
	}
	lane.ConfirmOutOfRange(ctx, (*host)(l), outOfRange)
	return bytes
}

// ReadUnconfirmed is the part of Read that never waits. It is for a fetch that spans lanes, which
// must pass what is out of range to [lane.ConfirmOutOfRange].
func (l *Lane) ReadUnconfirmed(reads []lane.Read, maxBytes int, atLeastOne bool) (bytes int) {
	for some := range slices.Chunk(reads, readsPerLock) {
		bytes += l.read(some, maxBytes-bytes, atLeastOne && bytes == 0)
	}
	return bytes
}

func (l *Lane) read(reads []lane.Read, maxBytes int, atLeastOne bool) (bytes int) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.owner.Read(l.config.Tail, reads, maxBytes, atLeastOne)
}

// Sight is [lane.Log.Sight].
func (l *Lane) Sight(partition format.Partition, leaderEpoch int32) (fold.Sighting, error) {
	return (*host)(l).Sight(partition, leaderEpoch)
}

// ConfirmLane is [chain.Owner.Confirm].
func (l *Lane) ConfirmLane(done func(error)) {
	asked := time.Since(l.began)
	l.step(func(o *lane.Owner) {
		o.Confirm(func(err error) {
			if err == nil {
				l.confirmedAt.Store(int64(asked))
			}
			done(err)
		})
	})
}

// ConfirmedSince reports whether the lane is known to have been this node's after some moment.
// That it was made then proves nothing: a pause can fall between a takeover and its Lane.
func (l *Lane) ConfirmedSince(t time.Time) bool {
	at := time.Duration(l.confirmedAt.Load())
	return t.IsZero() || at > 0 && l.began.Add(at).After(t)
}

// OwnedSince is ConfirmedSince, or else that the store has shown no successor since that moment, as each commit does.
// The lane may then have events that its owner has yet to hear of, but no other node has deleted any.
func (l *Lane) OwnedSince(t time.Time) bool {
	return l.ConfirmedSince(t) || time.Duration(l.tenure.shownAt.Load()) > t.Sub(l.began)
}

// Lookup is [lane.LookUp].
func (l *Lane) Lookup(ctx context.Context, lookups []*lane.Lookup) {
	lane.LookUp(ctx, (*host)(l), stored{&l.config}, lookups)
}

// DeleteRecords is [lane.DeleteRecords].
func (l *Lane) DeleteRecords(ctx context.Context, deletions []*lane.Deletion) {
	patience := gapPatience
	if deadline, has := ctx.Deadline(); has {
		patience = min(patience, time.Until(deadline)/2)
	}
	lane.DeleteRecords(ctx, (*host)(l), storedUntil{stored{&l.config}, time.Now().Add(patience)}, deletions)
}

// gapPatience bounds a deletion's search for its gaps. Those are hints, and the deletion must not run out of time for them.
const gapPatience = 5 * time.Second

// storedUntil gives up that search at some time.
type storedUntil struct {
	stored
	until time.Time
}

func (s storedUntil) FindGaps(ctx context.Context, searches []archive.GapSearch) error {
	ctx, cancel := context.WithDeadline(ctx, s.until)
	defer cancel()
	return s.stored.FindGaps(ctx, searches)
}

func (s storedUntil) Body(ctx context.Context, load fold.Load) ([]byte, error) {
	ctx, cancel := context.WithDeadline(ctx, s.until)
	defer cancel()
	return s.stored.Body(ctx, load)
}

// DescribeProducers is [lane.Log.DescribeProducers] for each, after one confirmation for all.
func (l *Lane) DescribeProducers(ctx context.Context, rolls []*lane.ProducerListing) {
	err := l.await(ctx, (*lane.Owner).Confirm)
	for _, r := range rolls {
		if r.Err = err; err == nil {
			l.mu.RLock()
			l.owner.DescribeProducers(r)
			l.mu.RUnlock()
		}
	}
}

// Spans is for operators. Unlike a Lookup it is not confirmed, and so may be a zombie's.
func (l *Lane) Spans() (spans []lane.Span) {
	var partitions []format.Partition
	l.Inspect(func(s *fold.State) { partitions = slices.Clone(s.Partitions()) })
	for _, partition := range partitions {
		if p, err := (*host)(l).Sight(partition, lane.AnyLeaderEpoch); err == nil {
			spans = append(spans, lane.Span{Partition: partition, Start: p.Start, End: p.End, Bytes: p.Bytes()})
		}
	}
	return spans
}

// ReadCold fills in, up to maxBytes in all, one consumer's reads of a lane for which [lane.Read.Cold] holds.
// They come together because neighbouring partitions share their gets.
func (c *Config) ReadCold(id format.LaneID, reads []*lane.Read, maxBytes int, atLeastOne bool) (bytes int) {
	fetch := archive.Fetch{
		Replay:   archive.ReplayID{Lane: id, Consumer: reads[0].Consumer},
		Reads:    make([]archive.Read, len(reads)),
		MaxBytes: maxBytes, AtLeastOne: atLeastOne, Wake: c.Tail.ChangedOrLoaded.Raise,
	}
	for i, r := range reads {
		fetch.Reads[i] = r.OfPacks()
	}
	c.Cold.Read(fetch)
	for i, r := range reads {
		r.TakeCold(&fetch.Reads[i])
		bytes += r.Bytes
	}
	return bytes
}

// A host is a Lane as a [lane.Host].
type host Lane

func (h *host) Await(ctx context.Context, event func(o *lane.Owner, done func(error))) error {
	return (*Lane)(h).await(ctx, event)
}

func (h *host) Sight(partition format.Partition, leaderEpoch int32) (fold.Sighting, error) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.owner.Sight(partition, leaderEpoch)
}

// maxSeeksAtOnce bounds the seeks of one request that are reading segments.
const maxSeeksAtOnce = 64

// stored is a node's [lane.Stored].
type stored struct{ config *Config }

// Stored is for lookups.
func (c *Config) Stored() lane.Stored { return stored{c} }

func (s stored) Search(ctx context.Context, searches []archive.Search) {
	s.config.Cold.Index().Search(ctx, searches)
}

func (s stored) FindGaps(ctx context.Context, searches []archive.GapSearch) error {
	return s.config.Cold.Index().FindGaps(ctx, store.Live, searches)
}

func (s stored) Body(ctx context.Context, load fold.Load) ([]byte, error) {
	return s.config.Tail.Await(ctx, load)
}

func (stored) SideBySide(count int, do func(i int)) {
	var group errgroup.Group
	group.SetLimit(maxSeeksAtOnce)
	for i := range count {
		group.Go(func() error {
			do(i)
			return nil
		})
	}
	_ = group.Wait() // which has no error to give
}
