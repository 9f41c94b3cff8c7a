//go:build clients

package clients

import (
	"slices"
	"testing"
)

// A plain librdkafka sends again what it had in flight to a broker that changes its address or is left out of Metadata.
func TestARollingRestartCostsLibrdkafkaWithoutIdempotenceNoErrorAndNoDuplicate(t *testing.T) {
	inEachShape(t, func(t *testing.T, s shape) {
		r := newRig(t, 64, s)
		r.must(Librdkafka.Install())
		r.waitForEveryNodeToWork()
		var producers []*recorder
		var stops []func() int
		for name, settings := range map[string]Settings{"default": {}, "once": {"retries": "0"}} {
			settings["enable.idempotence"], settings["client.id"] = "false", name
			producer := r.startProducer(Librdkafka, settings)
			producers, stops = append(producers, producer), append(stops, r.keepSending(producer, Load{Name: name, PerSecond: 300, ValueBytes: valueBytes}))
		}
		carryOn := func() {
			for _, producer := range producers {
				enough := len(producer.all(Ack, Failure)) + 300
				r.waitFor("more outcomes", func() bool { return len(producer.all(Ack, Failure)) >= enough })
			}
		}
		carryOn()
		for _, node := range r.cluster.Running() {
			r.must(node.Terminate())
			carryOn()
			r.must(node.Restart(r.ctx))
			r.waitToMeet()
			carryOn()
		}
		_, err := r.cluster.AddNodes(r.ctx, 1)
		r.must(err)
		carryOn()
		var acks [][]Report
		for i, producer := range producers {
			acks = append(acks, r.finish(producer, stops[i]()))
		}
		r.wantStored(len(slices.Concat(acks...)))
	})
}

// What it had sent to the frozen node is in doubt, and it says so. It must not be made to take anything for unsent.
func TestLibrdkafkaWithoutRetriesStoresNothingTwiceWhenItLeavesAFrozenNode(t *testing.T) {
	inEachShape(t, func(t *testing.T, s shape) {
		r := newRig(t, 64, s, directly)
		r.must(Librdkafka.Install())
		r.waitForEveryNodeToWork()
		victim := r.someMember()
		producer := r.startProducer(Librdkafka, Settings{"enable.idempotence": "false", "retries": "0"})
		producer.excused = "KafkaError"
		stop := r.keepSending(producer, Load{Name: "once", PerSecond: 300, ValueBytes: valueBytes})
		r.waitFor("some acks", func() bool { return len(producer.all(Ack)) >= 300 })
		victim.Pause()
		r.Cleanup(victim.Kill)
		r.waitFor("it to give up its requests there", func() bool { return len(producer.all(Failure)) > 0 })
		enough := len(producer.all(Ack)) + 600
		r.waitFor("more acks", func() bool { return len(producer.all(Ack)) >= enough })
		stop()
		r.stop(producer)

		r.brokers = slices.DeleteFunc(r.brokers, func(address string) bool { return address == victim.KafkaAddr })
		victim.Kill()
		consumer := r.startConsumer(Librdkafka, nil)
		r.waitToRead(producer.all(Ack), consumer)
		stored := map[string]place{}
		for _, event := range consumer.all(Event) {
			if first, known := stored[event.Key]; known && first != placeOf(event) {
				t.Errorf("%s is at %+v and at %+v", event.Key, first, placeOf(event))
			}
			stored[event.Key] = placeOf(event)
		}
	})
}
