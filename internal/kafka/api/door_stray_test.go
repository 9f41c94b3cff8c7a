package api

import (
	"testing"
	"testing/synctest"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/kafka/steer"
)

// The connection is to the first broker. librdkafka's brokers change with every third owner, and Java's do not.
func TestABatchStraysJustIfMetadataWouldNameAnotherBrokerBehindADoor(t *testing.T) {
	behindADoor(t, func(t *testing.T, s *testServer, d *doorPort) {
		seen := map[bool]bool{}
		for _, software := range []string{"librdkafka", "apache-kafka-java"} {
			c := s.dialNamed(software)
			for _, epoch := range []int32{0, 3, 9} {
				d.epoch.Store(epoch)
				for _, p := range ask[*kmsg.MetadataResponse](c, metadataRequest(12, "events")).Topics[0].Partitions {
					req := produceRequest(13, "events", eventOf(1))
					req.Topics[0].Partitions[0].Partition = p.Partition
					s.fake.change(func() { s.fake.holding = true })
					c.send(req)
					synctest.Wait()
					s.fake.change(func() {
						stray := s.fake.held[0].Sender.Stray
						if seen[stray] = true; stray != (p.Leader != steer.FirstVirtualID) {
							t.Errorf("%s is told of broker %d in epoch %d, and stray is %v", software, p.Leader, epoch, stray)
						}
					})
					s.fake.stopHolding()
					c.produced(req)
				}
			}
		}
		if len(seen) < 2 {
			t.Errorf("all batches are alike: %v", seen)
		}
	})
}
