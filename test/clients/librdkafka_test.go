//go:build clients

package clients

import (
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
)

// The deadlock itself is a race that one consumer loses about once in an hour of faults. It takes an
// OffsetForLeaderEpoch request, so this wants none, whether a position came from a batch or a commit.
func TestLibrdkafkaNeverSendsTheRequestThatCanDeadlockIt(t *testing.T) {
	inEachShape(t, func(t *testing.T, s shape) {
		r := newRig(t, manyPartitions, s)
		r.must(Librdkafka.Install())
		r.produce(Librdkafka, loadOf("early", eventsPerLoad), nil)
		r.commitEndsOfEvenPartitions()
		consumer := r.startConsumer(Librdkafka, Settings{"debug": "protocol"})
		r.waitForEqualShares(consumer)
		r.waitFor("the group to commit everything", r.committedToEnd)

		r.coordinator().Kill()
		r.waitToRead(r.produce(Librdkafka, loadOf("late", eventsPerLoad), nil), consumer)
		r.stop(consumer)
		log := consumer.log.String()
		if asked := strings.Count(log, "Sent OffsetForLeaderEpochRequest"); asked > 0 || !strings.Contains(log, "Sent FetchRequest") {
			t.Errorf("its log has %d such requests, or shows no requests at all", asked)
		}
	})
}

// commitEndsOfEvenPartitions commits with leader epochs, as a member with another client would.
func (r *rig) commitEndsOfEvenPartitions() {
	ends, err := r.admin.ListEndOffsets(r.ctx, r.name)
	r.must(err)
	offsets := ends.Offsets()
	offsets.KeepFunc(func(o kadm.Offset) bool { return o.Partition%2 == 0 })
	r.must(r.admin.CommitAllOffsets(r.ctx, r.name, offsets))
}
