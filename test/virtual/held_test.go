//go:build synctests

package virtual_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/internal/batch/batchtest"
	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/test/virtual"
)

// appendAtAMember starts a cluster, and has a first idempotent batch acknowledged by a node that does not own its partition.
func appendAtAMember(t *testing.T, c *virtual.Cluster) (owner *virtual.Node, send func(sequence int32) error) {
	nodes := c.Start(3, shapes["one-lane"])
	c.CreateTopic(orders, 1)
	owner = c.Owner(orders, 0)
	member := nodes[(slices.Index(nodes, owner)+1)%len(nodes)]
	client := c.Client(kgo.SeedBrokers(member.Address), kgo.MaxVersions(kversion.V3_9_0()))
	id, _, err := client.ProducerID(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	send = func(sequence int32) error {
		draft := batchtest.Draft(batchtest.Events([]byte("paid"))...)
		draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = id, 0, sequence
		reply, err := (&kmsg.ProduceRequest{Acks: -1, TimeoutMillis: 30_000, Topics: []kmsg.ProduceRequestTopic{
			{Topic: orders, Partitions: []kmsg.ProduceRequestTopicPartition{{Records: batchtest.Seal(draft)}}},
		}}).RequestWith(t.Context(), client.SeedBrokers()[0])
		if err != nil {
			return err
		}
		return kerr.ErrorForCode(reply.Topics[0].Partitions[0].ErrorCode)
	}
	time.Sleep(10 * time.Second)
	c.Await("a first ack", func() bool { return send(0) == nil })
	return owner, send
}

// Its hold begins again when its owner dies, unless its node has no store.
func TestAnAppendThatNoOwnerCanStoreIsRefusedInBoundedTimeThoughOneDies(t *testing.T) {
	stall := func(r virtual.Request, fate *virtual.Fate) {
		fate.Lost = r.Op != store.Get && r.Op != store.List && strings.Contains(r.Key, "segments/")
	}
	for name, trouble := range map[string]struct {
		fault virtual.Fault
		bound time.Duration
	}{"outage": {virtual.Outage, 5 * time.Second}, "stalled puts": {stall, 8 * time.Second}} {
		for _, dies := range []time.Duration{time.Second, 2 * time.Second, 2800 * time.Millisecond, 3400 * time.Millisecond} {
			t.Run(fmt.Sprint(name, " ", dies), func(t *testing.T) {
				virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
					owner, send := appendAtAMember(t, c)
					c.Store.Fault(trouble.fault)
					time.AfterFunc(dies, owner.Kill)
					sent := time.Now()
					err := send(1)
					if t.Log(time.Since(sent), err); !kerr.IsRetriable(err) || time.Since(sent) > trouble.bound {
						t.Errorf("want a retriable error within %v", trouble.bound)
					}
				})
			})
		}
	}
}

func TestAnAppendThatWasLateWhenItsOwnerDiedIsAcknowledgedByTheNext(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		const late, ownerless = 2500 * time.Millisecond, 2200 * time.Millisecond // together, longer than any other request waits
		owner, send := appendAtAMember(t, c)

		// No node's flush lands, so none takes the lane before its owner dies.
		dies := time.Now().Add(late)
		c.Store.Fault(func(r virtual.Request, fate *virtual.Fate) {
			if fate.Latency = 30 * time.Millisecond; r.Op == store.Get || r.Op == store.List {
				return
			}
			fate.Lost = strings.Contains(r.Key, "segments/") && time.Now().Before(dies)
			if strings.Contains(r.Key, format.EpochsPrefix) {
				fate.Latency = max(fate.Latency, 2*time.Until(dies.Add(ownerless))) // it lands halfway
			}
		})
		time.AfterFunc(late, owner.Kill)
		if err := send(1); err != nil {
			t.Errorf("%v after the owner died: %v", time.Since(dies), err)
		} else if time.Since(dies) < ownerless {
			t.Errorf("the lane had a new owner after only %v", time.Since(dies))
		}
	})
}
