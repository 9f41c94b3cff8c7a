package routes

import (
	"cmp"
	"slices"

	"driftlog/internal/catalog"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
)

// Status lists the nodes, and says what has no owner.
func (t *Table) Status(topics []*catalog.Topic) format.ClusterStatus {
	status := statusOf(t.Cluster.View(), topics)
	status.WriteVersion = t.Metadata.ShownVersion()
	status.Doors = t.Doors()
	return status
}

func statusOf(view *routing.View, topics []*catalog.Topic) (status format.ClusterStatus) {
	owned := map[format.NodeID]int{}
	for _, topic := range topics {
		for index := range topic.Partitions() {
			if owner, _ := view.Leader(format.Partition{Topic: topic.ID, Index: index}); owner != nil {
				owned[owner.ID]++
			} else {
				status.PartitionsWithoutOwner++
			}
		}
	}
	for id, route := range view.Lanes {
		if route.Owner == nil && !view.Unused(format.LaneID(id)) {
			status.LanesWithoutOwner = append(status.LanesWithoutOwner, format.LaneID(id))
		}
	}
	listed := map[format.NodeID]bool{}
	for _, m := range slices.Concat(view.Nodes, view.Brokers) {
		if !listed[m.ID] {
			listed[m.ID] = true
			status.Nodes = append(status.Nodes, format.NodeStatus{Broker: m.Broker, Address: m.Address(), Zone: m.Zone, Condition: m.Condition.String(), Partitions: owned[m.ID]})
		}
	}
	slices.SortStableFunc(status.Nodes, func(a, b format.NodeStatus) int { return cmp.Compare(a.Broker, b.Broker) })
	return status
}
