// CreateTopics, v0 to v7. The store does the replicating, so any replication factor is accepted,
// and of an assignment only its number of partitions is used.

package api

import (
	"context"
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/catalog"
)

// weighCreations is for the settings in the reply, and for partitions, which even a dry run places.
func (s *Server) weighCreations(_ *call, req *kmsg.CreateTopicsRequest) (bytes int) {
	const partitionBytes = 32
	for _, asked := range req.Topics {
		bytes += int(max(asked.NumPartitions, 0)) * partitionBytes
	}
	return s.upToRoom(bytes) + len(req.Topics)*len(catalog.KnownSettings)*settingBytes
}

func (s *Server) createTopics(ctx context.Context, req *kmsg.CreateTopicsRequest) kmsg.Response {
	resp := kmsg.NewPtrCreateTopicsResponse()
	repeated := repeats(req.Topics, func(t kmsg.CreateTopicsRequestTopic) string { return t.Topic })
	resp.Topics = sideBySide(req.Topics, func(asked kmsg.CreateTopicsRequestTopic) kmsg.CreateTopicsResponseTopic {
		outcome := kmsg.NewCreateTopicsResponseTopic()
		var err error = errRepeated
		if !repeated[asked.Topic] {
			err = s.createTopic(ctx, asked, req.ValidateOnly, &outcome)
		}
		outcome.Topic = asked.Topic
		outcome.ErrorCode, outcome.ErrorMessage = adminOutcome(err)
		return outcome
	})
	return resp
}

func mayCreate(caller *auth.Session, topic string) bool {
	return caller.Allows(auth.Create, auth.Cluster) || caller.Authorize(auth.Create, auth.Topic(topic))
}

func (s *Server) createTopic(ctx context.Context, asked kmsg.CreateTopicsRequestTopic, dryRun bool, outcome *kmsg.CreateTopicsResponseTopic) error {
	if !mayCreate(callerOf(ctx), asked.Topic) {
		return errTopicDenied
	}
	partitions := asked.NumPartitions
	if len(asked.ReplicaAssignment) > 0 {
		partitions = int32(len(asked.ReplicaAssignment))
	}
	overrides := make(map[string]string)
	for _, config := range asked.Configs {
		if config.Value == nil {
			return errNullSetting
		}
		overrides[config.Name] = *config.Value
	}
	if err := mayChangeImport(callerOf(ctx), nil, overrides); err != nil {
		return err
	}
	topic, err := s.backend.Admin.CreateTopic(ctx, asked.Topic, partitions, overrides, dryRun)
	if err != nil {
		return err
	}
	if !dryRun {
		outcome.TopicID = topic.UUID
	}
	outcome.NumPartitions, outcome.ReplicationFactor = topic.Partitions(), 1
	settings := s.describeTopic(overrides)
	outcome.Configs = slices.Grow(outcome.Configs, len(settings))
	for _, config := range settings {
		outcome.Configs = append(outcome.Configs,
			kmsg.CreateTopicsResponseTopicConfig{Name: config.Name, Value: config.Value, Source: int8(config.Source)})
	}
	return nil
}
