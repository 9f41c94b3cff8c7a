package cluster

import (
	"slices"

	"driftlog/internal/format"
)

// SetReading takes what this node does about readers. A small change of traffic is not worth telling every node.
func (c *Core) SetReading(reading format.Reading) {
	stated := c.self.Reading
	if change := max(reading.Sending-stated.Sending, stated.Sending-reading.Sending); change <= stated.Sending/8 {
		reading.Sending = stated.Sending
	}
	c.self.Reading, c.dirty = reading, c.dirty || !reading.Equal(stated)
}

// OwnsAll reports whether no node but that broker owns a partition.
func (v *View) OwnsAll(broker int32) bool {
	return !slices.ContainsFunc(v.Lanes, func(r Route) bool {
		return r.Owner != nil && r.Owner.Broker != broker && len(r.Holdings.Partitions) > 0
	})
}

// Relays are the reachable nodes that a partition's owner has appointed.
func (v *View) Relays(p format.Partition) (relays []*format.Member) {
	owner, _ := v.Leader(p)
	if owner == nil {
		return nil
	}
	appointments := owner.Reading.Relays
	first, _ := slices.BinarySearchFunc(appointments, format.Appointment{Partition: p}, format.Appointment.Compare)
	for _, a := range appointments[first:] {
		if a.Partition != p {
			break
		}
		if i, found := slices.BinarySearchFunc(v.Members, a.Relay, format.CompareID); found {
			relays = append(relays, v.Members[i])
		}
	}
	return relays
}

// Relaying returns the owner of each partition that this node is to relay.
func (v *View) Relaying() map[format.Partition]*format.Member {
	if v.Self.Condition != format.Ready {
		return nil
	}
	owners := map[format.Partition]*format.Member{}
	for _, m := range v.Members {
		for _, a := range m.Reading.Relays {
			if a.Relay != v.Self.ID {
				continue
			}
			if owner, _ := v.Leader(a.Partition); owner == m {
				owners[a.Partition] = m
			}
		}
	}
	return owners
}
