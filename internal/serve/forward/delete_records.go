package forward

import (
	"context"
	"time"

	"driftlog/internal/cluster/mesh"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/laneio"
	"driftlog/internal/pause"
)

// DeleteService is DeleteRecords, from a node that does not own the partitions.
const DeleteService mesh.Service = "driftlog-delete"

// A deletion is a [lane.Deletion] between nodes.
type deletion struct {
	Partition     format.Partition
	Before, Start int64
	Failure       Failure
	// Connection is the client's, and Age is how old that may be. All says that the client asked for all events, and Doubted that
	// some were refused for that age. Only All is set in any but a request's first. Earlier builds ignore them.
	Connection   uint64        `json:",omitempty"`
	Age          time.Duration `json:",omitempty"`
	All, Doubted bool          `json:",omitempty"`
}

// DeleteRecords asks each owner for its share, side by side.
func (o *Owners) DeleteRecords(ctx context.Context, deletions []lane.Deletion) {
	atOwners(ctx, o, pointers(deletions), func(d *lane.Deletion) format.Partition { return d.Partition }, o.deleteAt, o.deleteHere)
}

func (o *Owners) deleteHere(ctx context.Context, deletions []*lane.Deletion) {
	o.deleteFor(ctx, pause.SenderOf(ctx), deletions, func(d *lane.Deletion) bool { return d.Before == lane.AllEvents })
}

// deleteFor takes all of a partition's events only if no other connection has deleted any since the sender's was opened. The network may
// have held the request while its client gave up and did it again, and it would then take what has come since. A fixed offset cannot.
func (o *Owners) deleteFor(ctx context.Context, sender *pause.Sender, deletions []*lane.Deletion, takesAll func(*lane.Deletion) bool) {
	var timely []*lane.Deletion
	for _, d := range deletions {
		if takesAll(d) && o.deleted.Overtook(d.Partition, sender) {
			d.Err = lane.ErrNotOwner
		} else {
			timely = append(timely, d)
		}
	}
	atOwnLanes(ctx, o, timely, func(d *lane.Deletion) (format.Partition, *error) { return d.Partition, &d.Err }, (*laneio.Lane).DeleteRecords)
	for _, d := range timely {
		if d.Err == nil {
			o.deleted.Note(d.Partition, sender, time.Now())
		}
	}
}

func (o *Owners) deleteAt(ctx context.Context, owner *format.Statement, deletions []*lane.Deletion) {
	sender, all := pause.SenderOf(ctx), map[*lane.Deletion]bool{}
	for _, d := range deletions {
		all[d] = d.Before == lane.AllEvents
	}
	if deletions = o.pin(ctx, deletions); len(deletions) == 0 {
		return
	}
	var question, answer []deletion
	for _, d := range deletions {
		question = append(question, deletion{Partition: d.Partition, Before: d.Before, All: all[d]})
	}
	if sender != nil {
		question[0].Connection, question[0].Age = sender.Connection, time.Since(sender.OpenedAt)
	}
	err := o.Mesh.Ask(ctx, owner, DeleteService, question, &answer)
	for i, d := range deletions {
		if d.Err = lane.ErrNotOwner; err == nil && len(answer) == len(deletions) {
			d.Start, d.Err = answer[i].Start, answer[i].Failure.Err()
		}
	}
	if sender != nil && len(answer) > 0 && answer[0].Doubted {
		sender.Doubt()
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
	deletions, all := make([]lane.Deletion, len(asked)), map[*lane.Deletion]bool{}
	for i, d := range asked {
		deletions[i], all[&deletions[i]] = lane.Deletion{Partition: d.Partition, Before: d.Before}, d.All
	}
	var sender *pause.Sender
	if len(asked) > 0 && asked[0].Connection != 0 {
		sender = &pause.Sender{Connection: asked[0].Connection, OpenedAt: time.Now().Add(-asked[0].Age)}
	}
	if o.deleteFor(ctx, sender, pointers(deletions), func(d *lane.Deletion) bool { return all[d] }); sender.Doubted() {
		asked[0].Doubted = true
	}
	for i, d := range deletions {
		asked[i].Start, asked[i].Failure = d.Start, FailureOf(d.Err)
	}
	return asked, nil
}
