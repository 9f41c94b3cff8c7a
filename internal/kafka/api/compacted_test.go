package api

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
)

func TestACompactedTopicRefusesAnEventWithNoKey(t *testing.T) {
	s := startTCP(t)
	s.setForEvents("cleanup.policy", "compact")
	withKeys := func(keys ...[]byte) []byte {
		records := batchtest.Events(make([][]byte, len(keys))...)
		for i, key := range keys {
			records[i].Key = key
		}
		return batchtest.Seal(batchtest.Compress(batchtest.Draft(records...), batch.Gzip))
	}
	outcomes := s.dial().produce(produceRequest(13, "events", withKeys([]byte("k"), []byte{}), withKeys([]byte("k"), nil)))
	expectCode(t, "with keys, of which one is empty", outcomes[0].ErrorCode, nil)
	expectCode(t, "with a null key", outcomes[1].ErrorCode, kerr.InvalidRecord)
}

func TestRecordsAreDeletedUnlessTheTopicIsOnlyCompacted(t *testing.T) {
	s := startTCP(t)
	req := &kmsg.DeleteRecordsRequest{Version: 2, Topics: []kmsg.DeleteRecordsRequestTopic{{Topic: "events", Partitions: make([]kmsg.DeleteRecordsRequestTopicPartition, 1)}}}
	for policy, want := range map[string]*kerr.Error{"compact": kerr.PolicyViolation, "compact,delete": nil, "": nil} {
		s.setForEvents("cleanup.policy", policy)
		expectCode(t, policy, ask[*kmsg.DeleteRecordsResponse](s.dial(), req).Topics[0].Partitions[0].ErrorCode, want)
	}
}
