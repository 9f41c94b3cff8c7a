package group

import (
	"slices"
	"time"
)

// A member may drop a topic while it is being given partitions of it. A client that has begun on those takes them when its
// application next polls, and one that has not never does. Both say that they do not own them. They cannot be given back until
// they are claimed, as others are, so they are revoked. See journal/bugs/taken-while-subscribing.md.

// mayYetTake is [consumer.mayYetClaim], whatever the member subscribes to.
func (c *consumer) mayYetTake(member *consumerMember, partitions Assignment) bool {
	return member.owesClaim && slices.ContainsFunc(partitions, func(p TopicPartition) bool { return !c.inUnknownTopic(p) })
}

// mayBeTakingDropped reports whether a heartbeat only seems to let go of such partitions. It does let go if it acknowledges
// their revocation, or if the application has had its time.
func (c *consumer) mayBeTakingDropped(member *consumerMember, r ConsumerHeartbeatRequest) bool {
	if r.Owned == nil || member.noticesRevocation || !c.mayYetTake(member, member.revoking) {
		return false
	}
	acknowledges := !r.complete() && slices.Equal(*r.Owned, member.assigned)
	return !acknowledges && c.machine.now < member.droppedUntil()
}

// droppedUntil goes by the member's task to revoke, which takeovers do not renew. It leaves time to ask before that runs out.
// A client that has heard of the partitions is waited for, as on Kafka.
func (member *consumerMember) droppedUntil() time.Duration {
	patience := min(droppedPatience, member.rebalanceTimeout/2)
	if member.heardOfGain {
		return member.task.due - patience
	}
	return member.task.due - member.rebalanceTimeout + patience
}
