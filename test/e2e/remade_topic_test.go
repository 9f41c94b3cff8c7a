package e2e

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"

	"driftlog/internal/tools/localcluster"
)

// A Java consumer that has read the old topic asks this when its leader changes, and goes on from the answer.
func TestAnOldTopicsLeaderEpochEndsAtTheStartOfItsNamesake(t *testing.T) {
	ctx := begin(t)
	brokers := startCluster(ctx, t, localcluster.Config{Nodes: 1, InMemory: true}).Brokers()
	client := admin(t, brokers)
	createTopic(ctx, t, brokers, "payments", 1).produce(ctx, brokers, 5)
	old, err := client.ListTopics(ctx, "payments")
	must(t, err)
	_, err = client.DeleteTopic(ctx, "payments")
	must(t, err)
	createTopic(ctx, t, brokers, "payments", 1).produce(ctx, brokers, 2)

	var question kadm.OffsetForLeaderEpochRequest
	question.Add("payments", 0, old["payments"].Partitions[0].LeaderEpoch)
	answers, err := admin(t, brokers).OffsetForLeaderEpoch(ctx, question)
	must(t, err)
	must(t, answers["payments"][0].Err)
	if end := answers["payments"][0].EndOffset; end > 0 {
		t.Errorf("a reader of the old topic is sent to offset %d of the new", end)
	}
}
