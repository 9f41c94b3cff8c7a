package forward

import (
	"context"

	"driftlog/internal/cluster/mesh"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/laneio"
)

// DeleteService is DeleteRecords, from a node that does not own the partitions.
const DeleteService mesh.Service = "driftlog-delete"

// A deletion is a [lane.Deletion] between nodes.
type deletion struct {
	Partition     format.Partition
	Before, Start int64
	Failure       Failure
}

// DeleteRecords asks each owner for its share, side by side.
func (o *Owners) DeleteRecords(ctx context.Context, deletions []lane.Deletion) {
	atOwners(ctx, o, pointers(deletions), func(d *lane.Deletion) format.Partition { return d.Partition }, o.deleteAt, o.deleteHere)
}

func (o *Owners) deleteHere(ctx context.Context, deletions []*lane.Deletion) {
	atOwnLanes(ctx, o, deletions, func(d *lane.Deletion) (format.Partition, *error) { return d.Partition, &d.Err }, (*laneio.Lane).DeleteRecords)
}

func (o *Owners) deleteAt(ctx context.Context, owner *format.Statement, deletions []*lane.Deletion) {
	if deletions = o.pin(ctx, deletions); len(deletions) == 0 {
		return
	}
	var question, answer []deletion
	for _, d := range deletions {
		question = append(question, deletion{Partition: d.Partition, Before: d.Before})
	}
	err := o.Mesh.Ask(ctx, owner, DeleteService, question, &answer)
	for i, d := range deletions {
		if d.Err = lane.ErrNotOwner; err == nil && len(answer) == len(deletions) {
			d.Start, d.Err = answer[i].Start, answer[i].Failure.Err()
		}
	}
}

// pin holds deletions to their partitions' present ends, and returns those that stand. However long one then
// takes to reach the owner, it deletes no event that is appended from now on.
func (o *Owners) pin(ctx context.Context, deletions []*lane.Deletion) (pinned []*lane.Deletion) {
	ends := make([]lane.Lookup, len(deletions))
	for i, d := range deletions {
		ends[i] = lane.Lookup{Partition: d.Partition, LeaderEpoch: lane.AnyLeaderEpoch, Question: lane.Latest}
	}
	o.Lookup(ctx, ends)
	for i, d := range deletions {
		if d.Err = ends[i].Err; d.Err == nil {
			d.Before, d.Err = d.Within(ends[i].Offset)
		}
		if d.Err == nil {
			pinned = append(pinned, d)
		}
	}
	return pinned
}

// DeleteForPeer answers deleteAt.
func (o *Owners) DeleteForPeer(ctx context.Context, asked []deletion) ([]deletion, error) {
	deletions := make([]lane.Deletion, len(asked))
	for i, d := range asked {
		deletions[i] = lane.Deletion{Partition: d.Partition, Before: d.Before}
	}
	o.deleteHere(ctx, pointers(deletions))
	for i, d := range deletions {
		asked[i].Start, asked[i].Failure = d.Start, FailureOf(d.Err)
	}
	return asked, nil
}
