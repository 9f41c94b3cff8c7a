package catalog

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
)

// Settings are the topic settings that change what Driftlog does.
type Settings struct {
	RetentionMillis int64 // Unlimited keeps events forever
	RetentionBytes  int64 // for each partition, or Unlimited
	MaxBatchBytes   int
	// LogAppendTime gives events the time of their append, in place of their producer's.
	LogAppendTime bool
	// Recompress stores every batch in Codec, whatever its producer used.
	Recompress bool
	Codec      batch.Codec
}

// RewritesBatches reports whether a batch may be stored otherwise than it was sent.
func (s Settings) RewritesBatches() bool { return s.LogAppendTime || s.Recompress }

// codecs has the values of compression.type, but for "producer".
var codecs = map[string]batch.Codec{
	"uncompressed": batch.Uncompressed, "gzip": batch.Gzip, "snappy": batch.Snappy, "lz4": batch.LZ4, "zstd": batch.Zstd,
}

// Unlimited switches a retention setting off.
const Unlimited = -1

// MaxBatchBytes is the most that max.message.bytes may be.
const MaxBatchBytes = format.MaxBodyBytes

// A Setting describes one of a topic's [Settings] or of the [ClusterSettings], under Kafka's name for it.
type Setting[Of any] struct {
	Name, Default, Doc string
	apply              func(s *Of, value string) error
}

// KnownSettings are the settings that a topic reports, in the order of their names.
var KnownSettings = []Setting[Settings]{
	{"cleanup.policy", "delete", "Only delete: compacted topics are not supported.", func(_ *Settings, value string) error {
		if value != "delete" {
			return errors.New(`compacted topics are not supported, so it can only be "delete"`)
		}
		return nil
	}},
	{"compression.type", "producer", "The codec that batches are stored in; producer keeps each one's own.", func(s *Settings, value string) error {
		if s.Codec, s.Recompress = codecs[value]; !s.Recompress && value != "producer" {
			return errors.New("want producer, uncompressed, gzip, snappy, lz4 or zstd")
		}
		return nil
	}},
	{"max.message.bytes", "1048588", "The largest batch, both as sent and as stored.", func(s *Settings, value string) error {
		n, err := parseInRange(value, 0, MaxBatchBytes)
		s.MaxBatchBytes = int(n)
		return err
	}},
	{"message.timestamp.type", "CreateTime", "Whose clock an event's timestamp is from: the producer's, or with LogAppendTime the owner's.",
		func(s *Settings, value string) error {
			if s.LogAppendTime = value == "LogAppendTime"; !s.LogAppendTime && value != "CreateTime" {
				return errors.New("want CreateTime or LogAppendTime")
			}
			return nil
		}},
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
	return parse(KnownSettings, ignoredSettings, overrides)
}

func parse[Of any](known []Setting[Of], ignored []string, overrides map[string]string) (Of, error) {
	var settings, none Of
	for _, name := range slices.Sorted(maps.Keys(overrides)) {
		if !slices.ContainsFunc(known, func(s Setting[Of]) bool { return s.Name == name }) && !slices.Contains(ignored, name) {
			return none, fmt.Errorf("%w: %q is not supported", ErrBadSetting, name)
		}
	}
	for _, setting := range known {
		value, given := overrides[setting.Name]
		if !given {
			value = setting.Default
		}
		if err := setting.apply(&settings, value); err != nil {
			return none, fmt.Errorf("%w: %s=%s: %v", ErrBadSetting, setting.Name, value, err)
		}
	}
	return settings, nil
}

func parseInRange(value string, least, most int64) (int64, error) {
	n, err := strconv.ParseInt(value, 10, 64)
	if err != nil || n < least || n > most {
		return 0, fmt.Errorf("want a whole number from %d to %d", least, most)
	}
	return n, nil
}
