package lane

import (
	"encoding/binary"
	"testing"
	"time"

	"driftlog/internal/format"
)

// connectAtDoor is for a node that had been running for some time when the owner began.
func (a *actor) connectAtDoor(broker int64, node format.NodeID, headStart time.Duration) *line {
	l := a.connect(1, node)
	l.Connection += headStart
	l.PlaceAtDoor(broker)
	return l
}

func TestAConnectionAtOneNodeVouchesForNoneAtAnotherBehindADoor(t *testing.T) {
	owner := newStage(t).found()
	left := owner.connectAtDoor(0, 10, time.Hour)
	left.want(nil)
	owner.connectAtDoor(1, 20, 0).want(nil)
	owner.connectAtDoor(0, 30, 0).want(nil) // a namesake, with the old map
	left.want(ErrOldRoute)
}

func TestNamesakesBehindADoorAreNotDoubtedWhenTheirMembersCanNoLongerDateThem(t *testing.T) {
	owner := newStage(t).found()
	owner.connectAtDoor(1, 20, 0).want(nil)
	lines := []*line{owner.connectAtDoor(0, 10, time.Hour), owner.connectAtDoor(0, 30, 0)}
	for range 2 {
		for _, l := range lines {
			l.want(nil)
			l.Connected = time.Time{}
		}
	}
}

func TestABatchThatADoorLeftBehindAtAnotherNodeIsRefusedOnceItIsASecondLate(t *testing.T) {
	for late, want := range map[time.Duration]error{500 * time.Millisecond: nil, 2 * time.Second: ErrOldRoute} {
		owner := newStage(t).found()
		send := func(from *line, arrived int64) *sent {
			sender, b := from.Sender, header(-1, -1, -1, 1)
			sender.Spared, sender.Shared, sender.Arrived = true, true, time.UnixMilli(arrived)
			binary.BigEndian.PutUint64(b[27:], uint64(arrived))
			got := owner.sendAs(Append{Batch: b, Sender: sender})
			owner.settle()
			return got
		}
		left := owner.connectAtDoor(0, 10, 0)
		owner.stage.wantError(send(left, owner.stamp()), nil)
		delayed := owner.stamp()
		owner.elapse(late)
		owner.stage.wantError(send(owner.connectAtDoor(0, 20, 0), owner.stamp()), nil)
		owner.stage.wantError(send(left, delayed), want)

		namesake, slow := owner.connectAtDoor(0, 30, 0), owner.connectAtDoor(0, 40, 0)
		owner.elapse(5 * time.Second)
		delayed = owner.stamp()
		owner.elapse(late)
		owner.stage.wantError(send(namesake, owner.stamp()), nil)
		owner.stage.wantError(send(slow, delayed), nil) // the other has been there all the while
	}
}
