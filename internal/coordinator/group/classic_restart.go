package group

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// stockProtocols assign every partition of every topic that some member subscribes to. Others may leave some out on purpose.
var stockProtocols = []string{"range", "roundrobin", "sticky", cooperativeProtocol}

// needsARound says that a static member's restart would leave partitions with no reader, unless the group rebalances. Its topics
// may have changed. Or its former self alone would have asked for a round: for partitions that it gave up in the first
// round of a cooperative rebalance, or as the leader, for new ones.
func (c *classic) needsARound(old, member *classicMember) bool {
	former, subscription := c.subscriptionOf(old), c.subscriptionOf(member)
	if former == nil {
		return false
	}
	if subscription != nil && !slices.Equal(sortedSet(former.Topics), sortedSet(subscription.Topics)) {
		return true
	}
	assigned, legible := c.assignedPartitions()
	for p := range ownedIn(former) {
		if !assigned[p] {
			return true
		}
	}
	return legible && slices.Contains(stockProtocols, c.protocol) && c.subscribesBeyond(assigned)
}

// subscriptionOf is nil unless the member is a consumer.
func (c *classic) subscriptionOf(member *classicMember) *kmsg.ConsumerMemberMetadata {
	var subscription kmsg.ConsumerMemberMetadata
	i := slices.IndexFunc(member.protocols, func(p Protocol) bool { return p.Name == c.protocol })
	if c.protocolType != consumerProtocolType || i < 0 || subscription.ReadFrom(member.protocols[i].Metadata) != nil {
		return nil
	}
	return &subscription
}

func (c *classic) assignedPartitions() (assigned map[namedPartition]bool, legible bool) {
	assigned, legible = map[namedPartition]bool{}, true
	for _, member := range c.members {
		var assignment kmsg.ConsumerMemberAssignment
		if assignment.ReadFrom(member.assignment) != nil {
			legible = legible && len(member.assignment) == 0
			continue
		}
		for _, topic := range assignment.Topics {
			for _, index := range topic.Partitions {
				assigned[namedPartition{topic.Topic, index}] = true
			}
		}
	}
	return assigned, legible
}

func (c *classic) subscribesBeyond(assigned map[namedPartition]bool) bool {
	names, _ := c.subscribedTopics()
	for name := range names {
		if topic := c.machine.topics.TopicByName(name); topic != nil {
			for index := range topic.Partitions() {
				if !assigned[namedPartition{name, index}] {
					return true
				}
			}
		}
	}
	return false
}
