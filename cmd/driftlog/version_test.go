package main

import (
	"os"
	"strings"
	"testing"
)

func TestTheChartTheImageAndTheChangelogNameThisRelease(t *testing.T) {
	for _, place := range []struct{ file, text string }{
		{"deploy/helm/driftlog/Chart.yaml", "\nversion: " + release + "\n"},
		{"deploy/helm/driftlog/Chart.yaml", "\nappVersion: \"" + release + "\"\n"},
		{"deploy/Dockerfile", " -t driftlog:" + release + " "},
		{"deploy/Dockerfile", " org.opencontainers.image.version=" + release + "\n"},
		{"CHANGELOG.md", "\n## " + release + "\n"},
	} {
		if text, err := os.ReadFile("../../" + place.file); !strings.Contains(string(text), place.text) {
			t.Errorf("%s does not have %q (%v)", place.file, place.text, err)
		}
	}
}
