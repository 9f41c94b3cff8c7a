package lane

import (
	"cmp"
	"context"
	"slices"

	"driftlog/internal/format"
)

// Lookup answers questions about this lane's partitions, after one confirmation for all.
func (l *Lane) Lookup(ctx context.Context, lookups []*Lookup) {
	confirmation := l.confirm(ctx)
	var byTime []*Lookup
	for _, q := range lookups {
		q.Offset, q.Timestamp, q.Epoch = -1, -1, -1
		p, err := l.partition(q.Partition, q.LeaderEpoch)
		switch q.Err = cmp.Or(confirmation, err); {
		case q.Err != nil:
		case q.Question == Earliest:
			q.Offset, q.Epoch = p.Start, epochAt(&p.PartitionState, p.leaderEpoch, p.Start)
		case q.Question == Latest:
			q.Offset, q.Epoch = p.End, p.leaderEpoch
		case q.Question == EndOfEpoch:
			q.Offset, q.Epoch = endOfEpoch(&p.PartitionState, p.leaderEpoch, q.Argument)
		case q.Question == Size:
			q.Bytes = p.bytes()
		default:
			byTime = append(byTime, q)
		}
	}
	l.seekTimes(ctx, byTime)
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

// A partitionView is a copy of a partition's state that stays valid without the lock.
type partitionView struct {
	format.PartitionState
	root        *format.Root
	leaderEpoch int32
}

func (l *Lane) partition(partition format.Partition, leaderEpoch int32) (partitionView, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	p, err := l.owner.serve(partition, leaderEpoch)
	if err != nil {
		return partitionView{}, err
	}
	return partitionView{*p, l.owner.state.history.Root(partition), l.owner.state.LeaderEpoch(partition)}, nil
}

// bytes errs on the high side, by what has expired within the first ref or run.
func (p *partitionView) bytes() int64 {
	total := bytesOf(p.Runs)
	if p.root != nil {
		for _, ref := range p.root.Refs {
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
