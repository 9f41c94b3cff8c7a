package api

import (
	"context"

	"driftlog/internal/format"
	"driftlog/internal/kafka/wire"
)

// hintedBrokers are those that a reply's hints name.
type hintedBrokers []wire.Broker

func (h *hintedBrokers) hint(routes clientMap, p format.Partition) wire.LeaderHint {
	leader, leaderEpoch, ok := routes.Leader(p)
	if ok && !hasID(*h, leader.ID) {
		*h = append(*h, leader)
	}
	return wire.LeaderHint{Known: ok, ID: leader.ID, LeaderEpoch: leaderEpoch}
}

// introduce lists the living nodes, and returns a hint that moves no partition. librdkafka reads the list only beside some hint.
func (h *hintedBrokers) introduce(routes Routes) wire.LeaderHint {
	for _, b := range append(routes.Nodes().present(), routes.Self()) {
		if !hasID(*h, b.ID) {
			*h = append(*h, b)
		}
	}
	return wire.LeaderHint{Known: true, ID: routes.Self().ID}
}

// awaitOwners holds a reply while a lane or partition changes hands, so that it can say where to
// go. Replies leave in order, so it gives way as soon as a later one is ready: Java and librdkafka
// ask for metadata on the connections that they append on, and a move affects few partitions.
func awaitOwners(ctx context.Context) { holdReply(ctx, Routes.AwaitOwners) }

// awaitServers is the same, but ends once readers have somewhere to go.
func awaitServers(ctx context.Context) { holdReply(ctx, Routes.AwaitServers) }

func holdReply(ctx context.Context, await func(Routes, context.Context)) {
	c := connOf(ctx)
	c.Hold(ctx, func(ctx context.Context) { await(c.server.backend, ctx) })
}
