// ConsumerGroupHeartbeat, v0 to v1: the consumer protocol of KIP-848.

package api

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/coordinator/group"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/log/part"
)

// weighStanding lets a heartbeat that says nothing new go ahead. That brings an assignment only until its member has it.
func (s *Server) weighStanding(_ *call, req *kmsg.ConsumerGroupHeartbeatRequest) int {
	if req.RebalanceTimeoutMillis <= 0 && req.Topics == nil {
		return 0
	}
	assignment := s.config.Groups.AssignmentExtent(req.Group, req.MemberID)
	return weightOf(assignment.Items, assignment.Bytes)
}

func (s *Server) consumerGroupHeartbeat(c *call, req *kmsg.ConsumerGroupHeartbeatRequest) {
	reconnected := c.conn.client.NoteMember()
	if c.noteMember(); req.MemberEpoch < 0 {
		raise(&c.conn.visits.quit)
	}
	if req.MemberEpoch > group.JoinEpoch && c.redirectsMember(req.Group) {
		c.reply(standingResponse(group.Standing{}, kerr.NotCoordinator))
		return
	}
	beat := group.ConsumerHeartbeatRequest{
		Group:            req.Group,
		From:             identity(req.MemberID, req.InstanceID, req.MemberEpoch),
		Client:           c.client(),
		SlowToSettle:     c.conn.client.SlowToSettle(),
		Rack:             orEmpty(req.RackID),
		RebalanceTimeout: fromMillis(req.RebalanceTimeoutMillis),
		Topics:           req.SubscribedTopicNames,
		Pattern:          req.SubscribedTopicRegex,
		Assignor:         orEmpty(req.ServerAssignor),
	}
	acknowledges := len(req.Topics) > 0 && req.RebalanceTimeoutMillis <= 0 // as it does just when it begins to ask
	beat.AwaitsCommits = reconnected || acknowledges || c.conn.client.AwaitsCommits(s.now())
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
	if caller.Allows(auth.Read, auth.Group(req.Group)) && !mayDescribeAll(caller, beat.Topics) {
		c.reply(standingResponse(group.Standing{}, kerr.TopicAuthorizationFailed))
		return
	}
	c.shardOrigin().Connection = part.Connection{ID: c.conn.id | 1, Since: s.transport.TimeOf(c.conn.accepted)}
	ask := c.groups().ConsumerHeartbeat
	if req.MemberEpoch < group.JoinEpoch {
		ask = asLeave(c, ask)
	} else {
		ask = unlessRefused(c.conn, req.Group, ask)
	}
	replyWhenStored(s, c, ifAllowed(caller, auth.Read, req.Group, ask, beat), func(standing group.Standing, err error) kmsg.Response {
		resp := standingResponse(standing, c.conn.coordinatorError(err))
		if resp.ErrorCode == 0 && c.conn.client.NeedsSlowHeartbeats() {
			resp.HeartbeatIntervalMillis = int32(group.PatientHeartbeatInterval.Milliseconds())
			if c.conn.client.WithholdsAssignment(s.now()) {
				resp.Assignment = nil // every answer repeats it, until the member says that it has it
			}
		}
		return resp
	})
}

func mayDescribeAll(caller *auth.Session, topics []string) bool {
	return !slices.ContainsFunc(topics, func(name string) bool { return !caller.Authorize(auth.Describe, auth.Topic(name)) })
}

func standingResponse(standing group.Standing, err error) *kmsg.ConsumerGroupHeartbeatResponse {
	if err != nil {
		return &kmsg.ConsumerGroupHeartbeatResponse{ErrorCode: compat.GroupCode(err), ErrorMessage: new(messageOf(err))}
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
