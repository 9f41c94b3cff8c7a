package importer

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/catalog"
)

type setting = kmsg.DescribeConfigsResponseResourceConfig

// A LostSetting is one of the source's that does not hold for the copy.
type LostSetting struct {
	Name  string `json:"name"`
	Value string `json:"value"`
	Why   string `json:"why"`
}

func (l *link) settings(ctx context.Context, names []string) (map[string][]setting, error) {
	const perRequest = 500
	all := map[string][]setting{}
	for some := range slices.Chunk(names, perRequest) {
		req := kmsg.NewPtrDescribeConfigsRequest()
		for _, name := range some {
			req.Resources = append(req.Resources, kmsg.DescribeConfigsRequestResource{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: name})
		}
		resp, err := req.RequestWith(ctx, l)
		if err != nil {
			return nil, l.wrap(err)
		}
		for _, r := range resp.Resources {
			if err := l.failure("the settings of "+r.ResourceName, r.ErrorCode, r.ErrorMessage); err != nil {
				return nil, err
			}
			all[r.ResourceName] = r.Configs
		}
	}
	return all, nil
}

// unlocked has those of the places' topics that are open to producers.
//
// Another run may make the cutover at any moment, and the source may be tidied right after it. So what has been read there
// deletes nothing in the target unless this says, afterwards, that the topic is still locked.
func (l *link) unlocked(ctx context.Context, places []place) (map[string]bool, error) {
	all, err := l.settings(ctx, topicsOf(places))
	open := map[string]bool{}
	for name, settings := range all {
		open[name] = overridesOf(settings)[catalog.ImportLock] != "true"
	}
	return open, err
}

// overridesOf are the settings that were given to the topic itself.
func overridesOf(settings []setting) map[string]string {
	overrides := map[string]string{}
	for _, s := range settings {
		if s.Source == kmsg.ConfigSourceDynamicTopicConfig && s.Value != nil {
			overrides[s.Name] = *s.Value
		}
	}
	return overrides
}

// effectiveDefaults has the settings that change what Driftlog does.
var effectiveDefaults = func() map[string]string {
	defaults := map[string]string{}
	for _, known := range catalog.KnownSettings {
		defaults[known.Name] = known.Default
	}
	delete(defaults, "min.insync.replicas")
	return defaults
}()

// carry returns the overrides that make a topic behave as the source's does. A default of the source's brokers becomes one, if Driftlog's is another.
func carry(settings []setting) (overrides map[string]string, lost []LostSetting) {
	overrides = map[string]string{}
	for _, s := range settings {
		ours, effective := effectiveDefaults[s.Name]
		own := s.Source == kmsg.ConfigSourceDynamicTopicConfig
		if s.Name == catalog.ImportLock || s.Name == catalog.ImportSource || !own && (!effective || s.Value == nil || *s.Value == ours) {
			continue
		}
		if s.Value == nil {
			lost = append(lost, LostSetting{s.Name, "", "the source hides its value"})
			continue
		}
		value, why := judge(s.Name, *s.Value, effective)
		if value != nil {
			overrides[s.Name] = *value
		}
		if why != "" {
			lost = append(lost, LostSetting{s.Name, *s.Value, why})
		}
	}
	slices.SortFunc(lost, func(a, b LostSetting) int { return strings.Compare(a.Name, b.Name) })
	return overrides, lost
}

// judge returns a value as the target would keep it, or nil, and why it would not hold there.
func judge(name, value string, effective bool) (kept *string, why string) {
	read, _, err := catalog.ReadSettings(nil, map[string]string{name: value})
	bytes, _ := strconv.Atoi(value)
	switch {
	case !catalog.IsTopicSetting(name):
		return nil, "Driftlog has no such setting"
	case err != nil:
		return nil, err.Error()
	case !effective:
		why = "it is kept, but has no effect in Driftlog"
	case name == "max.message.bytes" && bytes > catalog.MaxBatchBytes:
		why = "it is kept, but Driftlog takes no batch over 16 MiB"
	}
	return new(read[name]), why
}

// changesTo returns what makes a topic that exists have the wanted overrides. A nil value removes one.
// Those that the source does not know of, such as require.idempotence, stay.
func changesTo(has, wanted map[string]string, source []setting) map[string]*string {
	changes := map[string]*string{}
	for _, s := range source {
		if _, set := has[s.Name]; set && s.Name != catalog.ImportLock && s.Name != catalog.ImportSource {
			changes[s.Name] = nil
		}
	}
	for name, value := range wanted {
		if old, set := has[name]; set && old == value {
			delete(changes, name)
		} else {
			changes[name] = &value
		}
	}
	return changes
}

// configure makes the changes to several topics.
func (l *link) configure(ctx context.Context, changes map[string]map[string]*string) error {
	const perRequest = 500
	for some := range slices.Chunk(slices.Sorted(maps.Keys(changes)), perRequest) {
		req := kmsg.NewPtrIncrementalAlterConfigsRequest()
		for _, topic := range some {
			resource := kmsg.IncrementalAlterConfigsRequestResource{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: topic}
			for name, value := range changes[topic] {
				change := kmsg.IncrementalAlterConfigsRequestResourceConfig{Name: name, Value: value}
				if value == nil {
					change.Op = kmsg.IncrementalAlterConfigOpDelete
				}
				resource.Configs = append(resource.Configs, change)
			}
			req.Resources = append(req.Resources, resource)
		}
		resp, err := req.RequestWith(ctx, l)
		if err != nil {
			return l.wrap(err)
		}
		for _, r := range resp.Resources {
			if err := l.failure("changing the settings of "+r.ResourceName, r.ErrorCode, r.ErrorMessage); err != nil {
				return err
			}
		}
	}
	return nil
}
