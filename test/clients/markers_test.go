//go:build clients

package clients

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/test/known"
)

// endTransactions writes a transaction of one event for each key, and aborts those named "aborted".
func (r *rig) endTransactions(keys ...string) {
	r.Helper()
	producer := r.connect(kgo.TransactionalID(r.name))
	for _, key := range keys {
		r.must(producer.BeginTransaction())
		r.must(producer.ProduceSync(r.ctx, &kgo.Record{Topic: r.name, Key: []byte(key), Value: []byte(Load{ValueBytes: valueBytes}.Value(key))}).FirstErr())
		r.must(producer.EndTransaction(r.ctx, key != "aborted"))
	}
}

const closeAfterOneEvent = `
import sys, time
from confluent_kafka import Consumer
consumer = Consumer({'bootstrap.servers': sys.argv[1], 'group.id': sys.argv[2], 'auto.offset.reset': 'earliest'})
consumer.subscribe([sys.argv[2]])
while (event := consumer.poll(1)) is None or event.error():
    pass
time.sleep(1)
consumer.close()`

func TestLibrdkafkaCommitsNothingUnreadOfATransactionalTopicWhenItCloses(t *testing.T) {
	forEachOf(t, []Client{Librdkafka}, func(t *testing.T, client Client) {
		r := newRig(t, 1)
		folder, err := client.Folder()
		r.must(err)
		r.endTransactions("read", "unread", "unread")
		if output, err := exec.CommandContext(r.ctx, filepath.Join(folder, "bin", "python"), "-c", closeAfterOneEvent, strings.Join(r.brokers, ","), r.name).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		commits, err := r.admin.FetchOffsets(r.ctx, r.name)
		r.must(err)
		if commit, _ := commits.Lookup(r.name, 0); commit.At > 2 { // the event and its marker
			known.Shows(t, "close-skips", "it read offset 0, and committed %d", commit.At)
		}
	})
}

func TestKafkaGoThatReadsCommittedGetsOnlyCommittedEvents(t *testing.T) {
	forEachClient(t, func(c Client) bool { return c.is("kafka-go") }, func(t *testing.T, client Client) {
		r := newRig(t, 1)
		r.endTransactions("aborted", "kept")
		consumer := r.startConsumer(client, Settings{"isolation.level": "read_committed"})
		kept := func(e Report) bool { return e.Key == "kept" }
		r.waitFor("the committed event", func() bool { return slices.ContainsFunc(consumer.all(Event), kept) })
		if others := slices.DeleteFunc(consumer.all(Event), kept); len(others) > 0 {
			known.Shows(t, "kafka-go-reads-aborted", "it got %d more, the first with the key %q", len(others), others[0].Key)
		}
	})
}
