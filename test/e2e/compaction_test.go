package e2e

import (
	"fmt"
	"os/exec"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/monitor"
	"driftlog/internal/tools/localcluster"
)

func TestACompactedTopicIsCleanedAndShownByEveryNodeAndAfterAllAreLost(t *testing.T) {
	ctx, storeURL := begin(t), "file://"+t.TempDir()
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 2, StoreURL: storeURL})
	settings := map[string]*string{"cleanup.policy": new("compact"), "max.compaction.lag.ms": new("1000"), "delete.retention.ms": new("0")}
	_, err := admin(t, cluster.Brokers()).CreateTopic(ctx, 1, 1, settings, "balances")
	must(t, err)
	events := []*kgo.Record{kgo.KeyStringRecord("ann", "1"), kgo.KeyStringRecord("bob", "2"), kgo.KeyStringRecord("eve", "3"), {Key: []byte("ann")}}
	for i := range 100 {
		events = append(events, kgo.KeyStringRecord("eve", fmt.Sprint(i)))
	}
	must(t, connect(t, cluster.Brokers(), kgo.DefaultProduceTopic("balances")).ProduceSync(ctx, events...).FirstErr())

	for range 2 {
		for _, n := range cluster.Running() {
			eventually(ctx, t, func() error {
				printed, err := exec.CommandContext(ctx, binary, "consume", "balances", "--brokers", n.KafkaAddr, "-e", "-f", "%o:%k=%v ").Output()
				if string(printed) != "1:bob=2 103:eve=99 " {
					return fmt.Errorf("%s gives %q, %v", n.Name, printed, err)
				}
				return nil
			})
			comesToShow(ctx, t, "http://"+n.HTTPAddr+"/api/events?topic=balances&partition=0&offset=2", func(p monitor.Page) bool {
				return p.Start == 0 && p.End == 104 && len(p.Events) == 1 && p.Events[0].Offset == 103
			})
		}
		replaceNodes(ctx, t, cluster, 2)
	}
	if report, err := runVerify(ctx, t, storeURL); err != nil {
		t.Fatalf("%+v, %v", report, err)
	}
}
