//go:build synctests

package virtual_test

import (
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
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

// librdkafka asks about all its partitions again if one is told to wait, and reads none meanwhile.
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

// An asker asks for a group's commit in the first partition of orders, by name or by id as its version has it.
type asker struct {
	operator
	id [16]byte
}

func newAsker(t *testing.T, c *virtual.Cluster, software string, version int16) asker {
	versions := kversion.Stable()
	versions.SetMaxKeyVersion(kmsg.OffsetFetch.Int16(), version)
	ops := operator{t, c.Client(kgo.MaxVersions(versions), kgo.SoftwareNameAndVersion(software, "4.1.0"))}
	topics, err := ops.Admin().ListTopics(t.Context(), orders)
	ops.did(nil, err)
	return asker{ops, topics[orders].ID}
}

func (a asker) want(when, group string, offset int64, err error) {
	a.t.Helper()
	request := &kmsg.OffsetFetchRequest{Groups: []kmsg.OffsetFetchRequestGroup{{
		Group: group, MemberEpoch: -1, Topics: []kmsg.OffsetFetchRequestGroupTopic{{Topic: orders, TopicID: a.id, Partitions: []int32{0}}},
	}}}
	reply, failure := request.RequestWith(a.t.Context(), a.SeedBrokers()[0])
	a.did(nil, failure)
	if p := reply.Groups[0].Topics[0].Partitions[0]; kerr.ErrorForCode(p.ErrorCode) != err || p.Offset != offset {
		a.t.Errorf("%s, version %d gets %+v", when, reply.Version, p)
	}
}

// franz-go drops a partition for good after three UNKNOWN_TOPIC_IDs.
func TestAConsumerThatAsksByIDWaitsForATopicInTheTrash(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(1)
		c.CreateTopic(orders, 1)
		a := newAsker(t, c, "kgo", 10)
		a.commitOrders("billing", 3)
		id := a.deleteOrders()
		a.want("in the trash", "billing", -1, kerr.UnstableOffsetCommit)
		a.want("with no commit", "shipping", -1, nil)
		a.restore(id, orders)
		a.want("restored", "billing", 3, nil)
		a.deleteOrders()
		c.CreateTopic(orders, 1)
		a.want("once a new topic has the name", "billing", -1, kerr.UnknownTopicID)
	})
}

func TestATopicThatIsRestoredWhileTheCoordinatorIsAskedHidesNoCommit(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(1)
		c.CreateTopic(orders, 1)
		a, ops := newAsker(t, c, "kgo", 10), operator{t, c.Client()}
		ops.commitOrders("billing", 3)
		id := ops.deleteOrders()
		c.Store.Fault(func(r virtual.Request, fate *virtual.Fate) {
			if strings.Contains(r.Key, "segments/") {
				fate.Latency += 700 * time.Millisecond
			}
		})
		restored := make(chan error)
		go func() {
			time.Sleep(300 * time.Millisecond)
			restored <- trash.Restore(t.Context(), ops, id, orders)
		}()
		a.want("as it is restored", "billing", -1, kerr.UnstableOffsetCommit)
		ops.did(nil, <-restored)
	})
}

func TestAConsumerThatChecksLeaderEpochsIsGivenACommitInTheTrash(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(1)
		c.CreateTopic(orders, 1)
		java, byID, other := newAsker(t, c, "apache-kafka-java", 9), newAsker(t, c, "kgo", 10), newAsker(t, c, "sarama", 9)
		ops := operator{t, c.Client()}
		commit := func() {
			var offsets kadm.Offsets
			offsets.AddOffset(orders, 0, 3, 0)
			ops.did(nil, c.Client().Admin().CommitAllOffsets(t.Context(), "billing", offsets))
		}
		commit()
		ops.commitOrders("shipping", 3)
		ops.deleteOrders()
		java.want("with an epoch", "billing", 3, nil)
		byID.want("with an epoch", "billing", 3, nil)
		other.want("for a client that checks none", "billing", -1, kerr.UnstableOffsetCommit)
		java.want("with no epoch", "shipping", -1, kerr.UnstableOffsetCommit)

		c.CreateTopic(orders, 1)
		java.want("in a new topic", "billing", -1, nil)
		commit()
		ops.deleteOrders()
		java.want("with one in each of two namesakes", "billing", -1, kerr.UnstableOffsetCommit)
	})
}
