//go:build clients

package clients

import (
	"strings"
	"testing"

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
		case strings.HasPrefix(outcome, "committed after Kafka"):
			known.Shows(t, "kafka-python-commits-without", "no node has had its event, and it has %s", outcome)
		case !strings.HasPrefix(outcome, "refused"):
			t.Errorf("its commit ends with: %s", outcome)
		default:
			t.Log(outcome)
		}
	})
}
