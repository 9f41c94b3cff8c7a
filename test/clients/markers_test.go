//go:build clients

package clients

import (
	"slices"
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

// readAndClose takes how the consumer gets its partition, and how far it reads. It prints the keys that it has read.
const readAndClose = `
import sys, time
from confluent_kafka import Consumer, KafkaError, TopicPartition
brokers, topic, how, until = sys.argv[1:]
consumer = Consumer({'bootstrap.servers': brokers, 'group.id': topic, 'auto.offset.reset': 'earliest', 'enable.partition.eof': True, 'check.crcs': True,
    'group.protocol': 'consumer' if how == 'consumer' else 'classic', 'enable.auto.commit': how != 'manual'})
partition = [TopicPartition(topic, 0)]
consumer.assign(partition) if how == 'assign' else consumer.subscribe([topic])
keys, at_end = [], False
while not {'one': keys, 'eof': at_end, 'position': consumer.position(partition)[0].offset == 8}[until]:
    if (event := consumer.poll(0.1)) is None:
        continue
    if not event.error():
        keys.append(event.key().decode())
    elif event.error().code() == KafkaError._PARTITION_EOF:
        at_end = True
time.sleep(45 if how == 'idle' else 2)
consumer.close()
print(*keys)`

func TestLibrdkafkaCommitsNothingUnreadOfATransactionalTopicWhenItCloses(t *testing.T) {
	for _, how := range []string{"classic", "consumer", "assign", "idle"} {
		t.Run(how, func(t *testing.T) {
			forEachOf(t, []Client{Librdkafka}, func(t *testing.T, client Client) {
				r := newRig(t, 1, func(r *rig) {
					if how == "assign" {
						r.firstNodes = 1 // a young cluster may move its coordinator
					}
				})
				r.endTransactions("read", "unread", "unread")
				r.runPython(client, readAndClose, how, "one")
				switch commit := r.firstCommit(); {
				case commit == 1 || commit == 2: // the event, and its marker
				case how == "idle":
					known.Shows(t, "close-skips", "it read offset 0, and committed %d", commit)
				default:
					t.Errorf("it read offset 0, and committed %d", commit)
				}
			})
		})
	}
}

func TestLibrdkafkaReachesTheEndOfATransactionalTopic(t *testing.T) {
	for _, way := range []struct {
		how, until string
		commit     int64
	}{{"classic", "position", 8}, {"consumer", "position", 8}, {"assign", "position", 8}, {"manual", "eof", -1}} {
		t.Run(way.how, func(t *testing.T) {
			forEachOf(t, []Client{Librdkafka}, func(t *testing.T, client Client) {
				r := newRig(t, 1)
				r.endTransactions("first", "aborted", "second", "aborted")
				if keys, commit := r.runPython(client, readAndClose, way.how, way.until), r.firstCommit(); keys != "first second" || commit != way.commit {
					t.Errorf("it read %q, and committed %d", keys, commit)
				}
			})
		})
	}
}

// firstCommit is the group's in partition 0, or -1.
func (r *rig) firstCommit() int64 {
	commits, err := r.admin.FetchOffsets(r.ctx, r.name)
	r.must(err)
	if commit, ok := commits.Lookup(r.name, 0); ok {
		return commit.At
	}
	return -1
}

func TestKafkaGoThatReadsCommittedGetsOnlyCommittedEvents(t *testing.T) {
	forEachClient(t, func(c Client) bool { return c.is("kafka-go") }, func(t *testing.T, client Client) {
		r := newRig(t, 1)
		r.endTransactions("aborted", "kept", "aborted", "aborted")
		consumer := r.startConsumer(client, Settings{"isolation.level": "read_committed"})
		await := func(key string) {
			r.waitFor("the event "+key, func() bool {
				return slices.ContainsFunc(consumer.all(Event), func(e Report) bool { return e.Key == key })
			})
		}
		await("kept")
		r.endTransactions("aborted", "later")
		await("later")
		if events := consumer.all(Event); len(events) != 2 {
			t.Errorf("it got %d events, the first with the key %q", len(events), events[0].Key)
		}
	})
}
