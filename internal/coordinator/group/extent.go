package group

import (
	"slices"

	"driftlog/internal/format"
)

// An Extent is how much an answer would hold: so many items, with so many bytes of names and other data. It lets a
// caller find the memory before it asks. Like a [Summary] it costs no round trip, and so is only an estimate.
type Extent struct{ Items, Bytes int }

// ListExtent is for [Coordinator.List].
func (c *Coordinator) ListExtent() (e Extent) {
	c.machines.Inspect(e.addGroups)
	return e
}

// BytesElsewhere is roughly what other nodes' groups take, of which this node knows no more.
func (c *Coordinator) BytesElsewhere() int { return c.machines.BytesElsewhere() }

func (e *Extent) addGroups(m *machine) {
	for name, g := range m.groups {
		e.Items, e.Bytes = e.Items+1, e.Bytes+len(name)+len(g.membership.listing().ProtocolType)
	}
}

// CommitsExtent is for a fetch of all a group's commits.
func (c *Coordinator) CommitsExtent(name string) (e Extent) {
	c.inspect(name, func(g *group) {
		for _, commit := range g.commits {
			e.Items, e.Bytes = e.Items+1, e.Bytes+len(commit.Metadata)
		}
	})
	return e
}

// MembersExtent is for a group's description, under either protocol.
func (c *Coordinator) MembersExtent(name string) (e Extent) {
	c.inspect(name, func(g *group) { e = g.membership.extent() })
	return e
}

// JoinedExtent is the members that a leader is given again, with no rebalance. It is nothing for a join that has to wait for others.
func (c *Coordinator) JoinedExtent(r JoinRequest) (e Extent) {
	c.inspect(r.Group, func(g *group) {
		classic, ok := g.membership.(*classic)
		if !ok || classic.members[classic.leader] == nil {
			return
		}
		leader := classic.members[classic.leader]
		repeats := classic.phase == syncing && r.From.Member == leader.id
		restarts := classic.phase == stable && r.From.Member == "" && r.From.Instance != "" && r.From.Instance == leader.instance
		if repeats && r.validate() == nil && slices.EqualFunc(leader.protocols, r.asMember("").protocols, Protocol.equal) || restarts {
			e = classic.extent()
		}
	})
	return e
}

// SyncedBytes is the assignment that a sync would get from a stable group. It is 0 for one that may have to wait for the leader.
func (c *Coordinator) SyncedBytes(name string, from Identity) (bytes int) {
	c.inspect(name, func(g *group) {
		if classic, ok := g.membership.(*classic); ok && classic.phase == stable && g.generation == from.Generation {
			if member := classic.members[from.Member]; member != nil {
				bytes = len(member.assignment)
			}
		}
	})
	return bytes
}

// AssignmentExtent is for a [Standing] with a member's assignment, which is made afresh.
func (c *Coordinator) AssignmentExtent(name, memberID string) (e Extent) {
	const partitionBytes = 20
	c.inspect(name, func(g *group) {
		if consumer, ok := g.membership.(*consumer); ok && consumer.members[memberID] != nil {
			e.add(consumer.members[memberID].target, partitionBytes)
		}
	})
	return e
}

// add counts an item for each topic.
func (e *Extent) add(assignment Assignment, partitionBytes int) {
	for i, p := range assignment {
		if e.Bytes += partitionBytes; i == 0 || p.Topic != assignment[i-1].Topic {
			e.Items++
		}
	}
}

func (c *Coordinator) inspect(name string, look func(*group)) {
	c.machines.InspectShard(format.ShardOf(name), func(m *machine) {
		if g := m.groups[name]; g != nil {
			look(g)
		}
	})
}

func (c *classic) extent() (e Extent) {
	for _, member := range c.members {
		e.Items++
		e.Bytes += len(member.id) + len(member.instance) + len(member.client.ID) + len(member.assignment)
		for _, protocol := range member.protocols {
			e.Bytes += len(protocol.Metadata)
		}
	}
	return e
}

func (c *consumer) extent() (e Extent) {
	const indexBytes = 4
	for _, member := range c.members {
		e.Items += 1 + len(member.names)
		e.Bytes += len(member.id) + len(member.instance) + len(member.rack) + len(member.client.ID) + len(member.pattern)
		for _, name := range member.names {
			e.Bytes += len(name)
		}
		e.add(member.assigned, indexBytes)
		e.add(member.target, indexBytes)
	}
	return e
}
