package keeper

import (
	"testing"
	"time"

	"driftlog/internal/door/protocol"
)

// n0 and n1 are one lane's crew, n2 is another's, and n3 is in none.
func twoCrews(t *testing.T) (w *world, queue func(node, clients int, age time.Duration)) {
	w = newWorld(t, 4)
	w.change(w.nodes, func(v *protocol.View) {
		v.Lanes = []protocol.Lane{{Crew: []protocol.Share{{Node: "n0", Weight: 1000}, {Node: "n1", Weight: 1}}}, {Crew: []protocol.Share{{Node: "n2", Weight: 1}}}}
	})
	w.run(200 * ms)
	return w, func(node, clients int, age time.Duration) {
		w.pathTo(w.nodes[node].address).Queue = Queue{clients, w.now - age}
	}
}

func TestNewClientsPassAQueueForTheCrewAndThenForOtherCrews(t *testing.T) {
	w, queue := twoCrews(t)
	queue(0, minQueue-1, time.Second)
	w.leads(0, "n0")
	queue(0, 100, queueTime/2)
	w.leads(0, "n0")
	queue(0, minQueue, queueTime)
	w.leads(0, "n1")
	queue(1, minQueue, 0)
	w.leads(0, "n2")
	queue(2, minQueue, 0)
	w.leads(0, "n0")
}

func TestARemoteSitesRoundTripIsNoQueue(t *testing.T) {
	w, queue := twoCrews(t)
	for _, n := range w.nodes {
		n.roundTrip = 150 * ms
	}
	w.run(5 * time.Second)
	queue(0, 100, 150*ms)
	w.leads(0, "n0")
}

func TestClientsThatPassedAQueueAreBroughtBack(t *testing.T) {
	w, queue := twoCrews(t)
	queue(0, minQueue, queueTime)
	queue(1, minQueue, queueTime)
	for range 30 {
		w.leads(0, "n2")
	}
	queue(0, 0, 0)
	queue(1, 0, 0)
	w.run(30 * time.Second)
	if back := len(w.pathTo("n0:1").seats) + len(w.pathTo("n1:1").seats); back != 30 || w.moves != 30 {
		t.Errorf("%d are back with their crew, after %d moves", back, w.moves)
	}
}
