//go:build clients

package clients

import (
	"testing"
	"time"

	"driftlog/internal/pause"
)

// The node keeps its lane, so its clients stay, and have to retry what it refuses for being from before the pause.
func TestClientsRetryWhatANodeRefusesWhenItWakes(t *testing.T) {
	forEachClient(t, anyClient, func(t *testing.T, client Client) {
		const eventsPerSecond, acksPerPhase = 100, 200
		r := newRig(t, fewPartitions, func(r *rig) { r.firstNodes = 1 })
		consumer, producer := r.startConsumer(client, nil), r.startProducer(client, nil)
		r.waitForEqualShares(consumer)
		stopSending := r.keepSending(producer, Load{Name: "steady", PerSecond: eventsPerSecond, ValueBytes: valueBytes})
		r.waitFor("events to flow", func() bool { return len(consumer.all(Event)) >= acksPerPhase })

		node := r.cluster.Nodes()[0]
		node.Pause()
		time.Sleep(2 * pause.Long)
		node.Resume()
		outcomesBefore := len(producer.all(Ack, Failure))
		r.waitFor("more acks", func() bool { return len(producer.all(Ack, Failure)) >= outcomesBefore+acksPerPhase })
		acks := r.finish(producer, stopSending())

		r.waitToRead(acks, consumer)
		r.waitFor("the group to commit everything", r.committedToEnd)
		if lost := consumer.gaveUp(); lost > 0 {
			t.Errorf("the consumer gave up %d partitions", lost)
		}
		r.stop(consumer)
		r.wantStored(len(acks))
		if client.Idempotent {
			r.wantSendOrder(acks)
			r.wantNoSequenceErrors(producer)
		}
	})
}
