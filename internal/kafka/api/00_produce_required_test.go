package api

import (
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/batch/batchtest"
)

func TestATopicThatRequiresIdempotenceRefusesOtherProducersForGood(t *testing.T) {
	s := startTCP(t)
	s.setForEvents("require.idempotence", "true")
	draft := batchtest.Draft(batchtest.Events([]byte("event"))...)
	draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = 9, 0, 0
	outcomes := s.dial().produce(produceRequest(13, "events", eventOf(1), batchtest.Seal(draft)))
	expectCode(t, "without idempotence", outcomes[0].ErrorCode, kerr.InvalidRecord)
	expectCode(t, "with it", outcomes[1].ErrorCode, nil)
	if message := orEmpty(outcomes[0].ErrorMessage); !strings.Contains(message, "require.idempotence") {
		t.Errorf("the message is %q", message)
	}

	s.setForEvents("require.idempotence", "false")
	if p := s.dial().produce(produceRequest(13, "events", eventOf(1)))[0]; p.ErrorCode != 0 || p.BaseOffset != 0 {
		t.Errorf("once the setting is off, the partition's first batch gets %+v", p)
	}
}
