//go:build clients

package clients

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/tools/localstore"
)

// impatient are the settings with which a producer gives up on an event after about 5 s, if it can be made to.
func impatient(c Client) Settings {
	switch {
	case c.Name == "java-2.0.1":
		return Settings{"retries": "1"} // it has no delivery timeout
	case c.isJava():
		return Settings{"delivery.timeout.ms": "5100", "request.timeout.ms": "5000"}
	case c.is(Librdkafka.Name), c.is(FranzGo.Name):
		return Settings{"delivery.timeout.ms": "5000"}
	case c.Name == oldSarama:
		return Settings{"enable.idempotence": "true"}
	case c.is("kafkajs"):
		return Settings{"retry.retries": "1"}
	}
	// Sarama has three retries as it is, and aiokafka never gives up. kafka-python, once it has, forgets
	// its producer id and never asks for another, so it sends nothing more to any broker.
	return nil
}

// The store is slow, so an append is answered with an error and stored all the same. The application gives up on that event, and goes
// on with the next. Some clients give that one the same sequence, and it must not be taken for a retry.
func TestAProducerThatGivesUpAndGoesOnGetsNoFalseAck(t *testing.T) {
	const putTime, slowFor, gapToldWithin = 6 * time.Second, 12 * time.Second, 8 * time.Second
	clients := slices.DeleteFunc(All(), func(c Client) bool { return !c.Idempotent && c.Name != oldSarama })
	// What franz-go takes for "perhaps stored" has changed from one release to the next.
	forEachOf(t, append(clients, FranzGo.release("1.20.7"), FranzGo.release("1.21.7")), func(t *testing.T, client Client) {
		r := newRig(t, 1, func(r *rig) { r.firstNodes = 1 })
		producer := r.startProducer(client, impatient(client))
		r.sendOne(producer, "before", valueBytes)

		r.must(r.cluster.Admin.SetFaults(r.ctx, localstore.Everyone, localstore.Faults{
			Kinds: []localstore.Kind{localstore.Put}, Delay: localstore.Span{Min: putTime, Max: putTime},
		}))
		healed := make(chan error, 1)
		defer time.AfterFunc(slowFor, func() { healed <- r.cluster.Admin.Heal(r.ctx) }).Stop()
		for n := 0; len(healed) == 0; n++ {
			r.sendOne(producer, fmt.Sprint("during-", n), valueBytes)
		}
		r.must(<-healed)
		r.produce(FranzGo, loadOf("well-again", 1), nil)
		if among("java-2.0.1")(client) { // it insists on no batch, so it is told of its gap only once that has lasted
			for n, began := 0, time.Now(); time.Since(began) < gapToldWithin; n++ {
				r.sendOne(producer, fmt.Sprint("behind-the-gap-", n), valueBytes)
			}
		}
		var last Report
		for n := range 3 {
			last = r.sendOne(producer, fmt.Sprint("after-", n), valueBytes)
		}
		stored := r.wantEachAtItsOffset(producer.all(Ack))
		for _, failure := range producer.all(Failure) {
			// It would give the sequence to the next, and then send its other partitions' batches again in a new epoch.
			if client.Name == "franz-go-1.18.1" && slices.Contains(stored, failure.Key) {
				t.Errorf("%s is stored, and was given up with %s", failure.Key, failure.Error)
			}
		}
		// It needs a new producer: see docs/compatibility.md.
		if last.Kind != Ack && !among("kafkajs")(client) {
			t.Errorf("the store is well again, and the third event since got %s", last.Error)
		}
	})
}

// aiokafka spends sequences on a batch that is refused, so its next one leaves a true gap. It retries a retriable error for ever.
func TestAProducerDoesNotHangAfterAnOversizedBatch(t *testing.T) {
	const limit = 1 << 20 // about a topic's max.message.bytes
	forEachClient(t, among("aiokafka"), func(t *testing.T, client Client) {
		r := newRigWithin(t, 1, time.Minute)
		producer := r.startProducer(client, Settings{"max.request.size": fmt.Sprint(3 * limit)})
		if small, large := r.sendOne(producer, "small", valueBytes), r.sendOne(producer, "large", 2*limit); small.Kind != Ack || !strings.Contains(large.Error, "MessageSizeTooLarge") {
			t.Fatalf("got %+v and %+v", small, large)
		}
		// Kafka answers OUT_OF_ORDER_SEQUENCE_NUMBER, after which the application can make a new producer.
		t.Logf("the next event: %+v", r.sendOne(producer, "next", valueBytes))
		r.wantEachAtItsOffset(producer.all(Ack))
	})
}

// sendOne returns the event's outcome.
func (r *rig) sendOne(producer *recorder, key string, bytes int) (outcome Report) {
	r.Helper()
	r.must(Producer{producer.Driver}.Send(key, strings.Repeat("x", bytes)))
	r.waitFor("the outcome of "+key, func() bool {
		return slices.ContainsFunc(producer.all(Ack, Failure), func(report Report) bool { outcome = report; return report.Key == key })
	})
	return outcome
}

// wantEachAtItsOffset is for a topic with one partition. It also wants no event to be there twice, and returns the partition's keys.
func (r *rig) wantEachAtItsOffset(acks []Report) (stored []string) {
	r.Helper()
	var end int64
	r.waitFor("the partition's end", func() bool {
		ends, err := r.admin.ListEndOffsets(r.ctx, r.name)
		end = ends[r.name][0].Offset
		return err == nil && ends.Error() == nil
	})
	for reader := r.connect(kgo.ConsumeTopics(r.name)); int64(len(stored)) < end; {
		fetches := reader.PollFetches(r.ctx)
		r.must(fetches.Err())
		fetches.EachRecord(func(event *kgo.Record) { stored = append(stored, string(event.Key)) })
	}
	for _, ack := range acks {
		if at := slices.Index(stored, ack.Key); at < 0 || int64(at) != ack.Offset {
			r.Errorf("%s was acknowledged at offset %d, but the partition holds %q", ack.Key, ack.Offset, stored)
		}
	}
	if len(slices.Compact(slices.Sorted(slices.Values(stored)))) < len(stored) {
		r.Errorf("an event is stored twice: %q", stored)
	}
	return stored
}
