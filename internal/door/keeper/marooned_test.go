package keeper

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"driftlog/internal/door/protocol"
)

// split has the first nodes lose the others, and be lost by them.
func (w *world) split(first int) {
	for side, nodes := range [][]*fakeNode{w.nodes[:first], w.nodes[first:]} {
		w.change(nodes, func(v *protocol.View) {
			for i := range v.Nodes {
				v.Nodes[i].Lost = i < first == (side == 1)
			}
		})
	}
}

func TestNodesThatLoseTheStoreAndTheOthersTogetherLoseTheirClients(t *testing.T) {
	const size = 6
	for marooned := 1; marooned < size; marooned++ {
		w := newWorld(t, size)
		w.fill()
		w.split(marooned)
		var want []string
		for _, n := range w.nodes[:marooned] {
			n.storeless, want = true, append(want, fmt.Sprint(n.id, " ", Marooned))
		}
		w.run(500 * ms)
		slices.Sort(w.cuts)
		w.wantCuts(want...)
		w.fill()
		w.run(time.Second)
		w.wantCuts(want...)
	}
}

func TestNobodyIsMaroonedInAnOutageOfTheStore(t *testing.T) {
	w := newWorld(t, 4)
	w.fill()
	for _, n := range w.nodes { // each finds out in its own time
		n.storeless = true
		w.run(time.Second)
	}
	w.split(2)
	w.run(time.Minute)
	w.wantCuts()
}

func TestADoorIsCorneredAtTheOnlyNodeThatCouldHaveItsClients(t *testing.T) {
	w := newWorld(t, 3)
	first, second := w.pathTo(w.nodes[0].address), w.pathTo(w.nodes[1].address)
	if w.Cornered(first) {
		t.Error("it is cornered while all are well")
	}
	w.nodes[1].shut, w.nodes[2].silent = true, true
	if w.run(time.Second); !w.Cornered(first) || w.Cornered(second) {
		t.Errorf("cornered is %v at the open node, and %v at the shut one", w.Cornered(first), w.Cornered(second))
	}
}
