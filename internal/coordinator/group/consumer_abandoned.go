package group

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/log/part"
)

// A client that gives up on a heartbeat drops its connection, and goes on with another. That heartbeat may still arrive.
// What it says is then out of date, and nobody hears its answer. See journal/bugs/abandoned-heartbeat.md.

// heardOn is where a member's heartbeats have come from since it joined. It is not stored.
type heardOn struct {
	last part.Connection
	// refusedID is that of an older connection, whose next heartbeat shows that the client has gone back to it.
	refusedID uint64
}

// admit refuses the first heartbeat on a connection that is older than the member's last. Clients repeat it where they are.
func (h *heardOn) admit(on part.Connection) error {
	if on.ID != 0 && on.ID != h.last.ID && on.ID != h.refusedID && on.Since.Before(h.last.Since) {
		h.refusedID = on.ID
		return kerr.CoordinatorLoadInProgress
	}
	*h = heardOn{last: on}
	return nil
}

// mayHaveEpoch takes any that the member has been told since its client last showed one. It compares distances, since epochs wrap around.
func (member *consumerMember) mayHaveEpoch(epoch int32) bool {
	if epoch <= JoinEpoch || member.epoch == AwayEpoch {
		return false
	}
	return epoch == member.epoch || member.previousEpoch > JoinEpoch && uint32(member.epoch-epoch) <= uint32(member.epoch-member.previousEpoch)
}

// mayGoOn lets a client have missed its new epoch, if it owns nothing that is now another's.
func (c *consumer) mayGoOn(member *consumerMember, epoch int32, owned *Assignment) bool {
	switch {
	case !member.mayHaveEpoch(epoch):
		return false
	case epoch == member.epoch:
		return true
	case owned == nil:
		return member.lostNothing
	}
	return !slices.ContainsFunc(owned.without(member.assigned).without(member.revoking), func(p TopicPartition) bool {
		return !c.inUnknownTopic(p) || !c.held.free(p)
	})
}
