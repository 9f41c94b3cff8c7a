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
	resp.ClusterID, resp.ControllerID = s.backend.Routes.ClusterID(), s.backend.Routes.Self().ID
	resp.ClusterAuthorizedOperations = authorizedOperations(ctx, req.IncludeClusterAuthorizedOperations, auth.Cluster)
	for _, broker := range s.newRouteView().brokers {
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
	status, _ := json.Marshal(s.config.Status(topics)) // strings and numbers always encode
	return status
}
