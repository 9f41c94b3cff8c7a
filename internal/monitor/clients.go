package monitor

import (
	"context"
	"maps"
	"slices"
	"sync"

	"driftlog/internal/cluster"
	"driftlog/internal/cluster/mesh"
	"driftlog/internal/format"
	"driftlog/internal/kafka/api"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/timing"
)

// maxClients bounds a page of the whole cluster's.
const maxClients = 5000

// Clients gathers a page from every node, for one asker at a time. Each client in it has all its connections at the nodes that answered.
func (m *Monitor) Clients(ctx context.Context, q format.ClientsQuestion) (format.ClientsPage, error) {
	select {
	case m.listing() <- struct{}{}:
		defer func() { <-m.listing() }()
	case <-ctx.Done():
		return format.ClientsPage{}, ctx.Err()
	}
	asking, cancel := context.WithTimeout(ctx, api.RateWindow+2*timing.PeerAnswer)
	defer cancel()
	var sum clientSum
	var mu sync.Mutex
	var nodes sync.WaitGroup
	view := m.Cluster.View()
	for _, node := range view.Beating { // which are alive, and out of reach
		sum.silent = append(sum.silent, node.Address())
	}
	for _, node := range view.Nodes {
		nodes.Go(func() {
			page, err := cluster.Ask(asking, m.Cluster, node, mesh.Clients, m.OwnClients, q)
			mu.Lock()
			defer mu.Unlock()
			if sum.add(page); err != nil {
				sum.silent = append(sum.silent, node.Address())
			}
		})
	}
	nodes.Wait()
	return sum.page(q.Flagged), ctx.Err()
}

func (m *Monitor) listing() chan struct{} {
	m.makeTurn.Do(func() { m.listingTurn = make(chan struct{}, 1) })
	return m.listingTurn
}

// A clientSum joins nodes' pages. It is whole only up to next, which is where the shortest of them was cut.
type clientSum struct {
	clients map[format.ClientKey]format.Client
	next    *format.ClientKey
	silent  []string
}

func (s *clientSum) add(page format.ClientsPage) {
	if s.clients == nil {
		s.clients = map[format.ClientKey]format.Client{}
	}
	for _, c := range page.Clients {
		sum := s.clients[c.ClientKey]
		sum.Add(c)
		s.clients[c.ClientKey] = sum
	}
	s.cutAt(page.Next)
	if len(s.clients) > maxClients {
		s.cutAt(&slices.SortedFunc(maps.Keys(s.clients), format.ClientKey.Compare)[maxClients-1])
	}
}

func (s *clientSum) cutAt(last *format.ClientKey) {
	if last != nil && (s.next == nil || last.Compare(*s.next) < 0) {
		s.next = new(*last)
	}
	maps.DeleteFunc(s.clients, func(key format.ClientKey, _ format.Client) bool { return s.next != nil && key.Compare(*s.next) > 0 })
}

// page marks the clients only now, since what one does may be spread over several nodes.
func (s *clientSum) page(onlyFlagged bool) format.ClientsPage {
	page := format.ClientsPage{Clients: []format.Client{}, Next: s.next, Silent: slices.Sorted(slices.Values(s.silent))}
	for _, key := range slices.SortedFunc(maps.Keys(s.clients), format.ClientKey.Compare) {
		c := s.clients[key]
		plain := c.Uses&format.AppendsPlainly != 0
		if plain || c.Uses&format.AppendsIdempotently != 0 {
			c.Idempotent = new(!plain)
		}
		if c.Issues, c.Uses = compat.Defects(c.Software, c.Version, c.Uses), 0; !onlyFlagged || plain || c.Refused || c.Issues != nil {
			page.Clients = append(page.Clients, c)
		}
	}
	return page
}
