//go:build synctests

package virtual_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch/batchtest"
	"driftlog/test/known"
	"driftlog/test/virtual"
)

func bindProducerIDs(t *testing.T, c *virtual.Cluster) {
	done, err := c.Client(as("root")).Admin().AlterBrokerConfigs(t.Context(), []kadm.AlterConfig{{Name: "bind.producer.ids", Value: new("true")}})
	need(t, err)
	need(t, done[0].Err)
	time.Sleep(time.Second)
}

// appendAs sends a batch under some producer's id, and returns its final answer.
func appendAs(t *testing.T, c *virtual.Cluster, user string, producer virtual.Client, sequence int32) (answer error) {
	id, epoch, err := producer.ProducerID(t.Context())
	need(t, err)
	b := batchtest.Draft(kmsg.Record{Value: []byte("by " + user)})
	b.ProducerID, b.ProducerEpoch, b.FirstSequence = id, epoch, sequence
	client := c.Client(as(user))
	defer client.Close()
	c.Await("a final answer", func() bool {
		topics, err := client.Admin().ListTopics(t.Context(), orders)
		if err != nil {
			return false
		}
		r, err := (&kmsg.ProduceRequest{Acks: -1, TimeoutMillis: 10_000, Topics: []kmsg.ProduceRequestTopic{{
			Topic: orders, TopicID: topics[orders].ID, Partitions: []kmsg.ProduceRequestTopicPartition{{Records: batchtest.Seal(b)}},
		}}}).RequestWith(t.Context(), client.Broker(int(topics[orders].Partitions[0].Leader)))
		if err == nil {
			answer = kerr.ErrorForCode(r.Topics[0].Partitions[0].ErrorCode)
		}
		return err == nil && !kerr.IsRetriable(answer)
	})
	return answer
}

func sendOrder(t *testing.T, producer virtual.Client) error {
	return producer.ProduceSync(t.Context(), &kgo.Record{Topic: orders}).FirstErr()
}

func TestAnotherUserCannotEndAProducer(t *testing.T) {
	for _, bound := range []bool{false, true} {
		t.Run(fmt.Sprint("bound-", bound), func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				if !bound {
					known.Expect(t, "foreign-producer-id")
				}
				if startShared(t, c, 3, 1); bound {
					bindProducerIDs(t, c)
				}
				ann := c.Client(as("ann"), kgo.StopProducerOnDataLossDetected())
				need(t, sendOrder(t, ann))
				faults["kill-all"](c, nil) // so that no node remembers giving her the id
				eves, anns := appendAs(t, c, "eve", ann, 1), sendOrder(t, ann)
				if !bound && eves == nil && anns == kerr.OutOfOrderSequenceNumber {
					known.Shows(t, "foreign-producer-id", "her next batch gets %v", anns)
				} else if eves != kerr.ClusterAuthorizationFailed || anns != nil {
					t.Errorf("the other user's batch gets %v, and her next one %v", eves, anns)
				}
			})
		})
	}
}

func TestBindingProducerIDsSparesEarlierProducersAndProtectsTransactionalOnes(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		startShared(t, c, 3, 1)
		earlier := c.Client(as("ann"))
		need(t, sendOrder(t, earlier))
		bindProducerIDs(t, c)
		need(t, sendOrder(t, earlier))

		payer := c.Client(as("ann"), kgo.TransactionalID("payer"))
		for range 2 {
			need(t, payer.BeginTransaction(), sendOrder(t, payer), payer.EndTransaction(t.Context(), kgo.TryCommit))
			if err := appendAs(t, c, "eve", payer, 0); err != kerr.ClusterAuthorizationFailed {
				t.Errorf("a plain batch under its id gets %v", err)
			}
		}
	})
}
