package catalog

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// This file reads the values that clients give, by the types and ranges of Kafka 4's ConfigDef.
// It is not applied to what the catalog holds already, since earlier releases took more.

// A syntax returns a value in its normal spelling, or says what it wants instead.
type syntax func(value string) (string, error)

// maxJavaArrayBytes is the most that Kafka takes for max.decompressed.message.bytes, and its default.
const maxJavaArrayBytes = math.MaxInt32 - 8

// topicSyntax has every setting that a topic may be given.
var topicSyntax = map[string]syntax{
	"cleanup.policy":                  listOf(oneOf("compact", "delete")),
	"compression.gzip.level":          gzipLevel,
	"compression.lz4.level":           between(1, 17),
	"compression.type":                oneOf("producer", "uncompressed", "gzip", "snappy", "lz4", "zstd"),
	"compression.zstd.level":          between(-1<<17, 22),
	"delete.retention.ms":             atLeast(0),
	"max.compaction.lag.ms":           atLeast(1),
	"max.decompressed.message.bytes":  between(1, maxJavaArrayBytes),
	"max.message.bytes":               between(0, math.MaxInt32),
	"message.timestamp.after.max.ms":  atLeast(0),
	"message.timestamp.before.max.ms": atLeast(0),
	"message.timestamp.type":          oneOf("CreateTime", "LogAppendTime"),
	"min.cleanable.dirty.ratio":       ratio,
	"min.compaction.lag.ms":           atLeast(0),
	"require.idempotence":             boolean,
	"retention.bytes":                 atLeast(math.MinInt64),
	"retention.ms":                    atLeast(Unlimited),

	Protection:   boolean,
	ImportLock:   boolean,
	ImportSource: matching(`[!-~]{1,600}`, "up to 600 characters of ASCII, with no spaces"),

	// The rest tune Kafka's disks, replicas, tiers and share groups, which Driftlog does not have. They are only remembered.
	"errors.deadletterqueue.group.enable":     boolean,
	"file.delete.delay.ms":                    atLeast(0),
	"flush.messages":                          atLeast(1),
	"flush.ms":                                atLeast(0),
	"follower.replication.throttled.replicas": throttledReplicas,
	"index.interval.bytes":                    between(0, math.MaxInt32),
	"internal.segment.bytes":                  between(math.MinInt32, math.MaxInt32),
	"leader.replication.throttled.replicas":   throttledReplicas,
	"local.retention.bytes":                   atLeast(-2),
	"local.retention.ms":                      atLeast(-2),
	"min.insync.replicas":                     between(1, math.MaxInt32),
	"preallocate":                             boolean,
	"remote.copy.lag.bytes":                   atLeast(-1),
	"remote.copy.lag.ms":                      atLeast(-1),
	"remote.log.copy.disable":                 boolean,
	"remote.log.delete.on.disable":            boolean,
	"remote.storage.enable":                   boolean,
	"segment.index.bytes":                     between(4, math.MaxInt32),
	"segment.jitter.ms":                       atLeast(0),
	"segment.ms":                              atLeast(1),
	"unclean.leader.election.enable":          boolean,

	// These are as in Kafka 3, so that its scripts keep working. Kafka 4 has dropped two, and wants segments of 1 MiB.
	"message.downconversion.enable": boolean,
	"message.format.version":        matching(`\d+\.\d+[\w.-]*`, "a version of Kafka, such as 3.0-IV1"),
	"segment.bytes":                 between(14, math.MaxInt32),
}

// IsTopicSetting reports whether a topic may be given a setting of this name.
func IsTopicSetting(name string) bool { return topicSyntax[name] != nil }

var clusterSyntax = map[string]syntax{
	AuditLogins:          boolean,
	AuditReads:           boolean,
	RefuseClients:        clientRules,
	createOnFirstUseName: boolean,
	BindProducerIDs:      boolean,
	CompressionType:      topicSyntax[CompressionType],
	"num.partitions":     between(1, MaxPartitions),
	RequireIdempotence:   boolean,
	TrashRetention:       between(0, maxTrashMillis),
}

