package auth

import (
	"os"
	"slices"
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

	first, _ := os.ReadFile(node.File)
	second, _ := os.ReadFile(ca.File)
	os.WriteFile(node.File, slices.Concat(first, second), 0o600)
	if config, err := (CertificateFiles{node.File, node.File, ca.File}).load(); err != nil || len(config.Certificates[0].Certificate) != 2 {
		t.Errorf("two such files, joined, are not read as a chain of two: %v", err)
	}
}
