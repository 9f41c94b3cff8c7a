//go:build synctests

package virtual_test

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/internal/tools/trash"
	"driftlog/test/known"
	"driftlog/test/virtual"
)

func TestAConsumerIsToldNothingOfACommitInTheTrashUntilItsFateIsKnown(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(1)
		c.CreateTopic(orders, 1)
		ops := operator{t, c.Client()}
		want := func(when, group string, offset int64, waits bool) {
			t.Helper()
			for version, wait := range map[int16]*kerr.Error{3: kerr.CoordinatorLoadInProgress, 7: kerr.UnstableOffsetCommit} {
				versions := kversion.Stable()
				versions.SetMaxKeyVersion(kmsg.OffsetFetch.Int16(), version)
				request := &kmsg.OffsetFetchRequest{Group: group, Topics: []kmsg.OffsetFetchRequestTopic{{Topic: orders, Partitions: []int32{0}}}}
				reply, err := request.RequestWith(t.Context(), c.Client(kgo.MaxVersions(versions)).SeedBrokers()[0])
				ops.did(nil, err)
				if p := reply.Topics[0].Partitions[0]; waits && p.ErrorCode != wait.Code || !waits && p.ErrorCode != 0 || p.Offset != offset {
					t.Errorf("%s, version %d gets %+v", when, version, p)
				}
			}
		}
		ops.commitOrders("billing", 3)
		first := ops.deleteOrders()
		want("in the trash", "billing", -1, true)
		want("with no commit", "shipping", -1, false)

		c.CreateTopic(orders, 1)
		want("in a new topic", "billing", -1, false)
		ops.deleteOrders()
		want("under another in the trash", "billing", -1, true)

		ops.restore(first, orders)
		want("restored", "billing", 3, false)
		ops.did(nil, trash.Purge(t.Context(), ops, ops.deleteOrders()))
		want("purged", "billing", -1, false)
	})
}

// Java and librdkafka ask about all their partitions again if one is told to wait, and read none meanwhile.
func TestAConsumerWithATopicInTheTrashCanStartOnItsOthers(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		known.Expect(t, "waits-for-the-trash")
		c.Start(1)
		c.CreateTopic(orders, 1)
		c.CreateTopic("refunds", 1)
		ops := operator{t, c.Client()}
		ops.commitOrders("billing", 3)
		ops.deleteOrders()
		versions := kversion.Stable()
		versions.SetMaxKeyVersion(kmsg.OffsetFetch.Int16(), 7)
		request := &kmsg.OffsetFetchRequest{Group: "billing", Topics: []kmsg.OffsetFetchRequestTopic{
			{Topic: orders, Partitions: []int32{0}}, {Topic: "refunds", Partitions: []int32{0}},
		}}
		reply, err := request.RequestWith(t.Context(), c.Client(kgo.MaxVersions(versions)).SeedBrokers()[0])
		ops.did(nil, err)
		for _, topic := range reply.Topics {
			if code := topic.Partitions[0].ErrorCode; topic.Topic == orders && code == kerr.UnstableOffsetCommit.Code {
				known.Shows(t, "waits-for-the-trash", "it is told to ask again")
			} else if code != 0 {
				t.Errorf("%s gets the code %d", topic.Topic, code)
			}
		}
	})
}
