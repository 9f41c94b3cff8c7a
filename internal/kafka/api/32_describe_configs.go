// DescribeConfigs, v0 to v4. A node's own settings are its flags. To tools that ask for a broker's or
// a group's, it shows the cluster's settings, and those of Kafka's that tell them how it behaves.

package api

import (
	"cmp"
	"context"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/catalog"
	"driftlog/internal/coordinator/group"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
)

type describedSetting = kmsg.DescribeConfigsResponseResourceConfig

// A fixedSetting is one that no request can change.
type fixedSetting = catalog.Setting[struct{}]

func millis(d time.Duration) string { return strconv.FormatInt(d.Milliseconds(), 10) }

var groupSettings = []fixedSetting{
	{Name: "consumer.heartbeat.interval.ms", Default: millis(group.ConsumerHeartbeatInterval), Doc: "For members of the consumer protocol (KIP-848)."},
	{Name: "consumer.session.timeout.ms", Default: millis(group.ConsumerSessionTimeout), Doc: "For members of the consumer protocol (KIP-848)."},
}

var brokerSettings = slices.Concat([]fixedSetting{
	{Name: "default.replication.factor", Default: "1", Doc: "The store does the replicating."},
	{Name: "delete.topic.enable", Default: "true", Doc: "Topics may be deleted."},
	{Name: "offsets.retention.minutes", Default: strconv.Itoa(int(group.CommitRetention.Minutes())), Doc: "How long an empty group keeps its commits."},
}, asBrokers(groupSettings), asBrokers(catalog.KnownSettings))

// brokerNames has what Kafka calls the default for a topic's setting, or a group's.
var brokerNames = map[string]string{
	"cleanup.policy": "log.cleanup.policy", "max.message.bytes": "message.max.bytes", "message.timestamp.type": "log.message.timestamp.type",
	"delete.retention.ms": "log.cleaner.delete.retention.ms", "min.cleanable.dirty.ratio": "log.cleaner.min.cleanable.ratio",
	"max.compaction.lag.ms": "log.cleaner.max.compaction.lag.ms", "min.compaction.lag.ms": "log.cleaner.min.compaction.lag.ms",
	"message.timestamp.after.max.ms": "log.message.timestamp.after.max.ms", "message.timestamp.before.max.ms": "log.message.timestamp.before.max.ms",
	"retention.bytes": "log.retention.bytes", "retention.ms": "log.retention.ms",
	"consumer.heartbeat.interval.ms": "group.consumer.heartbeat.interval.ms", "consumer.session.timeout.ms": "group.consumer.session.timeout.ms",
}

func asBrokers[Of any](settings []catalog.Setting[Of]) (defaults []fixedSetting) {
	for _, s := range settings {
		if s.Name != catalog.RequireIdempotence && s.Name != catalog.CompressionType { // the cluster has its own
			defaults = append(defaults, fixedSetting{Name: cmp.Or(brokerNames[s.Name], s.Name), Default: s.Default, Doc: s.Doc})
		}
	}
	return defaults
}

type resourceKey struct {
	kind kmsg.ConfigResourceType
	name string
}

// check refuses a kind that has no settings here, and a caller without the right. A topicFinder sees to topics.
func (k resourceKey) check(caller *auth.Session, op auth.Operation) error {
	switch k.kind {
	case kmsg.ConfigResourceTypeTopic:
	case kmsg.ConfigResourceTypeBroker:
		if !caller.Authorize(op, auth.Cluster) {
			return errClusterDenied
		}
	case kmsg.ConfigResourceTypeGroupConfig:
		if !caller.Authorize(op, auth.Group(k.name)) {
			return compat.Refuse(codeGroupDenied, "no ACL allows this on the group")
		}
		if k.name == "" {
			return compat.Refuse(kerr.InvalidRequest.Code, "a group needs a name")
		}
	default:
		return compat.Refuse(kerr.InvalidRequest.Code, "only the settings of topics, brokers and groups are supported")
	}
	return nil
}

