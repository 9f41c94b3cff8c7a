package catalog

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"driftlog/internal/format"
)

// maxFirstUsePartitions leaves some of MaxPartitions to administrators, whatever names clients ask for. So it is with memory.
const maxFirstUsePartitions = MaxPartitions * 9 / 10

// ClusterSettings are those that Kafka's tools set as the default for all brokers.
type ClusterSettings struct {
	// CreateOnFirstUse lets Metadata create the topics that it names.
	CreateOnFirstUse bool
	// Partitions is for a topic that is created without a number.
	Partitions int32
	// Overrides are the settings that were given, by their Kafka names.
	Overrides map[string]string
}

const createOnFirstUseName = "auto.create.topics.enable"

var knownClusterSettings = []Setting[ClusterSettings]{
	{createOnFirstUseName, "true", "Whether a topic is created when a client first asks for it.", func(s *ClusterSettings, value string) error {
		if s.CreateOnFirstUse = strings.EqualFold(value, "true"); !s.CreateOnFirstUse && !strings.EqualFold(value, "false") {
			return errors.New("want true or false")
		}
		return nil
	}},
	{"num.partitions", "1", "For a topic that is created without a number.", func(s *ClusterSettings, value string) error {
		n, err := parseInRange(value, 1, MaxPartitions)
		s.Partitions = int32(n)
		return err
	}},
}

// Known describes each setting.
func (s ClusterSettings) Known() []Setting[ClusterSettings] {
	return slices.Clone(knownClusterSettings)
}

// ParseClusterSettings applies overrides to the defaults. Its error wraps ErrBadSetting.
func ParseClusterSettings(overrides map[string]string) (ClusterSettings, error) {
	settings, err := parse(knownClusterSettings, clusterSyntax, overrides)
	settings.Overrides = overrides
	return settings, err
}

func (s *Snapshot) ClusterSettings() ClusterSettings {
	settings, _ := ParseClusterSettings(s.overrides) // as the fold has checked
	return settings
}

func (s *Snapshot) configureCluster(overrides map[string]string) error {
	if _, err := ParseClusterSettings(overrides); err != nil {
		return format.Damaged("%v", err)
	}
	if s.overrides = overrides; len(overrides) == 0 {
		s.overrides = nil
	}
	return nil
}

// ConfigureCluster plans new settings for the cluster, by editing a copy of its overrides.
func ConfigureCluster(edit func(overrides map[string]string)) Plan {
	return func(s *Snapshot, _ []format.LaneID) (format.CatalogChange, error) {
		change := format.CatalogChange{Action: format.ConfigureCluster, Overrides: cloneMap(s.overrides)}
		edit(change.Overrides)
		var err error
		if change.Overrides, err = normalize(clusterSyntax, s.overrides, change.Overrides); err != nil {
			return change, err
		}
		return change, nil
	}
}

// CreateOnFirstUse is [Create] with the defaults. It goes by the settings that its slot follows, so none lands
// after the change that turns it off: that is refused with ErrUnknownTopic.
func CreateOnFirstUse(name string, uuid [16]byte, placedSlots func(lanes int) int64) Plan {
	create := Create(name, uuid, DefaultPartitions, nil, placedSlots)
	return func(s *Snapshot, lanes []format.LaneID) (format.CatalogChange, error) {
		switch settings := s.ClusterSettings(); {
		case s.byName[name] != nil:
		case !settings.CreateOnFirstUse:
			return format.CatalogChange{}, ErrUnknownTopic
		case s.partitions+int(settings.Partitions) > maxFirstUsePartitions:
			return format.CatalogChange{}, fmt.Errorf("%w: first use may bring all topics together to %d", ErrBadPartitions, maxFirstUsePartitions)
		default:
			if err := s.within(s.room/10*9, weigh(name, int(settings.Partitions), nil)); err != nil {
				return format.CatalogChange{}, err
			}
		}
		return create(s, lanes)
	}
}
