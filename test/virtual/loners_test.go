//go:build synctests

package virtual_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/virtual"
)

// askAsLoner asks one node for the commits, as a consumer with assign() does, on a connection of its own.
func (r *scriptedReader) askAsLoner(n *virtual.Node) (hangUp func()) {
	client, err := kgo.NewClient(append(r.Opts(), kgo.SeedBrokers(n.Address))...)
	if err != nil {
		r.t.Fatal(err)
	}
	r.cluster.Await("its commits", func() bool {
		req := &kmsg.OffsetFetchRequest{RequireStable: true, Groups: []kmsg.OffsetFetchRequestGroup{{
			Group: "readers", Topics: []kmsg.OffsetFetchRequestGroupTopic{{Topic: "payments", Partitions: []int32{0}}},
		}}}
		resp, err := req.RequestWith(r.t.Context(), client.SeedBrokers()[0])
		return err == nil && resp.Groups[0].ErrorCode == 0
	})
	return client.Close
}

// A door leads its group's connection to any node of the crew, and all but one of those are deputies.
func TestLibrdkafkaThatIsNoMemberHasItsMarkerHeldAtWhicheverNodeItAskedForItsCommits(t *testing.T) {
	for i := range 3 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				r := startLibrdkafka(t, c)
				hangUp := r.askAsLoner(c.Nodes()[i])
				time.Sleep(40 * time.Second) // longer than a shard remembers what it was told once, and than a young cluster moves shards
				r.want(0, 5*time.Second, 8, 0, 4)
				r.want(5, 3*time.Second, 8)
				hangUp()
				r.want(5, 3*time.Second, 8, 7)
			})
		})
	}
}
