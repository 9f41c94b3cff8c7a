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

func emptying() kmsg.Request {
	return &kmsg.DeleteRecordsRequest{Version: 1, TimeoutMillis: 2000, Topics: []kmsg.DeleteRecordsRequestTopic{
		{Topic: orders, Partitions: []kmsg.DeleteRecordsRequestTopicPartition{{Offset: -1}}},
	}}
}

func appendOrders(t *testing.T, c *virtual.Cluster) {
	if err := c.Client().ProduceSync(t.Context(), &kgo.Record{Topic: orders}, &kgo.Record{Topic: orders}).FirstErr(); err != nil {
		t.Fatal(err)
	}
}

// intact reports whether the topic still has its first event, and the group its commit.
func intact(t *testing.T, c *virtual.Cluster) bool {
	starts, _ := c.Client().Admin().ListStartOffsets(t.Context(), orders)
	start, found := starts.Lookup(orders, 0)
	return found && start.Err == nil && start.Offset == 0 && committedOffset(t, c) == 2
}

var deletions = map[string]kmsg.Request{
	"events":  emptying(),
	"a topic": &kmsg.DeleteTopicsRequest{Version: 3, TimeoutMillis: 2000, TopicNames: []string{orders}},
	"a group": &kmsg.DeleteGroupsRequest{Version: 1, Groups: []string{delayedGroup}},
	"offsets": &kmsg.OffsetDeleteRequest{Group: delayedGroup, Topics: []kmsg.OffsetDeleteRequestTopic{
		{Topic: orders, Partitions: []kmsg.OffsetDeleteRequestTopicPartition{{}}},
	}},
}

// keptConnection is older than any deletion's timeout, and than the topic and the commit.
func keptConnection(t *testing.T, c *virtual.Cluster, software string) committer {
	n := c.Start(1)[0]
	kept := dialCommitter(t, c, n).greet(software)
	time.Sleep(40 * time.Second)
	c.CreateTopic(orders, 1)
	appendOrders(t, c)
	dialCommitter(t, c, n).mustCommit(2)
	return kept
}

func TestADelayedDeletionTakesNothingThatCameAfterItsTimeout(t *testing.T) {
	for what, deletion := range deletions {
		for name, story := range heldStories {
			t.Run(what+"/"+name, func(t *testing.T) {
				virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
					story.deliver(keptConnection(t, c, story.software), deletion)
					if whole := intact(t, c); !whole && (story.open || what == "a topic" && story.gap > time.Second) {
						known.Shows(t, "delayed-deletion", "it has taken %s", what)
					} else if !whole {
						t.Error("it has taken effect")
					}
				})
			})
		}
	}
}

func TestAToolThatKeepsItsConnectionMayStillDelete(t *testing.T) {
	for what, deletion := range deletions {
		t.Run(what, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				tool := keptConnection(t, c, "librdkafka")
				if tool.mustAsk(deletion); intact(t, c) {
					t.Error("nothing was deleted")
				}
				began := time.Now()
				if tool.mustAsk(deletion); time.Since(began) > time.Second {
					t.Errorf("its next waited too, for %v", time.Since(began))
				}
			})
		})
	}
}
