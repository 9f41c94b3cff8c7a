package lane

import (
	"testing"
	"time"

	"driftlog/internal/log/order"
	"driftlog/test/known"
)

// The producer sends one batch to a node, gets a new map, and sends the next to another. The first is the slower.
func TestNoLateBatchOfASparedClientIsStoredBehindALaterOne(t *testing.T) {
	for name, client := range map[string]struct {
		unacked bool
		// rise is how much later the second batch's timestamp is.
		rise int64
	}{
		"with acks=0":               {true, 2},
		"with timestamps that fall": {false, -200},
	} {
		t.Run(name, func(t *testing.T) {
			owner := newStage(t).found()
			old := owner.dial(1, 10)
			next := owner.dial(1, 20)
			old.Unacked, next.Unacked = client.unacked, client.unacked
			old.Fragile, next.Fragile = client.unacked, client.unacked // without acks, batches have no numbers
			old.want(owner.stamp()-300, nil)
			old.want(owner.stamp()-300, nil)
			made := owner.stamp()
			second := next.send(made + client.rise)
			owner.settle()
			first := old.send(made)
			owner.settle()
			if first.Err == nil && second.Err == nil && first.Offset > second.Offset {
				known.Shows(t, "late-batch", "the first batch is at offset %d, and the second at %d", first.Offset, second.Offset)
			}
		})
	}
}

// Two addresses make two clients of one producer, and even the fence does not compare their batches.
func TestNoLateBatchOfAProducerThatNodesSeeAtTwoAddressesIsStoredBehindALaterOne(t *testing.T) {
	owner := newStage(t).found()
	old, next := owner.dial(1, 10), owner.dial(2, 20)
	old.Spared, next.Spared = false, false
	old.want(owner.stamp(), nil)
	made := owner.stamp()
	second := next.send(made + 2)
	owner.settle()
	first := old.send(made)
	owner.settle()
	if first.Err == nil && second.Err == nil && first.Offset > second.Offset {
		known.Shows(t, "late-batch", "the first batch is at offset %d, and the second at %d", first.Offset, second.Offset)
	}
}

func TestNoLateBatchOfAProducerThatSharesItsIDIsStoredBehindALaterOneAfterAPlannedChange(t *testing.T) {
	afterPlannedChanges(t, func(owner *actor, change func(...*spur) *actor) {
		old, next := owner.dial(1, 10), owner.dial(1, 20)
		old.Shared = true
		old.warm()
		made := owner.stamp()
		owner.elapse(2 * order.MaxStragglerWait)
		owner = change(old, next)
		second := next.send(owner.stamp())
		owner.settle()
		first := old.send(made)
		owner.settle()
		if first.Err == nil && second.Err == nil && first.Offset > second.Offset {
			known.Shows(owner.stage, "late-batch", "the first batch is at offset %d, and the second at %d", first.Offset, second.Offset)
		}
	})
}

// A batch is refused with no delay at all, since a straggler would look the same. Either librdkafka or kafka-python makes two batches in one
// millisecond, and its map changes between them. Or two producers share an address and an id, and no node has seen both.
func TestNoTimelyBatchIsRefusedForAStraggler(t *testing.T) {
	for name, younger := range map[string]int64{"a tie": 0, "an unseen twin": 2} {
		t.Run(name, func(t *testing.T) {
			owner := newStage(t).found()
			one, other := owner.dial(1, 20), owner.dial(1, 10).warm()
			owner.elapse(time.Second)
			made := owner.stamp()
			other.want(made+younger, nil)
			timely := one.send(made)
			if owner.settle(); timely.Err == ErrOldRoute {
				known.Shows(t, "late-batch", "it is refused, and its client sends it again behind later ones")
			} else if timely.Err != nil {
				t.Error(timely.Err)
			}
		})
	}
}

// A producer began beside its predecessor, and has long been alone. A twin that has been quiet in this partition would look the same.
func TestNoLateBatchOfAProducerThatOnceSharedItsIDIsStoredBehindALaterOne(t *testing.T) {
	owner := newStage(t).found()
	old, next := owner.dial(1, 10), owner.dial(1, 20)
	old.Shared = true
	old.want(owner.stamp(), nil)
	old.Shared = false
	owner.elapse(time.Minute)
	old.warm()
	made := owner.stamp()
	second := next.send(owner.stamp())
	owner.settle()
	first := old.send(made)
	if owner.settle(); first.Err == nil && second.Err == nil && first.Offset > second.Offset {
		known.Shows(t, "late-batch", "the first batch is at offset %d, and the second at %d", first.Offset, second.Offset)
	} else if second.Err != nil || first.Err != nil && first.Err != ErrOldRoute {
		t.Errorf("the first batch got %v, and the second %v", first.Err, second.Err)
	}
}
