package lane

import (
	"slices"
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/log/fold"
)

func TestOnlyATransactionsRecordsNeedOtherLanesAndCheckpointsKeepThat(t *testing.T) {
	s := newStage(t)
	owner, other := s.found(), format.LaneSlot{Lane: 1, At: format.Position{Epoch: 2, Slot: 9}}
	owner.Others = &Progress{}
	owner.Others.Committed(format.LaneSlot{At: owner.State().Next})
	owner.Others.Hear(other)
	for _, step := range []struct {
		kind byte
		want format.Needs
	}{{1, nil}, {format.LastTransactionKind, format.Needs{other}}, {1, format.Needs{other}}} {
		owner.Write([]format.ShardRecord{{Key: string(step.kind), Value: []byte{1}}}, s.must)
		owner.flush()
		for _, next := range []func(){func() { owner.checkpoint() }, func() {}} {
			if state, err := fold.ReadBare(t.Context(), s, 0); err != nil || !slices.Equal(state.Needs, step.want) {
				t.Errorf("after a record of kind %d the lane needs %v, want %v: %v", step.kind, state.Needs, step.want, err)
			}
			next()
		}
	}
}
