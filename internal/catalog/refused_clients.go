package catalog

import (
	"errors"
	"regexp"
	"strings"
)

// RefuseClients is the name of [ClusterSettings.Refused].
const RefuseClients = "refuse.clients"

// ClientLibraries are those that name themselves to a broker, as a [ClientRule] spells them.
var ClientLibraries = []string{"java", "librdkafka", "franz-go", "sarama", "kafka-python"}

// A ClientRule covers a library's releases: all if Release is empty, and otherwise that one, or with Before those before it.
type ClientRule struct {
	Library, Release string
	Before           bool
}

var clientRule = regexp.MustCompile(`^(` + strings.Join(ClientLibraries, "|") + `)(?:([<=])(\d{1,6}\.\d{1,6}\.\d{1,6}))?$`)

// maxClientRules bounds the work for each batch and fetch.
const maxClientRules = 32

func parseClientRules(value string) (rules []ClientRule, _ error) {
	if value == "" {
		return nil, nil
	}
	for text := range strings.SplitSeq(value, ",") {
		found := clientRule.FindStringSubmatch(strings.ToLower(strings.TrimSpace(text)))
		if found == nil || len(rules) == maxClientRules {
			return nil, errors.New("want a list of up to 32 such as franz-go<1.20.7,librdkafka=2.16.0,sarama, of the libraries " + strings.Join(ClientLibraries, ", "))
		}
		rules = append(rules, ClientRule{found[1], found[3], found[2] == "<"})
	}
	return rules, nil
}

func clientRules(value string) (string, error) {
	_, err := parseClientRules(value)
	return value, err
}
