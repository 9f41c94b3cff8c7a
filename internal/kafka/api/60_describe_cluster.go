// DescribeCluster, v0 to v2.

package api

import (
	"bytes"
	"context"
	"encoding/json"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/catalog"
	"driftlog/internal/coordinator/group"
	"driftlog/internal/format"
)

const brokerEndpoints = 1

func (s *Server) describeCluster(ctx context.Context, req *kmsg.DescribeClusterRequest) kmsg.Response {
	resp := kmsg.NewPtrDescribeClusterResponse()
	if req.Version >= 1 && req.EndpointType != brokerEndpoints {
		resp.ErrorCode, resp.ErrorMessage = kerr.MismatchedEndpointType.Code, new("Driftlog has no controllers")
		return resp
	}
	brokers, self := connOf(ctx).route.Brokers()
	resp.ClusterID, resp.ControllerID = s.backend.Routes.ClusterID(), self.ID
	resp.ClusterAuthorizedOperations = authorizedOperations(ctx, req.IncludeClusterAuthorizedOperations, auth.Cluster)
	for _, broker := range brokers {
		resp.Brokers = append(resp.Brokers,
			kmsg.DescribeClusterResponseBroker{NodeID: broker.ID, Host: broker.Host, Port: broker.Port, Rack: nullIfEmpty(broker.Zone)})
	}
	req.UnknownTags.Each(func(tag uint32, question []byte) {
		switch {
		case tag == format.StatusTag && s.config.Status != nil:
			resp.UnknownTags.Set(tag, s.clusterStatus(ctx))
		case tag == format.LagTag && s.config.Waits != nil:
			resp.UnknownTags.Set(tag, s.lagSeconds(ctx, question))
		case tag == format.ClientsTag && s.config.Clients != nil:
			var answer []byte
			if answer, resp.ErrorCode = s.listClients(ctx, question); answer != nil {
				resp.UnknownTags.Set(tag, answer)
			}
		}
	})
	return resp
}

func (s *Server) clusterStatus(ctx context.Context) []byte {
	var topics []*catalog.Topic
	for _, visible := range s.visibleTopics(ctx) {
		topics = append(topics, visible.topic)
	}
	status := s.config.Status(topics)
	status.ThroughDoor = connOf(ctx).door() != nil
	encoded, _ := json.Marshal(status) // strings and numbers always encode
	return encoded
}

// lagSeconds says nothing of a topic that the client may not describe, and nothing at all to a question that it cannot read.
func (s *Server) lagSeconds(ctx context.Context, question []byte) []byte {
	const maxCommitBytes = 320
	var asked []format.LagCommit
	if len(question) > format.MaxLagCommits*maxCommitBytes || bytes.Count(question, []byte(",")) > 3*format.MaxLagCommits ||
		json.Unmarshal(question, &asked) != nil || len(asked) > format.MaxLagCommits || s.backend.Access.InDoubt() {
		asked = nil
	}
	commits := make([]group.Position, len(asked))
	for i, c := range asked {
		commits[i].Offset = -1
		if topic := s.backend.Topics.TopicByName(c.Topic); topic != nil && callerOf(ctx).Allows(auth.Describe, auth.Topic(c.Topic)) {
			commits[i] = group.Position{Partition: format.Partition{Topic: topic.ID, Index: c.Partition}, Offset: c.Offset}
		}
	}
	waits, seconds := s.config.Waits(ctx, commits), make([]int64, len(commits))
	for i, commit := range commits {
		if wait, known := waits[commit]; known {
			seconds[i] = wait
		} else {
			seconds[i] = -1
		}
	}
	encoded, _ := json.Marshal(seconds)
	return encoded
}
