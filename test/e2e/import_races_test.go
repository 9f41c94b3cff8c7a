package e2e

import (
	"encoding/hex"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
	"driftlog/internal/tools/importer"
	"driftlog/internal/tools/localcluster"
)

// afterEnds holds a client's answers to ListOffsets back while it runs.
type afterEnds func()

func (run afterEnds) OnBrokerRead(_ kgo.BrokerMetadata, key int16, _ int, _, _ time.Duration, _ error) {
	if key == kmsg.ListOffsets.Int16() {
		run()
	}
}

func TestAnImportGivesUpATopicThatAProducerReachesJustBeforeTheLock(t *testing.T) {
	m := startMove(t, localcluster.Config{Nodes: 1, InMemory: true})
	createTopic(m.ctx, t, m.source.Brokers(), "payments", 1).produce(m.ctx, m.source.Brokers(), 10)
	createTopic(m.ctx, t, m.target.Brokers(), "payments", 1).ends(m.ctx, m.target.Brokers())
	overtake := afterEnds(sync.OnceFunc(func() {
		if _, err := m.send(m.target, "payments"); err != nil {
			t.Error(err)
		}
	}))
	_, err := importer.Run(m.ctx, importer.Config{
		Source: []kgo.Opt{kgo.SeedBrokers(m.source.Brokers()...)}, Target: []kgo.Opt{kgo.SeedBrokers(m.target.Brokers()...), kgo.WithHooks(overtake)},
		Topics: []string{"*"}, Warn: t.Logf, Show: func(importer.Progress) {},
	})
	// If its first question had to be repeated, the survey itself has seen the event.
	if err == nil || !strings.Contains(err.Error(), "a producer has just written") && !strings.Contains(err.Error(), "already has other events") {
		t.Errorf("the import got %v", err)
	}
	if offset, err := m.send(m.target, "payments"); err != nil || offset != 1 {
		t.Errorf("the producer's next event got offset %d, %v", offset, err)
	}
}

func TestASnapshotIsRefusedWhileTheTargetHasAKeyThatTheSourceHasDeleted(t *testing.T) {
	m := startMove(t, localcluster.Config{Nodes: 1, InMemory: true})
	settings := map[string]*string{"cleanup.policy": new("compact"), "import.lock": new("true")}
	begin := func(c *localcluster.Cluster, first batch.Batch) {
		_, err := admin(t, c.Brokers()).CreateTopic(m.ctx, 1, 1, settings, "balances")
		must(t, err)
		raw := connect(t, c.Brokers())
		eventually(m.ctx, t, func() error {
			err := sendPositioned(m.ctx, raw, "balances", first)
			if ends, _ := kadm.NewClient(raw).ListEndOffsets(m.ctx, "balances"); ends["balances"][0].Offset > 0 {
				return nil // perhaps by an attempt that timed out
			}
			return err
		})
	}
	// The source has dropped a value and its tombstone, and the target has copied only the value.
	begin(m.source, batch.Spacer(0, 2, -1))
	_, err := m.from.AlterTopicConfigs(m.ctx, []kadm.AlterConfig{{Op: kadm.DeleteConfig, Name: "import.lock"}}, "balances")
	must(t, err)
	source, err := m.from.Metadata(m.ctx, "balances")
	must(t, err)
	id := source.Topics["balances"].ID
	settings["import.source"] = new(source.Cluster + "/" + hex.EncodeToString(id[:]))
	value, err := batch.Position(batch.OfOne([]byte("new"), []byte("10"), time.Now().UnixMilli()), 0)
	must(t, err)
	begin(m.target, value)

	m.wantRefusal("dropped the tombstone before it was copied", "--snapshot")
	_, err = m.send(m.source, "balances") // which deletes that key again
	must(t, err)
	m.run("--snapshot")
}
