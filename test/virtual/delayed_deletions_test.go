//go:build synctests

package virtual_test

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/known"
	"driftlog/test/virtual"
)

func emptying(before int64) kmsg.Request {
	return &kmsg.DeleteRecordsRequest{Version: 1, TimeoutMillis: 2000, Topics: []kmsg.DeleteRecordsRequestTopic{
		{Topic: orders, Partitions: []kmsg.DeleteRecordsRequestTopicPartition{{Offset: before}}},
	}}
}

func keeping(millis string) kmsg.Request {
	return &kmsg.IncrementalAlterConfigsRequest{Resources: []kmsg.IncrementalAlterConfigsRequestResource{{
		ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: orders,
		Configs: []kmsg.IncrementalAlterConfigsRequestResourceConfig{{Name: "retention.ms", Value: &millis}},
	}}}
}

func appendOrders(t *testing.T, c *virtual.Cluster) {
	if err := c.Client().ProduceSync(t.Context(), &kgo.Record{Topic: orders}, &kgo.Record{Topic: orders}).FirstErr(); err != nil {
		t.Fatal(err)
	}
}

func ordersKept(t *testing.T, c *virtual.Cluster) int64 {
	admin := c.Client().Admin()
	starts, err := admin.ListStartOffsets(t.Context(), orders)
	if err != nil {
		t.Fatal(err)
	}
	ends, err := admin.ListEndOffsets(t.Context(), orders)
	if err != nil {
		t.Fatal(err)
	}
	return ends[orders][0].Offset - starts[orders][0].Offset
}

// The operator's request times out, so they do it again, and go on. The network then delivers the first, and no close.
func TestADelayedDeletionTakesNothingThatCameAfterItWasDoneAgain(t *testing.T) {
	topic := &kmsg.DeleteTopicsRequest{Version: 3, TimeoutMillis: 2000, TopicNames: []string{orders}}
	group := &kmsg.DeleteGroupsRequest{Version: 1, Groups: []string{delayedGroup}}
	offsets := &kmsg.OffsetDeleteRequest{Group: delayedGroup, Topics: []kmsg.OffsetDeleteRequestTopic{
		{Topic: orders, Partitions: []kmsg.OffsetDeleteRequestTopicPartition{{}}},
	}}
	for name, story := range map[string]struct{ held, later kmsg.Request }{
		"events":                     {emptying(-1), emptying(-1)},
		"a topic":                    {topic, topic},
		"an earlier topic's events":  {emptying(2), topic},
		"a group":                    {group, group},
		"offsets":                    {offsets, offsets},
		"a retention that is undone": {keeping("1"), keeping("-1")},
	} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				owner := c.Start(1)[0]
				c.CreateTopic(orders, 1)
				appendOrders(t, c)
				dialCommitter(t, c, owner).mustCommit(1)
				cut := []committer{dialCommitter(t, c, owner), dialCommitter(t, c, c.Start(1)[0])}
				time.Sleep(3 * time.Second)
				if dialCommitter(t, c, owner).mustAsk(story.later); story.later == topic {
					c.CreateTopic(orders, 1)
				}
				appendOrders(t, c)
				dialCommitter(t, c, owner).mustCommit(2)
				kept := ordersKept(t, c)
				for _, conn := range cut {
					if response, err := conn.ask(story.held); err == nil {
						t.Errorf("the held request is answered with %+v", response)
					}
				}
				time.Sleep(time.Minute)
				if events, commit := ordersKept(t, c), committedOffset(t, c); events != kept || commit != 2 {
					t.Errorf("%d of %d events are left, and the commit is %d", events, kept, commit)
				}
			})
		})
	}
}

func TestAToolThatKeepsItsConnectionMayDeleteAgainAndAgain(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		n := c.Start(1)[0]
		tool := dialCommitter(t, c, n)
		for range 2 {
			time.Sleep(time.Minute)
			c.CreateTopic(orders, 1)
			for range 2 {
				appendOrders(t, c)
				dialCommitter(t, c, n).mustCommit(1)
				tool.mustAsk(emptying(-1))
				tool.mustAsk(keeping("-1"))
				tool.mustAsk(&kmsg.DeleteGroupsRequest{Version: 1, Groups: []string{delayedGroup}})
			}
			tool.mustAsk(&kmsg.DeleteTopicsRequest{Version: 3, TopicNames: []string{orders}})
		}
	})
}

func TestADelayedDeletionThatNobodyDidAgainTakesNoLaterEvents(t *testing.T) {
	for software, retries := range map[string]bool{"apache-kafka-java": true, "librdkafka": false} {
		t.Run(software, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				n := c.Start(1)[0]
				c.CreateTopic(orders, 1)
				cut := dialCommitter(t, c, n)
				cut.mustAsk(&kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: software, ClientSoftwareVersion: "2.12.0"})
				time.Sleep(10 * time.Second)
				appendOrders(t, c)
				cut.post(emptying(-1))
				time.Sleep(3 * time.Second)
				if kept := ordersKept(t, c); kept != 2 && retries {
					t.Errorf("%d events are left", kept)
				} else if kept != 2 {
					known.Shows(t, "delayed-deletion", "%d of 2 events are left", kept)
				}
			})
		})
	}
}
