package compat

import (
	"slices"
	"testing"

	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/test/known"
)

func TestEachDefectIsAListedIssue(t *testing.T) {
	for _, d := range defects {
		if _, open := known.Find(d.issue); !open {
			t.Errorf("%s is no longer listed: take it out of defects.go", d.issue)
		}
	}
}

func TestAClientIsMarkedOnlyForItsReleaseAndItsUses(t *testing.T) {
	for _, c := range []struct {
		software, version string
		uses              format.Uses
		marked            bool
	}{
		{"kgo", "v1.20.7", format.Transacts, true},
		{"kgo", "v1.20.7", format.AppendsIdempotently, false},
		{"kgo", "v1.21.7", format.Transacts, false},
		{"kgo", "(devel)", format.Transacts, false},
		{"", "", format.Transacts, false},
	} {
		if got := Defects(c.software, c.version, c.uses); slices.Contains(got, "next-batch-committed") != c.marked {
			t.Errorf("%+v has %v", c, got)
		}
	}
}

func TestARuleCoversALibrarysWrappersAndNoReleaseThatIsNotTold(t *testing.T) {
	for _, c := range []struct {
		software, version string
		rule              catalog.ClientRule
		covered           bool
	}{
		{"apache-kafka-java", "2.8.2", catalog.ClientRule{Library: "java", Release: "2.10.0", Before: true}, true},
		{"apache-kafka-java", "2.10.0", catalog.ClientRule{Library: "java", Release: "2.10.0", Before: true}, false},
		{"confluent-kafka-python", "2.15.0-rdkafka-2.16.0", catalog.ClientRule{Library: "librdkafka", Release: "2.16.0"}, true},
		{"confluent-kafka-python", "2.15.0-rdkafka-2.16.0", catalog.ClientRule{Library: "kafka-python"}, false},
		{"node-rdkafka", "3.0.0", catalog.ClientRule{Library: "librdkafka", Release: "9.0.0", Before: true}, false},
		{"node-rdkafka", "3.0.0", catalog.ClientRule{Library: "librdkafka"}, true},
		{"kgo", "v1.18.1", catalog.ClientRule{Library: "franz-go", Release: "1.18.1"}, true},
		{"sarama", "v1.38.1", catalog.ClientRule{Library: "sarama", Release: "1.41.0", Before: true}, true},
		{"kafka-python", "2.2.3", catalog.ClientRule{Library: "kafka-python", Release: "2.2.4"}, false},
		{"kafka-python", "2.2.3", catalog.ClientRule{Library: "kafka-python", Release: "2.2.3"}, true},
	} {
		if !slices.Contains(catalog.ClientLibraries, c.rule.Library) || IsRelease(c.software, c.version, c.rule.Library, c.rule.Release, c.rule.Before) != c.covered {
			t.Errorf("%+v is judged otherwise", c)
		}
	}
}
