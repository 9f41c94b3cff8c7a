//go:build clients

package clients

import (
	"fmt"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/internal/tools/localcluster"
	"driftlog/internal/tools/localstore"
)

const (
	readBytes    = "driftlog_read_bytes_total"
	readAsMember = readBytes + `{as="member"}`
)

var steadyLoad = Load{Name: "steady", PerSecond: 200, ValueBytes: valueBytes}

func among(names ...string) func(Client) bool {
	return func(c Client) bool { return slices.Contains(names, c.Name) }
}

// newRigWithSecondZone adds a node in zone b to a crew in zone a.
func newRigWithSecondZone(t *testing.T) (*rig, *localcluster.Node) {
	r := newRigWithin(t, nodes, patience, withNodeFlags("--zone", "a"))
	member, err := r.cluster.NewNode()
	r.must(err)
	member.Flags = []string{"--zone", "b"}
	r.must(localcluster.StartNodes(r.ctx, member))
	r.waitForCrew()
	return r, member
}

func (r *rig) waitToServeAsMember(node *localcluster.Node) {
	r.Helper()
	before := r.metric(readAsMember, node)
	r.waitFor(node.Name+" to serve readers", func() bool { return r.metric(readAsMember, node) > before+100*valueBytes })
}

// waitToServeAlone returns once a node has served a second's load, and the others next to nothing meanwhile.
func (r *rig) waitToServeAlone(node *localcluster.Node) {
	r.Helper()
	others := slices.DeleteFunc(r.cluster.Running(), func(n *localcluster.Node) bool { return n == node })
	own, rest := r.metric(readBytes, node), r.metric(readBytes, others...)
	r.waitFor(node.Name+" to serve all readers", func() bool {
		if now := r.metric(readBytes, others...); now > rest {
			own, rest = r.metric(readBytes, node), now
		}
		return r.metric(readBytes, node) > own+steadyLoad.PerSecond*valueBytes
	})
}

// waitToReadOn returns once each consumer has read an event that was not yet sent.
func (r *rig) waitToReadOn(producer *recorder, consumers ...*recorder) {
	r.Helper()
	enough := len(producer.all(Ack)) + 2*int(steadyLoad.PerSecond)
	r.waitFor("more acks", func() bool { return len(producer.all(Ack)) >= enough })
	for _, consumer := range consumers {
		r.waitToRead(producer.all(Ack), consumer)
	}
}

// A node that has no store leaves its crew, and still answers. So its clients leave because they are told to.
func (r *rig) cutOffFromStore(node *localcluster.Node) {
	r.must(r.cluster.Admin.SetFaults(r.ctx, node.Name, localstore.Faults{ErrorBeforeShare: 1}))
}

// With three members the owner serves no client, so every append is forwarded and every read is from a copy.
func TestClientsWorkThroughMembersAlone(t *testing.T) {
	forEachClient(t, anyClient, func(t *testing.T, client Client) {
		r := newRigWithin(t, 2*fewPartitions, patience, func(r *rig) { r.firstNodes = 6 })
		first, second := r.startConsumer(client, nil), r.startConsumer(client, nil)
		r.waitForEqualShares(first, second)
		acks := r.produce(client, loadOf("forwarded", eventsPerLoad), nil)
		r.wantSendOrder(acks)
		r.waitToRead(acks, first, second)
		r.waitFor("the group to commit everything", r.committedToEnd)
		r.stop(first, second)
		r.wantStored(len(acks))
		owner := r.coordinator()
		if asked, read := r.metric(`driftlog_kafka_requests_total{api="Produce"}`, owner), r.metric(readBytes, owner); asked+read > 0 {
			t.Errorf("the owner itself took %v Produce requests, and sent readers %v bytes", asked, read)
		}
	})
}

