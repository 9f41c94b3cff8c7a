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
			kmsg.MetadataResponseTopicPartition{Partition: i, Leader: leader, LeaderEpoch: epoch, ISR: []int32{1, leader}})
	}
	return reply
}

func TestALightClientGoesByItsMapOrToTheOwner(t *testing.T) {
	for by, want := range map[Route]int32{ByMap: 3, ByOwner: 1} {
		r := newRoutes(by, "a", 4)
		if r.learn(metadataOf(3, 5), func(int32) {}); r.partitions[2].broker != want {
			t.Errorf("by %s it goes to %d", by, r.partitions[2].broker)
		}
	}
}

func TestAMapChangesWithinAnEpochButNotBackToAnEarlierOne(t *testing.T) {
	r := newRoutes(ByMap, "a", 4)
	r.learn(metadataOf(3, 5), func(int32) {})
	r.learn(metadataOf(2, 5), func(int32) {})
	if r.learn(metadataOf(4, 4), func(int32) {}); r.partitions[0].broker != 2 {
		t.Errorf("after three replies it goes to %d", r.partitions[0].broker)
	}
}

func TestEachClientHasTwoGatewaysAndAllNodesAreUsed(t *testing.T) {
	used := map[int32]bool{}
	for client := range 20 {
		r := newRoutes(ByGateways, fmt.Sprint(client), 4)
		r.learn(metadataOf(-1, 0), func(int32) {})
		gateways := slices.Compact(slices.Sorted(slices.Values([]int32{r.partitions[0].broker, r.partitions[1].broker, r.partitions[2].broker, r.partitions[3].broker})))
		if len(gateways) != 2 {
			t.Fatalf("client %d has %d", client, gateways)
		}
		used[gateways[0]], used[gateways[1]] = true, true
	}
	if len(used) != 4 {
		t.Errorf("they use %v", used)
	}
}

// A door's Metadata has no leader epochs.
func TestAFirstReplyWithoutEpochsIsUsedAtOnce(t *testing.T) {
	r := newRoutes(ByMap, "producer-0", 1)
	reply := &kmsg.MetadataResponse{
		Brokers: []kmsg.MetadataResponseBroker{{NodeID: 7}},
		Topics:  []kmsg.MetadataResponseTopic{{Partitions: []kmsg.MetadataResponseTopicPartition{{Leader: 7, LeaderEpoch: -1}}}},
	}
	if !r.learn(reply, func(int32) {}) || !r.uses(7) {
		t.Errorf("the reply was taken for an old one: %+v", r.partitions)
	}
}
