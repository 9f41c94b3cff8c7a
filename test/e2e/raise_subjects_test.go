package e2e

import (
	"fmt"
	"strings"
	"testing"
)

func TestNoRaiseLeavesSubjectsSharingRightsUnlessTheOperatorSaysSo(t *testing.T) {
	const withCertificates = "upgrade --tls-cert node.pem --tls-key node.key --tls-client-ca ca.pem"
	for name, c := range map[string]struct {
		version         int
		logins, upgrade string
		choice          string
		exact           bool
	}{
		"format 1, ended":          {1, "", withCertificates, "--exact-subjects", true},
		"format 1, kept":           {1, "", withCertificates, "--exact-subjects=false", false},
		"format 1, only passwords": {1, "", securedUpgrade, "", true},
		"format 2, ended":          {2, "certificate", "upgrade", "--exact-subjects", true},
		"format 2, kept":           {2, "certificate", "upgrade", "--exact-subjects=false", false},
		"format 2, only passwords": {2, "password", "upgrade", "", true},
	} {
		t.Run(name, func(t *testing.T) {
			b := oldBucket{t, begin(t), unpack(t, fmt.Sprintf("testdata/format-%d.zip", c.version))}
			if c.logins != "" {
				b.succeeds("security set --exact-subjects=false --logins "+c.logins, "")
			}
			if c.choice != "" {
				if said, err := b.command(c.upgrade).CombinedOutput(); err == nil || !strings.Contains(string(said), "--exact-subjects") {
					t.Fatalf("with no choice it says %q, %v", said, err)
				}
			}
			b.succeeds(c.upgrade+" --json "+c.choice, `"raised":true`)
			b.succeeds("security show --json", fmt.Sprintf(`"exact_subjects":%t`, c.exact))
			b.succeeds("upgrade", "this build's newest")
			b.succeeds("security show --json", fmt.Sprintf(`"exact_subjects":%t`, c.exact))
			b.succeeds("upgrade --exact-subjects", "this build's newest")
			b.succeeds("security show --json", `"exact_subjects":true`)
		})
	}
}
