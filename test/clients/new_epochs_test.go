//go:build clients

package clients

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"driftlog/internal/tools/localstore"
)

// The store is slower than the delivery timeout, so a producer gives up on its oldest events while later ones are stored and
// unanswered. Java and librdkafka then send those again in a new epoch, and librdkafka cuts its batches anew.
func TestAProducerThatGivesUpOnSomeEventsStoresNoOtherTwiceOrOutOfOrder(t *testing.T) {
	const putTime = 2500 * time.Millisecond
	load := Load{Name: "during", Count: 160, PerSecond: 20, ValueBytes: valueBytes}
	forEachOf(t, []Client{Java, Librdkafka, FranzGo}, func(t *testing.T, client Client) {
		r := newRig(t, 1, func(r *rig) { r.firstNodes = 1 })
		settings := Settings{"delivery.timeout.ms": "2000"}
		if client.isJava() {
			settings["request.timeout.ms"] = "1500"
		}
		producer := r.startProducer(client, settings)
		awaitAck := func(name string) {
			n := 0
			r.waitFor("an ack "+name+" the fault", func() bool { n++; return r.sendOne(producer, fmt.Sprint(name, n), valueBytes).Kind == Ack })
		}
		awaitAck("before")
		before := len(producer.all(Ack, Failure))

		r.must(r.cluster.Admin.SetFaults(r.ctx, localstore.Everyone, localstore.Faults{
			Kinds: []localstore.Kind{localstore.Put}, Delay: localstore.Span{Min: putTime, Max: putTime},
		}))
		_, err := Producer{producer.Driver}.Run(r.ctx, load)
		r.must(err)
		r.must(r.cluster.Admin.Heal(r.ctx))
		r.waitFor("every event's outcome", func() bool { return len(producer.all(Ack, Failure)) >= before+load.Count })
		awaitAck("after")

		stored := r.wantEachAtItsOffset(producer.all(Ack))
		var offsets []int
		for n := range load.Count {
			if offset := slices.Index(stored, load.Key(n)); offset >= 0 {
				offsets = append(offsets, offset)
			}
		}
		if !slices.IsSorted(offsets) {
			t.Errorf("events are out of order: %q", stored)
		}
	})
}
