// ConsumerGroupHeartbeat, v0 to v1: the consumer protocol of KIP-848.

package kafka

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/group"
	"driftlog/internal/workaround"
)

func (s *Server) consumerGroupHeartbeat(c *call, req *kmsg.ConsumerGroupHeartbeatRequest) {
	if c.noteMember(req.Group); req.MemberEpoch < 0 {
		raise(&s.config.Visits.quit)
	}
	beat := group.ConsumerHeartbeatRequest{
		Group:            req.Group,
		From:             identity(req.MemberID, req.InstanceID, req.MemberEpoch),
		Client:           c.client(),
		SlowToSettle:     c.conn.gets(workaround.SlowRevocation),
		Rack:             orEmpty(req.RackID),
		RebalanceTimeout: fromMillis(req.RebalanceTimeoutMillis),
		Topics:           req.SubscribedTopicNames,
		Pattern:          req.SubscribedTopicRegex,
		Assignor:         orEmpty(req.ServerAssignor),
	}
	if req.Topics != nil {
		var owned []group.TopicPartition
		for _, topic := range req.Topics {
			for _, index := range topic.Partitions {
				owned = append(owned, group.TopicPartition{Topic: topic.TopicID, Index: index})
			}
		}
		beat.Owned = new(group.NewAssignment(owned))
	}
	caller := c.caller()
	if caller != auth.Unrestricted {
		beat.MaySee = func(topic string) bool { return caller.Allows(auth.Describe, auth.Topic(topic)) }
	}
	if caller.Allows(auth.Read, auth.Group(req.Group)) && !mayDescribeAll(caller, beat.Topics) {
		c.reply(standingResponse(group.Standing{}, kerr.TopicAuthorizationFailed))
		return
	}
	replyWhenStored(s, c, ifAllowed(caller, auth.Read, req.Group, s.config.Groups.ConsumerHeartbeat, beat), standingResponse)
}

func mayDescribeAll(caller *auth.Session, topics []string) bool {
	return !slices.ContainsFunc(topics, func(name string) bool { return !caller.Allows(auth.Describe, auth.Topic(name)) })
}

func standingResponse(standing group.Standing, err error) kmsg.Response {
	if err != nil {
		return &kmsg.ConsumerGroupHeartbeatResponse{ErrorCode: groupCode(err), ErrorMessage: new(messageOf(err))}
	}
	resp := &kmsg.ConsumerGroupHeartbeatResponse{
		MemberID: &standing.Member, MemberEpoch: standing.Epoch,
		HeartbeatIntervalMillis: int32(group.ConsumerHeartbeatInterval.Milliseconds()),
	}
	if standing.Assignment != nil {
		resp.Assignment = &kmsg.ConsumerGroupHeartbeatResponseAssignment{}
		for _, topic := range standing.Assignment.ByTopic() {
			resp.Assignment.Topics = append(resp.Assignment.Topics,
				kmsg.ConsumerGroupHeartbeatResponseAssignmentTopic{TopicID: topic.Topic, Partitions: topic.Indexes})
		}
	}
	return resp
}
