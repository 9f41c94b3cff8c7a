package importer

import (
	"maps"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestEverySettingIsCarriedOrNamed(t *testing.T) {
	const own, brokers = kmsg.ConfigSourceDynamicTopicConfig, kmsg.ConfigSourceStaticBrokerConfig
	source := []setting{
		{Name: "retention.ms", Value: new("-1"), Source: brokers},
		{Name: "retention.bytes", Value: new("-1"), Source: brokers},
		{Name: "segment.ms", Value: new("5"), Source: brokers},
		{Name: "cleanup.policy", Value: new("compact"), Source: own},
		{Name: "segment.bytes", Value: new("1048576"), Source: own},
		{Name: "max.message.bytes", Value: new("20000000"), Source: own},
		{Name: "vendor.validation", Value: new("true"), Source: own},
		{Name: "vendor.secret", Source: own},
		{Name: "compression.type", Value: new("brotli"), Source: own},
		{Name: "import.source", Value: new("earlier"), Source: own},
	}
	overrides, lost := carry(source)
	if want := map[string]string{"retention.ms": "-1", "cleanup.policy": "compact", "segment.bytes": "1048576", "max.message.bytes": "20000000"}; !maps.Equal(overrides, want) {
		t.Errorf("carried %v", overrides)
	}
	want := []string{"compression.type", "max.message.bytes", "segment.bytes", "vendor.secret", "vendor.validation"}
	if !slices.EqualFunc(lost, want, func(s LostSetting, name string) bool { return s.Name == name && s.Why != "" }) {
		t.Errorf("named %v", lost)
	}

	has := maps.Clone(overrides)
	has["retention.bytes"], has["retention.ms"], has["require.idempotence"] = "5", "5", "true"
	changes := changesTo(has, overrides, source)
	if removed, changed := changes["retention.bytes"]; len(changes) != 2 || !changed || removed != nil || *changes["retention.ms"] != "-1" {
		t.Errorf("an existing topic gets %v", changes)
	}
}
