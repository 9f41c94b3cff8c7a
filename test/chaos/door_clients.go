package chaos

import (
	"net/netip"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/door/protocol"
	"driftlog/test/chaos/history"
)

// This file says which of a session's clients go through its doors, if it has any.

// doorSeeds lead to the doors if there are any.
func (s *session) doorSeeds() []string {
	if s.doorName == "" {
		return s.seeds()
	}
	return []string{s.doorName}
}

// eitherSeeds sends every second client through the doors, so that both kinds share topics, groups and transactional ids.
func (s *session) eitherSeeds() []string {
	if s.newcomers.Add(1)%2 == 0 {
		return s.seeds()
	}
	return s.doorSeeds()
}

func isStock(clientOrGroup string) bool { return strings.HasSuffix(clientOrGroup, history.StockSuffix) }

func (s *session) isDoor(address string) bool {
	name, _ := netip.ParseAddrPort(s.doorName)
	dialled, err := netip.ParseAddrPort(address)
	return err == nil && dialled.Addr() == name.Addr() && dialled.Port()-name.Port() <= protocol.Brokers
}

// startStockClients adds franz-go clients with no settings, which count on the doors alone.
func (s *session) startStockClients(p *phases, rate float64) {
	const producers, share = 2, 0.1
	if s.doorName == "" {
		return
	}
	for range producers {
		stock := producer{history.Main, mainPartitions, rate * share, dialDirectly, history.StockSuffix}
		p.writers.Go(func() { s.produce(p.writing, p.life, stock) })
	}
	classic, serverSide := p.newGroup(history.SteadyPrefix+history.StockSuffix), p.newGroup(serverSideGroup+history.StockSuffix)
	for range membersPerGroup {
		p.readers.Go(func() { s.consume(p.life, classic) })
	}
	p.readers.Go(func() { s.consume(p.life, serverSide, kgo.ServerSideBalancer()) })
}
