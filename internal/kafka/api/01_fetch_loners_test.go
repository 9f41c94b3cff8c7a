package api

import (
	"testing"
	"testing/synctest"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/coordinator/group"
	"driftlog/internal/format"
)

func TestAGroupKnowsALibrdkafkaConsumerThatIsNoMemberWhileItIsConnected(t *testing.T) {
	for _, test := range []struct {
		software string
		stable   bool
		groups   int
	}{{"librdkafka", true, 1}, {"librdkafka", false, 0}, {"apache-kafka-java", true, 0}} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			c := s.dialAs(test.software, "2.16.1")
			fetch := &kmsg.OffsetFetchRequest{Version: 7, Group: "readers", RequireStable: test.stable, Topics: []kmsg.OffsetFetchRequestTopic{{Topic: "events", Partitions: []int32{0}}}}
			c.sent++
			c.write(kmsg.NewRequestFormatter(kmsg.FormatterClientID("till")).AppendRequest(nil, fetch, c.sent))
			expectCode(t, test, receive[*kmsg.OffsetFetchResponse](c, fetch).ErrorCode, nil)
			reader := group.Client{ID: "till", Host: "/" + s.transport.Protocols()[0].(*conn).Host()}
			for _, want := range []int{test.groups, 0} {
				if got, _ := s.groups.ProgressOf(t.Context(), []format.Shard{format.ShardOf("readers")}, reader, nil); len(got) != want {
					t.Errorf("%+v is in %d groups, want %d", test, len(got), want)
				}
				c.Close()
				synctest.Wait()
			}
		})
	}
}
