package admission

import (
	"testing"
	"time"
)

func (l *line) admitAll() (order string) {
	for l.Waiting() > 0 {
		l.Refill()
		for _, place := range l.Admit() {
			order += place.Client.(string)
		}
	}
	return order
}

func TestOnlyABurstGetsInUntilAProcessorIsSpare(t *testing.T) {
	l, entered := newLine(), int64(0)
	for ; l.TryEnter(1000, false); entered++ {
		if asked := len(l.Due()) > 0; asked != l.WantsRefill() {
			t.Fatalf("after %d requests, the keeper has been called: %v", entered, asked)
		}
	}
	if entered != burstSlices*sliceWork/workOf(1000)+1 || !l.WantsRefill() {
		t.Fatalf("%d requests got in", entered)
	}
	for range 3 * entered {
		l.Enqueue(&Place{Bytes: 1000, Patience: patient})
	}
	if len(l.Admit()) > 0 {
		t.Error("the queue moves before a processor is spare")
	}
	if l.Refill(); l.TryEnter(1000, false) {
		t.Error("a newcomer passes the queue")
	}
	if turns := len(l.Admit()); int64(turns) != sliceWork/workOf(1000)+1 || len(l.Admit()) > 0 {
		t.Errorf("a spare processor lets %d in", turns)
	}
}

func TestSequelsGoFirstAndTheStaleLastNewestFirst(t *testing.T) {
	l := newLine()
	enqueue := func(name string, sequel bool) {
		l.Enqueue(&Place{Client: name, Bytes: sliceWork, Patience: hasty, Sequel: sequel})
	}
	enqueue("a", false)
	enqueue("b", false)
	l.now += hasty
	enqueue("c", false)
	enqueue("d", false)
	enqueue("e", true)
	if order := l.admitAll(); order != "ecdba" {
		t.Errorf("they were admitted as %s", order)
	}
}

func TestRequestsLeaveTheQueueWithTheirClients(t *testing.T) {
	l := newLine()
	for name, patience := range map[string]time.Duration{"timed out": hasty, "hung up": patient, "waits": patient} {
		l.Enqueue(&Place{Client: name, Bytes: 1, Patience: patience})
	}
	l.now += 3 * hasty
	if lost := l.GivenUp(func(p *Place) bool { return p.Client == "hung up" }); len(lost) != 2 {
		t.Errorf("%d have left", len(lost))
	}
	if order := l.admitAll(); order != "waits" {
		t.Errorf("admitted: %s", order)
	}
}
