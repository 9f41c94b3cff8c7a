package routes

import (
	"slices"
	"sync/atomic"

	"driftlog/internal/cluster/routing"
	"driftlog/internal/door/protocol"
	"driftlog/internal/format"
	"driftlog/internal/kafka/steer"
)

// Doors is the view as doors and their clients are told it. It implements [steer.DoorCluster] and [doorway.Node].
type Doors struct {
	*Table

	stopping atomic.Bool
	known    atomic.Pointer[doorPicture]
}

// A doorPicture is what follows from one view.
type doorPicture struct {
	serial  uint64
	brokers *steer.VirtualBrokers
	view    *protocol.View
}

func (d *Doors) picture() *doorPicture {
	view, known := d.Cluster.View(), d.known.Load()
	if known == nil || known.serial != view.Serial {
		lanes, epochs := view.DoorLanes(), make([]format.Epoch, len(view.Lanes))
		var placement uint64
		for id, route := range view.Lanes {
			epochs[id] = route.Holdings.AsOf.Epoch // which outlasts its owner
			placement = format.Mix(placement, uint64(len(route.Holdings.Partitions)))
		}
		known = &doorPicture{view.Serial, steer.NewVirtualBrokers(lanes, epochs...), viewForDoors(d.ID, view, lanes)}
		known.brokers.Placement = placement
		d.known.Store(known)
	}
	return known
}

func viewForDoors(cluster string, view *routing.View, lanes []format.LaneID) *protocol.View {
	told := &protocol.View{Cluster: cluster}
	for i, m := range slices.Concat(view.Nodes, view.Unreachable) {
		if m.DoorAddress != "" {
			told.Nodes = append(told.Nodes, protocol.Node{ID: m.ID.String(), Address: m.DoorAddress, Zone: m.Zone, Lost: i >= len(view.Nodes)})
		}
	}
	crews := view.DoorCrews()
	if len(crews) == 0 {
		return told
	}
	told.Lanes = make([]protocol.Lane, len(lanes))
	guests := view.DoorGuests(crews)
	for broker, id := range lanes {
		lane := &told.Lanes[broker]
		for _, share := range crews[id] {
			lane.Crew = append(lane.Crew, protocol.Share{Node: share.Node.ID.String(), Weight: share.Weight})
		}
		for _, node := range guests[id] {
			lane.Guests = append(lane.Guests, node.String())
		}
		for _, node := range view.DoorStandIns(id) {
			lane.Next = append(lane.Next, node.String())
		}
	}
	return told
}

func (d *Doors) View() *protocol.View { return d.picture().view }

func (d *Doors) VirtualBrokers() *steer.VirtualBrokers { return d.picture().brokers }

func (d *Doors) ShardLane(shard format.Shard) (format.LaneID, bool) {
	return d.Cluster.View().ShardLane(shard)
}

// HasLanes is true too while another node has read more of the catalog, which may have made the first.
func (d *Doors) HasLanes() bool {
	view := d.Cluster.View()
	return len(view.Lanes) > 0 || d.Metadata.Catalog.Snapshot().Slots() < view.CatalogSlots
}

// Stop closes the node to doors for good.
func (d *Doors) Stop() { d.stopping.Store(true) }

func (d *Doors) Open() bool { return !d.stopping.Load() && !d.Unfit() }

func (d *Doors) Unfit() bool {
	return !d.stopping.Load() && d.Cluster.View().Unfit()
}

func (d *Doors) StoreSilent() bool { return d.Cluster.View().Fitness.Silent }

func (d *Doors) Changed() <-chan struct{} { return d.Cluster.Changed.Next() }
