package steer

import (
	"cmp"
	"slices"

	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
)

// A hint lists brokers' addresses (KIP-951). If it gives a silent broker a living node's address, franz-go and librdkafka
// drop their connections to the silent one, and send all that was waiting there to its alias, which serves it as any
// node would. Their next Metadata has the true addresses again.

func hasID(brokers []wire.Broker, id int32) bool { return indexOfID(brokers, id) >= 0 }

// indexOfID copies no Broker, as [slices.IndexFunc] would.
func indexOfID(brokers []wire.Broker, id int32) int {
	for i := range brokers {
		if brokers[i].ID == id {
			return i
		}
	}
	return -1
}

// aliasAbsent names an alias for each node that the client may be using, or may yet ask for Metadata.
func (h *hintedBrokers) aliasAbsent(routes clientMap, r *nodeSnapshot, bears func(*absence) bool) {
	h.alias(routes, r, slices.DeleteFunc(slices.Clone(r.absences), func(a absence) bool {
		return !bears(&a) || !(a.silent && r.at-a.since < MapMemory) && !a.strikes(routes.client)
	}))
}

// keptAliases are for Metadata, which must not drop an alias while an append is on its way there. franz-go would ask again 5 s later,
// of any node. Each such question may go to one that has just frozen, and no hint works until it times out. For librdkafka see [directConn.lingering].
func (c *directConn) keptAliases(q MetadataQuery) []wire.Broker {
	if !c.takesAliases() {
		return nil
	}
	var kept hintedBrokers
	r, routes := c.snapshot(), c.mapFor(q.Request)
	kept.alias(routes, r, slices.DeleteFunc(slices.Clone(r.absences), func(a absence) bool {
		return !a.silent || r.at-a.since > LingerTime || !a.mayHoldRequests(q, routes.client)
	}))
	return kept
}

// mayHoldRequests allows for librdkafka's sending a transaction's offsets to a coordinator that is not in its map.
func (a *absence) mayHoldRequests(q MetadataQuery, client compat.Client) bool {
	return a.strikes(client) || q.Gets(compat.SpareJoins) && a.owned()
}

// asksAnyBroker is true of a franz-go that is at work, and not of a tool that lists every topic or has just started.
func (c *directConn) asksAnyBroker(topics int) bool {
	return topics > 0 && c.asksSeldom() && c.client.Discovered() && c.takesAliases()
}

// withoutShut leaves out an owner that has said that clients cannot reach it, and is now only a replica. For as long as
// franz-go has its address, it sends its heartbeats there, and some of its requests for Metadata. librdkafka too keeps a coordinator
// that is listed. Its releases that drop one which is not are those that need [compat.SpareJoins].
func (c *directConn) withoutShut(named []wire.Broker, topics int) []wire.Broker {
	if !c.asksAnyBroker(topics) && !c.client.Gets(compat.SpareJoins) {
		return named
	}
	r := c.snapshot()
	return slices.DeleteFunc(named, func(b wire.Broker) bool {
		a := r.absenceOf(b.ID)
		return a != nil && a.declared && !a.listed
	})
}

// alias adds those of some brokers that are still absent, each at the address of the client's alias for it.
// It adds the living too, since the client may have one of them at an earlier alias.
// After a failure a node does this for thousands of clients at once, so its cost must not grow with the square of the nodes.
func (h *hintedBrokers) alias(routes clientMap, r *nodeSnapshot, absent []absence) {
	living, hinted := routes.routes.Nodes().present(), *h
	absent = slices.DeleteFunc(absent, func(a absence) bool { return hasID(living, a.ID) || hasID(hinted, a.ID) })
	// A node that has just lost most of the others may be the one that is cut off, and must not draw all clients to itself.
	lately := 0
	for i := range absent {
		if r.at-absent[i].since <= LingerTime {
			lately++
		}
	}
	if len(absent) == 0 || len(living) == 0 || lately > len(living) {
		return
	}
	*h = slices.Grow(*h, len(absent)+len(living))
	for _, a := range absent {
		alias := a.aliasFor(routes.client, r.crews, living)
		alias.ID = a.ID
		*h = append(*h, alias)
	}
	for _, b := range living {
		if !hasID(hinted, b.ID) {
			*h = append(*h, b)
		}
	}
}

// aliasFor is the same at every node, or each hint would break the client's connection again. It is in the client's
// map, so that the client is told if the alias fails in turn, and for the same lane if that has a node.
func (a *absence) aliasFor(client compat.Client, crews []Crew, living []wire.Broker) wire.Broker {
	first := 0
	if len(a.crews) > 0 {
		first = max(0, slices.IndexFunc(crews, func(k Crew) bool { return k.Lane == a.crews[0].Lane }))
	}
	for i := range crews {
		var near []wire.Broker
		for _, id := range crews[(first+i)%len(crews)].For(client) {
			if at := indexOfID(living, id); at >= 0 {
				near = append(near, living[at])
			}
		}
		if len(near) > 0 {
			living = near
			break
		}
	}
	rank := func(b wire.Broker) uint64 { return format.Mix(client.Key+uint64(a.ID), b.ID) }
	return slices.MaxFunc(living, func(x, y wire.Broker) int { return cmp.Compare(rank(x), rank(y)) })
}
