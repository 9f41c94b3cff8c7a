package lane

import (
	"testing"

	"driftlog/internal/format"
)

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func readsOfIndexes(indexes ...int32) (reads []Read) {
	for _, i := range indexes {
		reads = append(reads, Read{Partition: format.Partition{Topic: 7, Index: i}})
	}
	return reads
}

func runIn(topic format.TopicID, index int32) []format.Run {
	return []format.Run{{Partition: format.Partition{Topic: topic, Index: index}}}
}

func TestACommitWakesOnlyTheReadersOfItsPartitions(t *testing.T) {
	var ws Waiters
	first, _ := ws.Watch(nil).Begin(readsOfIndexes(1, 2))
	second, _ := ws.Watch(nil).Begin(readsOfIndexes(3))
	if ws.Wake(runIn(8, 2)); isClosed(first) {
		t.Fatal("woken by another topic")
	}
	if ws.Wake(runIn(7, 2)); !isClosed(first) || isClosed(second) {
		t.Fatalf("woken: its reader %v, another %v", isClosed(first), isClosed(second))
	}
	ws.Wake(runIn(7, 1)) // of a reader that is awake already
	if ws.WakeAll(); !isClosed(second) {
		t.Fatal("a change of any kind left a reader waiting")
	}
}

func TestAReaderMissesNothingThatHappensDuringItsRead(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*Waiters)
		wakes  bool
	}{
		"its partition": {func(ws *Waiters) { ws.Wake(runIn(7, 2)) }, true},
		"another":       {func(ws *Waiters) { ws.Wake(runIn(7, 3)) }, false},
		"everything":    {(*Waiters).WakeAll, true},
	} {
		var ws Waiters
		watch := ws.Watch(nil)
		c.change(&ws)
		if changed, _ := watch.Begin(readsOfIndexes(1, 2)); isClosed(changed) != c.wakes {
			t.Errorf("%s changed during the read: woken is %v", name, !c.wakes)
		}
		if changed, _ := ws.Watch(nil).Begin(readsOfIndexes(1, 2)); isClosed(changed) {
			t.Errorf("%s changed before the read, and woke its reader", name)
		}
	}
}

func TestAReadThatIsLoadingWaitsForAnyChange(t *testing.T) {
	var ws Waiters
	var anything Signal
	reads := readsOfIndexes(1, 2)
	reads[1].Loading = true
	changed, _ := ws.Watch(anything.Next()).Begin(reads)
	if anything.Raise(); !isClosed(changed) {
		t.Fatal("not woken")
	}
}

func TestReadersThatHaveGivenUpAreForgotten(t *testing.T) {
	var ws Waiters
	patient, _ := ws.Watch(nil).Begin(readsOfIndexes(1))
	for range 10_000 {
		_, end := ws.Watch(nil).Begin(readsOfIndexes(1))
		end()
	}
	if kept := cap(ws.all.waiters) + cap(ws.listOf(readsOfIndexes(1)[0].Partition).waiters); kept > 16 {
		t.Errorf("room for %d readers is kept, and one waits", kept)
	}
	if ws.Wake(runIn(7, 1)); !isClosed(patient) {
		t.Error("the one that waits was forgotten too")
	}
}

func TestAReplicasChangeWakesNoReaderOfAnOwnedLane(t *testing.T) {
	var ws Waiters
	begin := func(reads ...Read) <-chan struct{} {
		changed, _ := ws.Watch(nil).Begin(reads)
		return changed
	}
	owned, mixed, endless := begin(Read{ByOwner: true}), begin(Read{ByOwner: true}, Read{}), begin(Read{Loading: true, End: -1})
	if ws.Wake(runIn(7, 1)); isClosed(endless) {
		t.Error("a reader that waits for a replica was woken by another partition")
	}
	during := ws.Watch(nil)
	if ws.WakeUnowned(); isClosed(owned) || !isClosed(mixed) || !isClosed(endless) {
		t.Errorf("woken: at an owner %v, at both %v, with no end %v", isClosed(owned), isClosed(mixed), isClosed(endless))
	}
	if changed, _ := during.Begin([]Read{{}}); !isClosed(changed) {
		t.Error("a change during the read was missed")
	}
}
