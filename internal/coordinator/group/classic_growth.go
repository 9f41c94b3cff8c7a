package group

import (
	"cmp"
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// cooperativeProtocol is librdkafka's only protocol under which a member keeps partitions through a rebalance.
const cooperativeProtocol = "cooperative-sticky"

// If its topics grow while librdkafka is giving partitions up, it joins again with that work half done, and from then on
// ignores every rebalance. Only another revocation makes it finish. So a member to which that may have happened is told
// to give up one partition more than its leader asked, and gets it back in the round that it then starts.
// See journal/bugs/h29-growth-in-rebalance.md.
//
// Only halfDone is stored. A new owner can work out the rest until the member joins again.
type growth struct {
	// halfDone says that it has joined after such growth, and has given up nothing since. Its record then begins with markedVersion.
	halfDone bool
	// atJoin is how many partitions the member's topics had when it last joined.
	atJoin int
	// beforeRevoking is atJoin as of an assignment that took partitions away, until the next one. Otherwise it is zero.
	beforeRevoking int
	// losesAll is [watch.outaskedItsWait] as of when it was told to join.
	losesAll bool
}

// cooperativeSubscription is nil unless that is the member's only protocol.
func (c *classic) cooperativeSubscription(member *classicMember) *kmsg.ConsumerMemberMetadata {
	var subscription kmsg.ConsumerMemberMetadata
	if c.protocolType != consumerProtocolType || len(member.protocols) != 1 || member.protocols[0].Name != cooperativeProtocol ||
		subscription.ReadFrom(member.protocols[0].Metadata) != nil {
		return nil
	}
	return &subscription
}

func (c *classic) countPartitions(subscription *kmsg.ConsumerMemberMetadata) (count int) {
	if subscription == nil {
		return 0
	}
	for _, name := range subscription.Topics {
		if topic := c.machine.topics.TopicByName(name); topic != nil {
			count += len(topic.Lanes)
		}
	}
	return count
}

// carryGrowth is for a member that joins again.
func (c *classic) carryGrowth(old, member *classicMember) {
	member.growth = old.growth
	former, subscription := c.cooperativeSubscription(old), c.cooperativeSubscription(member)
	if former == nil || subscription == nil {
		member.halfDone = false
		return
	}
	if member.halfDone {
		owned := ownedIn(subscription)
		for p := range ownedIn(former) {
			member.halfDone = member.halfDone && owned[p]
		}
	}
	if member.beforeRevoking != 0 && member.beforeRevoking != c.countPartitions(subscription) {
		member.halfDone = true
	}
}

// assignmentToTell is for the answer to a sync.
func (c *classic) assignmentToTell(member *classicMember) []byte {
	if !member.slow {
		return member.assignment
	}
	var assignment kmsg.ConsumerMemberAssignment
	subscription := c.cooperativeSubscription(member)
	if subscription == nil || assignment.ReadFrom(member.assignment) != nil {
		return member.assignment
	}
	owned := ownedIn(subscription)
	member.atJoin = cmp.Or(member.atJoin, c.countPartitions(subscription)) // it may have joined at another owner
	if member.losesAll && len(owned) > 0 {
		member.losesAll, member.beforeRevoking, assignment.Topics = false, member.atJoin, nil
		return assignment.AppendTo(nil)
	}
	member.losesAll = false
	isOwned := func(topic string) func(int32) bool {
		return func(index int32) bool { return owned[namedPartition{topic, index}] }
	}
	kept := 0
	for _, topic := range assignment.Topics {
		for _, index := range topic.Partitions {
			if isOwned(topic.Topic)(index) {
				kept++
			}
		}
	}
	before := member.beforeRevoking
	if member.beforeRevoking = 0; kept < len(owned) {
		member.beforeRevoking = member.atJoin
		return member.assignment
	}
	if !member.halfDone && (before == 0 || before == c.countPartitions(subscription)) {
		return member.assignment
	}
	for i, topic := range assignment.Topics {
		if at := slices.IndexFunc(topic.Partitions, isOwned(topic.Topic)); at >= 0 {
			assignment.Topics[i].Partitions = slices.Delete(topic.Partitions, at, at+1)
			member.beforeRevoking = member.atJoin
			return assignment.AppendTo(nil)
		}
	}
	return member.assignment
}

// recallRevocations is for a new owner. A member that owned more than it was assigned may be giving partitions up still, and
// what all members owned or were assigned shows how large its topics were. If that falls short, the group has a needless round.
func (c *classic) recallRevocations() {
	if c.protocol != cooperativeProtocol || c.phase == syncing { // then the assignments are older than the subscriptions
		return
	}
	sizes, revoking := map[string]int{}, map[*classicMember][]string{}
	for _, member := range c.members {
		var assignment kmsg.ConsumerMemberAssignment
		if assignment.ReadFrom(member.assignment) != nil {
			continue
		}
		subscription := cmp.Or(c.cooperativeSubscription(member), &kmsg.ConsumerMemberMetadata{})
		owned := ownedIn(subscription)
		for _, topic := range assignment.Topics {
			for _, index := range topic.Partitions {
				sizes[topic.Topic] = max(sizes[topic.Topic], int(index)+1)
				delete(owned, namedPartition{topic.Topic, index})
			}
		}
		for p := range owned {
			sizes[p.topic] = max(sizes[p.topic], int(p.index)+1)
			revoking[member] = subscription.Topics
		}
	}
	for member, topics := range revoking {
		for _, name := range topics {
			member.atJoin += sizes[name]
		}
		member.beforeRevoking = member.atJoin
	}
}

type namedPartition struct {
	topic string
	index int32
}

func ownedIn(subscription *kmsg.ConsumerMemberMetadata) map[namedPartition]bool {
	owned := map[namedPartition]bool{}
	for _, topic := range subscription.OwnedPartitions {
		for _, index := range topic.Partitions {
			owned[namedPartition{topic.Topic, index}] = true
		}
	}
	return owned
}
