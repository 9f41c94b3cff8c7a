package group

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/format"
)

// This file refuses a commit of events that its member should not have been given, and one that is for an earlier topic.

// A member whose partitions are revoked before it has settled may go on fetching them (settling.go). When one comes back to it, its application
// can be given those old events. So that member may move back only its own commits, until it leaves or the shard has another owner.

// errStray is one at which librdkafka neither retries nor leaves its group. It aborts a transaction.
var errStray = kerr.OffsetOutOfRange

// noteRevocation is for when the member is told to give partitions up.
func (w *watch) noteRevocation() {
	if w.wantedUntil > w.giveUpAt && w.group.machine.now < w.wantedUntil+maxSettlingTime && w.ownCommits == nil {
		w.ownCommits = map[format.Partition]int64{}
	}
}

// admitOffset returns errStray for an offset that may be of such events.
func (g *group) admitOffset(from Identity, commit Commit) error {
	if c, ok := g.membership.(*consumer); ok && c.mayBeOfNamesake(from, commit) {
		return kerr.UnknownTopicOrPartition
	}
	w := g.watches[from.Member]
	if w == nil || w.ownCommits == nil {
		return nil
	}
	if old, has := g.commits[commit.Partition]; has && commit.Offset < old.Offset && w.ownCommits[commit.Partition] != old.Offset {
		return errStray
	}
	w.ownCommits[commit.Partition] = commit.Offset
	return nil
}

// mayBeOfNamesake is true of a commit by name for a partition that its member does not hold, while that still holds one
// of a deleted topic. A client commits as it gives that up, and the name may be another topic's by then.
func (c *consumer) mayBeOfNamesake(from Identity, commit Commit) bool {
	member, topic := c.members[from.Member], c.machine.topics.TopicByID(commit.Partition.Topic)
	if !commit.ByName || member == nil || topic == nil {
		return false
	}
	named := TopicPartition{topic.UUID, commit.Partition.Index}
	deleted := func(p TopicPartition) bool { return p.Index == named.Index && c.inUnknownTopic(p) }
	return !member.assigned.has(named) && !member.revoking.has(named) &&
		(slices.ContainsFunc(member.assigned, deleted) || slices.ContainsFunc(member.revoking, deleted))
}
