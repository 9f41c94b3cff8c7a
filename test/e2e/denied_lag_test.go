package e2e

import (
	"net/url"
	"strings"
	"testing"
)

func TestMetricsLeaveOutTheLagOfWhatTheirReaderIsDenied(t *testing.T) {
	s := startSecured(t, "--sasl", "scram-sha-512")
	watcher := url.UserPassword("watcher", s.addUser("watcher"))
	s.asRoot("acl allow watcher --cluster --operation describe")
	s.asRoot("acl deny watcher --topic secret --group secret --operation all")
	s.asRoot("topic create payments secret")
	_, err := s.try("an event", "produce secret --user root")
	must(t, err)
	s.asRoot("group seek secret --to start --topics payments")
	s.asRoot("group seek ledger --to start --topics payments,secret")
	scrapeAs := func(user *url.Userinfo) (all string) {
		for _, node := range s.Nodes() {
			metrics, _ := get(s.ctx, (&url.URL{Scheme: "http", User: user, Host: node.HTTPAddr, Path: "/metrics"}).String())
			all += metrics
		}
		return all
	}
	for _, series := range []string{`{group="secret",topic="payments"}`, `{group="ledger",topic="secret"}`, `produced_bytes_total{topic="secret"}`} {
		comesToSay(s.ctx, t, func() string { return scrapeAs(url.UserPassword("root", rootPassword)) }, series)
	}
	comesToSay(s.ctx, t, func() string {
		metrics := scrapeAs(watcher)
		if strings.Contains(metrics, `"secret"`) {
			t.Fatal("a denied name is shown")
		}
		return metrics
	}, `{group="ledger",topic="payments"}`)
}
