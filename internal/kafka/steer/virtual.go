package steer

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
)

// FirstVirtualID is the broker id of a door's first virtual broker.
const FirstVirtualID = 1_000_000

// librdkafka doubles its wait between dials of one broker, up to 10 s, until it has had no need to dial for 10 s more. Direct clients
// escape that, since each new owner is a broker that they have not dialled. So its lanes move on to other brokers as they change hands.
const (
	// ownersPerBroker makes about four dials, after which it waits 0.8 s.
	ownersPerBroker = 3
	// freshRounds is how many sets of brokers a lane has. A set is dialled again after six other owners.
	freshRounds = 3
)

// Java starts again from its seed once it is backing off from every broker that it knows. It backs off for a second at most, and
// dials those that lead nothing one at a time, up to ten a second. So it never runs out of spareBrokers, even while no door listens.
const spareBrokers = 16

// VirtualBrokers says to which lane each of a door's brokers leads. It never changes.
type VirtualBrokers struct {
	// Placement changes when partitions move, and may be set before the first use.
	Placement uint64

	lanes []format.LaneID
	// byLane has the brokers of each lane that has any.
	byLane [][]int
	// epochs are by lane.
	epochs []format.Epoch
}

// NewVirtualBrokers takes a lane for each broker that every client is told of. Higher ones go round again, and are for wide maps and fresh ones.
func NewVirtualBrokers(lanes []format.LaneID, epochs ...format.Epoch) *VirtualBrokers {
	b := &VirtualBrokers{lanes: lanes, byLane: make([][]int, len(lanes)), epochs: epochs}
	for broker, id := range lanes {
		b.byLane[id] = append(b.byLane[id], broker)
	}
	return b
}

// LaneOf is where a broker leads.
func (b *VirtualBrokers) LaneOf(broker int) format.LaneID { return b.lanes[broker%len(b.lanes)] }

// of is never empty. A lane that has lent its broker, or is past the last, shares another's.
func (b *VirtualBrokers) of(id format.LaneID) []int {
	broker := int(id) % len(b.lanes)
	if len(b.byLane[broker]) == 0 {
		return []int{broker}
	}
	return b.byLane[broker]
}

// serves reports whether a broker is one that a lane's clients could be given.
func (b *VirtualBrokers) serves(broker int, id format.LaneID, lanesPerBroker int) bool {
	return slices.Contains(b.lanesAt(broker, lanesPerBroker), b.LaneOf(b.of(id)[0]))
}

// lanesAt are those that share a broker.
func (b *VirtualBrokers) lanesAt(broker, lanesPerBroker int) []format.LaneID {
	first, end := format.BrokersSharing(broker, len(b.lanes), lanesPerBroker)
	return b.lanes[first:end]
}

// leader is a partition's in a map that is not wide.
func (b *VirtualBrokers) leader(p format.Partition, id format.LaneID, lanesPerBroker int) int {
	brokers := b.of(id)
	first, _ := format.BrokersSharing(brokers[format.Mix(uint64(p.Topic), p.Index)%uint64(len(brokers))], len(b.lanes), lanesPerBroker)
	return first
}

// wideRounds is how often a wide map goes round the brokers, so that about as many as it lists may lead partitions.
// busy counts the lanes that have any.
func (b *VirtualBrokers) wideRounds(width Width, busy int) int {
	const fewest = 4 // so many lead partitions even if the lanes are fewer
	return max(min(width.listed()/max(busy, fewest), format.SoloBroker/len(b.lanes)), 1)
}

// virtualLeaders are the [Leaders] of a door's client.
type virtualLeaders struct {
	*VirtualBrokers
	rounds, lanesPerBroker int
	recovery               format.Epoch
	// solo says that [format.SoloBroker] leads all.
	solo bool
	// fresh says that a lane's brokers change with its epoch, unless the map is wide.
	fresh bool
	// ids is for the topic at hand, if the map is wide.
	wide wideMap
	ids  dealer
}

func (*virtualLeaders) SameForAll() bool { return false }

// listed is how many brokers the client is told of. No epoch changes it, since a new node may not know them, and librdkafka
// drops the requests that it has at a broker which a reply leaves out.
func (v *virtualLeaders) listed() int {
	if v.fresh {
		return max(len(v.lanes)*v.rounds, min(len(v.lanes)*freshRounds, WideConnections))
	}
	return len(v.lanes) * v.rounds
}

// freshBroker is the one that leads where another does, in the round that its lanes have come to.
func (v *virtualLeaders) freshBroker(broker int) int {
	owners := 0
	for _, id := range v.lanesAt(broker, v.lanesPerBroker) {
		if int(id) < len(v.epochs) {
			owners += max(int(v.epochs[id]), 0)
		}
	}
	rounds := min(1+max(WideConnections-1-broker, 0)/len(v.lanes), freshRounds)
	return broker + owners/ownersPerBroker%rounds*len(v.lanes)
}

func (v *virtualLeaders) BeginTopic(topic format.TopicID, routes []PartitionRoute) {
	if v.wide.width == 0 {
		return
	}
	v.ids = newDealer(topic, v.wide.width)
	for i := range routes {
		v.ids.all[int32(routes[i].Lane)]++
	}
	if v.wide.pools {
		v.ids.pool()
	}
}

func (v *virtualLeaders) Show(p *kmsg.MetadataResponseTopicPartition, name format.Partition, route *PartitionRoute) {
	broker := v.leader(name, route.Lane, v.lanesPerBroker)
	if v.solo {
		broker = format.SoloBroker
	} else if v.rounds > 1 {
		at, nth := v.ids.deal(int32(route.Lane), func(lane int32) int { return len(v.of(format.LaneID(lane))) * v.rounds })
		brokers := v.of(format.LaneID(at))
		broker = brokers[nth%len(brokers)] + nth/len(brokers)*len(v.lanes)
	} else if v.fresh {
		broker = v.freshBroker(broker)
	}
	p.Partition, p.Leader, p.LeaderEpoch, p.ErrorCode = name.Index, int32(FirstVirtualID+broker), doorEpoch(name.Topic, v.recovery), 0
	p.Replicas, p.ISR = append(p.Replicas[:0], p.Leader), append(p.ISR[:0], p.Leader)
}
