//go:build clients

package clients

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/known"
)

const commitWhileABatchExpires = `
import os, sys
from kafka import KafkaProducer, errors
producer = KafkaProducer(bootstrap_servers=sys.argv[1], transactional_id=sys.argv[2], delivery_timeout_ms=5100, request_timeout_ms=5000)
producer.init_transactions()
producer.begin_transaction()
sent = producer.send(sys.argv[2], b'debit')
try:
    producer.commit_transaction()
    print('committed after', type(sent.exception).__name__, flush=True)
except errors.KafkaError as error:
    print('refused with', repr(error), flush=True)
os._exit(0)`

func TestKafkaPythonCannotCommitATransactionWhoseBatchHasExpired(t *testing.T) {
	forEachClient(t, among("kafka-python"), func(t *testing.T, client Client) {
		const always = 1 << 30
		appends := dropper{key: kmsg.Produce}
		appends.left.Store(always)
		r := newRig(t, 1, appends.beforeOneNode)
		switch outcome := r.runPython(client, commitWhileABatchExpires); {
		case appends.left.Load() == always:
			t.Errorf("it has sent no batch, and its commit ends with: %s", outcome)
		case !strings.HasPrefix(outcome, "refused"):
			t.Errorf("its commit ends with: %s", outcome)
		default:
			t.Log(outcome)
		}
	})
}

const commitEventsWithNoKeys = `
import os, sys
from kafka import KafkaProducer
from kafka.partitioner.sticky import StickyPartitioner
producer = KafkaProducer(bootstrap_servers=sys.argv[1], transactional_id=sys.argv[2], partitioner=StickyPartitioner())
producer.init_transactions()
for _ in range(5):
    producer.begin_transaction()
    sent = producer.send(sys.argv[2], b'debit')
    producer.commit_transaction()
    sent.get()
os._exit(0)`

// It may add a partition for such an event, and then choose another.
func TestKafkaPythonCommitsEventsThatHaveNoKeys(t *testing.T) {
	forEachClient(t, among("kafka-python"), func(t *testing.T, client Client) {
		newRig(t, 8, func(r *rig) { r.firstNodes = 1 }).runPython(client, commitEventsWithNoKeys)
	})
}

// The second send fails: at once for a timestamp that is no integer, or else once the test has made a file.
const commitOneEventOfTwo = `
import os, sys, time
from kafka import KafkaProducer, errors
patience = {'retries': 3} if sys.argv[4:] == ['retries'] else {'delivery_timeout_ms': 5100, 'request_timeout_ms': 5000}
producer = KafkaProducer(bootstrap_servers=sys.argv[1], transactional_id=sys.argv[2], **patience)
producer.init_transactions()
producer.begin_transaction()
producer.send(sys.argv[2], b'debit', b'alice', partition=0).get()
signs, failure = sys.argv[3:], None
if signs:
    open(signs[0] + '/ready', 'w').close()
    while not os.path.exists(signs[0] + '/failed'):
        time.sleep(0.05)
try:
    sent = producer.send(sys.argv[2], b'credit', b'bob', partition=1, timestamp_ms=None if signs else time.time() * 1000)
except TypeError as error:
    failure = error
try:
    producer.commit_transaction()
    print('committed after', type(failure or sent.exception).__name__, flush=True)
except errors.KafkaError as error:
    print('refused with', repr(error), flush=True)
os._exit(0)`

// It adds the partition before it looks at the event. A node gets the same requests as in the next test.
func TestKafkaPythonCommitsAfterASendThatHasRaised(t *testing.T) {
	forEachClient(t, among("kafka-python"), func(t *testing.T, client Client) {
		if outcome := newRig(t, 2, func(r *rig) { r.firstNodes = 1 }).runPython(client, commitOneEventOfTwo); outcome != "committed after TypeError" {
			t.Errorf("its commit ends with: %s", outcome)
		}
	})
}

func TestKafkaPythonCannotCommitATransactionOfWhichOneBatchOfTwoHasExpired(t *testing.T) {
	loseOneBatchOfTwo(t, "time")
}

func TestKafkaPythonCannotCommitATransactionOfWhichOneBatchOfTwoHasRunOutOfRetries(t *testing.T) {
	loseOneBatchOfTwo(t, "retries")
}

func loseOneBatchOfTwo(t *testing.T, outOf string) {
	forEachClient(t, among("kafka-python"), func(t *testing.T, client Client) {
		const always = 1 << 30
		appends := dropper{key: kmsg.Produce}
		r := newRig(t, 2, appends.beforeOneNode)
		switch outcome := r.runPython(client, commitOneEventOfTwo, failOnceReady(r.ctx, t, func() { appends.left.Store(always) }), outOf); {
		case strings.HasPrefix(outcome, "committed") && strings.HasSuffix(outcome, "Error"):
			known.Shows(t, "kafka-python-commits-without", "it has %s", outcome)
		case !strings.HasPrefix(outcome, "refused"):
			t.Errorf("its commit ends with: %s", outcome)
		}
	})
}

// failOnceReady returns the folder in which a program says that it is ready, and is told that the fault is in force.
func failOnceReady(ctx context.Context, t *testing.T, fail func()) (signs string) {
	signs = t.TempDir()
	go func() {
		for ; ctx.Err() == nil; time.Sleep(pollInterval) {
			if _, err := os.Stat(filepath.Join(signs, "ready")); err == nil {
				fail()
				_ = os.WriteFile(filepath.Join(signs, "failed"), nil, 0o600) // or else the client times out
				return
			}
		}
	}()
	return signs
}

// It goes on once the test has made a file.
const commitAfterAFailedDial = `
import os, sys, time
from kafka import KafkaProducer
producer = KafkaProducer(bootstrap_servers=sys.argv[1], transactional_id='ledger', delivery_timeout_ms=5100, request_timeout_ms=5000)
producer.init_transactions()
producer.partitions_for(sys.argv[2])
open(sys.argv[3] + '/ready', 'w').close()
while not os.path.exists(sys.argv[3] + '/failed'):
    time.sleep(0.05)
producer.begin_transaction()
sent = producer.send(sys.argv[2], b'debit', partition=0)
producer.commit_transaction()
print('committed after', type(sent.exception).__name__, flush=True)
os._exit(0)`

func TestKafkaPythonCannotCommitATransactionWhoseFirstRequestItHasDropped(t *testing.T) {
	forEachClient(t, among("kafka-python"), func(t *testing.T, client Client) {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		b := startTransactionBrokers(t, func() int16 { return 0 })
		signs := failOnceReady(ctx, t, b.killCoordinator)
		r := &rig{T: t, ctx: ctx, name: "payments", brokers: []string{b.seed}}
		switch outcome := r.runPython(client, commitAfterAFailedDial, signs); {
		case outcome == "committed after KafkaTimeoutError" && b.ends.Load() == 0:
			known.Shows(t, "kafka-python-commits-without", "it has %s, and no broker was asked to commit", outcome)
		case outcome != "committed after NoneType":
			t.Errorf("after %d EndTxn requests, its commit ends with: %s", b.ends.Load(), outcome)
		}
	})
}
