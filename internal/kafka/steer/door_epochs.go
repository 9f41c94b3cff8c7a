package steer

import (
	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/format"
	"driftlog/internal/log/lane"
)

// A consumer checks its position whenever Metadata gives a higher leader epoch. Behind a door no change of owner needs that, since a log
// is never cut and the broker stays. So Metadata gives one epoch for a topic's life, and a higher one once its name stands for another
// log: after the topic is made again, or the cluster is recovered. The catalog alone decides it, so all nodes agree through any failure.
//
// Positions keep the log's own epochs, so a commit means the same with a door and without. See journal/bugs/door-remade-topic.md.

// firstDoorEpoch is above all of the log's epochs, since clients ignore Metadata that is older than their position.
const firstDoorEpoch = 1 << 30

// doorEpoch relies on topic ids that only rise, and on a recovery's epoch rising by more than the ids that were lost.
func doorEpoch(topic format.TopicID, recovery format.Epoch) int32 {
	return firstDoorEpoch + int32((int64(topic)+int64(recovery))%firstDoorEpoch)
}

func (c *doorConn) SteadyEpoch(topic format.TopicID) (int32, bool) {
	return doorEpoch(topic, c.Recovery), true
}

// CheckEpoch leaves the log nothing to check, since no owner's epoch says which broker a door's client should be at.
func (c *doorConn) CheckEpoch(topic format.TopicID, stated int32) (forLog int32, code int16) {
	switch current := doorEpoch(topic, c.Recovery); {
	case stated > current:
		code = kerr.UnknownLeaderEpoch.Code
	case stated < current && stated >= firstDoorEpoch:
		code = kerr.FencedLeaderEpoch.Code
	}
	return lane.AnyLeaderEpoch, code
}

func (*directConn) SteadyEpoch(format.TopicID) (int32, bool) { return 0, false }

func (*directConn) CheckEpoch(_ format.TopicID, stated int32) (forLog int32, code int16) {
	return stated, 0
}
