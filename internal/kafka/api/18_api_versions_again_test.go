package api

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/kafka/steer"
	"driftlog/internal/kafka/wire"
)

// To open a connection early, franz-go sends a second ApiVersions request on it, with no name.
func TestFranzGoThatOpenedItsConnectionsEarlyLeavesAFrozenNodeWithinThreeSeconds(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.idle, s.fake.crew = []wire.Broker{otherBroker}, []wire.Broker{otherBroker} })
		var path failingPath
		client := s.franz(path.dialer(s), kgo.SoftwareNameAndVersion("kgo", "v1.22.4"), kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.DefaultProduceTopic("events"))
		send := func(partition int32) {
			client.Produce(t.Context(), &kgo.Record{Partition: partition}, nil)
			time.Sleep(100 * time.Millisecond)
		}
		for i := range int32(100) {
			if send(i % 2); i == 0 {
				if err := client.EnsureProduceConnectionIsOpen(t.Context(), -1); err != nil {
					t.Fatal(err)
				}
			}
		}

		path.failed.Store(true)
		began, acked := time.Now(), make(chan error, 1)
		client.Produce(t.Context(), &kgo.Record{Partition: 1}, func(_ *kgo.Record, err error) { acked <- err })
		time.Sleep(steer.SilenceDelay)
		s.fake.change(func() { s.fake.idle, s.fake.crew, s.fake.silent = nil, nil, []int32{otherBroker.ID} })
		time.Sleep(steer.SilenceDelay / 2)
		s.fake.change(func() { s.fake.raises++ })
		for len(acked) == 0 && time.Since(began) < 3*time.Second {
			send(0)
		}
		if len(acked) == 0 {
			t.Error("it still waits there")
		} else if err := <-acked; err != nil {
			t.Error(err)
		}
		client.Close()
		time.Sleep(time.Minute) // for its last requests
	})
}
