package lane

import (
	"cmp"
	"context"

	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/pause"
)

// The answers here claim to be the latest, so each waits for a confirmation first. They are
// sequential procedures, which a node and the simulator both run.

// A Host is the way to an Owner, for a procedure that waits.
type Host interface {
	// Await gives the owner an event, and waits for its outcome.
	Await(context.Context, func(o *Owner, done func(error))) error
	// Sight is [Log.Sight].
	Sight(partition format.Partition, leaderEpoch int32) (fold.Sighting, error)
}

// A Finder gives a partition's state to a client that knows some leader epoch.
type Finder func(partition format.Partition, leaderEpoch int32) (fold.Sighting, error)

// Confirmed finds partitions as they are after a confirmation, which it waits for.
func Confirmed(ctx context.Context, host Host) Finder {
	if err := host.Await(ctx, (*Owner).Confirm); err != nil {
		return func(format.Partition, int32) (fold.Sighting, error) { return fold.Sighting{}, err }
	}
	return host.Sight
}

// ConfirmOutOfRange judges the reads again after one round trip for all, and gives them no batches.
// A zombie's end is behind the truth, and a reader told so would reset its position.
func ConfirmOutOfRange(ctx context.Context, host Host, reads []*Read) {
	if len(reads) > 0 {
		Confirmed(ctx, host).JudgeRanges(reads)
	}
}

// JudgeRanges says which of the reads are out of range.
func (find Finder) JudgeRanges(reads []*Read) {
	for _, r := range reads {
		p, err := find(r.Partition, r.LeaderEpoch)
		if r.Err = err; err == nil {
			r.JudgeRange(&p.PartitionState)
		}
	}
}

// LookUp answers questions about an owner's partitions, after one confirmation for all.
func LookUp(ctx context.Context, host Host, stored Stored, lookups []*Lookup) {
	Confirmed(ctx, host).LookUp(ctx, stored, lookups)
}

// LookUp answers questions about the partitions that it finds.
func (find Finder) LookUp(ctx context.Context, stored Stored, lookups []*Lookup) {
	var byTime []*Lookup
	for _, q := range lookups {
		q.Offset, q.Timestamp, q.Epoch = -1, -1, -1
		p, err := find(q.Partition, q.LeaderEpoch)
		switch q.Err = err; {
		case q.Err != nil:
		case q.Question == Earliest:
			q.Offset, q.Epoch = p.Start, epochAt(&p.PartitionState, p.LeaderEpoch, p.Start)
		case q.Question == Readable:
			q.Offset, q.Epoch = p.ReadableFrom(), epochAt(&p.PartitionState, p.LeaderEpoch, p.Start)
		case q.Question == Latest && q.Committed:
			q.Offset, q.Epoch = p.Stable(), p.LeaderEpoch
		case q.Question == Latest:
			q.Offset, q.Epoch = p.End, p.LeaderEpoch
		case q.Question == EndOfEpoch:
			q.Offset, q.Epoch = endOfEpoch(&p.PartitionState, p.LeaderEpoch, q.Argument)
		case q.Question == Size:
			q.Bytes = p.Bytes()
		default:
			byTime = append(byTime, q)
		}
	}
	seekTimes(ctx, stored, byTime, find)
}

// LookBack answers a question about a leader epoch that has ended, and reports whether it was one. That needs no confirmation:
// a state that has a later epoch has all of this one. Consumers ask after every failure, and read nothing until they hear.
func (find Finder) LookBack(q *Lookup) bool {
	if q.Question != EndOfEpoch {
		return false
	}
	p, err := find(q.Partition, q.LeaderEpoch)
	if err != nil || q.Argument >= int64(p.LeaderEpoch) {
		return false
	}
	q.Timestamp, q.Err = -1, nil
	q.Offset, q.Epoch = endOfEpoch(&p.PartitionState, p.LeaderEpoch, q.Argument)
	return true
}

// DeleteRecords moves partitions' starts forward, and returns once that is committed. However long the store takes,
// it removes no event that reaches the owner after the call.
func DeleteRecords(ctx context.Context, host Host, stored Stored, deletions []*Deletion) {
	given := make([]int64, len(deletions))
	failure := host.Await(ctx, func(o *Owner, done func(error)) {
		for i, d := range deletions {
			given[i] = o.nextOffset(d.Partition)
		}
		o.Confirm(done)
	})
	var upkeep format.Upkeep
	for i, d := range deletions {
		p, err := host.Sight(d.Partition, AnyLeaderEpoch)
		if err == nil && given[i] < 0 {
			err = ErrNotOwner // it has come since
		}
		before, outOfRange := d.Within(min(p.End, given[i]))
		d.Start, d.Err = max(p.Start, before), cmp.Or(err, outOfRange)
		if d.Err == nil && d.Start > p.Start {
			upkeep.Trims = append(upkeep.Trims, format.Trim{Partition: d.Partition, Start: d.Start})
		}
	}
	if failure == nil {
		findGaps(ctx, host.Sight, stored, upkeep.Trims)
		failure = ctx.Err()
	}
	// The trims are offsets by now, so after a later pause they take no event that is not there yet.
	failure = cmp.Or(failure, pause.PermitOf(ctx).Check())
	if failure == nil && len(upkeep.Trims) > 0 {
		failure = host.Await(ctx, func(o *Owner, done func(error)) { o.Keep(upkeep, done) })
	}
	for _, d := range deletions {
		// A trim has no effect on a partition that is moving.
		if p, err := host.Sight(d.Partition, AnyLeaderEpoch); d.Err == nil && (err != nil || p.Start < d.Start) {
			d.Err = ErrNotOwner
		}
		d.Err = cmp.Or(failure, d.Err)
	}
}

// nextOffset is past every event that has been accepted, committed or not. It is -1 for a partition that is not here.
func (o *Owner) nextOffset(p format.Partition) int64 {
	if c := o.cursors[p]; c != nil {
		return c.end
	}
	if held := o.state.Held(p); held != nil {
		return held.End
	}
	return -1
}

// A Span is what a partition retains.
type Span struct {
	Partition         format.Partition
	Start, End, Bytes int64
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
