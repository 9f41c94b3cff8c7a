package catalog

import (
	"errors"
	"maps"
	"testing"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
	"driftlog/test/known"
)

// Apache Kafka 4.4's LogConfig.validate gives the same verdicts.
func TestValuesAreReadAsKafkaReadsThem(t *testing.T) {
	const refused = "refused"
	for name, values := range map[string]map[string]string{
		"retention.ms":                          {" 5\r": "5", "+05": "5", "\uff15": "5", "-2": refused, "5.0": refused, "\u00a05": refused, "": refused},
		"retention.bytes":                       {"-7": "-7", "1GB": refused},
		"cleanup.policy":                        {" ": "", "compact , delete": "compact,delete", "delete,delete": "delete", "delete,": refused, "Delete": refused},
		"compression.type":                      {"gzip ": "gzip", "GZIP": refused},
		"compression.gzip.level":                {"-1": "-1", "0": refused},
		"max.message.bytes":                     {"20971520": "20971520", "2147483648": refused},
		"min.cleanable.dirty.ratio":             {"0.5d": "0.5", "5e-1": "5e-1", "0,5": refused, "1.5": refused},
		"delete.retention.ms":                   {"-1": refused},
		"min.insync.replicas":                   {"0": refused},
		"preallocate":                           {"TRUE": "true", "yes": refused},
		"leader.replication.throttled.replicas": {"*": "*", "0:1, 1:2": "0:1, 1:2", "0:1,*": refused},
	} {
		for value, want := range values {
			got, _, err := ReadSettings(nil, map[string]string{name: value})
			if errors.Is(err, ErrBadSetting) != (want == refused) || err == nil && got[name] != want {
				t.Errorf("%s=%q is read as %q, %v; want %q", name, value, got[name], err, want)
			}
		}
	}
	if _, _, err := ReadSettings(nil, map[string]string{"min.compaction.lag.ms": "2", "max.compaction.lag.ms": "1"}); err == nil {
		t.Error("the least lag may be above the most")
	}
}

func TestABadValueFromAnEarlierReleaseBlocksNoOtherChange(t *testing.T) {
	if _, _, err := ReadSettings(map[string]string{"flush.ms": "soon"}, map[string]string{"flush.ms": "soon", "retention.ms": "5"}); err != nil {
		t.Error(err)
	}
}

func TestNewSettingsAreStoredSoThatEarlierBuildsReadThem(t *testing.T) {
	given := map[string]string{
		"cleanup.policy": "", "retention.ms": "1000", "max.message.bytes": "20971520", "compression.zstd.level": "7", envelopeName: "3.0-IV1",
	}
	c := open(newClient(), 1)
	mustChange(t, c, create("payments", 1, 0))
	mustChange(t, c, Configure(1, func(overrides map[string]string) { maps.Copy(overrides, given) }))
	topic := c.Snapshot().TopicByName("payments")
	if !maps.Equal(topic.Overrides, given) || topic.Settings.Retention().Millis != Unlimited || topic.Settings.MaxBatchBytes != MaxBatchBytes {
		t.Errorf("the topic is %+v", topic)
	}
	stored := map[string]string{
		"cleanup.policy": "delete", "retention.ms": "-1", "retention.bytes": "-1", "max.message.bytes": "16777216",
		envelopeName: "driftlog:cleanup.policy=&compression.zstd.level=7&max.message.bytes=20971520&message.format.version=3.0-IV1&retention.ms=1000",
	}
	if !maps.Equal(topic.stored, stored) {
		t.Errorf("stored as %v", topic.stored)
	}
	stored["retention.ms"] = "5"
	if got := fromStored(stored); got["cleanup.policy"] != "delete" || got["retention.ms"] != "5" || got["compression.zstd.level"] != "7" {
		t.Errorf("after an earlier build has set the retention, the overrides are %v", got)
	}
	if got := fromStored(map[string]string{envelopeName: "driftlog:compression.lz4.level=99&%"}); len(got) > 0 {
		t.Errorf("nonsense is read as %v", got)
	}
}

func TestNewSettingsOutliveAnEarlierBuildsChangeOfTheFormatVersion(t *testing.T) {
	const newer = "message.timestamp.after.max.ms"
	stored := toStored(map[string]string{newer: "1000", "retention.ms": "5"})
	stored[envelopeName] = "3.0-IV1"
	switch got := fromStored(stored); {
	case got["retention.ms"] != "5" || got[envelopeName] != "3.0-IV1":
		t.Errorf("the overrides are %v", got)
	case got[newer] != "1000":
		known.Shows(t, "settings-dropped-by-an-old-node", "the overrides are %v", got)
	}
}

func TestLimitsOnRecordsAreHonoured(t *testing.T) {
	// The events are a millisecond apart, and the first takes 47 bytes.
	draft := batchtest.Draft(batchtest.Events(make([]byte, 41), nil)...)
	const before, after, inflated = "message.timestamp.before.max.ms", "message.timestamp.after.max.ms", "max.decompressed.message.bytes"
	for _, c := range []struct {
		overrides map[string]string
		codec     batch.Codec
		age       int64
		want      error
	}{
		{nil, batch.Gzip, -1e10, nil},
		{map[string]string{before: "10"}, batch.Gzip, 10, nil},
		{map[string]string{before: "10"}, batch.Gzip, 11, batch.ErrTimestamp},
		{map[string]string{after: "0"}, batch.Uncompressed, 1, nil},
		{map[string]string{after: "0"}, batch.Uncompressed, 0, batch.ErrTimestamp},
		{map[string]string{after: "0", "message.timestamp.type": "LogAppendTime"}, batch.Uncompressed, 0, nil},
		{map[string]string{inflated: "47"}, batch.Gzip, 0, nil},
		{map[string]string{inflated: "46"}, batch.Gzip, 0, batch.ErrInvalid},
		{map[string]string{inflated: "46"}, batch.Uncompressed, 0, nil},
	} {
		_, settings, readErr := ReadSettings(nil, c.overrides)
		sent, compressErr := batch.Recompress(batchtest.Seal(draft), c.codec, batch.Levels{}, MaxBatchBytes)
		_, _, contents, err := batch.Examine(sent, MaxBatchBytes)
		if err := errors.Join(readErr, compressErr, err); err != nil {
			t.Fatal(err)
		}
		if err := settings.CheckRecords(contents, func() time.Time { return time.UnixMilli(batchtest.FirstTimestamp + c.age) }); !errors.Is(err, c.want) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}
