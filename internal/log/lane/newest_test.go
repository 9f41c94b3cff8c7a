package lane

import (
	"testing"

	"driftlog/internal/batch/batchtest"
)

func TestTheNewestCommittedTimestampIsFoundBehindAnOpenPart(t *testing.T) {
	owner := newStage(t).found()
	draft := batchtest.Draft(batchtest.Events(nil)...)
	draft.FirstTimestamp, draft.MaxTimestamp = 10, 10
	owner.sendAs(Append{Batch: batchtest.Seal(draft)})
	draft.FirstTimestamp, draft.MaxTimestamp = 20, 20
	draft.Attributes, draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = 0x10, 7, 0, 0
	owner.sendAs(Append{Batch: batchtest.Seal(draft), TransactionalID: "ledger", RaisesEpochs: true})
	owner.enlistLast()
	owner.finish(nil)
	q := &Lookup{Partition: payments, LeaderEpoch: AnyLeaderEpoch, Question: NewestTime, Committed: true}
	if LookUp(t.Context(), asked{owner}, asked{owner}, []*Lookup{q}); q.Err != nil || q.Offset != 0 {
		t.Errorf("it is at offset %d: %v", q.Offset, q.Err)
	}
}
