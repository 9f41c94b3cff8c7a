package steer

import (
	"driftlog/internal/format"
	"driftlog/internal/kafka/wire"
)

// A deflection keeps a client's partitions off the node that it asks for Metadata. It is for one reply.
//
// kafka-go asks on one connection, by a timer of up to 6 s, and a request that fails waits for the next turn. Its writer
// gives up on a leader after 7.4 s. That is enough for one turn and not for two, so no one death may cost it both.
// It fails an append for good if the partition has no leader. So one that has no owner is led by a node that will hold its appends.
type deflection struct {
	routes   Cluster
	self     int32
	deputies map[format.LaneID][]wire.Broker // of the lanes so far
	named    []wire.Broker
}

// deflection is nil unless the request is like kafka-go's, which is for all topics.
func (c *directConn) deflection(q MetadataQuery) *deflection {
	if !q.IsNameless() || q.Body.Topics != nil {
		return nil
	}
	routes := c.Cluster
	return &deflection{routes: routes, self: routes.Self().ID, deputies: map[format.LaneID][]wire.Broker{}}
}

// leader replaces this node, if another can serve the lane.
func (d *deflection) leader(picked int32, lane format.LaneID, partition int32) int32 {
	if d == nil || picked != d.self {
		return picked
	}
	deputies, known := d.deputies[lane]
	if !known {
		deputies = d.routes.Deputies(lane)
		d.deputies[lane], d.named = deputies, append(d.named, deputies...)
	}
	if len(deputies) == 0 {
		return picked
	}
	return deputies[int(partition)%len(deputies)].ID
}

// brokers are all that leader may have returned so far.
func (d *deflection) brokers() []wire.Broker {
	if d == nil {
		return nil
	}
	return d.named
}
