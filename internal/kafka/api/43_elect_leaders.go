// ElectLeaders, v0 to v2. A client's leader is always shown to it as the first replica, which is the preferred
// one. Nodes replace a lost owner by themselves. So there is never an election to hold.

package api

import (
	"context"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
)

const preferredElection = 0

var errElectionNotNeeded = compat.Refuse(kerr.ElectionNotNeeded.Code, "the partition has its preferred leader")

// electLeaders answers a request for all partitions with none, as Kafka leaves out those that need no election.
func (s *Server) electLeaders(ctx context.Context, req *kmsg.ElectLeadersRequest) kmsg.Response {
	resp := kmsg.NewPtrElectLeadersResponse()
	finder, denied := s.newClusterFinder(ctx, auth.Alter)
	resp.ErrorCode, _ = adminOutcome(denied)
	for _, asked := range req.Topics {
		topic := kmsg.ElectLeadersResponseTopic{Topic: asked.Topic}
		for _, index := range asked.Partitions {
			outcome, err := kmsg.ElectLeadersResponseTopicPartition{Partition: index}, denied
			if err == nil {
				err = s.elect(finder, asked.Topic, index, req.ElectionType)
			}
			outcome.ErrorCode, outcome.ErrorMessage = adminOutcome(err)
			topic.Partitions = append(topic.Partitions, outcome)
		}
		resp.Topics = append(resp.Topics, topic)
	}
	return resp
}

func (s *Server) elect(finder *topicFinder, topic string, index int32, kind int8) error {
	const ownerless = "the partition is between two owners, and gets its next without an election"
	partition, code := finder.partition(wire.TopicRef{Name: topic}, index)
	if code != 0 {
		return topicError(code)
	}
	switch _, _, owned := s.backend.Routes.Leader(partition); {
	case owned:
		return errElectionNotNeeded
	case kind == preferredElection:
		return compat.Refuse(kerr.PreferredLeaderNotAvailable.Code, ownerless)
	}
	return compat.Refuse(kerr.EligibleLeadersNotAvailable.Code, ownerless)
}
