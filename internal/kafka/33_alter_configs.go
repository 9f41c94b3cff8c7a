// AlterConfigs, v0 to v2: a topic's overrides are replaced by those given.

package kafka

import (
	"context"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
)

func (s *Server) alterConfigs(ctx context.Context, req *kmsg.AlterConfigsRequest) kmsg.Response {
	resp := kmsg.NewPtrAlterConfigsResponse()
	finder := s.newTopicFinder(ctx, auth.AlterConfigs)
	resp.Resources = sideBySide(req.Resources, func(asked kmsg.AlterConfigsRequestResource) kmsg.AlterConfigsResponseResource {
		err := s.configure(finder, resourceKey{asked.ResourceType, asked.ResourceName}, req.ValidateOnly, func(overrides map[string]string) {
			clear(overrides)
			for _, config := range asked.Configs {
				if config.Value != nil {
					overrides[config.Name] = *config.Value
				}
			}
		})
		outcome := kmsg.AlterConfigsResponseResource{ResourceType: asked.ResourceType, ResourceName: asked.ResourceName}
		outcome.ErrorCode, outcome.ErrorMessage = adminOutcome(err)
		return outcome
	})
	return resp
}

func (s *Server) configure(finder *topicFinder, key resourceKey, dryRun bool, edit func(overrides map[string]string)) error {
	if key.kind != kmsg.ConfigResourceTypeTopic {
		return errNotConfigurable
	}
	topic, err := finder.newest(topicRef{name: key.name})
	if err != nil {
		return err
	}
	return s.backend.ConfigureTopic(finder.ctx, topic.ID, edit, dryRun)
}
