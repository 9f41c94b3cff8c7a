//go:build clients

package clients

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"driftlog/internal/tools/localcluster"
)

// Nothing fails here. If one batch of a request were refused, KafkaJS would deal all its events to partitions
// afresh, and send them under sequences that are already stored.
func TestAddingANodeCostsKafkaJSNoErrorAndNoDuplicate(t *testing.T) {
	forEachClient(t, among("kafkajs"), func(t *testing.T, client Client) {
		r := newRig(t, fewPartitions, directly, func(r *rig) { r.firstNodes = 1 })
		first := r.cluster.Nodes()[0]
		producer := r.startProducer(client, Settings{"partitioner.ignore.keys": "true"})
		stopSending := r.keepSending(producer, steadyLoad)
		r.waitFor("an ack", func() bool { return len(producer.all(Ack)) > 0 })

		// The witness connects later, so its nudge is due later too.
		witness := r.startProducer(FranzGo, nil)
		stopWitness := r.keepSending(witness, Load{Name: "witness", PerSecond: 20, ValueBytes: valueBytes})
		r.waitFor("the witness's first ack", func() bool { return len(witness.all(Ack)) > 0 })
		_, err := r.cluster.AddNodes(r.ctx, 1)
		r.must(err)
		r.waitFor("a nudge", func() bool { return r.metric("driftlog_nudged_appends_total", first) > 0 })
		enough := len(producer.all(Ack, Failure)) + 2*int(steadyLoad.PerSecond)
		r.waitFor("more outcomes", func() bool { return len(producer.all(Ack, Failure)) >= enough })

		acks := append(r.finish(producer, stopSending()), r.finish(witness, stopWitness())...)
		r.wantStored(len(acks))
		r.waitToRead(acks, r.startConsumer(FranzGo, nil))
	})
}

// After a timeout it asks for no Metadata, and sends the request again on the same connection. No living node hears from it.
func TestKafkaJSLeavesAFrozenNode(t *testing.T) { inEachWay(t, testKafkaJSLeavesAFrozenNode) }

func testKafkaJSLeavesAFrozenNode(t *testing.T, way shape) {
	forEachClient(t, among("kafkajs"), func(t *testing.T, client Client) {
		const promised = 45 * time.Second
		r := newRig(t, fewPartitions, way)
		r.waitForEveryNodeToWork()
		producer := r.startProducer(client, nil)
		send := func(key string) (acked func() bool) {
			r.must(Producer{producer.Driver}.Send(key, key))
			return func() bool {
				return slices.ContainsFunc(producer.all(Ack), func(ack Report) bool { return ack.Key == key })
			}
		}
		r.waitFor("an ack", send("early"))
		leader := slices.MaxFunc(r.cluster.Nodes(), func(a, b *localcluster.Node) int {
			return cmp.Compare(r.metric("driftlog_ack_seconds_count", a), r.metric("driftlog_ack_seconds_count", b))
		})
		r.freeze(leader)
		acked, sentAt := send("late"), time.Now()
		r.waitFor("an ack or a timeout", func() bool {
			return acked() || time.Since(sentAt) > promised && strings.Contains(producer.log.String(), "timed out")
		})
		if !acked() {
			r.shows("kafkajs-stays-at-frozen", "no ack after %v", time.Since(sentAt).Round(time.Second))
		}
	})
}

// It commits after each partition's batch, and reads on only once that is answered.
func TestAKafkaJSConsumerLeavesAFrozenCoordinator(t *testing.T) {
	inEachWay(t, testAKafkaJSConsumerLeavesAFrozenCoordinator)
}

func testAKafkaJSConsumerLeavesAFrozenCoordinator(t *testing.T, way shape) {
	forEachClient(t, among("kafkajs"), func(t *testing.T, client Client) {
		const promised = 45 * time.Second
		r := newRig(t, fewPartitions, way)
		r.waitForEveryNodeToWork()
		consumer, gzip := r.startConsumer(client, nil), Settings{"compression.type": "gzip"} // it cannot read franz-go's Snappy
		r.waitToRead(r.produce(FranzGo, loadOf("early", eventsPerLoad), gzip), consumer)
		r.waitFor("the group to commit everything", r.committedToEnd)
		r.freeze(r.coordinator())
		acks, ackedAt := r.produce(FranzGo, loadOf("late", eventsPerLoad), gzip), time.Now()
		read := func() bool { return len(consumer.all(Event)) >= eventsPerLoad+len(acks) }
		r.waitFor("the events to be read", func() bool { return read() || time.Since(ackedAt) > promised })
		if !read() {
			r.shows("kafkajs-stays-at-frozen", "it has read %d of %d events", len(consumer.all(Event)), eventsPerLoad+len(acks))
			r.waitToRead(acks, consumer, r.startConsumer(client, nil)) // the fault must be in that one client
		}
	})
}
