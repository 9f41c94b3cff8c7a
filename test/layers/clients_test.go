package layers

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestNoHandlerAsksWhichWorkaroundsAClientGets(t *testing.T) {
	forbid(t, "kafka/api/*.go", regexp.MustCompile(`\.(Gets|InNoRow|LooksLike\w+|MayBe\w+|IsNameless)\(`))
}

func TestProduceAndFetchNameNoClient(t *testing.T) {
	forbid(t, "kafka/api/0[01]_*.go", regexp.MustCompile(`(?i)\bjava\b|librdkafka|franz-?go[^/]|kafkajs|kafka-go|sarama|aiokafka|kafka-python`))
}

func forbid(t *testing.T, pattern string, text *regexp.Regexp) {
	files, _ := filepath.Glob(filepath.Join(internalDir, pattern))
	if len(files) == 0 {
		t.Fatalf("no file matches %s", pattern)
	}
	for _, file := range files {
		source, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		if found := text.Find(source); found != nil && !strings.HasSuffix(file, "_test.go") {
			t.Errorf("%s has %q, which belongs in package compat or steer", file, found)
		}
	}
}
