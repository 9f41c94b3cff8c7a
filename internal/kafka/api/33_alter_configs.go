// AlterConfigs, v0 to v2: the overrides of a topic, or of the cluster, are replaced by those given.

package api

import (
	"cmp"
	"context"
	"maps"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/catalog"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
)

func (s *Server) alterConfigs(ctx context.Context, req *kmsg.AlterConfigsRequest) kmsg.Response {
	resp := kmsg.NewPtrAlterConfigsResponse()
	keyOf := func(r kmsg.AlterConfigsRequestResource) resourceKey {
		return resourceKey{r.ResourceType, r.ResourceName}
	}
	altering := s.newAlteration(ctx, repeats(req.Resources, keyOf), req.ValidateOnly)
	resp.Resources = sideBySide(req.Resources, func(asked kmsg.AlterConfigsRequestResource) kmsg.AlterConfigsResponseResource {
		err := altering.configure(keyOf(asked), func(overrides map[string]string) {
			// A tool that knows nothing of the protection must not lift it.
			maps.DeleteFunc(overrides, func(name, value string) bool { return name != catalog.Protection || value != "true" })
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

// An alteration is one request to change settings.
type alteration struct {
	admin  Admin
	finder *topicFinder
	// repeated resources are refused, since their changes would be made in any order.
	repeated map[resourceKey]bool
	dryRun   bool
}

func (s *Server) newAlteration(ctx context.Context, repeated map[resourceKey]bool, dryRun bool) alteration {
	return alteration{s.backend.Admin, s.newTopicFinder(ctx, auth.AlterConfigs), repeated, dryRun}
}

func (a alteration) configure(key resourceKey, edit func(overrides map[string]string)) error {
	finder := a.finder
	if err := key.check(finder.caller, auth.AlterConfigs); err != nil {
		return err
	}
	switch {
	case a.repeated[key]:
		return errRepeated
	case key.kind == kmsg.ConfigResourceTypeGroupConfig:
		return unlessNothingIsSet(edit, errGroupSetting)
	case key.kind == kmsg.ConfigResourceTypeBroker && key.name != "":
		return unlessNothingIsSet(edit, errOneBroker)
	case key.kind == kmsg.ConfigResourceTypeBroker:
		// As for a topic, the right is judged by the newest ACLs.
		if err := cmp.Or(finder.catchUp(), key.check(finder.caller, auth.AlterConfigs)); err != nil {
			return err
		}
		return a.admin.ConfigureCluster(finder.ctx, edit, a.dryRun)
	}
	topic, err := finder.newest(wire.TopicRef{Name: key.name})
	if err != nil {
		return err
	}
	changed := map[string]string{}
	maps.Copy(changed, topic.Overrides)
	edit(changed)
	if source, imported := topic.Overrides[catalog.ImportSource]; imported && changed[catalog.ImportSource] == "" {
		changed[catalog.ImportSource] = source // it outlives the cutover, and AlterConfigs leaves out what it does not name
	}
	if err := mayChangeImport(finder.caller, topic.Overrides, changed); err != nil {
		return err
	}
	if !finder.caller.Allows(auth.Alter, auth.Cluster) {
		edit = sparingImport(edit)
	}
	return a.admin.ConfigureTopic(finder.ctx, topic.ID, edit, a.dryRun)
}

// unlessNothingIsSet is for what can have no overrides. Tools still delete some, as kafka-reassign-partitions does its throttles.
func unlessNothingIsSet(edit func(overrides map[string]string), refused error) error {
	overrides := map[string]string{}
	if edit(overrides); len(overrides) == 0 {
		return nil
	}
	return refused
}
