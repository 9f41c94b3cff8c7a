package lane

import (
	"context"
	"math"

	"golang.org/x/sync/errgroup"

	"driftlog/internal/batch"
	"driftlog/internal/format"
)

// maxLookupsAtOnce bounds the lookups by time of one request, each of which reads data.
const maxLookupsAtOnce = 64

// Lookup answers questions about this lane's partitions, after one confirmation for all.
func (l *Lane) Lookup(ctx context.Context, lookups []*Lookup) {
	confirmation := l.confirm(ctx)
	var byTime errgroup.Group
	byTime.SetLimit(maxLookupsAtOnce)
	for _, q := range lookups {
		q.Offset, q.Timestamp, q.Epoch = -1, -1, -1
		p, current, err := l.partition(q.Partition, q.LeaderEpoch)
		if q.Err = confirmation; q.Err == nil {
			q.Err = err
		}
		switch {
		case q.Err != nil:
		case q.Question == Earliest:
			q.Offset, q.Epoch = p.Start, epochAt(&p, current, p.Start)
		case q.Question == Latest:
			q.Offset, q.Epoch = p.End, current
		case q.Question == EndOfEpoch:
			q.Offset, q.Epoch = endOfEpoch(&p, current, q.Argument)
		default:
			byTime.Go(func() error {
				if q.Err = l.seekTime(ctx, &p, q); q.Offset >= 0 {
					q.Epoch = epochAt(&p, current, q.Offset)
				}
				return nil
			})
		}
	}
	_ = byTime.Wait() // each lookup has its own error
}

// partition returns a copy that stays valid without the lock.
func (l *Lane) partition(partition format.Partition, leaderEpoch int32) (_ format.PartitionState, current int32, _ error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	p, err := l.owner.serve(partition, leaderEpoch)
	if err != nil {
		return format.PartitionState{}, 0, err
	}
	return *p, l.owner.state.LeaderEpoch(partition), nil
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

func (l *Lane) seekTime(ctx context.Context, p *format.PartitionState, q *Lookup) error {
	timestamp := q.Argument
	if q.Question == NewestTime {
		timestamp = math.MinInt64
		for _, run := range p.Runs {
			timestamp = max(timestamp, run.MaxTimestamp)
		}
	}
	for i := range p.Runs {
		if p.Runs[i].MaxTimestamp < timestamp {
			continue
		}
		data, err := l.config.Tail.await(ctx, l.ID, &p.Runs[i])
		if err != nil {
			return err
		}
		for b := batch.First(data); b != nil; b = batch.First(data) {
			if offset, at, found := batch.FirstAtOrAfter(b, timestamp); found {
				q.Offset, q.Timestamp = offset, at
				return nil
			}
			data = data[len(b):]
		}
	}
	return nil
}
