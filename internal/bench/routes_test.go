package bench

import (
	"fmt"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// metadataOf has nodes 1 to 4, and four partitions that node 1 owns.
func metadataOf(leader, epoch int32) *kmsg.MetadataResponse {
	reply := &kmsg.MetadataResponse{Topics: make([]kmsg.MetadataResponseTopic, 1)}
	for i := range int32(4) {
		reply.Brokers = append(reply.Brokers, kmsg.MetadataResponseBroker{NodeID: i + 1, Host: "n", Port: i + 1})
		reply.Topics[0].Partitions = append(reply.Topics[0].Partitions,
			kmsg.MetadataResponseTopicPartition{Partition: i, Leader: leader, LeaderEpoch: epoch, Replicas: []int32{1, leader}})
	}
	return reply
}

func TestALightClientGoesByItsMapOrToTheOwner(t *testing.T) {
	for by, want := range map[Route]string{ByMap: "n:3", ByOwner: "n:1"} {
		r := newRoutes(by, "a", 4)
		if r.learn(metadataOf(3, 5)); r.of(2) != want {
			t.Errorf("by %s it goes to %q", by, r.of(2))
		}
	}
}

func TestAMapChangesWithinAnEpochButAHintNeedsANewOne(t *testing.T) {
	r := newRoutes(ByMap, "a", 4)
	r.learn(metadataOf(3, 5))
	r.learn(metadataOf(2, 5))
	if r.learn(metadataOf(4, 4)); r.of(0) != "n:2" {
		t.Errorf("after three replies it goes to %q", r.of(0))
	}
	for i, want := range []string{"", "n:4"} {
		refusal := kmsg.ProduceResponseTopicPartition{CurrentLeader: kmsg.ProduceResponseTopicPartitionCurrentLeader{LeaderID: 4, LeaderEpoch: int32(5 + i)}}
		if r.refused(refusal, []kmsg.ProduceResponseBroker{{NodeID: 4, Host: "n", Port: 4}}); r.of(0) != want {
			t.Errorf("after a hint of epoch %d it goes to %q", 5+i, r.of(0))
		}
	}
}

func TestEachClientHasTwoGatewaysAndAllNodesAreUsed(t *testing.T) {
	used := map[string]bool{}
	for client := range 20 {
		r := newRoutes(ByGateways, fmt.Sprint(client), 4)
		r.learn(metadataOf(-1, 0))
		gateways := slices.Compact(slices.Sorted(slices.Values([]string{r.of(0), r.of(1), r.of(2), r.of(3)})))
		if len(gateways) != 2 {
			t.Fatalf("client %d has %q", client, gateways)
		}
		used[gateways[0]], used[gateways[1]] = true, true
	}
	if len(used) != 4 {
		t.Errorf("they use %v", used)
	}
}
