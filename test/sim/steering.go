package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/steer"
	kwire "driftlog/internal/kafka/wire"
)

// This world runs package steer on the real maps of package routing. It has no store: a lane has its next owner at once,
// and each node hears of that a little later. Its clients (steering_clients.go) never time out and never refresh their
// metadata by themselves, so only what the nodes tell them can get them away from one that is frozen.

const (
	steeredLanes, steeredPartitions = 2, 64
	// leaveWithin is the promise for a client of a frozen node.
	leaveWithin = 3 * time.Second
	// After the last change clients have settleWithin to find their nodes, and must then be refused nothing for calmFor.
	settleWithin, calmFor = 2 * time.Minute, 30 * time.Second
)

type steeredWorld struct {
	random  *rand.Rand
	now     time.Duration
	nodes   []*steeringNode // by broker id
	clients []*steeredClient
	owners  [steeredLanes]*format.Statement
	// view is the truth, since changedAt.
	view        *routing.View
	changedAt   time.Duration
	leaderEpoch int32
	refusals    int
}

// A steeringNode is a [steer.Cluster]. These clients need none of the methods that it leaves out.
type steeringNode struct {
	steer.Cluster
	format.Statement
	frozen, dead bool
	view         *routing.View
	// lag is how long after a change it hears of it.
	lag    time.Duration
	policy steer.Direct
	drain  steer.Drain
}

// Steer freezes, kills and adds nodes. Every client must leave a frozen node in time, and end up where its map leads.
func Steer(seed uint64) error {
	w := &steeredWorld{random: rand.New(rand.NewPCG(seed, 0)), now: time.Second}
	if err := w.run(); err != nil {
		return fmt.Errorf("seed %d, at %v: %w", seed, w.now, err)
	}
	return nil
}

func (w *steeredWorld) run() error {
	for range 8 + w.random.IntN(4) {
		w.addNode()
	}
	w.publish()
	if err := w.pass(time.Second); err != nil {
		return err
	}
	w.addClients()
	if err := w.pass(time.Second); err != nil { // in which they ask for Metadata
		return err
	}
	if err := w.passCalmly(); err != nil {
		return err
	}
	for range 4 {
		switch victim := w.nodes[w.view.Brokers[w.random.IntN(len(w.view.Brokers))].Broker]; w.random.IntN(4) {
		case 0:
			w.addNode()
		case 1:
			victim.dead = true
		default:
			victim.frozen = true
		}
		w.publish()
		if err := w.pass(leaveWithin + w.upTo(20*time.Second)); err != nil {
			return err
		}
	}
	if err := w.pass(settleWithin); err != nil {
		return err
	}
	return w.passCalmly()
}

func (w *steeredWorld) upTo(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit)))
}

func (w *steeredWorld) addNode() {
	id := int32(len(w.nodes))
	n := &steeringNode{Statement: format.Statement{Broker: id, Host: "node", Port: id}, lag: w.upTo(150 * time.Millisecond)}
	n.policy = steer.Direct{
		Cluster: n, Tracker: steer.NewTracker(n), Clients: newClientRegistry(), Wide: new(steer.WideClients),
		WokeAt: func() time.Time { return time.Time{} }, Crowded: func() bool { return false }, Jitter: w.upTo,
	}
	w.nodes = append(w.nodes, n)
}

// publish gives each lane a living owner, and deals the other nodes to the crews.
func (w *steeredWorld) publish() {
	w.leaderEpoch++
	view := &routing.View{Lanes: make([]routing.Route, steeredLanes), BusyLanes: steeredLanes, Places: routing.Places{}}
	for _, n := range w.nodes {
		if n.frozen {
			view.Silent = append(view.Silent, n.Broker)
		} else if !n.dead {
			view.Brokers = append(view.Brokers, &n.Statement)
		}
		if n.view == nil {
			n.view = view
		}
	}
	members := slices.DeleteFunc(slices.Clone(view.Brokers), func(m *format.Statement) bool { return slices.Contains(w.owners[:], m) })
	for lane, owner := range w.owners {
		if !slices.Contains(view.Brokers, owner) {
			w.owners[lane], members = members[0], members[1:]
		}
		view.Lanes[lane].Owner = w.owners[lane]
	}
	for i, member := range members {
		route := &view.Lanes[i%steeredLanes]
		route.Crew = append(route.Crew, member)
	}
	for index := range int32(steeredPartitions) {
		view.Places.Set(format.Partition{Index: index}, routing.Place{Lane: format.LaneID(index % steeredLanes), LeaderEpoch: w.leaderEpoch})
	}
	w.view, w.changedAt = view, w.now
}

