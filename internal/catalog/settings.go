package catalog

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/archive"
)

// Settings are the topic settings that change what Driftlog does.
type Settings struct {
	RetentionMillis int64 // Unlimited keeps events forever
	RetentionBytes  int64 // for each partition, or Unlimited
	MaxBatchBytes   int
	// LogAppendTime gives events the time of their append, in place of their producer's.
	LogAppendTime bool
	// Compression is the topic's own: see [ClusterSettings.CompressionOf].
	Compression Compression
	Levels      batch.Levels
	Records     batch.RecordLimits
	// Deletes says that cleanup.policy has delete. Without it the retention settings count for nothing.
	Deletes  bool
	Cleaning archive.Cleaning
	// RequiresIdempotence refuses every batch that has no producer id.
	RequiresIdempotence bool
	// Importing lets in no batch but an importer's. It also holds compaction and retention back, so that every event of the source can be compared.
	Importing bool
	// Protected refuses DeleteTopics, DeleteRecords, and settings that would keep fewer events.
	Protected bool
}

// Retention is what the settings ask of a topic's packs.
func (s Settings) Retention() archive.Retention {
	r := archive.Retention{Millis: Unlimited, Bytes: Unlimited, Cleaning: s.Cleaning}
	if s.Importing {
		r.Cleaning = archive.Cleaning{}
	} else if s.Cleaning.On {
		r.Cleaning.MaxBatchBytes = s.MaxBatchBytes
	}
	if s.Deletes && !s.Importing {
		r.Millis, r.Bytes = s.RetentionMillis, s.RetentionBytes
	}
	return r
}

// CheckRecords says which of the topic's limits on records a batch breaks, if any. It reads the clock only if there are some.
func (s *Settings) CheckRecords(contents batch.Contents, now func() time.Time) error {
	limits := s.Records
	if limits == (batch.RecordLimits{}) {
		return nil
	}
	if s.LogAppendTime {
		limits.BeforeMillis, limits.AfterMillis = batch.Limit{}, batch.Limit{}
	}
	return limits.Check(contents, now().UnixMilli())
}

// RequireIdempotence names a setting of a topic, and one of the cluster.
const RequireIdempotence = "require.idempotence"

// Unlimited switches a retention setting off.
const Unlimited = -1

// MaxBatchBytes is the largest batch, however high max.message.bytes is.
const MaxBatchBytes = format.MaxBodyBytes

// A Setting describes one of a topic's [Settings] or of the [ClusterSettings], under Kafka's name for it.
type Setting[Of any] struct {
	Name, Default, Doc string
	apply              func(s *Of, value string) error
}

