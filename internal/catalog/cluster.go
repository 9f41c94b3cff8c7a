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
	// TrashMillis is how long a deleted topic can be restored.
	TrashMillis int64

	// noTrash says that the write version has none. TrashMillis is then 0, and the setting is not shown.
	noTrash bool
}

// TrashRetention is the name of [ClusterSettings.TrashMillis], which is a year at most.
const (
	TrashRetention = "trash.retention.ms"
	maxTrashMillis = 366 * 24 * 60 * 60 * 1000
)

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
	{TrashRetention, "86400000", "How long a topic that is deleted from now on can be brought back; 0 for not at all.", func(s *ClusterSettings, value string) (err error) {
		s.TrashMillis, err = parseInRange(value, 0, maxTrashMillis)
		return err
	}},
}

// Known describes each setting.
func (s ClusterSettings) Known() []Setting[ClusterSettings] {
	return slices.DeleteFunc(slices.Clone(knownClusterSettings), func(k Setting[ClusterSettings]) bool { return s.noTrash && k.Name == TrashRetention })
}

// ParseClusterSettings applies overrides to the defaults. Its error wraps ErrBadSetting.
func ParseClusterSettings(overrides map[string]string) (ClusterSettings, error) {
	settings, err := parse(knownClusterSettings, clusterSyntax, overrides)
	settings.Overrides = overrides
	return settings, err
}

func (s *Snapshot) ClusterSettings() ClusterSettings {
	settings, _ := ParseClusterSettings(s.overrides) // as the fold has checked
	if !s.plannedVersion().Has(format.Undelete) {
		settings.TrashMillis, settings.noTrash = 0, true
	}
	return settings
}

// AllowsTrash returns a [format.ErrNotRaised] while a node may run that would drop a deleted topic at once.
func (s *Snapshot) AllowsTrash() error {
	if err := s.plannedVersion().Allows(format.Undelete); err != nil {
		return fmt.Errorf("deleted topics are not kept: %w", err)
	}
	return nil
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
		if _, given := change.Overrides[TrashRetention]; given {
			return change, s.AllowsTrash()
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