func (s *Server) weighDescribedConfigs(_ *call, req *kmsg.DescribeConfigsRequest) (bytes int) {
	req.Resources = withoutRepeats(req.Resources, func(r kmsg.DescribeConfigsRequestResource) resourceKey {
		return resourceKey{r.ResourceType, r.ResourceName}
	})
	for _, asked := range req.Resources {
		bytes += s.weighSettings(resourceKey{asked.ResourceType, asked.ResourceName})
	}
	return bytes
}

// weighSettings counts each twice, for its synonym and its documentation.
func (s *Server) weighSettings(key resourceKey) (bytes int) {
	known, overrides := len(groupSettings), map[string]string(nil)
	if key.kind == kmsg.ConfigResourceTypeBroker {
		known, overrides = len(brokerSettings), s.backend.Topics.ClusterSettings().Overrides
	} else if topic := s.backend.Topics.TopicByName(key.name); topic != nil && key.kind == kmsg.ConfigResourceTypeTopic {
		known, overrides = len(catalog.KnownSettings), topic.Overrides
	}
	for name, value := range overrides {
		bytes += weightOf(1, len(name)+len(value))
	}
	return 2 * (bytes + known*settingBytes)
}

func (s *Server) describeConfigs(ctx context.Context, req *kmsg.DescribeConfigsRequest) kmsg.Response {
	resp := kmsg.NewPtrDescribeConfigsResponse()
	finder := s.newTopicFinder(ctx, auth.DescribeConfigs)
	for _, asked := range req.Resources { // which have no repeats since they were weighed
		key := resourceKey{asked.ResourceType, asked.ResourceName}
		outcome := kmsg.DescribeConfigsResponseResource{ResourceType: key.kind, ResourceName: key.name}
		settings, err := s.settingsOf(key, finder)
		outcome.ErrorCode, outcome.ErrorMessage = adminOutcome(err)
		outcome.Configs = slices.Grow(outcome.Configs, len(settings))
		for _, setting := range settings {
			if len(asked.ConfigNames) == 0 || slices.Contains(asked.ConfigNames, setting.Name) {
				outcome.Configs = append(outcome.Configs, asRequested(setting, req))
			}
		}
		resp.Resources = append(resp.Resources, outcome)
	}
	if c := connOf(ctx); finder.refreshErr != nil && c.client.GivesUpOnSettings() {
		c.Reset("its settings could not be read")
	}
	return resp
}

func (s *Server) settingsOf(key resourceKey, finder *topicFinder) ([]describedSetting, error) {
	if err := key.check(finder.caller, auth.DescribeConfigs); err != nil {
		return nil, err
	}
	switch key.kind {
	case kmsg.ConfigResourceTypeGroupConfig:
		return describeFixed(groupSettings, nil), nil
	case kmsg.ConfigResourceTypeBroker:
		if err := finder.refresh(); err != nil {
			return nil, err
		}
		return s.describeBroker(connOf(finder.ctx), key.name)
	}
	topic, err := finder.newest(wire.TopicRef{Name: key.name})
	if err != nil {
		return nil, err
	}
	return s.describeTopic(topic.Overrides), nil
}

// topicDefaults are shared, since one answer can describe thousands of topics.
var topicDefaults = describeSettings(catalog.KnownSettings, nil, kmsg.ConfigSourceDefaultConfig)

func (s *Server) describeTopic(overrides map[string]string) []describedSetting {
	defaults := topicDefaults
	if value, given := s.backend.Topics.ClusterSettings().Overrides[catalog.CompressionType]; given {
		defaults = withOverrides(defaults, map[string]string{catalog.CompressionType: value}, kmsg.ConfigSourceDynamicDefaultBrokerConfig)
	}
	settings := withOverrides(defaults, overrides, kmsg.ConfigSourceDynamicTopicConfig)
	for i := range settings {
		settings[i].ReadOnly = slices.Contains(notForCopies, settings[i].Name)
	}
	return settings
}

// notForCopies are shown as read-only, which MirrorMaker leaves out. Kafka refuses all of a topic's settings if it does not know one,
// and the copy then gets the brokers' retention. deletion.protection is not here, since a copy in another Driftlog must have it.
var notForCopies = []string{catalog.ImportLock, catalog.ImportSource, catalog.RequireIdempotence}

