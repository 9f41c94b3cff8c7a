// AlterConfigs, v0 to v2: the overrides of a topic, or of the cluster, are replaced by those given.

package api

import (
	"cmp"
	"context"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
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

var (
	errOneBroker    = compat.Refuse(kerr.InvalidConfig.Code, "settings for one broker are not supported: a node has flags, and the cluster's are set with --entity-default")
	errGroupSetting = compat.Refuse(kerr.InvalidConfig.Code, "settings for one group are not supported")
)

func (s *Server) configure(finder *topicFinder, key resourceKey, dryRun bool, edit func(overrides map[string]string)) error {
	if err := key.check(finder.caller, auth.AlterConfigs); err != nil {
		return err
	}
	switch {
	case key.kind == kmsg.ConfigResourceTypeGroupConfig:
		return unlessNothingIsSet(edit, errGroupSetting)
	case key.kind == kmsg.ConfigResourceTypeBroker && key.name != "":
		return unlessNothingIsSet(edit, errOneBroker)
	case key.kind == kmsg.ConfigResourceTypeBroker:
		// As for a topic, the right is judged by the newest ACLs.
		if err := cmp.Or(finder.catchUp(), key.check(finder.caller, auth.AlterConfigs)); err != nil {
			return err
		}
		return s.backend.Admin.ConfigureCluster(finder.ctx, edit, dryRun)
	}
	topic, err := finder.newest(wire.TopicRef{Name: key.name})
	if err != nil {
		return err
	}
	return s.backend.Admin.ConfigureTopic(finder.ctx, topic.ID, edit, dryRun)
}

// unlessNothingIsSet is for what can have no overrides. Tools still delete some, as kafka-reassign-partitions does its throttles.
func unlessNothingIsSet(edit func(overrides map[string]string), refused error) error {
	overrides := map[string]string{}
	if edit(overrides); len(overrides) == 0 {
		return nil
	}
	return refused
}