// ReadSettings checks the overrides that a client wants in place of a topic's old ones, and returns them in their normal spelling,
// with what they come to. Its error wraps ErrBadSetting.
func ReadSettings(old, given map[string]string) (overrides map[string]string, settings Settings, err error) {
	if overrides, err = normalize(topicSyntax, old, given); err != nil {
		return nil, settings, err
	}
	const minLag, maxLag = "min.compaction.lag.ms", "max.compaction.lag.ms"
	least, _ := strconv.ParseInt(overrides[minLag], 10, 64)
	most, err := strconv.ParseInt(overrides[maxLag], 10, 64)
	if changed := overrides[minLag] != old[minLag] || overrides[maxLag] != old[maxLag]; changed && err == nil && least > most {
		return nil, settings, fmt.Errorf("%w: %s=%d is above %s=%d", ErrBadSetting, minLag, least, maxLag, most)
	}
	settings, err = ParseSettings(overrides)
	return overrides, settings, err
}

// normalize leaves alone the values that have not changed, so that one from an earlier release does not block a change to another.
func normalize(syntaxes map[string]syntax, old, given map[string]string) (map[string]string, error) {
	normal := maps.Clone(given)
	for _, name := range slices.Sorted(maps.Keys(given)) {
		if was, had := old[name]; had && was == given[name] {
			continue
		}
		read, known := syntaxes[name]
		if !known {
			return nil, fmt.Errorf("%w: %q is not supported", ErrBadSetting, name)
		}
		var err error
		if normal[name], err = read(javaTrim(given[name])); err != nil {
			return nil, fmt.Errorf("%w: %s=%.100q: %v", ErrBadSetting, name, given[name], err)
		}
	}
	return normal, nil
}

// javaTrim removes what String.trim does: ASCII's controls and its space, and no other white space.
func javaTrim(value string) string {
	return strings.TrimFunc(value, func(r rune) bool { return r <= ' ' })
}

func atLeast(least int64) syntax { return between(least, math.MaxInt64) }

func between(least, most int64) syntax {
	return func(value string) (string, error) {
		n, err := parseInRange(strings.Map(asciiDigit, value), least, most)
		return strconv.FormatInt(n, 10), err
	}
}

// asciiDigit translates the digits of other scripts, which Java takes in a whole number.
func asciiDigit(r rune) rune {
	for _, digits := range unicode.Nd.R16 {
		if r >= rune(digits.Lo) && r <= rune(digits.Hi) {
			return '0' + r - rune(digits.Lo)
		}
	}
	return r
}

func gzipLevel(value string) (string, error) {
	if level, err := between(-1, 9)(value); err == nil && level != "0" {
		return level, nil
	}
	return "", errors.New("want 1 to 9, or -1")
}

func boolean(value string) (string, error) { return oneOf("true", "false")(strings.ToLower(value)) }

func oneOf(words ...string) syntax {
	return func(value string) (string, error) {
		if !slices.Contains(words, value) {
			return "", errors.New("want one of " + strings.Join(words, ", "))
		}
		return value, nil
	}
}

func matching(pattern, wanted string) syntax {
	whole := regexp.MustCompile(`^(?:` + pattern + `)$`)
	return func(value string) (string, error) {
		if !whole.MatchString(value) {
			return "", errors.New("want " + wanted)
		}
		return value, nil
	}
}

// ratio takes Java's spellings of a double, which may end in d or f, and have no underscores.
func ratio(value string) (string, error) {
	if last := len(value) - 1; last > 0 && strings.ContainsAny(value[last:], "dDfF") {
		value = value[:last]
	}
	if n, err := strconv.ParseFloat(value, 64); err != nil || !(n >= 0 && n <= 1) || strings.Contains(value, "_") {
		return "", errors.New("want a number from 0 to 1")
	}
	return value, nil
}

// listOf takes items between commas, or none, and drops repeats.
func listOf(read syntax) syntax {
	return func(value string) (string, error) {
		if value == "" {
			return "", nil
		}
		var items []string
		seen := map[string]bool{}
		for item := range strings.SplitSeq(value, ",") {
			item, err := read(strings.Trim(item, " \t\n\v\f\r"))
			if err != nil {
				return "", fmt.Errorf("%w, or several with commas between them", err)
			}
			if !seen[item] {
				seen[item], items = true, append(items, item)
			}
		}
		return strings.Join(items, ","), nil
	}
}

var replicaList = listOf(matching(`(\d+:\d+)?`, "* or PARTITION:BROKER"))

func throttledReplicas(value string) (string, error) {
	if value == "*" {
		return value, nil
	}
	_, err := replicaList(value)
	return value, err
}
