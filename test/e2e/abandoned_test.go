package e2e

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/pause"
	"driftlog/internal/tools/localcluster"
	"driftlog/internal/tools/localstore"
)

func setOnPayments(name, value string) *kmsg.IncrementalAlterConfigsRequest {
	return &kmsg.IncrementalAlterConfigsRequest{Resources: []kmsg.IncrementalAlterConfigsRequestResource{{
		ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: "payments",
		Configs: []kmsg.IncrementalAlterConfigsRequestResourceConfig{{Name: name, Value: &value}},
	}}}
}

// No node is paused here. One merely cannot read the catalog for a while, and its clients go elsewhere.
func TestANodeThatGetsTheStoreBackUndoesNothingForClientsThatHaveGone(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 2, InMemory: true})
	createTopic(ctx, t, cluster.Brokers(), "payments", 1)
	createTopic(ctx, t, cluster.Brokers(), "refunds", 1)
	sound := ownerOf(ctx, t, cluster, "payments")
	victim := otherThan(sound, cluster)
	set := func(node *localcluster.Node, name, value string) {
		eventually(ctx, t, func() error {
			answer := send[*kmsg.IncrementalAlterConfigsResponse](dialTool(ctx, t, node), setOnPayments(name, value))()
			if answer == nil {
				return pause.ErrOld
			}
			return kerr.ErrorForCode(answer.Resources[0].ErrorCode)
		})
	}

	must(t, cluster.Admin.SetFaults(ctx, victim.Name, localstore.Faults{KeyContains: "catalog", ErrorBeforeShare: 1}))
	for _, req := range []kmsg.Request{
		setOnPayments("retention.ms", "10000"),
		&kmsg.DeleteTopicsRequest{Version: 3, TimeoutMillis: 60_000, TopicNames: []string{"refunds"}},
	} {
		c := dialTool(ctx, t, victim).served()
		send[kmsg.Response](c, req)
		c.Close()
	}
	time.Sleep(pause.Long + pause.Long/2)
	set(sound, "retention.ms", "86400000")
	client := admin(t, []string{sound.KafkaAddr})
	gone := send[*kmsg.DeleteTopicsResponse](dialTool(ctx, t, sound), &kmsg.DeleteTopicsRequest{Version: 3, TopicNames: []string{"refunds"}})()
	wantCode(t, "a deletion at the sound node", gone.Topics[0].ErrorCode, nil)
	made := send[*kmsg.CreateTopicsResponse](dialTool(ctx, t, sound), &kmsg.CreateTopicsRequest{Version: 3, Topics: []kmsg.CreateTopicsRequestTopic{{Topic: "refunds", NumPartitions: 1}}})()
	wantCode(t, "a creation at the sound node", made.Topics[0].ErrorCode, nil)

	must(t, cluster.Admin.Heal(ctx))
	set(victim, "max.message.bytes", "1000") // which takes its turn behind the old changes
	set(victim, "max.message.bytes", "2000")
	if topics, err := client.ListTopics(ctx); err != nil || !topics.Has("refunds") {
		t.Errorf("the topics are %v: %v", topics.Names(), err)
	}
	settings, err := client.DescribeTopicConfigs(ctx, "payments")
	must(t, err)
	_, err = settings.On("payments", func(r *kadm.ResourceConfig) error {
		for _, setting := range r.Configs {
			if setting.Key == "retention.ms" && setting.MaybeValue() != "86400000" {
				t.Errorf("retention.ms is %s", setting.MaybeValue())
			}
		}
		return r.Err
	})
	must(t, err)
}
