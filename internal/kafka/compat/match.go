package compat

import (
	"slices"
	"strconv"
	"strings"
)

// Has reports whether the set has a workaround.
func (s Set) Has(workaround Set) bool { return s&workaround != 0 }

// Match goes by the software's name and version in ApiVersions.
func Match(software, version string) (matched Set) {
	for _, w := range table {
		if slices.ContainsFunc(w.affects, func(r releases) bool { return r.include(software, version) }) {
			matched |= w.member
		}
	}
	if _, told := franzGo.release(software, version); !told && franzGo.is(software, version) {
		matched |= unknownFranzGo
	}
	return matched
}

// A client is a library that speaks Kafka's protocol.
type client struct {
	name string
	// is tells it by what it says in ApiVersions. It is nil if nothing depends on telling.
	is func(software, version string) bool
	// versionedAs has the starts of those names that come with the library's own version.
	versionedAs []string
	// looks tells it where it does not give its name.
	looks func(*Traits) bool
}

var (
	java        = client{"Java", named("apache-kafka-java"), []string{"apache-kafka-java"}, looksLikeJava}
	librdkafka  = client{"librdkafka", isLibrdkafka, []string{"librdkafka", "confluent-kafka"}, nil}
	franzGo     = client{"franz-go", named("kgo"), []string{"kgo"}, nil}
	sarama      = client{name: "Sarama", is: named("sarama"), looks: looksLikeSarama}
	kafkaGo     = client{name: "kafka-go", looks: looksLikeKafkaGo}
	kafkaJS     = client{name: "KafkaJS", looks: looksLikeKafkaJS}
	aiokafka    = client{name: "aiokafka"}
	kafkaPython = client{name: "kafka-python", is: named("kafka-python")}
	// confluentPython is librdkafka too.
	confluentPython = client{name: "confluent-kafka-python", is: named("confluent-kafka-python")}
)

func named(name string) func(software, version string) bool {
	return func(software, _ string) bool { return software == name }
}

// isLibrdkafka knows wrappers too. They give their own name, and most add the library's to their version.
func isLibrdkafka(software, version string) bool {
	return strings.HasPrefix(software, "confluent-kafka") || strings.Contains(software, "rdkafka") || strings.Contains(version, "rdkafka")
}

// releases are those of a client from one version and before another. Either may be empty.
type releases struct {
	client       client
	from, before string
	// unknown takes in a client that does not tell its release. Every range has it, unless the remedy harms the releases outside.
	unknown bool
}

func (c client) all() releases                  { return releases{client: c} }
func (c client) from(version string) releases   { return releases{client: c, from: version} }
func (c client) before(version string) releases { return releases{client: c, before: version} }

func (r releases) orUnknown() releases {
	r.unknown = true
	return r
}

func (r releases) include(software, version string) bool {
	if r.client.is == nil || !r.client.is(software, version) {
		return false
	}
	if r.from == "" && r.before == "" {
		return true
	}
	given, told := r.client.release(software, version)
	if !told {
		return r.unknown
	}
	from, _ := numbersOf(r.from)
	before, ends := numbersOf(r.before)
	return slices.Compare(given[:], from[:]) >= 0 && (!ends || slices.Compare(given[:], before[:]) < 0)
}

// release is the library's own version, which a wrapper may add to its own or leave out.
func (c client) release(software, version string) (numbers [3]int, told bool) {
	if _, inner, found := strings.Cut(version, "rdkafka-"); found {
		return numbersOf(inner)
	}
	if !slices.ContainsFunc(c.versionedAs, func(name string) bool { return strings.HasPrefix(software, name) }) {
		return numbers, false
	}
	return numbersOf(version)
}

// numbersOf reports false unless the version starts with three numbers.
func numbersOf(version string) (numbers [3]int, ok bool) {
	if version == "" {
		return numbers, false
	}
	rest := strings.TrimPrefix(version, "v")
	for i := range numbers {
		after := strings.TrimLeft(rest, "0123456789")
		number, err := strconv.Atoi(rest[:len(rest)-len(after)])
		if err != nil {
			return [3]int{}, false
		}
		numbers[i], rest = number, strings.TrimPrefix(after, ".")
	}
	return numbers, true
}

// Names are those of the set's rows, in the table's order.
func (s Set) Names() (names []string) {
	for _, w := range table {
		if s.Has(w.member) {
			names = append(names, w.name)
		}
	}
	return names
}
