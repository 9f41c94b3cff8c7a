package lane

import (
	"testing"
	"time"

	"driftlog/test/known"
)

// The producer sends what it has kept for a node that was away, and its next batch a moment later to another.
// If its twin has been at that one all along, the owner sees no change of route, and so does not wait.
func TestNoBacklogIsStoredBehindALaterBatchThatComesThroughATwinsNode(t *testing.T) {
	for _, withTwin := range []bool{false, true} {
		owner := newStage(t).found()
		returned, next, twin := owner.dial(1, 10), owner.dial(1, 20), owner.dial(1, 20)
		returned.Shared, next.Shared, twin.Shared = true, true, true
		made := returned.warm().owner.stamp()
		if withTwin {
			twin.warm()
		}
		owner.elapse(4 * time.Second)
		returned = owner.dial(1, 11) // a node that has started again is another
		returned.Shared = true

		later := next.send(owner.stamp())
		owner.elapse(20 * time.Millisecond)
		backlog := returned.send(made)
		switch owner.settle(); {
		case later.Err != nil || backlog.Err != nil:
			t.Errorf("with a twin being %v, they get %v and %v", withTwin, backlog.Err, later.Err)
		case backlog.Offset < later.Offset:
		case withTwin:
			known.Shows(t, "late-batch", "the backlog is at offset %d, and the later batch at %d", backlog.Offset, later.Offset)
		default:
			t.Errorf("the backlog is at offset %d, and the later batch at %d", backlog.Offset, later.Offset)
		}
	}
}
