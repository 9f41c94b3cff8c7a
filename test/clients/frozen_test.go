//go:build clients

package clients

import (
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/tools/localcluster"
)

// The node never wakes. Left to itself, the client reads and commits again only after losing its session.
func TestLibrdkafkaOutlivesAFrozenNodeWithoutARebalance(t *testing.T) {
	inEachRole(t, func(t *testing.T, s shape, victim role) {
		r := newRig(t, fewPartitions, s)
		r.must(Librdkafka.Install())
		r.waitForEveryNodeToWork()
		consumer := r.startConsumer(Librdkafka, nil)
		r.waitToRead(r.produce(Librdkafka, loadOf("early", eventsPerLoad), nil), consumer)

		r.freeze(victim(r))
		r.waitToRead(r.produce(Librdkafka, loadOf("late", eventsPerLoad), nil), consumer)
		r.waitFor("the group to commit everything", r.committedToEnd)
		if lost := consumer.gaveUp(); lost > 0 {
			t.Errorf("the consumer gave up %d partitions", lost)
		}
		r.stop(consumer)
	})
}

// The cluster grew from one node, and has too little load for a second lane.
func TestLibrdkafkaOutlivesTheOnlyOwnerFreezingWithoutARebalance(t *testing.T) {
	r := newRigWithin(t, fewPartitions, patience, directly, func(r *rig) { r.firstNodes = 1 })
	r.must(Librdkafka.Install())
	owner, consumer := r.cluster.Nodes()[0], r.startConsumer(Librdkafka, nil)
	r.waitToRead(r.produce(Librdkafka, loadOf("early", eventsPerLoad), nil), consumer)

	added, err := r.cluster.AddNodes(r.ctx, 1)
	r.must(err)
	producer := r.startProducer(FranzGo, nil)
	stopSending := r.keepSending(producer, steadyLoad)
	r.waitToServeAsMember(added[0])
	r.waitToRead(r.finish(producer, stopSending()), consumer)

	r.brokers = []string{owner.KafkaAddr, added[0].KafkaAddr}
	r.freeze(r.coordinator())
	r.waitToRead(r.produce(Librdkafka, loadOf("late", eventsPerLoad), nil), consumer)
	r.waitFor("the group to commit everything", r.committedToEnd)
	if lost := consumer.gaveUp(); lost > 0 {
		t.Errorf("the consumer gave up %d partitions", lost)
	}
	r.stop(consumer)
}

// Each member may ask the frozen node for Metadata, or for its next coordinator. Only an alias ends that wait.
func TestLibrdkafkaOutlivesAFrozenMemberAndThenItsCoordinatorWithoutARebalance(t *testing.T) {
	const members, partitionsEach = 4, 24
	r := newRig(t, members*partitionsEach, func(r *rig) { r.firstNodes = 4 })
	r.must(Librdkafka.Install())
	var consumers []*recorder
	for range members {
		consumers = append(consumers, r.startConsumer(Librdkafka, nil))
	}
	r.waitForEqualShares(consumers...)
	r.waitToRead(r.produce(FranzGo, loadOf("early", eventsPerLoad), nil), consumers...)
	gaveUp := func() (count int) {
		for _, consumer := range consumers {
			count += consumer.gaveUp()
		}
		return count
	}
	before, coordinator := gaveUp(), r.coordinator()

	r.freeze(r.someMember())
	time.Sleep(2 * time.Second) // in which they are nudged
	coordinator.Kill()
	r.brokers = slices.DeleteFunc(r.brokers, func(address string) bool { return address == coordinator.KafkaAddr })
	r.waitToRead(r.produce(FranzGo, loadOf("late", eventsPerLoad), nil), consumers...)
	r.waitFor("the group to commit everything", r.committedToEnd)
	if lost := gaveUp() - before; lost > 0 {
		t.Errorf("the consumers gave up %d partitions", lost)
	}
}

// freeze returns once the admin, and clients that start later, cannot be sent to that node.
func (r *rig) freeze(frozen *localcluster.Node) {
	r.Helper()
	frozen.Pause()
	r.Cleanup(frozen.Kill)
	r.brokers = slices.DeleteFunc(slices.Clone(r.brokers), func(address string) bool { return address == frozen.KafkaAddr })
	client := r.connect(kgo.MetadataMinAge(pollInterval))
	for _, living := range client.SeedBrokers() {
		r.waitFor("the frozen node to drop out of Metadata", func() bool {
			resp, err := kmsg.NewPtrMetadataRequest().RequestWith(r.ctx, living)
			return err == nil && len(resp.Brokers) == len(r.brokers)
		})
	}
	r.admin = kadm.NewClient(r.connect(kgo.MetadataMinAge(pollInterval)))
}
