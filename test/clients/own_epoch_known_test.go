//go:build clients

package clients

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"driftlog/test/known"
)

const seekWithAnEpoch = `
import sys
from confluent_kafka import Consumer, TopicPartition
consumer = Consumer({'bootstrap.servers': sys.argv[1], 'group.id': 'ledger', 'debug': 'protocol', 'enable.auto.commit': False})
consumer.assign([TopicPartition(sys.argv[2], 0, 0, leader_epoch=0)])
while consumer.poll(1) is None:
    pass
`

// The deadlock is a race that takes this request: see TestLibrdkafkaNeverSendsTheRequestThatCanDeadlockIt.
func TestLibrdkafkaSendsNoRequestThatCanDeadlockItForALeaderEpochOfItsOwn(t *testing.T) {
	r := newRig(t, 1, func(r *rig) { r.firstNodes = 1 })
	folder, err := Librdkafka.Folder()
	r.must(err)
	r.produce(Librdkafka, loadOf("only", 1), nil)
	log, err := exec.CommandContext(r.ctx, filepath.Join(folder, "bin", "python"), "-c", seekWithAnEpoch, r.seeds()[0], r.name).CombinedOutput()
	if err != nil || !strings.Contains(string(log), "Sent FetchRequest") {
		t.Fatalf("%v: %s", err, log)
	}
	if strings.Contains(string(log), "Sent OffsetForLeaderEpochRequest") {
		known.Shows(t, "librdkafka-deadlock", "it asks where its epoch ended")
	}
}