// describeBroker takes an id. With none it gives only what has been set for the cluster, as Kafka does.
func (s *Server) describeBroker(c *conn, id string) ([]describedSetting, error) {
	cluster := s.backend.Topics.ClusterSettings()
	settings := describeSettings(cluster.Known(), cluster.Overrides, kmsg.ConfigSourceDynamicDefaultBrokerConfig)
	if id == "" {
		return slices.DeleteFunc(settings, func(s describedSetting) bool { return s.IsDefault }), nil
	}
	brokers, self := c.route.Brokers()
	i := slices.IndexFunc(brokers, func(b wire.Broker) bool { return strconv.Itoa(int(b.ID)) == id })
	if i < 0 {
		return nil, compat.Refuse(kerr.InvalidRequest.Code, "no such broker")
	}
	broker := brokers[i]
	flags := map[string]string{
		"node.id": id, "broker.id": id,
		"advertised.listeners": s.config.listener(net.JoinHostPort(broker.Host, strconv.Itoa(int(broker.Port)))),
	}
	if broker.Zone != "" {
		flags["broker.rack"] = broker.Zone
	}
	if broker.ID == self.ID && c.door() == nil { // clients ask each about itself
		flags["listeners"] = s.config.listener(s.config.Listen)
	}
	settings = append(settings, describeFixed(brokerSettings, flags)...)
	slices.SortFunc(settings, func(a, b describedSetting) int { return cmp.Compare(a.Name, b.Name) })
	return settings, nil
}

// listener puts the name of the security protocol before an address.
func (c *Config) listener(address string) string {
	protocol := "PLAINTEXT"
	if c.TLS {
		protocol = "SSL"
	}
	if c.SASL {
		protocol = "SASL_" + protocol
	}
	return protocol + "://" + address
}

func describeFixed(known []fixedSetting, flags map[string]string) []describedSetting {
	settings := describeSettings(known, flags, kmsg.ConfigSourceStaticBrokerConfig)
	for i := range settings {
		settings[i].ReadOnly = true
	}
	return settings
}

// describeSettings lists the known settings, and any other overrides, by name.
func describeSettings[Of any](known []catalog.Setting[Of], overrides map[string]string, source kmsg.ConfigSource) []describedSetting {
	var defaults []describedSetting
	for _, setting := range known {
		defaults = append(defaults, withValue(describedSetting{Documentation: &setting.Doc}, setting.Name, setting.Default, kmsg.ConfigSourceDefaultConfig))
	}
	slices.SortFunc(defaults, func(a, b describedSetting) int { return compareName(a, b.Name) })
	return withOverrides(defaults, overrides, source)
}

func compareName(setting describedSetting, name string) int {
	return strings.Compare(setting.Name, name)
}

// withOverrides takes settings in the order of their names, and leaves them as they are.
func withOverrides(defaults []describedSetting, overrides map[string]string, source kmsg.ConfigSource) []describedSetting {
	settings := slices.Clone(defaults)
	for name, value := range overrides {
		i, found := slices.BinarySearchFunc(settings, name, compareName)
		if !found {
			settings = slices.Insert(settings, i, describedSetting{})
		}
		settings[i] = withValue(settings[i], name, value, source)
	}
	return settings
}

// withValue puts a value over those that the setting had. Its "synonyms" are all of them.
func withValue(setting describedSetting, name, value string, source kmsg.ConfigSource) describedSetting {
	setting.Name, setting.Value, setting.Source = name, &value, source
	setting.IsDefault, setting.ConfigType = source == kmsg.ConfigSourceDefaultConfig, kmsg.ConfigTypeString
	if _, err := strconv.ParseInt(value, 10, 64); err == nil {
		setting.ConfigType = kmsg.ConfigTypeLong
	} else if strings.HasSuffix(name, ".ratio") {
		setting.ConfigType = kmsg.ConfigTypeDouble
	} else if value == "true" || value == "false" {
		setting.ConfigType = kmsg.ConfigTypeBoolean
	}
	setting.ConfigSynonyms = slices.Insert(slices.Clip(setting.ConfigSynonyms), 0,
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
