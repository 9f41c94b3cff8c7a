//go:build clients

package clients

import (
	"testing"

	"driftlog/test/known"
)

const commitAfterATimeout = `
import os, sys, time
from kafka import KafkaConsumer, KafkaProducer, TopicPartition, errors
producer = KafkaProducer(bootstrap_servers=sys.argv[1], transactional_id=sys.argv[2], transaction_timeout_ms=2000)
producer.init_transactions()
producer.begin_transaction()
producer.send(sys.argv[2], b'debit', partition=0).get()
reader, partition = KafkaConsumer(bootstrap_servers=sys.argv[1]), TopicPartition(sys.argv[2], 0)
while reader.end_offsets([partition])[partition] < 2:  # until the abort's marker
    time.sleep(0.2)
producer.send(sys.argv[2], b'credit', partition=0)
try:
    producer.commit_transaction()
    print('committed', flush=True)
except errors.KafkaError:
    print('refused', flush=True)
os._exit(0)`

func TestKafkaPythonCannotCommitATransactionThatHasTimedOut(t *testing.T) {
	forEachClient(t, among("kafka-python"), func(t *testing.T, client Client) {
		if outcome := newRig(t, 1, func(r *rig) { r.firstNodes = 1 }).runPython(client, commitAfterATimeout); outcome != "refused" {
			t.Errorf("its commit is %s", outcome)
		}
	})
}

// The first transaction fails: its member has lost its place, or else a batch is refused while it adds its offsets.
const commitAfterAnAbortOfOffsets = `
import os, sys
from kafka import KafkaConsumer, KafkaProducer, OffsetAndMetadata, TopicPartition, errors
from kafka.structs import ConsumerGroupMetadata
brokers, name, cause = sys.argv[1:]
producer = KafkaProducer(bootstrap_servers=brokers, transactional_id=name, max_request_size=4 << 20)
producer.init_transactions()
def offer(partitions, group):
    producer.send_offsets_to_transaction({TopicPartition(name, p): OffsetAndMetadata(10, '', -1) for p in partitions}, group)
producer.begin_transaction()
try:
    if cause == 'member':
        offer([0, 1], ConsumerGroupMetadata(name, 7, 'gone', None))
    else:
        producer.send(name, b'first', partition=0).get()
        producer.send(name, bytes(2 << 20), partition=0)
        offer([0, 1], name)
    producer.commit_transaction()
    print('no error')
except errors.KafkaError:
    producer.abort_transaction()
producer.begin_transaction()
offer([0], name)
producer.commit_transaction()
reader = KafkaConsumer(bootstrap_servers=brokers, group_id=name)
print([reader.committed(TopicPartition(name, p)) for p in (0, 1)], flush=True)
os._exit(0)`

func TestKafkaPythonCommitsNoOffsetThatItsGroupHasRefused(t *testing.T) {
	forEachClient(t, among("kafka-python"), func(t *testing.T, client Client) {
		if commits := newRig(t, 2, func(r *rig) { r.firstNodes = 1 }).runPython(client, commitAfterAnAbortOfOffsets, "member"); commits != "[10, None]" {
			t.Errorf("the group has %s", commits)
		}
	})
}

func TestKafkaPythonCommitsNoOffsetOfATransactionThatARefusedBatchHasAborted(t *testing.T) {
	forEachClient(t, among("kafka-python"), func(t *testing.T, client Client) {
		switch commits := newRig(t, 2, func(r *rig) { r.firstNodes = 1 }).runPython(client, commitAfterAnAbortOfOffsets, "batch"); commits {
		case "[10, None]":
		case "[10, 10]":
			known.Shows(t, "kafka-python-keeps-offsets", "the group has %s", commits)
		default:
			t.Errorf("the group has %s", commits)
		}
	})
}
