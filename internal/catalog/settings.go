package catalog

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"driftlog/internal/format"
)

// Settings are the topic settings that change what Driftlog does.
type Settings struct {
	RetentionMillis int64 // Unlimited keeps events forever
	RetentionBytes  int64 // for each partition, or Unlimited
	MaxBatchBytes   int
}

// Unlimited switches a retention setting off.
const Unlimited = -1

// MaxBatchBytes is the most that max.message.bytes may be.
const MaxBatchBytes = format.MaxBodyBytes

// A Setting describes one topic setting, under Kafka's name for it.
type Setting struct {
	Name, Default, Doc string
	apply              func(s *Settings, value string) error
}

// KnownSettings are the settings that a topic reports, in the order of their names.
var KnownSettings = []Setting{
	{"cleanup.policy", "delete", "Only delete: compacted topics are not supported.", only("delete")},
	{"compression.type", "producer", "Only producer: batches keep their bytes.", only("producer")},
	{"max.message.bytes", "1048588", "The largest batch, as sent.", func(s *Settings, value string) error {
		n, err := parseInRange(value, 0, MaxBatchBytes)
		s.MaxBatchBytes = int(n)
		return err
	}},
	{"message.timestamp.type", "CreateTime", "Only CreateTime: batches keep their bytes.", only("CreateTime")},
	{"retention.bytes", "-1", "How much of each partition to keep at least; -1 for no limit.", func(s *Settings, value string) (err error) {
		s.RetentionBytes, err = parseInRange(value, Unlimited, 1<<63-1)
		return err
	}},
	{"retention.ms", strconv.FormatInt((14 * 24 * time.Hour).Milliseconds(), 10),
		"How long to keep an event after its append, by the store's clock; -1 for ever.", func(s *Settings, value string) (err error) {
			s.RetentionMillis, err = parseInRange(value, Unlimited, 1<<63-1)
			return err
		}},
}

// ignoredSettings tune Kafka's disks, replicas and cleaner. Scripts written for Kafka set them,
// so they are accepted and remembered.
var ignoredSettings = []string{
	"delete.retention.ms", "file.delete.delay.ms", "flush.messages", "flush.ms",
	"follower.replication.throttled.replicas", "index.interval.bytes",
	"leader.replication.throttled.replicas", "local.retention.bytes", "local.retention.ms",
	"max.compaction.lag.ms", "message.downconversion.enable", "message.format.version",
	"min.cleanable.dirty.ratio", "min.compaction.lag.ms", "min.insync.replicas", "preallocate",
	"remote.storage.enable", "segment.bytes", "segment.index.bytes", "segment.jitter.ms",
	"segment.ms", "unclean.leader.election.enable",
}

// ParseSettings applies overrides to the defaults. Its error wraps ErrBadSetting.
func ParseSettings(overrides map[string]string) (Settings, error) {
	for _, name := range slices.Sorted(maps.Keys(overrides)) {
		known := slices.ContainsFunc(KnownSettings, func(s Setting) bool { return s.Name == name })
		if !known && !slices.Contains(ignoredSettings, name) {
			return Settings{}, fmt.Errorf("%w: %q is not known", ErrBadSetting, name)
		}
	}
	var settings Settings
	for _, setting := range KnownSettings {
		value, given := overrides[setting.Name]
		if !given {
			value = setting.Default
		}
		if err := setting.apply(&settings, value); err != nil {
			return Settings{}, fmt.Errorf("%w: %s=%s: %v", ErrBadSetting, setting.Name, value, err)
		}
	}
	return settings, nil
}

func only(supported string) func(*Settings, string) error {
	return func(_ *Settings, value string) error {
		if value != supported {
			return fmt.Errorf("only %q is supported", supported)
		}
		return nil
	}
}

func parseInRange(value string, least, most int64) (int64, error) {
	n, err := strconv.ParseInt(value, 10, 64)
	if err != nil || n < least || n > most {
		return 0, fmt.Errorf("want a whole number from %d to %d", least, most)
	}
	return n, nil
}
