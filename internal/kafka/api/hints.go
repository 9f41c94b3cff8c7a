package api

import (
	"context"

	"driftlog/internal/format"
)

// A reply that turns a client away from a partition can name its leader for that client, and list
// the leader's address (KIP-951). The client then goes straight there, with no back-off and no
// Metadata request. It ignores a hint whose leader epoch is not newer than its own.

type leaderHint struct {
	known           bool
	id, leaderEpoch int32
}

// hintedBrokers are those that a reply's hints name.
type hintedBrokers []Broker

func (h *hintedBrokers) hint(routes clientMap, p format.Partition) leaderHint {
	leader, leaderEpoch, ok := routes.Leader(p)
	if ok && !hasID(*h, leader.ID) {
		*h = append(*h, leader)
	}
	return leaderHint{ok, leader.ID, leaderEpoch}
}

// introduce lists the living nodes, and returns a hint that moves no partition. librdkafka reads the list only beside some hint.
func (h *hintedBrokers) introduce(routes Routes) leaderHint {
	for _, b := range append(routes.Nodes().present(), routes.Self()) {
		if !hasID(*h, b.ID) {
			*h = append(*h, b)
		}
	}
	return leaderHint{known: true, id: routes.Self().ID}
}

// hintTag ends a partition's part of a reply.
func (e *encoder) hintTag(tag int, hint leaderHint) {
	if !hint.known {
		e.noTags()
		return
	}
	value := encoder{flexible: true}
	value.int32(hint.id)
	value.int32(hint.leaderEpoch)
	value.noTags()
	e.onlyTag(tag, value.buf)
}

// brokersTag ends a reply.
func (e *encoder) brokersTag(brokers hintedBrokers, to *conn) {
	if len(brokers) == 0 {
		e.noTags()
		return
	}
	value := encoder{flexible: true}
	value.length(len(brokers))
	for _, broker := range brokers {
		value.int32(broker.ID)
		value.text(broker.Host)
		value.int32(broker.Port)
		value.nullableText(to.routeRack(broker))
		value.noTags()
	}
	e.onlyTag(0, value.buf)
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
