//go:build clients

package clients

import (
	"fmt"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/internal/bench"
	"driftlog/internal/localcluster"
	"driftlog/internal/localstore"
)

var steadyLoad = Load{Name: "steady", PerSecond: 200, ValueBytes: valueBytes}

func withNodeFlags(flags ...string) func(*rig) { return func(r *rig) { r.nodeFlags = flags } }

func among(names ...string) func(Client) bool {
	return func(c Client) bool { return slices.Contains(names, c.Name) }
}

// newRigWithSecondZone adds a node that owns nothing, in zone b.
func newRigWithSecondZone(t *testing.T) (*rig, *localcluster.Node) {
	r := newRigWithin(t, nodes, patience, withNodeFlags("--zone", "a"))
	relay, err := r.cluster.NewNode()
	r.must(err)
	relay.Flags = []string{"--zone", "b"}
	r.must(localcluster.StartNodes(r.ctx, relay))
	return r, relay
}

func (r *rig) usage(node *localcluster.Node) bench.Usage {
	usage, err := bench.MetricsMeter(node.HTTPAddr).Read(r.ctx)
	r.must(err)
	return usage
}

func (r *rig) waitToRelay(node *localcluster.Node) {
	r.Helper()
	before := r.usage(node).RelayedBytes
	r.waitFor(node.Name+" to serve readers", func() bool { return r.usage(node).RelayedBytes > before+100*valueBytes })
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

// A node that has no store stops relaying, and still answers. So its readers leave because they are told to.
func (r *rig) cutOffFromStore(node *localcluster.Node) {
	r.must(r.cluster.Admin.SetFaults(r.ctx, node.Name, localstore.Faults{ErrorBeforeShare: 1}))
}

func TestAConsumerReadsInItsRackAndFindsItsWayBack(t *testing.T) {
	forEachClient(t, among(Java.Name, "java-3.9.2", Librdkafka.Name, FranzGo.Name, "sarama", "aiokafka"), func(t *testing.T, client Client) {
		r, relay := newRigWithSecondZone(t)
		consumer, producer := r.startConsumer(client, Settings{"client.rack": "b"}), r.startProducer(FranzGo, nil)
		stopSending := r.keepSending(producer, steadyLoad)
		r.waitToRelay(relay)
		r.wantMatch(r.tool("TopicCommand", "--describe", "--topic", r.name), `Replicas: \d+,\d+\s+Isr: \d+,\d+`)
		r.wantMatch(r.tool("TopicCommand", "--describe", "--under-replicated-partitions"), `^$`)

		r.cutOffFromStore(relay)
		r.waitToReadOn(producer, consumer)
		r.must(r.cluster.Admin.Heal(r.ctx))
		r.waitToRelay(relay)

		r.cluster.Nodes()[0].Kill()
		r.waitToReadOn(producer, consumer)
		r.waitToRelay(relay)
		relay.Kill()
		r.waitToRead(r.finish(producer, stopSending()), consumer)
		if assignments := len(consumer.all(Assigned)); assignments > 1 && among(Java.Name, "java-3.9.2", Librdkafka.Name)(client) {
			t.Errorf("its group rebalanced %d times as replicas changed zones", assignments-1)
		}
		r.stop(consumer)
	})
}

// Java's client before 3.4 would stay at a relay for five minutes, whatever that told it.
func TestAConsumerThatWouldNotComeBackIsServedByTheOwner(t *testing.T) {
	forEachClient(t, among("java-2.8.2"), func(t *testing.T, client Client) {
		r, relay := newRigWithSecondZone(t)
		consumer, producer := r.startConsumer(client, Settings{"client.rack": "b"}), r.startProducer(FranzGo, nil)
		defer r.keepSending(producer, steadyLoad)()
		for range 3 {
			r.waitToReadOn(producer, consumer)
		}
		if r.usage(relay).RelayedBytes > 0 {
			t.Error("it was steered")
		}
	})
}

func TestAHotPartitionsConsumersAreSteeredAndSentBack(t *testing.T) {
	forEachClient(t, among(Java.Name, "java-3.9.2", Librdkafka.Name, FranzGo.Name), func(t *testing.T, client Client) {
		r := newRigWithin(t, 1, patience, withNodeFlags("--relay-above", "10KB"))
		var consumers []*recorder
		for i := range 2 {
			consumers = append(consumers, r.startDriver("consumer", nil, func(config Config) (*Driver, error) {
				return client.StartConsumer(r.ctx, fmt.Sprint(r.name, "-", i), config)
			}))
			// These make the partition hot, and cannot be steered themselves.
			old := r.connect(kgo.ConsumeTopics(r.name), kgo.MaxVersions(kversion.V2_2_0()))
			go func() {
				for r.ctx.Err() == nil && !old.PollFetches(r.ctx).IsClientClosed() {
				}
			}()
		}
		producer := r.startProducer(FranzGo, nil)
		stopSending := r.keepSending(producer, steadyLoad)
		var relay *localcluster.Node
		r.waitFor("a node to relay", func() bool {
			for _, node := range r.cluster.Nodes() {
				if r.usage(node).RelayedBytes > 0 {
					relay = node
				}
			}
			return relay != nil
		})
		r.waitToReadOn(producer, consumers...)
		r.cutOffFromStore(relay)
		r.waitToReadOn(producer, consumers...)
		r.must(r.cluster.Admin.Heal(r.ctx))
		r.finish(producer, stopSending())
		r.stop(consumers...)
	})
}