func (w *steeredWorld) pass(d time.Duration) error {
	for until := w.now + d; w.now < until; w.now += steer.ObserveInterval {
		for _, m := range w.view.Brokers {
			n := w.nodes[m.Broker]
			if w.now >= w.changedAt+n.lag {
				n.view = w.view
			}
			n.policy.Tracker.Observe(w.now, int64(w.now))
		}
		for _, c := range w.clients {
			if err := c.step(); err != nil {
				return err
			}
			for index := range int32(steeredPartitions) {
				if n := c.nodeOf(index); (n.frozen || n.dead) && w.now-w.changedAt >= leaveWithin-steer.ObserveInterval {
					return fmt.Errorf("a client stays at a node that has failed: %s has partition %d at node %d", c.id, index, n.Broker)
				}
			}
		}
	}
	return nil
}

// passCalmly is for a cluster that has not changed for long.
func (w *steeredWorld) passCalmly() error {
	for _, c := range w.clients {
		own := w.view.Map(routing.Client(compat.ClientOf(quietSocket{}.Host(), c.id)))
		for index := range int32(steeredPartitions) {
			if leader, _ := own.Leader(format.Partition{Index: index}); leader.Broker != c.nodeOf(index).Broker {
				return fmt.Errorf("a client is not where its map leads: %s has partition %d at node %d, not %d", c.id, index, c.nodeOf(index).Broker, leader.Broker)
			}
		}
	}
	before := w.refusals
	if err := w.pass(calmFor); err != nil || w.refusals == before {
		return err
	}
	return fmt.Errorf("clients are refused where their maps lead: %d times", w.refusals-before)
}

func brokerOf(m *format.Statement) kwire.Broker {
	return kwire.Broker{ID: m.Broker, Host: m.Host, Port: m.Port}
}

func brokerIDsOf(nodes []*format.Statement) (ids []int32) {
	for _, m := range nodes {
		ids = append(ids, m.Broker)
	}
	return ids
}

func (n *steeringNode) Self() kwire.Broker                             { return brokerOf(&n.Statement) }
func (n *steeringNode) WideNodes(compat.Client) ([]int32, steer.Width) { return nil, 0 }

func (n *steeringNode) Brokers() (brokers []kwire.Broker) {
	for _, m := range n.view.Brokers {
		brokers = append(brokers, brokerOf(m))
	}
	return brokers
}

func (n *steeringNode) Nodes() steer.Nodes {
	view := n.view
	nodes := steer.Nodes{Brokers: n.Brokers(), Silent: view.Silent, LeaderEpoch: func(p format.Partition) int32 { return view.Places[p.Topic][p.Index].LeaderEpoch }}
	for i, route := range view.Lanes {
		lane := format.LaneID(i)
		nodes.Crews = append(nodes.Crews, steer.Crew{
			Lane: lane, Owner: route.Owner.Broker, Members: brokerIDsOf(route.Crew),
			For: func(c compat.Client) []int32 { return brokerIDsOf(view.Map(routing.Client(c)).Nodes(lane)) },
		})
	}
	return nodes
}

func (n *steeringNode) Leader(p format.Partition) (kwire.Broker, int32, bool) {
	owner, leaderEpoch := n.view.Leader(p)
	return brokerOf(owner), leaderEpoch, true
}

func (n *steeringNode) LaneOf(p format.Partition) (format.LaneID, bool) {
	return n.view.Places[p.Topic][p.Index].Lane, true
}

func (n *steeringNode) InCrew(lane format.LaneID) bool {
	route := n.view.Lanes[lane]
	return route.Owner == &n.Statement || slices.Contains(route.Crew, &n.Statement)
}

func (n *steeringNode) Map(c compat.Client) steer.Map {
	return steeredMap{n.view.Map(routing.Client(c))}
}

type steeredMap struct{ *routing.Map }

func (m steeredMap) Pick(lane format.LaneID, p format.Partition) (int32, bool) {
	return m.Map.Pick(lane, p).Broker, true // every lane has a member
}

func (m steeredMap) Picked() (brokers []kwire.Broker) {
	for chosen := range m.Chosen {
		brokers = append(brokers, brokerOf(chosen))
	}
	return brokers
}
