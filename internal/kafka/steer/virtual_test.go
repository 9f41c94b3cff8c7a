package steer

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
)

func TestEveryVirtualLeaderLeadsToItsPartitionsLane(t *testing.T) {
	const partitions = 512
	for _, test := range []struct {
		lanes, busy  []format.LaneID
		narrow, wide int
	}{
		{[]format.LaneID{0, 0, 0, 0}, []format.LaneID{0}, 4, 64},
		{[]format.LaneID{1, 1, 5, 3, 4, 5}, []format.LaneID{1, 5}, 4, 64},
		{[]format.LaneID{0, 1, 2, 3, 4, 5, 6, 7}, []format.LaneID{0, 1, 2, 3, 4, 5, 6, 7}, 8, 64},
	} {
		brokers := NewVirtualBrokers(test.lanes)
		for rounds, want := range map[int]int{1: test.narrow, brokers.wideRounds(1, len(test.busy)): test.wide} {
			view, leaders := &virtualLeaders{VirtualBrokers: brokers, rounds: rounds, wide: wideMap{width: 1}}, map[int]bool{}
			routes := make([]PartitionRoute, partitions)
			for i := range routes {
				routes[i].Lane = test.busy[i%len(test.busy)]
			}
			view.BeginTopic(7, routes)
			for index := range int32(partitions) {
				var p kmsg.MetadataResponseTopicPartition
				id := routes[index].Lane
				view.Show(&p, format.Partition{Topic: 7, Index: index}, &routes[index])
				broker := int(p.Leader - FirstVirtualID)
				if leaders[broker] = true; brokers.LaneOf(broker) != id || !brokers.serves(broker, id, 1) || broker >= rounds*len(test.lanes) || p.LeaderEpoch != doorEpoch(7, 0) {
					t.Fatalf("with %v, a partition of lane %d is %+v", test.lanes, id, p)
				}
			}
			if len(leaders) != want {
				t.Errorf("with %v and %d rounds there are %d leaders", test.lanes, rounds, len(leaders))
			}
		}
	}
}

func TestAWideMapLeavesTheSoloBrokerAlone(t *testing.T) {
	for count := 4; count <= format.SoloBroker; count++ {
		if rounds := NewVirtualBrokers(make([]format.LaneID, count)).wideRounds(2, 1); rounds*count > format.SoloBroker {
			t.Errorf("%d brokers go round %d times", count, rounds)
		}
	}
}

func freshMap(lanes []format.LaneID, epoch format.Epoch) (leader, listed int) {
	epochs := make([]format.Epoch, len(lanes))
	epochs[1] = epoch
	view, p := &virtualLeaders{VirtualBrokers: NewVirtualBrokers(lanes, epochs...), rounds: 1, fresh: true}, kmsg.MetadataResponseTopicPartition{}
	view.Show(&p, format.Partition{Topic: 7}, &PartitionRoute{Lane: 1})
	return int(p.Leader - FirstVirtualID), view.listed()
}

// The wait is as in librdkafka's rd_kafka_broker_update_reconnect_backoff, with the most jitter.
func TestLibrdkafkasWaitToDialStaysShortWhileOwnerAfterOwnerFails(t *testing.T) {
	const first, longest = 100 * time.Millisecond, 10 * time.Second
	type backOff struct{ notBefore, next time.Duration }
	brokers := map[int]backOff{}
	for epoch := range format.Epoch(90) {
		now := time.Minute + time.Duration(epoch/3*10+epoch%3)*time.Second // three in a row, every 10 s
		leader, _ := freshMap([]format.LaneID{0, 1, 2, 3}, epoch)
		b := brokers[leader]
		if b.notBefore > now {
			t.Fatalf("at failure %d it waits %v", epoch, b.notBefore-now)
		} else if b.notBefore+longest < now {
			b.next = first
		}
		brokers[leader] = backOff{now + min(b.next*3/2, longest), min(2*b.next, longest)}
	}
}

func TestAFreshBrokerLeadsToItsLaneAndIsListedInEveryEpoch(t *testing.T) {
	lanes := []format.LaneID{0, 1, 2}
	for len(lanes) < format.SoloBroker {
		lanes = append(lanes, format.LaneID(len(lanes)))
		for epoch := format.NoEpoch; epoch < 20; epoch++ {
			leader, listed := freshMap(lanes, epoch)
			_, earlier := freshMap(lanes, format.NoEpoch)
			_, withFewerLanes := freshMap(lanes[:len(lanes)-1], epoch)
			if leader%len(lanes) != 1 || leader >= earlier || listed != earlier || listed < withFewerLanes || listed > max(len(lanes), WideConnections) {
				t.Fatalf("with %d lanes in epoch %d, broker %d leads and %d are listed, after %d or %d", len(lanes), epoch, leader, listed, earlier, withFewerLanes)
			}
		}
	}
}

func TestLanesShareABrokerOnlyWhileAClientKeepsFourLeaders(t *testing.T) {
	for _, test := range []struct{ lanes, perBroker, leaders int }{{16, 1, 16}, {16, 4, 4}, {16, 3, 5}, {13, 2, 6}, {14, 4, 4}, {7, 4, 4}, {4, 4, 4}, {160, 200, 40}} {
		lanes, epochs := make([]format.LaneID, test.lanes), make([]format.Epoch, test.lanes)
		for i := range lanes {
			lanes[i], epochs[i] = format.LaneID(i), format.Epoch(i)
		}
		for _, fresh := range []bool{false, true} {
			view, leaders := &virtualLeaders{VirtualBrokers: NewVirtualBrokers(lanes, epochs...), rounds: 1, lanesPerBroker: test.perBroker, fresh: fresh}, map[int]bool{}
			for _, id := range lanes {
				var p kmsg.MetadataResponseTopicPartition
				view.Show(&p, format.Partition{Topic: 7}, &PartitionRoute{Lane: id})
				broker := int(p.Leader - FirstVirtualID)
				if leaders[broker] = true; !view.serves(broker, id, test.perBroker) || broker >= view.listed() {
					t.Errorf("%+v: lane %d is at broker %d", test, id, broker)
				} else if more := len(view.lanesAt(broker, test.perBroker)) - test.lanes/test.leaders; more < 0 || more > 1 {
					t.Errorf("%+v: broker %d has %d lanes more than its share", test, broker, more)
				}
			}
			if len(leaders) != test.leaders {
				t.Errorf("%+v: there are %d leaders", test, len(leaders))
			}
		}
	}
}
