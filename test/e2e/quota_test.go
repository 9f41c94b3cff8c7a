package e2e

import (
	"strings"
	"testing"
)

func TestQuotasAreSetThroughANodeOrOnTheBucket(t *testing.T) {
	s := startSecured(t, "--sasl", "scram-sha-512")
	bucket := " --store " + s.StoreURL + " --s3-endpoint " + s.StoreEndpoint
	s.asRoot("quota set --each-user producer_byte_rate=20MB max_partitions=4" + bucket)
	s.asRoot("quota set --for-user ann --for-client (each) producer_byte_rate=1KiB request_percentage=2.5")
	wantTable := func(line, want string) {
		t.Helper()
		if said := strings.Join(strings.Fields(s.asRoot(line)), " "); said != "USER CLIENT ID QUOTA VALUE"+want {
			t.Errorf("%s: %s", line, said)
		}
	}
	wantTable("quota show ann (each)", ` "ann" "(each)" producer_byte_rate 1024 "ann" "(each)" request_percentage 2.5 (each) (all) max_partitions 4`)
	wantTable("quota show ann other"+bucket, ` (each) (all) producer_byte_rate 20000000 (each) (all) max_partitions 4`)
	for line, want := range map[string]string{
		"quota set producer_byte_rate=1":                          "whose quota",
		"quota set --each-user producer_byte_rate=0":              "above 0",
		"quota set --each-user request_percentage=5MB":            "not a quota and its value",
		"quota set --each-user producer_byte_rate=1,5MB":          "not a quota and its value",
		"quota set --for-user * producer_byte_rate=1":             "use --each-user",
		"quota set --each-user speed=1":                           "one of producer_byte_rate",
		"quota set --each-client max_connections=1":               "for a user",
		"quota set --each-user --for-user ann max_connections=10": "one user",
		"topic create wide --partitions 5":                        "its max_partitions is 4",
	} {
		if said, err := s.try("", line+" --user root"); err == nil || !strings.Contains(said, want) {
			t.Errorf("%s: %s", line, said)
		}
	}
	s.asRoot("quota remove --for-user ann --for-client (each)")
	s.asRoot("quota remove --each-user max_partitions" + bucket)
	s.wantSaid(s.asRoot("quota list --json"), `[{"user":{"match":"each"},"client_id":{"match":"all"},"quota":"producer_byte_rate","value":20000000}]`)
	s.wantSaid(s.asRoot("audit"), `via=bucket {"removed":["max_partitions"]}`)

	const asOpensslSpellsIt = `CN=caf\C3\A9`
	s.asRoot("acl allow " + asOpensslSpellsIt + " --topic menu --operation create")
	s.asRoot("quota set max_partitions=1 --for-user " + asOpensslSpellsIt)
	file := s.issue("café").File
	said, _ := s.try("", "topic create menu --partitions 2 --client-cert "+file+" --client-key "+file)
	s.wantSaid(said, "its max_partitions is 1")
}
