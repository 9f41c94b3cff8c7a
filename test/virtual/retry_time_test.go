//go:build synctests

package virtual_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch/batchtest"
	"driftlog/test/virtual"
)

func TestARetryGetsItsAppendTimeForAsLongAsOneOfItsEventsIsKept(t *testing.T) {
	const events = 3
	for _, idle := range []time.Duration{0, 2 * time.Minute} { // after which it is packed
		t.Run(fmt.Sprint(idle), func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				c.Start(2)
				c.CreateTopic(orders, 1)
				configure(t, c, orders, "message.timestamp.type", "LogAppendTime")
				time.Sleep(5 * time.Second)
				client := c.Client()
				id, err := kmsg.NewPtrInitProducerIDRequest().RequestWith(t.Context(), client)
				topics, topicsErr := client.Admin().ListTopics(t.Context(), orders)
				if err != nil || topicsErr != nil {
					t.Fatal(err, topicsErr)
				}
				send := func(sequence int32) (outcome kmsg.ProduceResponseTopicPartition) {
					draft := batchtest.Draft(batchtest.Events(make([][]byte, events)...)...)
					draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = id.ProducerID, id.ProducerEpoch, sequence
					request := kmsg.NewPtrProduceRequest()
					request.Topics = []kmsg.ProduceRequestTopic{{Topic: orders, TopicID: topics[orders].ID, Partitions: []kmsg.ProduceRequestTopicPartition{{Records: batchtest.Seal(draft)}}}}
					reply, err := request.RequestWith(t.Context(), client.SeedBrokers()[0])
					if err != nil {
						t.Fatal(err)
					}
					if outcome = reply.Topics[0].Partitions[0]; outcome.ErrorCode != 0 || outcome.BaseOffset != int64(sequence) {
						t.Fatalf("sequence %d gets %+v", sequence, outcome)
					}
					return outcome
				}
				want := send(0).LogAppendTime
				time.Sleep(time.Second)
				send(events)
				time.Sleep(idle)
				for start := range int64(events + 1) {
					deleted, err := client.Admin().DeleteRecords(t.Context(), kadm.Offsets{orders: {0: {Topic: orders, At: start}}})
					if err != nil || deleted.Error() != nil {
						t.Fatal(err, deleted.Error())
					}
					if time.Sleep(time.Second); start == events {
						want = -1 // and not the next batch's
					}
					if got := send(0).LogAppendTime; got != want {
						t.Errorf("when the log starts at %d, the retry gets the time %d, and not %d", start, got, want)
					}
				}
			})
		})
	}
}
