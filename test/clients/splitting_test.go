//go:build clients

package clients

import (
	"testing"

	"driftlog/test/known"
)

// Each event fits the topic's limit, and Java's batches of 16 KB do not. It sends their parts one at a time, and each waits for a put.
func TestJavaDeliversABurstWhoseBatchesItHasToSplit(t *testing.T) {
	r := newRig(t, 1)
	r.configure(map[string]string{"max.message.bytes": "10000"})
	burst := Load{Name: "fitting", Count: 3_000_000 / valueBytes, ValueBytes: valueBytes}
	r.wantSendOrder(r.produce(Java, burst, Settings{"batch.size": "10000"}))

	producer := r.startProducer(Java, Settings{"delivery.timeout.ms": "35000"})
	producer.excused, burst.Name = "org.apache.kafka.common.errors.TimeoutException", "split"
	sent, err := Producer{producer.Driver}.Run(r.ctx, burst)
	r.must(err)
	r.waitFor("every event's outcome", func() bool { return len(producer.all(Ack, Failure)) >= sent })
	r.stop(producer)
	r.waitToRead(producer.all(Ack), r.startConsumer(FranzGo, nil))
	if failed := len(producer.all(Failure)); failed > 0 {
		known.Shows(t, "java-splits-slowly", "%d of %d events timed out", failed, sent)
	}
}
