package compat

import (
	"slices"
	"strings"

	"driftlog/internal/format"
)

const anyMember = format.IsClassicMember | format.IsConsumerMember

// defects are the known issues that come of a client's own code, in releases that name themselves. Each concerns a client that has any of its uses.
// They only mark a client for an operator, and change no answer.
var defects = []struct {
	issue   string
	affects func(software, version string) bool
	uses    format.Uses
}{
	{"kafka-python-commits-without", kafkaPython.all().include, format.Transacts},
	{"close-skips", librdkafka.all().include, anyMember},
	{"kafka-python-keeps-offsets", kafkaPython.all().include, format.Transacts},
	{"java-poll-overtaken", java.all().include, format.IsConsumerMember},
	{"old-sarama-duplicates", isOldSarama, format.AppendsIdempotently},
	{"unrecognised-franz-go", franzGo.before("1.20.7").include, format.AppendsIdempotently},
	{"revoked-while-asking", librdkafka.all().include, anyMember},
	{"next-batch-committed", releases{client: franzGo, from: "1.20.7", before: "1.21.0"}.include, format.Transacts},
	{"franz-go-eof-behind-proxy", franzGo.before("1.22.5").include, format.AppendsPlainly | format.AppendsIdempotently},
	{"kafka-python-stops", kafkaPython.all().include, format.AppendsIdempotently},
	{"librdkafka-deadlock", librdkafka.from("2.10.0").include, format.Fetches},
	{"gap-after-an-abort", librdkafka.before("2.0.0").include, format.Transacts},
	{"abort-after-a-lost-add", librdkafka.from("2.16.0").include, format.Transacts},
	{"old-sarama-idempotent", isOldSarama, format.AppendsIdempotently},
	{"commit-given-up", franzGo.before("1.19.0").include, format.Transacts},
	{"freed-sequence", franzGo.before("1.20.7").include, format.Transacts},
	{"old-franz-go-rejoins", franzGo.before("1.19.0").include, anyMember},
}

// Defects names the known issues that a release has in some uses, the worst first.
func Defects(software, version string, uses format.Uses) (issues []string) {
	for _, d := range defects {
		if uses&d.uses != 0 && d.affects(software, version) {
			issues = append(issues, d.issue)
		}
	}
	return issues
}

// IsRelease reports whether a client is of a library, and of a release of that or one before it. An empty release stands for any.
// A client that does not tell its release is of none.
func IsRelease(software, version, library, release string, before bool) bool {
	libraries := [...]*client{&java, &librdkafka, &franzGo, &sarama, &kafkaPython}
	i := slices.IndexFunc(libraries[:], func(c *client) bool { return strings.EqualFold(c.name, library) && c.is(software, version) })
	if i < 0 || release == "" {
		return i >= 0
	}
	given, told := libraries[i].release(software, version)
	if libraries[i].versionedAs == nil {
		given, told = numbersOf(version)
	}
	named, _ := numbersOf(release)
	order := slices.Compare(given[:], named[:])
	return told && (before && order < 0 || !before && order == 0)
}

// GreetsOnce is true of a release that names itself only on its first connection to a broker.
func GreetsOnce(software, version string) bool {
	return franzGo.before("1.21.0").include(software, version)
}
