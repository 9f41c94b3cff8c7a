package lanes

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/chain"
)

func TestATakeoverHearsItsPeersAndWaitsLittleForThoseThatDoNotAnswer(t *testing.T) {
	const owner, frozen, dead, behind, ahead, late = 1, 2, 3, 4, 5, 6
	at := func(slot format.Slot) format.Position { return format.Position{Epoch: 3, Slot: slot} }
	ask := func(ctx context.Context, peer *format.Statement, _ format.LaneID) (format.Position, error) {
		switch peer.ID {
		case owner, frozen:
			<-ctx.Done()
			return format.Position{}, ctx.Err()
		case dead:
			return format.Position{}, errors.New("refused")
		case late:
			time.Sleep(2 * strangersWait)
		}
		time.Sleep(time.Millisecond)
		return at(format.Slot(peer.ID)), nil
	}
	for name, test := range map[string]struct {
		peers      []format.NodeID
		followed   bool
		seen, then format.Position
		took       time.Duration
	}{
		"none answers":            {[]format.NodeID{owner, dead}, false, chain.Nowhere, chain.Nowhere, 0},
		"all but the owner do":    {[]format.NodeID{owner, ahead, dead, behind}, false, at(ahead), at(ahead), time.Millisecond},
		"one is frozen":           {[]format.NodeID{frozen, ahead}, false, at(ahead), at(ahead), strangersWait},
		"a standby's is frozen":   {[]format.NodeID{frozen, ahead}, true, at(ahead), at(ahead), standbysWait},
		"one is for the next try": {[]format.NodeID{late, behind}, false, at(behind), at(late), strangersWait},
	} {
		synctest.Test(t, func(t *testing.T) {
			var w witnesses
			var peers []*format.Statement
			for _, id := range test.peers {
				peers = append(peers, &format.Statement{ID: id})
			}
			began := time.Now()
			if seen := w.ask(t.Context(), 0, peers, owner, test.followed, ask)(); seen != test.seen || time.Since(began) != test.took {
				t.Errorf("%s: it learnt of %v in %v", name, seen, time.Since(began))
			}
			time.Sleep(time.Minute)
			if seen, other := w.note(0, chain.Nowhere), w.note(1, chain.Nowhere); seen != test.then || other != chain.Nowhere {
				t.Errorf("%s: later it knows of %v, and of %v in another lane", name, seen, other)
			}
		})
	}
}

func TestOfHundredsATakeoverAsksThoseThatHaveHadToDoWithTheLane(t *testing.T) {
	const lane = 7
	nodes := make([]*format.Statement, 500)
	for i := range nodes {
		nodes[i] = &format.Statement{ID: format.NodeID(i + 1)}
	}
	nodes[0].Claims, nodes[1].Warm, nodes[2].Seat = []format.Claim{{Lane: lane}}, []format.LaneID{lane}, format.Seat{Taken: true, Lane: lane}
	asked, readers := likeliest(nodes, lane), (&routing.View{Self: nodes[3], Nodes: nodes}).Lenders(lane)
	for _, m := range append(readers, nodes[:3]...) {
		if !slices.Contains(asked, m) || len(asked) != maxAsked {
			t.Fatalf("it asks %d, and should ask %v", len(asked), m.ID)
		}
	}
}
