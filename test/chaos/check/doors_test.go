package check

import (
	"strings"
	"testing"

	"driftlog/test/chaos/history"
)

// doorStory has a stock producer's ack come at 115 s, for an event that was sent at 100 s. A fault lasts from 101 to 110 s.
func doorStory(during history.Entry) story {
	h, event := soundStory(), history.NewEventID(9, 0)
	h["began"].Doors = 2
	during.Kind, during.ID, during.Asked, during.At = history.Fault, 90, s(101), s(101)
	h.add(during, history.Entry{Kind: history.Healed, ID: 90, Asked: s(110), At: s(110)},
		history.Entry{Kind: history.Sent, At: s(100), Topic: history.Brief, Partition: 1, Event: event},
		history.Entry{Kind: history.Landed, Asked: s(100.1), At: s(100.1), Events: []history.EventID{event}},
		history.Entry{Kind: history.Acked, At: s(115), Client: "producer" + history.StockSuffix, Topic: history.Brief, Partition: 1, Event: event})
	return h
}

func TestNoFaultOfOneNodeExcusesALongWaitThroughADoor(t *testing.T) {
	for _, c := range []struct {
		fault   history.Entry
		excused bool
	}{
		{history.Entry{Node: "n1", Effect: history.Frozen}, false},
		{history.Entry{Node: "n1", Effect: history.DoorCut}, false},
		{history.Entry{Node: "n1", Effect: history.StoreTrouble}, false},
		{history.Entry{Effect: history.PeerCut}, false},
		{history.Entry{Node: "door-1", Effect: history.DoorDown}, false},
		{history.Entry{Node: "door-1", Effect: history.DoorFrozen}, true},
		{history.Entry{Effect: history.StoreTrouble}, true},
	} {
		report := doorStory(c.fault).judge(t)
		if report.Gate.SafetyOnly = true; failsFor(report, DoorsServe) == c.excused {
			t.Errorf("with %q at %q, the verdict is %v", c.fault.Effect, c.fault.Node, report.Err())
		}
	}
}

func TestARunWithDoorsMustFailThem(t *testing.T) {
	report := doorStory(history.Entry{Node: "door-1", Effect: history.DoorFrozen}).judge(t)
	for _, gate := range []Gate{{}, {SafetyOnly: true, AllFeatures: true}} {
		report.Gate = gate
		if err := report.Err(); err == nil || !strings.Contains(err.Error(), string(DoorEnded)) || strings.Contains(err.Error(), string(DoorFroze)) {
			t.Errorf("no door ended, and the verdict is %v", err)
		}
	}
}

func TestNoFaultOfANodeExcusesALateDeliveryBehindDoors(t *testing.T) {
	for doors, excused := range map[int]bool{0: true, 2: false} {
		h := soundStory()
		h["began"].Doors = doors
		h.deliversLate()
		h.add(asksAFrozenNode...)
		if report := h.judge(t); failsFor(report, DeliveredInTime) == excused || (report.ExcusedAtDoors.Total == 0) != excused {
			t.Errorf("with %d doors:\n%s", doors, text(report))
		}
	}
}
