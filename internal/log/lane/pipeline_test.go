package lane

import (
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/log/fold"
)

func TestAnOwnerThatTurnsABatchAwayTakesNoneThatFollowsIt(t *testing.T) {
	owner := newStage(t).found()
	broken, other := owner.connect(1, 10), owner.connect(2, 10)
	follow := func(l *line, want error) {
		t.Helper()
		got := owner.sendAs(Append{Partition: payments, Batch: header(-1, -1, -1, 1), Sender: l.Sender, Follows: true})
		owner.settle()
		owner.stage.wantError(got, want)
	}
	if err := owner.freeze(fold.Cargo{Partitions: []format.Partition{payments}}); err != nil {
		t.Fatal(err)
	}
	owner.stage.wantError(broken.send(), ErrNotOwner)
	if err := owner.freeze(fold.Cargo{}); err != nil { // the move is called off
		t.Fatal(err)
	}
	follow(other, nil)
	got := owner.sendAs(Append{Partition: payments, Batch: header(-1, -1, -1, 1), Sender: broken.Sender, Follows: true})
	owner.stage.wantError(got, ErrNotOwner)

	broken.want(nil) // its node sends the first again
	follow(broken, nil)
}
