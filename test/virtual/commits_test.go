//go:build synctests

package virtual_test

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/test/virtual"
)

func TestACommitThatADeputyHasAnsweredDoesNotLandAfterTheNext(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		owner := c.Start(1, shapes["one-lane"])[0]
		c.CreateTopic(orders, 1)
		deputy := c.Start(1, shapes["one-lane"])[0]
		at := func(n *virtual.Node) *kgo.Broker {
			return c.Client(kgo.SeedBrokers(n.Address), kgo.MaxVersions(kversion.V3_0_0())).SeedBrokers()[0] // which names topics
		}
		commit := func(broker *kgo.Broker, offset int64) error {
			request := kmsg.NewPtrOffsetCommitRequest()
			request.Group = "billing"
			request.Topics = []kmsg.OffsetCommitRequestTopic{{Topic: orders, Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: offset}}}}
			response, err := request.RequestWith(t.Context(), broker)
			if err != nil {
				t.Fatal(err)
			}
			return kerr.ErrorForCode(response.Topics[0].Partitions[0].ErrorCode)
		}
		atOwner, atDeputy := at(owner), at(deputy)
		c.Await("the deputy passes commits on", func() bool { return commit(atDeputy, 0) == nil })

		time.AfterFunc(550*time.Millisecond, deputy.CutFromPeers())
		time.AfterFunc(20*time.Millisecond, func() { kmsg.NewPtrOffsetForLeaderEpochRequest().RequestWith(t.Context(), atDeputy) })
		t.Log("the delayed commit got", commit(atDeputy, 1))
		if err := commit(atOwner, 2); err != nil {
			t.Fatal(err)
		}
		time.Sleep(3 * time.Second)
		commits, err := c.Client().Admin().FetchOffsets(t.Context(), "billing")
		if last, _ := commits.Lookup(orders, 0); err != nil || last.At != 2 {
			t.Errorf("the group is at %d: %v", last.At, err)
		}
	})
}
