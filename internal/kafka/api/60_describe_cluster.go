// DescribeCluster, v0 to v2.

package api

import (
	"context"
	"encoding/json"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/catalog"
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
	req.UnknownTags.Each(func(tag uint32, _ []byte) {
		if tag == format.StatusTag && s.config.Status != nil {
			resp.UnknownTags.Set(tag, s.clusterStatus(ctx))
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
