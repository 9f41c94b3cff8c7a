// DescribeConfigs, v0 to v4. A node's own settings are its flags; to tools that ask for a
// broker's, it shows the few of Kafka's that tell them how it behaves.

package kafka

import (
	"context"
	"maps"
	"slices"
	"strconv"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/catalog"
)

type describedSetting = kmsg.DescribeConfigsResponseResourceConfig

var brokerSettings = []catalog.Setting{
	{Name: "auto.create.topics.enable", Default: "false", Doc: "Topics are made with CreateTopics."},
	{Name: "default.replication.factor", Default: "1", Doc: "The store does the replicating."},
	{Name: "delete.topic.enable", Default: "true", Doc: "Topics may be deleted."},
	{Name: "num.partitions", Default: strconv.Itoa(defaultPartitions), Doc: "For a topic that is made without a number."},
}

var errNotConfigurable = refusal{kerr.InvalidRequest.Code, "only topics have settings that can be changed; a node has flags"}

type resourceKey struct {
	kind kmsg.ConfigResourceType
	name string
}

func (s *Server) describeConfigs(ctx context.Context, req *kmsg.DescribeConfigsRequest) kmsg.Response {
	resp := kmsg.NewPtrDescribeConfigsResponse()
	finder := s.newTopicFinder(ctx, auth.DescribeConfigs)
	seen := make(map[resourceKey]bool)
	for _, asked := range req.Resources {
		key := resourceKey{asked.ResourceType, asked.ResourceName}
		if seen[key] {
			continue
		}
		seen[key] = true
		outcome := kmsg.DescribeConfigsResponseResource{ResourceType: key.kind, ResourceName: key.name}
		settings, err := settingsOf(key, finder)
		outcome.ErrorCode, outcome.ErrorMessage = adminOutcome(err)
		for _, setting := range settings {
			if len(asked.ConfigNames) == 0 || slices.Contains(asked.ConfigNames, setting.Name) {
				outcome.Configs = append(outcome.Configs, asRequested(setting, req))
			}
		}
		resp.Resources = append(resp.Resources, outcome)
	}
	return resp
}

func settingsOf(key resourceKey, finder *topicFinder) ([]describedSetting, error) {
	switch key.kind {
	case kmsg.ConfigResourceTypeTopic:
		topic, err := finder.newest(topicRef{name: key.name})
		if err != nil {
			return nil, err
		}
		return describeSettings(catalog.KnownSettings, topic.Overrides), nil
	case kmsg.ConfigResourceTypeBroker:
		if !finder.caller.Allows(auth.DescribeConfigs, auth.Cluster) {
			return nil, errClusterDenied
		}
		if key.name == "" { // the defaults that were set for all brokers at run time
			return nil, nil
		}
		if !slices.ContainsFunc(finder.server.newRouteView().brokers, func(b Broker) bool { return strconv.Itoa(int(b.ID)) == key.name }) {
			return nil, refusal{kerr.InvalidRequest.Code, "no such broker"}
		}
		settings := describeSettings(brokerSettings, nil)
		for i := range settings {
			settings[i].ReadOnly = true
		}
		return settings, nil
	}
	return nil, errNotConfigurable
}

// describeSettings lists the known settings, and those that are only remembered, by name.
func describeSettings(known []catalog.Setting, overrides map[string]string) []describedSetting {
	byName := make(map[string]describedSetting)
	for _, setting := range known {
		byName[setting.Name] = withValue(describedSetting{Documentation: &setting.Doc}, setting.Name, setting.Default, kmsg.ConfigSourceDefaultConfig)
	}
	for name, value := range overrides {
		byName[name] = withValue(byName[name], name, value, kmsg.ConfigSourceDynamicTopicConfig)
	}
	var settings []describedSetting
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		settings = append(settings, byName[name])
	}
	return settings
}

// withValue puts a value over those that the setting had. Its "synonyms" are all of them.
func withValue(setting describedSetting, name, value string, source kmsg.ConfigSource) describedSetting {
	setting.Name, setting.Value, setting.Source = name, &value, source
	setting.IsDefault, setting.ConfigType = source == kmsg.ConfigSourceDefaultConfig, kmsg.ConfigTypeString
	if _, err := strconv.ParseInt(value, 10, 64); err == nil {
		setting.ConfigType = kmsg.ConfigTypeLong
	}
	setting.ConfigSynonyms = slices.Insert(setting.ConfigSynonyms, 0,
		kmsg.DescribeConfigsResponseResourceConfigConfigSynonym{Name: name, Value: &value, Source: source})
	return setting
}

func asRequested(setting describedSetting, req *kmsg.DescribeConfigsRequest) describedSetting {
	if !req.IncludeSynonyms {
		setting.ConfigSynonyms = nil
	}
	if !req.IncludeDocumentation {
		setting.Documentation = nil
	}
	return setting
}
