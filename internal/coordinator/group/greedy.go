package group

import "driftlog/internal/coordinator/shard"

// A group's members may take all of a shard's room, since a large group needs it. They must not keep other groups out by that.

// greedy is the group whose members take the most, if that is a large part of the room. It is looked for only when room is short.
type greedy struct {
	name  string
	bytes int // 0 if there is none
	// othersBytes is the least that the rest of the shard has been seen to take since then. shardBytes is the whole, at the last look.
	othersBytes, shardBytes int
}

func (g *group) hasRoomBesideGreedy(need shard.Need, growth int) bool {
	greedy := g.machine.findGreedy()
	return greedy.bytes > 0 && greedy.name != g.name && g.machine.state.HasRoomBeside(need, growth, greedy.bytes, greedy.othersBytes)
}

func (m *machine) findGreedy() greedy {
	found := greedy{shardBytes: m.state.Bytes()}
	if found.shardBytes == m.greedy.shardBytes {
		return m.greedy
	}
	for name, g := range m.groups {
		if bytes := g.membership.bytes(); m.state.IsGreedy(bytes) && (bytes > found.bytes || bytes == found.bytes && name < found.name) {
			found.name, found.bytes = name, bytes
		}
	}
	found.othersBytes = found.shardBytes - found.bytes
	if m.greedy.bytes > 0 && m.greedy.name == found.name {
		found.othersBytes = min(found.othersBytes, m.greedy.othersBytes)
	}
	m.greedy = found
	return found
}

func (g *group) memberBytes(kind recordKind, id string) int {
	return -g.machine.state.Growth(memberKey(kind, g.name, id), nil)
}

func (c *classic) bytes() (bytes int) {
	for id, member := range c.members {
		bytes += member.unstoredBytes + c.memberBytes(classicMemberRecord, id)
	}
	for id := range c.offers {
		bytes += c.memberBytes(offerRecord, id)
	}
	return bytes
}

func (c *consumer) bytes() int {
	bytes := assignmentBytes(c.topics)
	for id := range c.members {
		bytes += c.memberBytes(consumerMemberRecord, id)
	}
	return bytes
}

// Holdings makes the machine a [shard.Holder].
func (m *machine) Holdings(add func(maker string, bytes int)) {
	for key, bytes := range m.state.Charges {
		if g := m.groups[shard.NameIn(key)]; g != nil {
			add(g.maker, bytes)
		}
	}
	for _, g := range m.groups {
		switch c := g.membership.(type) {
		case *classic:
			for _, member := range c.members {
				add(g.maker, member.unstoredBytes)
			}
		case *consumer:
			add(g.maker, assignmentBytes(c.topics))
		}
	}
}
