package forward

import (
	"testing"

	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/laneio"
)

func TestARequestForAPartitionWithoutAnOwnerIsRefusedAndNotHeld(t *testing.T) {
	owners := Owners{
		View:    func() *routing.View { return &routing.View{Self: &format.Statement{Condition: format.Ready}} },
		OwnLane: func(format.Partition) *laneio.Lane { return nil },
	}
	deletions, listings := make([]lane.Deletion, 1), make([]lane.ProducerListing, 1)
	owners.DeleteRecords(t.Context(), deletions)
	owners.DescribeProducers(t.Context(), listings)
	if deletions[0].Err != lane.ErrNotOwner || listings[0].Err != lane.ErrNotOwner {
		t.Errorf("DeleteRecords got %v, and DescribeProducers %v", deletions[0].Err, listings[0].Err)
	}
}
