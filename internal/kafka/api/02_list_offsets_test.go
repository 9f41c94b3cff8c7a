package api

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestManySeeksByTimeGetLongerThanOneDoes(t *testing.T) {
	for seeks, answered := range map[int]bool{1: false, 2000: true} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			req := &kmsg.ListOffsetsRequest{Version: 4, ReplicaID: -1, Topics: []kmsg.ListOffsetsRequestTopic{{Topic: "events"}}}
			for range seeks {
				req.Topics[0].Partitions = append(req.Topics[0].Partitions, kmsg.ListOffsetsRequestTopicPartition{CurrentLeaderEpoch: -1, Timestamp: 1000})
			}
			s.fake.change(func() { s.fake.storeDown = true })
			c := s.dial()
			c.send(req)
			time.Sleep(7 * time.Second)
			s.fake.change(func() { s.fake.storeDown = false })
			if code := receive[*kmsg.ListOffsetsResponse](c, req).Topics[0].Partitions[0].ErrorCode; (code == 0) != answered {
				t.Errorf("%d seeks that take 7 s got code %d", seeks, code)
			}
		})
	}
}
