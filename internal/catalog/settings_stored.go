package catalog

import (
	"maps"
	"net/url"
	"strconv"
	"strings"
)

// The first builds of format 2 take a catalog for damaged if a topic has a setting, or a value, that they do not know.
// Builds that run beside them also run beside this one, so such overrides are stored inside the value of one setting that they keep and never read.

const (
	envelopeName = "message.format.version"
	// envelopePrefix begins no value that a client may give. A URL's query follows it.
	envelopePrefix = "driftlog:"
)

// laterNames are the settings that those builds do not know.
var laterNames = []string{
	"compression.gzip.level", "compression.lz4.level", "compression.zstd.level", "errors.deadletterqueue.group.enable",
	"internal.segment.bytes", "max.decompressed.message.bytes", "message.timestamp.after.max.ms", "message.timestamp.before.max.ms",
	"remote.copy.lag.bytes", "remote.copy.lag.ms", "remote.log.copy.disable", "remote.log.delete.on.disable",
	ImportLock, ImportSource, Protection,
}

// equivalents has, for each value that those builds refuse, the overrides that have the same effect on them.
func equivalents(overrides map[string]string) (all []map[string]string) {
	if n, _ := strconv.ParseInt(overrides["max.message.bytes"], 10, 64); n > MaxBatchBytes {
		all = append(all, map[string]string{"max.message.bytes": strconv.Itoa(MaxBatchBytes)})
	}
	if n, _ := strconv.ParseInt(overrides["retention.bytes"], 10, 64); n < Unlimited {
		all = append(all, map[string]string{"retention.bytes": "-1"})
	}
	if policy, given := overrides["cleanup.policy"]; given && policy == "" {
		all = append(all, map[string]string{"cleanup.policy": "delete", "retention.bytes": "-1", "retention.ms": "-1"})
	}
	return all
}

// toStored returns overrides as the catalog keeps them. Most need no envelope, and stay as they are.
func toStored(overrides map[string]string) map[string]string {
	stored, envelope := maps.Clone(overrides), url.Values{}
	enclose := func(name string) {
		if value, given := overrides[name]; given {
			envelope.Set(name, value)
			delete(stored, name)
		}
	}
	for _, name := range laterNames {
		enclose(name)
	}
	for _, equivalent := range equivalents(overrides) {
		for name := range equivalent {
			enclose(name)
		}
		maps.Copy(stored, equivalent)
	}
	if len(envelope) > 0 {
		enclose(envelopeName)
		stored[envelopeName] = envelopePrefix + envelope.Encode()
	}
	return stored
}

// fromStored undoes toStored. An earlier build may have changed the overrides since, and then its change holds.
// It takes any text for the envelope, so what makes no sense in there is skipped.
func fromStored(stored map[string]string) map[string]string {
	query, found := strings.CutPrefix(stored[envelopeName], envelopePrefix)
	if !found {
		return stored
	}
	envelope, _ := url.ParseQuery(query)
	enclosed := map[string]string{}
	for name := range envelope {
		if read := topicSyntax[name]; read != nil {
			if value, err := read(envelope.Get(name)); err == nil {
				enclosed[name] = value
			}
		}
	}
	overrides := maps.Clone(stored)
	restore := func(name string) {
		delete(overrides, name)
		if value, given := enclosed[name]; given {
			overrides[name] = value
		}
	}
	restore(envelopeName)
	for _, name := range laterNames {
		restore(name)
	}
	for _, equivalent := range equivalents(enclosed) {
		if includes(stored, equivalent) {
			for name := range equivalent {
				restore(name)
			}
		}
	}
	return overrides
}

func includes(all, some map[string]string) bool {
	for name, value := range some {
		if all[name] != value {
			return false
		}
	}
	return true
}
