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
	// RequiresIdempotence is [Settings.RequiresIdempotence] for every topic, whatever its own settings say.
	RequiresIdempotence bool
	// BindsProducerIDs lets a producer id that is given out from now on be used only by the user who asked for it, or only in transactions.
	BindsProducerIDs bool
	// Refused are the releases of clients that may neither append nor fetch.
	Refused []ClientRule
	// AuditsLogins and AuditsReads add those to the audit log.
	AuditsLogins, AuditsReads bool
	// Compression is for the topics that have no compression.type. Merges says that the write version has merged batches.
	Compression Compression
	Merges      bool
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

// BindProducerIDs is the name of [ClusterSettings.BindsProducerIDs]. It keeps one writer of a topic from ending another's producer. It is off because it
// also ends a producer whose user changes while it runs: turn it on where writers distrust each other. See journal/bugs/foreign-producer-id.md.
const BindProducerIDs = "bind.producer.ids"

// AuditLogins and AuditReads show who has got in, and who has read what. They are off because the audit log is kept for ever, and
// each adds to it for as long as clients are at work: turn them on where an auditor asks for that. See journal/who-is-connected.md.
const AuditLogins, AuditReads = "audit.logins", "audit.reads"

const createOnFirstUseName = "auto.create.topics.enable"

var knownClusterSettings = []Setting[ClusterSettings]{
	{AuditLogins, "false", "Whether the audit log also counts the logins of Kafka clients that succeed.", func(s *ClusterSettings, value string) error {
		s.AuditsLogins = value == "true"
		return nil
	}},
	{AuditReads, "false", "Whether the audit log also counts each user's reads of each topic.", func(s *ClusterSettings, value string) error {
		s.AuditsReads = value == "true"
		return nil
	}},
	{createOnFirstUseName, "true", "Whether a topic is created when a client first asks for it.", func(s *ClusterSettings, value string) error {
		if s.CreateOnFirstUse = strings.EqualFold(value, "true"); !s.CreateOnFirstUse && !strings.EqualFold(value, "false") {
			return errors.New("want true or false")
		}
		return nil
	}},
	{BindProducerIDs, "false", "Whether a producer id is refused from any user but the one that it was given to. A producer whose user changes must then be started again.", func(s *ClusterSettings, value string) error {
		s.BindsProducerIDs = value == "true"
		return nil
	}},
	{CompressionType, "producer", "For every topic that has no setting of its own.", func(s *ClusterSettings, value string) error {
		return s.Compression.parse(value)
	}},
	{"num.partitions", "1", "For a topic that is created without a number.", func(s *ClusterSettings, value string) error {
		n, err := parseInRange(value, 1, MaxPartitions)
		s.Partitions = int32(n)
		return err
	}},
	{RefuseClients, "", "The releases of client libraries that may neither append nor fetch.", func(s *ClusterSettings, value string) (err error) {
		s.Refused, err = parseClientRules(value)
		return err
	}},
	{RequireIdempotence, "false", "Whether producers without idempotence are refused in every topic, whatever its own setting is.", func(s *ClusterSettings, value string) error {
		s.RequiresIdempotence = value == "true"
		return nil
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

var defaultClusterSettings, _ = ParseClusterSettings(nil)

// ClusterSettings is cheap enough to call for every batch.
func (s *Snapshot) ClusterSettings() ClusterSettings {
	settings := defaultClusterSettings
	if s.overrides != nil {
		settings = s.settings
	}
	if !s.plannedVersion().Has(format.Undelete) {
		settings.TrashMillis, settings.noTrash = 0, true
	}
	settings.Merges = s.version.Has(format.MergedBatches)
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
	settings, err := ParseClusterSettings(overrides)
	if err != nil {
		return format.Damaged("%v", err)
	}
	if s.overrides, s.settings = overrides, settings; len(overrides) == 0 {
		s.overrides, s.settings = nil, ClusterSettings{}
	}
	return nil
}

// settingFeatures has the settings that only a later write version may store.
var settingFeatures = map[string]format.Feature{
	RequireIdempotence: format.ClusterIdempotence, BindProducerIDs: format.OwnedProducerIDs, CompressionType: format.MergedBatches,
	RefuseClients: format.ClientRules, AuditLogins: format.ClientRules, AuditReads: format.ClientRules,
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
		for name, feature := range settingFeatures {
			if _, given := change.Overrides[name]; given && !s.plannedVersion().Has(feature) { // an earlier build could not fold its name
				return change, s.plannedVersion().Allows(feature)
			}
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
