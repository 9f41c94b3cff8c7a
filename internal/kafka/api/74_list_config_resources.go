// ListConfigResources, v0 and v1. Kafka's ConfigCommand asks before it describes a group. Version 0
// lists only subscriptions to client metrics, of which there are none. No group has overrides either.

package api

import (
	"context"
	"slices"
	"strconv"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
)

func (s *Server) weighConfigResources(*call, *kmsg.ListConfigResourcesRequest) (bytes int) {
	for _, topic := range s.backend.Topics.AllTopics() {
		bytes += metadataTopicBytes + weightOf(0, len(topic.Name))
	}
	return bytes
}

func (s *Server) listConfigResources(ctx context.Context, req *kmsg.ListConfigResourcesRequest) kmsg.Response {
	resp := kmsg.NewPtrListConfigResourcesResponse()
	if !callerOf(ctx).Authorize(auth.DescribeConfigs, auth.Cluster) {
		resp.ErrorCode = errClusterDenied.Code
		return resp
	}
	wants := func(kind kmsg.ConfigResourceType) bool {
		return req.Version > 0 && (len(req.ResourceTypes) == 0 || slices.Contains(req.ResourceTypes, int8(kind)))
	}
	list := func(kind kmsg.ConfigResourceType, name string) {
		resp.ConfigResources = append(resp.ConfigResources, kmsg.ListConfigResourcesResponseConfigResource{Name: name, Type: int8(kind)})
	}
	if wants(kmsg.ConfigResourceTypeBroker) {
		brokers, _ := connOf(ctx).route.Brokers()
		for _, broker := range brokers {
			list(kmsg.ConfigResourceTypeBroker, strconv.Itoa(int(broker.ID)))
		}
	}
	if wants(kmsg.ConfigResourceTypeTopic) {
		s.refreshIfPossible(ctx)
		for _, topic := range s.backend.Topics.AllTopics() {
			list(kmsg.ConfigResourceTypeTopic, topic.Name)
		}
	}
	return resp
}
