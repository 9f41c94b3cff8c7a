package auth

import (
	"os"
	"testing"

	"driftlog/internal/auth/localca"
)

func TestCertificatesMayBeginWithAByteOrderMark(t *testing.T) {
	ca, err := localca.New(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	node, err := ca.Issue("node")
	if err != nil {
		t.Fatal(err)
	}
	for _, file := range []string{ca.File, node.File} {
		text, _ := os.ReadFile(file)
		if err := os.WriteFile(file, append([]byte("\ufeff"), text...), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := LoadCertificates(CertificateFiles{node.File, node.File, ca.File}); err != nil {
		t.Error(err)
	}
}
