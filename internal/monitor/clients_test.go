package monitor

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"driftlog/internal/format"
)

func TestPagesOfUnevenNodesGiveEachClientOnceWithAllItsConnections(t *testing.T) {
	const clients, perNode = 12_000, 1000
	random := rand.New(rand.NewPCG(1, 1))
	nodes, want := make([][]format.Client, 40), map[format.ClientKey]int{}
	for i := range clients {
		key := format.ClientKey{ClientID: fmt.Sprintf("%05d", i)}
		for _, n := range random.Perm(1 + i*len(nodes)/clients)[:1+min(i*len(nodes)/clients, 1)] {
			nodes[n], want[key] = append(nodes[n], format.Client{ClientKey: key, Connections: 1}), want[key]+1
		}
	}
	seen := 0
	for after, first := (*format.ClientKey)(nil), true; first || after != nil; first = false {
		var sum clientSum
		for _, own := range nodes {
			page := format.ClientsPage{Clients: slices.DeleteFunc(slices.Clone(own), func(c format.Client) bool { return after != nil && c.Compare(*after) <= 0 })}
			if len(page.Clients) > perNode {
				page.Clients, page.Next = page.Clients[:perNode], &page.Clients[perNode-1].ClientKey
			}
			sum.add(page)
		}
		page := sum.page(false)
		for _, c := range page.Clients {
			if c.ClientID != fmt.Sprintf("%05d", seen) || c.Connections != want[c.ClientKey] || len(page.Clients) > maxClients {
				t.Fatalf("client %d is %+v, in a page of %d", seen, c, len(page.Clients))
			}
			seen++
		}
		after = page.Next
	}
	if seen != clients {
		t.Errorf("%d of %d are listed", seen, clients)
	}
}
