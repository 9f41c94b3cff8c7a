package lane

import (
	"cmp"
	"context"
	"slices"

	"driftlog/internal/format"
)

// Lookup answers questions about this lane's partitions, after one confirmation for all.
func (l *Lane) Lookup(ctx context.Context, lookups []*Lookup) {
	l.config.lookup(ctx, lookups, l.confirmed(ctx))
}

// A finder gives a partition's state to a client that knows some leader epoch.
type finder func(partition format.Partition, leaderEpoch int32) (Sighting, error)

// confirmed finds partitions as they are after a confirmation, which it waits for.
func (l *Lane) confirmed(ctx context.Context) finder {
	if err := l.confirm(ctx); err != nil {
		return func(format.Partition, int32) (Sighting, error) { return Sighting{}, err }
	}
	return l.partition
}

func (c *Config) lookup(ctx context.Context, lookups []*Lookup, find finder) {
	var byTime []*Lookup
	for _, q := range lookups {
		q.Offset, q.Timestamp, q.Epoch = -1, -1, -1
		p, err := find(q.Partition, q.LeaderEpoch)
		switch q.Err = err; {
		case q.Err != nil:
		case q.Question == Earliest:
			q.Offset, q.Epoch = p.Start, epochAt(&p.PartitionState, p.LeaderEpoch, p.Start)
		case q.Question == Latest:
			q.Offset, q.Epoch = p.End, p.LeaderEpoch
		case q.Question == EndOfEpoch:
			q.Offset, q.Epoch = endOfEpoch(&p.PartitionState, p.LeaderEpoch, q.Argument)
		case q.Question == Size:
			q.Bytes = p.bytes()
		default:
			byTime = append(byTime, q)
		}
	}
	c.seekTimes(ctx, byTime, find)
}

// DeleteRecords moves partitions' starts forward, and returns once that is committed.
func (l *Lane) DeleteRecords(ctx context.Context, deletions []*Deletion) {
	failure := l.confirm(ctx)
	var upkeep format.Upkeep
	for _, d := range deletions {
		p, err := l.partition(d.Partition, AnyLeaderEpoch)
		switch d.Start = max(p.Start, d.Before); {
		case err != nil:
			d.Err = err
		case d.Before == AllEvents:
			d.Start = p.End
		case d.Before < 0 || d.Before > p.End:
			d.Err = ErrOutOfRange
		}
		if d.Err == nil && d.Start > p.Start {
			upkeep.Trims = append(upkeep.Trims, format.Trim{Partition: d.Partition, Start: d.Start})
		}
	}
	if failure == nil && len(upkeep.Trims) > 0 {
		failure = l.commit(ctx, upkeep)
	}
	for _, d := range deletions {
		// A trim has no effect on a partition that is moving.
		if p, err := l.partition(d.Partition, AnyLeaderEpoch); d.Err == nil && (err != nil || p.Start < d.Start) {
			d.Err = ErrNotOwner
		}
		d.Err = cmp.Or(failure, d.Err)
	}
}

// A Span is what a partition retains.
type Span struct {
	Partition         format.Partition
	Start, End, Bytes int64
}

// Spans is for operators. Unlike a Lookup it is not confirmed, and so may be a zombie's.
func (l *Lane) Spans() (spans []Span) {
	var partitions []format.Partition
	l.Inspect(func(s *State) { partitions = slices.Clone(s.Partitions()) })
	for _, partition := range partitions {
		if p, err := l.partition(partition, AnyLeaderEpoch); err == nil {
			spans = append(spans, Span{partition, p.Start, p.End, p.bytes()})
		}
	}
	return spans
}

// A Sighting is a copy of a partition's state that stays valid without a lock.
type Sighting struct {
	format.PartitionState
	// Lane has the segments that its runs are in.
	Lane        format.LaneID
	Root        *format.Root
	LeaderEpoch int32
	liveFrom    format.Position
}

func (s *State) sighting(p format.Partition, liveFrom format.Position) Sighting {
	return Sighting{s.partitions[p].PartitionState, s.Lane, s.history.Root(p), s.LeaderEpoch(p), liveFrom}
}

func (l *Lane) partition(partition format.Partition, leaderEpoch int32) (Sighting, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if _, err := l.owner.serve(partition, leaderEpoch); err != nil {
		return Sighting{}, err
	}
	return l.owner.state.sighting(partition, l.liveFrom), nil
}

// bytes errs on the high side, by what has expired within the first ref or run.
func (p *Sighting) bytes() int64 {
	total := bytesOf(p.Runs)
	if p.Root != nil {
		for _, ref := range p.Root.Refs {
			if ref.End > p.Start {
				total += ref.Bytes
			}
		}
	}
	return total
}

// epochAt is the leader epoch in which an offset was or will be written, or -1 if that is too long ago.
func epochAt(p *format.PartitionState, current int32, offset int64) int32 {
	if offset == p.End {
		return current
	}
	for i := len(p.Epochs) - 1; i >= 0; i-- {
		if p.Epochs[i].Offset <= offset {
			return p.Epochs[i].LeaderEpoch
		}
	}
	return -1
}

// endOfEpoch is where the first later epoch that is remembered began. For an epoch older than
// those that is too far, which is harmless: a client only checks that its position is not past
// the answer, and committed events are never taken back.
func endOfEpoch(p *format.PartitionState, current int32, asked int64) (offset int64, epoch int32) {
	if asked < 0 || asked > int64(current) {
		return -1, -1
	}
	for _, start := range p.Epochs {
		if int64(start.LeaderEpoch) > asked {
			return max(start.Offset, p.Start), int32(asked)
		}
	}
	return p.End, int32(asked)
}
