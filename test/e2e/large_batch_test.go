package e2e

import (
	"crypto/rand"
	"errors"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/tools/localcluster"
)

func TestASmallNodeRefusesABatchThatItCannotHoldAndSaysWhy(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, InMemory: true, Node: localcluster.Options{Flags: []string{"--memory=128MiB"}}})
	_, err := admin(t, cluster.Brokers()).CreateTopic(ctx, 1, 1, map[string]*string{"max.message.bytes": new("16777216")}, "scans")
	must(t, err)
	producer := connect(t, cluster.Brokers(), kgo.DefaultProduceTopic("scans"), kgo.ProducerBatchMaxBytes(16<<20))
	value := make([]byte, 16<<20-1000)
	rand.Read(value)

	must(t, producer.ProduceSync(ctx, kgo.StringRecord("before")).FirstErr())
	if err := producer.ProduceSync(ctx, kgo.SliceRecord(value)).FirstErr(); !errors.Is(err, kerr.MessageTooLarge) {
		t.Fatalf("the append ended with %v", err)
	}
	must(t, producer.ProduceSync(ctx, kgo.SliceRecord(value[:9<<20])).FirstErr())
	eventually(ctx, t, func() error {
		if log := cluster.Running()[0].LogTail(); !strings.Contains(log, "too large for this node's memory") {
			return errors.New("the log does not say why:\n" + log)
		}
		return nil
	})
}
