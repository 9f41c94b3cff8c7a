// CreateTopics, v0 to v7. The store does the replicating, so any replication factor is accepted,
// and of an assignment only its number of partitions is used.

package kafka

import (
	"context"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/errgroup"

	"driftlog/internal/auth"
	"driftlog/internal/catalog"
)

// defaultPartitions is Kafka's.
const defaultPartitions = 1

var (
	errRepeated    = refusal{kerr.InvalidRequest.Code, "the request names this more than once"}
	errNullSetting = refusal{kerr.InvalidConfig.Code, "a topic setting needs a value"}
)

// repeats returns the keys that more than one item has. Kafka refuses all such items.
func repeats[Item any, Key comparable](items []Item, keyOf func(Item) Key) map[Key]bool {
	repeated := make(map[Key]bool, len(items))
	for _, item := range items {
		key := keyOf(item)
		_, repeated[key] = repeated[key]
	}
	return repeated
}

// sideBySide makes a request's changes to the catalog, which then share their trips to the store.
// One after another, ten would take longer than a request may.
func sideBySide[Asked, Outcome any](items []Asked, change func(Asked) Outcome) []Outcome {
	const maxChangesAtOnce = 256
	outcomes := make([]Outcome, len(items))
	var changes errgroup.Group
	changes.SetLimit(maxChangesAtOnce)
	for i, asked := range items {
		changes.Go(func() error {
			outcomes[i] = change(asked)
			return nil
		})
	}
	_ = changes.Wait() // errors are outcomes
	return outcomes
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

func (s *Server) createTopic(ctx context.Context, asked kmsg.CreateTopicsRequestTopic, dryRun bool, outcome *kmsg.CreateTopicsResponseTopic) error {
	caller := callerOf(ctx)
	if !caller.Allows(auth.Create, auth.Cluster) && !caller.Allows(auth.Create, auth.Topic(asked.Topic)) {
		return errTopicDenied
	}
	partitions := asked.NumPartitions
	if len(asked.ReplicaAssignment) > 0 {
		partitions = int32(len(asked.ReplicaAssignment))
	} else if partitions == -1 {
		partitions = defaultPartitions
	}
	overrides := make(map[string]string)
	for _, config := range asked.Configs {
		if config.Value == nil {
			return errNullSetting
		}
		overrides[config.Name] = *config.Value
	}
	topic, err := s.backend.CreateTopic(ctx, asked.Topic, partitions, overrides, dryRun)
	if err != nil {
		return err
	}
	if !dryRun {
		outcome.TopicID = topic.UUID
	}
	outcome.NumPartitions, outcome.ReplicationFactor = partitions, 1
	for _, config := range describeSettings(catalog.KnownSettings, overrides) {
		outcome.Configs = append(outcome.Configs,
			kmsg.CreateTopicsResponseTopicConfig{Name: config.Name, Value: config.Value, Source: int8(config.Source)})
	}
	return nil
}
