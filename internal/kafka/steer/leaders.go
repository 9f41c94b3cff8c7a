package steer

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
	"driftlog/internal/kafka/wire"
)

// A clientView is how partitions are shown to one client, by whichever API it asks.
type clientView struct {
	picks Map         // nil if it is sent to the owners
	away  *deflection // may be nil
	// brokers are some that the reply lists, in the order of their ids.
	brokers []wire.Broker
	wide    wideMap
	// only leads every partition, unless it is nil.
	only *wire.Broker
	// standIns take turns to lead the partitions that no node does.
	standIns []wire.Broker
	// ids is for the topic at hand.
	ids dealer
}

func (v *clientView) SameForAll() bool {
	return v.picks == nil && v.away == nil && v.wide.nodes == nil && v.only == nil && len(v.standIns) == 0
}

func (v *clientView) BeginTopic(topic format.TopicID, routes []PartitionRoute) {
	if v.wide.width == 0 {
		return
	}
	v.ids = newDealer(topic, v.wide.width)
	var p kmsg.MetadataResponseTopicPartition
	for i := range routes {
		if v.showNodes(&p, format.Partition{Topic: topic, Index: int32(i)}, &routes[i]); slices.Contains(v.wide.nodes, p.Leader) {
			v.ids.all[p.Leader]++
		}
	}
	if v.wide.pools {
		v.ids.pool()
	}
}

func (v *clientView) Show(p *kmsg.MetadataResponseTopicPartition, name format.Partition, route *PartitionRoute) {
	v.showNodes(p, name, route)
	if node := p.Leader; slices.Contains(v.wide.nodes, node) {
		p.Leader = wideID(v.ids.deal(node, func(int32) int { return v.wide.ids }))
		p.Replicas[0], p.ISR[slices.Index(p.ISR, node)] = p.Leader, p.Leader
		if slices.Contains(p.Replicas[1:], p.Leader) {
			p.Replicas, p.ISR = p.Replicas[:1], append(p.ISR[:0], p.Leader)
		}
	}
}

// showNodes gives each node its own broker id.
func (v *clientView) showNodes(p *kmsg.MetadataResponseTopicPartition, name format.Partition, route *PartitionRoute) {
	index, picked := name.Index, false
	p.Partition, p.LeaderEpoch, p.ErrorCode = index, route.LeaderEpoch, 0
	if v.only != nil {
		p.Leader, picked = v.only.ID, true
	} else if route.Placed && v.picks != nil {
		p.Leader, picked = v.picks.Pick(route.Lane, name)
	}
	if !picked && !route.Served && v.away != nil { // kafka-go does not retry an append that has no leader
		p.Leader, picked = v.away.self, true
	}
	switch p.ISR = append(p.ISR[:0], route.Replicas...); {
	case !picked && route.Served:
		p.Leader = p.ISR[0]
	case !picked && len(v.standIns) > 0:
		p.Leader = v.standIns[(uint64(name.Topic)+uint64(index))%uint64(len(v.standIns))].ID
		p.ISR = append(p.ISR[:0], p.Leader)
	case !picked:
		p.Leader, p.ErrorCode, p.Replicas = -1, kerr.LeaderNotAvailable.Code, append(p.Replicas[:0], p.ISR...)
		return
	case !route.Served:
		p.ISR = append(p.ISR[:0], p.Leader)
	}
	if route.Placed && v.only == nil {
		p.Leader = v.away.leader(p.Leader, route.Lane, index)
	}
	if !slices.Contains(p.ISR, p.Leader) {
		p.ISR = append(p.ISR, p.Leader)
	} else if len(p.ISR) == 1 && (v.picks != nil || v.only != nil) {
		p.ISR = v.withSecond(p.ISR)
	}
	p.Replicas = append(p.Replicas[:0], p.Leader)
	for _, id := range p.ISR {
		if id != p.Leader {
			p.Replicas = append(p.Replicas, id)
		}
	}
}

// withSecond gives a partition that its owner leads as many replicas as one that a member leads. Any node would serve it.
func (v *clientView) withSecond(only []int32) []int32 {
	for _, broker := range v.brokers {
		if broker.ID != only[0] {
			return append(only, broker.ID)
		}
	}
	return only
}