// KnownSettings are the settings that a topic reports, in the order of their names.
var KnownSettings = []Setting[Settings]{
	{"cleanup.policy", "delete", "What goes: old events (delete), all but each key's last (compact), both, or nothing if it is empty.", func(s *Settings, value string) error {
		if value == "" {
			return nil
		}
		for policy := range strings.SplitSeq(value, ",") {
			switch strings.TrimSpace(policy) {
			case "delete":
				s.Deletes = true
			case "compact":
				s.Cleaning.On = true
			default:
				return errors.New("want delete, compact or compact,delete")
			}
		}
		return nil
	}},
	levelSetting("gzip", batch.Gzip),
	levelSetting("lz4", batch.LZ4),
	{CompressionType, "producer", "The codec that batches are stored in, which also has small ones merged; producer keeps each batch as it was sent.",
		func(s *Settings, value string) error { return s.Compression.parse(value) }},
	levelSetting("zstd", batch.Zstd),
	cleaningSetting("delete.retention.ms", "86400000", "How long a tombstone stays once the values that it deletes are gone.",
		func(c *archive.Cleaning, value string) (err error) {
			c.TombstoneMillis, err = parseInRange(value, 0, 1<<63-1)
			return err
		}),
	{Protection, "false", "Whether requests to delete the topic, to trim it or to shorten its retention are refused.", func(s *Settings, value string) error {
		s.Protected = value == "true"
		return nil
	}},
	cleaningSetting("max.compaction.lag.ms", "9223372036854775807", "After how long an event is cleaned, however short the log; a day at most.",
		func(c *archive.Cleaning, value string) (err error) {
			c.MaxLagMillis, err = parseInRange(value, 1, 1<<63-1)
			return err
		}),
	limitSetting("max.decompressed.message.bytes", maxJavaArrayBytes, "The largest record that a producer may send in a compressed batch.",
		func(l *batch.RecordLimits) *batch.Limit { return &l.InflatedBytes }),
	{"max.message.bytes", "1048588", "The largest batch, both as sent and as stored; none over 16 MiB is taken.", func(s *Settings, value string) error {
		n, err := parseInRange(value, 0, math.MaxInt32)
		s.MaxBatchBytes = int(min(n, MaxBatchBytes))
		return err
	}},
	limitSetting("message.timestamp.after.max.ms", math.MaxInt64, "How far a producer's timestamp may be ahead of the node's clock.",
		func(l *batch.RecordLimits) *batch.Limit { return &l.AfterMillis }),
	limitSetting("message.timestamp.before.max.ms", math.MaxInt64, "How far a producer's timestamp may be behind the node's clock.",
		func(l *batch.RecordLimits) *batch.Limit { return &l.BeforeMillis }),
	{"message.timestamp.type", "CreateTime", "Whose clock an event's timestamp is from: the producer's, or with LogAppendTime the owner's.",
		func(s *Settings, value string) error {
			if s.LogAppendTime = value == "LogAppendTime"; !s.LogAppendTime && value != "CreateTime" {
				return errors.New("want CreateTime or LogAppendTime")
			}
			return nil
		}},
	cleaningSetting("min.cleanable.dirty.ratio", "0.5", "How much of a partition must be uncleaned for a pass to begin.",
		func(c *archive.Cleaning, value string) (err error) {
			if c.DirtyRatio, err = strconv.ParseFloat(value, 64); err != nil || !(c.DirtyRatio >= 0 && c.DirtyRatio <= 1) {
				return errors.New("want a number from 0 to 1")
			}
			return nil
		}),
	cleaningSetting("min.compaction.lag.ms", "0", "How long an event is safe from cleaning; a minute at least, unless max.compaction.lag.ms is less.",
		func(c *archive.Cleaning, value string) (err error) {
			c.MinLagMillis, err = parseInRange(value, 0, c.MaxLagMillis)
			return err
		}),
	// Tools expect every topic to have this one. Any value has always been accepted, so catalogs may hold any.
	{"min.insync.replicas", "1", "Has no effect: the store does the replicating.", func(*Settings, string) error { return nil }},
	{RequireIdempotence, "false", "Whether producers without idempotence are refused, so that no retry is stored twice or out of order.",
		func(s *Settings, value string) error {
			if s.RequiresIdempotence = strings.EqualFold(value, "true"); !s.RequiresIdempotence && !strings.EqualFold(value, "false") {
				return errors.New("want true or false")
			}
			return nil
		}},
	{"retention.bytes", "-1", "How much of each partition to keep at least; -1 for no limit.", func(s *Settings, value string) error {
		n, err := parseInRange(value, math.MinInt64, math.MaxInt64)
		s.RetentionBytes = max(n, Unlimited)
		return err
	}},
	{"retention.ms", strconv.FormatInt((14 * 24 * time.Hour).Milliseconds(), 10),
		"How long to keep an event after its append, by the store's clock; -1 for ever.", func(s *Settings, value string) (err error) {
			s.RetentionMillis, err = parseInRange(value, Unlimited, 1<<63-1)
			return err
		}},
}

// cleaningSetting is looked at only in a compacted topic. Release 0.1 took any value, so the catalog may hold any for another.
func cleaningSetting(name, byDefault, doc string, apply func(*archive.Cleaning, string) error) Setting[Settings] {
	return Setting[Settings]{name, byDefault, doc, func(s *Settings, value string) error {
		if !s.Cleaning.On {
			return nil
		}
		return apply(&s.Cleaning, value)
	}}
}

func levelSetting(name string, codec batch.Codec) Setting[Settings] {
	return Setting[Settings]{"compression." + name + ".level", strconv.Itoa(int(batch.DefaultLevels[codec])),
		"How hard a node compresses, if compression.type is " + name + " and the producer's codec is another.", func(s *Settings, value string) error {
			level, err := strconv.ParseInt(value, 10, 32)
			s.Levels[codec] = int32(level)
			return err
		}}
}

// limitSetting has no limit by default.
func limitSetting(name string, unlimited int64, doc string, limit func(*batch.RecordLimits) *batch.Limit) Setting[Settings] {
	return Setting[Settings]{name, strconv.FormatInt(unlimited, 10), doc, func(s *Settings, value string) error {
		most, err := parseInRange(value, 0, unlimited)
		if most < unlimited {
			*limit(&s.Records) = batch.Limit{Set: true, Most: most}
		}
		return err
	}}
}

// ParseSettings applies overrides to the defaults. A client's go through [ReadSettings] first. Its error wraps ErrBadSetting.
func ParseSettings(overrides map[string]string) (Settings, error) {
	settings, err := parse(KnownSettings, topicSyntax, overrides)
	settings.Importing = overrides[ImportLock] == "true"
	return settings, err
}

func parse[Of any](known []Setting[Of], all map[string]syntax, overrides map[string]string) (Of, error) {
	var settings, none Of
	for _, name := range slices.Sorted(maps.Keys(overrides)) {
		if all[name] == nil {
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
