package group

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// A commitKind says how offsets were sent.
type commitKind bool

const plainCommit, transactionalCommit commitKind = false, true

// admitCommits is the one rule for who may commit, and it is Kafka's.
func (g *group) admitCommits(kind commitKind, from Identity, commits []Commit) error {
	switch {
	case from.Generation < 0 && g.membership.empty():
		return nil // an operator, or a consumer that assigns its own partitions, whatever ids its client fills in
	case kind == transactionalCommit && from == Identity{Generation: NoGeneration}:
		return nil // a producer that does not ask to be fenced by the group, as all were before KIP-447
	case g.machine.groups[g.name] == nil:
		return kerr.GroupIDNotFound
	}
	return g.membership.admitMember(kind, from, commits)
}

// admitMember has a plain commit wait for the assignments. A producer could not: it would abort.
func (c *classic) admitMember(kind commitKind, from Identity, _ []Commit) error {
	if _, err := c.currentMember(from); err != nil {
		return err
	}
	if c.phase == syncing && kind == plainCommit {
		return kerr.RebalanceInProgress
	}
	return nil
}

// admitMember takes an earlier epoch for partitions that the member has held ever since (KIP-1251).
// Its epoch rises in the background, while its application works on what it has polled.
func (c *consumer) admitMember(_ commitKind, from Identity, commits []Commit) error {
	member, err := c.activeMember(from)
	if err != nil || from.Generation == member.epoch {
		return err
	}
	for _, commit := range commits {
		topic := c.machine.topics.TopicByID(commit.Partition.Topic)
		if topic == nil || !c.hasHeldSince(member, TopicPartition{topic.UUID, commit.Partition.Index}, from.Generation) {
			return kerr.StaleMemberEpoch
		}
	}
	return nil
}

// hasHeldSince compares distances, since epochs wrap around.
func (c *consumer) hasHeldSince(member *consumerMember, p TopicPartition, epoch int32) bool {
	return (member.assigned.has(p) || member.revoking.has(p)) && uint32(member.epoch-epoch) <= uint32(member.epoch-c.held[p])
}

// checkAssignment fails for a classic member whose group is rebalancing, or which is assigned a partition that no longer exists.
// It also fails for one that owned such a partition when it joined: a cooperative member gives that up after the rebalance, and joins again.
func (g *group) checkAssignment(from Identity) error {
	c, ok := g.membership.(*classic)
	if !ok || c.members[from.Member] == nil {
		return nil
	}
	var assignment kmsg.ConsumerMemberAssignment
	gone := func(assigned kmsg.ConsumerMemberAssignmentTopic) bool {
		topic := g.machine.topics.TopicByName(assigned.Topic)
		return slices.ContainsFunc(assigned.Partitions, func(index int32) bool { return topic == nil || index >= topic.Partitions() })
	}
	if c.phase != stable || assignment.ReadFrom(c.members[from.Member].assignment) == nil && slices.ContainsFunc(assignment.Topics, gone) {
		return kerr.RebalanceInProgress
	}
	if subscription := c.subscriptionOf(c.members[from.Member]); subscription != nil {
		for _, owned := range subscription.OwnedPartitions {
			if gone(kmsg.ConsumerMemberAssignmentTopic(owned)) {
				return kerr.RebalanceInProgress
			}
		}
	}
	return nil
}