func TestAConsumerReadsInItsRackAndFindsItsWayBack(t *testing.T) {
	forEachClient(t, among(Java.Name, "java-3.9.2", Librdkafka.Name, FranzGo.Name, "sarama", "aiokafka"), func(t *testing.T, client Client) {
		r, inB := newRigWithSecondZone(t)
		consumer, producer := r.startConsumer(client, Settings{"client.rack": "b"}), r.startProducer(FranzGo, nil)
		stopSending := r.keepSending(producer, steadyLoad)
		r.waitToServeAlone(inB)
		r.wantMatch(r.tool("TopicCommand", "--describe", "--topic", r.name), `Replicas: \d+(,\d+)+\s+Isr: \d+,\d+`)
		r.wantMatch(r.tool("TopicCommand", "--describe", "--under-replicated-partitions"), `^$`)

		r.cutOffFromStore(inB)
		r.waitToReadOn(producer, consumer)
		r.must(r.cluster.Admin.Heal(r.ctx))
		r.waitToServeAlone(inB)

		r.coordinator().Kill() // the owner
		r.waitToReadOn(producer, consumer)
		r.waitToServeAlone(inB)
		logged := len(consumer.log.String())
		inB.Kill()
		r.waitToRead(r.finish(producer, stopSending()), consumer)
		if assignments := len(consumer.all(Assigned)); assignments > 1 && among(Java.Name, "java-3.9.2", Librdkafka.Name)(client) {
			t.Errorf("its group rebalanced %d times as replicas changed zones", assignments-1)
		}
		r.stopAfterADeath(client, consumer, logged)
	})
}

// Java's client before 3.4 would stay at a preferred replica for five minutes, whatever that told it.
func TestAConsumerThatWouldNotComeBackIsGivenNoPreferredReplica(t *testing.T) {
	forEachClient(t, among("java-2.8.2"), func(t *testing.T, client Client) {
		r, inB := newRigWithSecondZone(t)
		consumer, producer := r.startConsumer(client, Settings{"client.rack": "b"}), r.startProducer(FranzGo, nil)
		defer r.keepSending(producer, steadyLoad)()
		for range 3 {
			r.waitToReadOn(producer, consumer)
		}
		if r.metric("driftlog_steered_reads_total", r.cluster.Running()...) > 0 {
			t.Error("it was steered")
		}
		r.cutOffFromStore(inB)
		r.waitToReadOn(producer, consumer)
		r.must(r.cluster.Admin.Heal(r.ctx))
	})
}

func TestAHotPartitionsConsumersAreSpreadOverItsCrewAndSentOn(t *testing.T) {
	forEachClient(t, among(Java.Name, "java-3.9.2", Librdkafka.Name, FranzGo.Name), func(t *testing.T, client Client) {
		r := newRigWithin(t, 1, patience, func(r *rig) { r.firstNodes = 4 }) // so that only members serve
		var consumers []*recorder
		for i := range 2 {
			consumers = append(consumers, r.startDriver("consumer", nil, func(config Config) (*Driver, error) {
				return client.StartConsumer(r.ctx, fmt.Sprint(r.name, "-", i), config)
			}))
		}
		producer := r.startProducer(FranzGo, nil)
		stopSending := r.keepSending(producer, steadyLoad)
		r.waitToReadOn(producer, consumers...)
		serving := func() []*localcluster.Node {
			return slices.DeleteFunc(r.cluster.Running(), func(n *localcluster.Node) bool { return r.metric(readAsMember, n) == 0 })
		}
		theirs := serving()
		if len(theirs) == 0 {
			t.Fatal("no member serves the consumers")
		}
		for i := range 20 { // these are too old to be steered, so only their maps can spread them
			old := r.connect(kgo.ConsumeTopics(r.name), kgo.ClientID(fmt.Sprint("old-", i)), kgo.MaxVersions(kversion.V2_2_0()))
			go func() {
				for r.ctx.Err() == nil && !old.PollFetches(r.ctx).IsClientClosed() {
				}
			}()
		}
		r.waitFor("a second member to serve", func() bool { return len(serving()) > 1 })
		r.cutOffFromStore(theirs[0])
		r.waitToReadOn(producer, consumers...)
		r.must(r.cluster.Admin.Heal(r.ctx))
		r.finish(producer, stopSending())
		r.stop(consumers...)
	})
}
