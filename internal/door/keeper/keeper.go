// Package keeper is a door's judgement: which nodes to watch, whose connections to reset, and where a new client goes.
// It is pure. Times are since the door began.
//
// Nothing that is acknowledged depends on it. A wrong reset costs clients a reconnection, and a wrong choice a forward.
// Start with [Keeper.Tick] in judge.go, and [Keeper.Choose]. pings.go says whom to ask, spill.go spreads a crowd, zones.go keeps clients in their zones, and balance.go moves the clients that a change has left in the wrong place.
package keeper

import (
	"cmp"
	"slices"
	"time"

	"driftlog/internal/door/protocol"
)

const (
	// PingInterval is how often a node is asked for a report, unless it has no clients or is sending to them.
	PingInterval = 100 * time.Millisecond
	// viewers is how many nodes are asked for their views, so that the news still comes when one or two have failed.
	viewers = 3
)

// A Path is one address at which a node may be. Several can lead to one node.
type Path struct {
	Address string
	// Node is whoever answered there last, and Cluster is that node's, once it has said.
	Node, Cluster string
	// Queue is for the door to bring up to date before [Keeper.Choose].
	Queue Queue

	seed      bool
	connected bool
	open      bool
	storeless bool
	viewer    bool
	view      *protocol.View
	viewAt    time.Duration
	record
	dialogue

	seats    []*Seat
	byBroker [1 + protocol.Brokers]int32 // the seed's are first
	// surpluses are by lane, and moves are yet to be asked for.
	surpluses map[int]surplus
	moves     []protocol.Connection
}

// A Keeper is for one goroutine at a time. Its zero value knows no node.
type Keeper struct {
	// Zone is the door's own, or empty.
	Zone string
	// LanesPerBroker is for [protocol.View.LaneOf].
	LanesPerBroker int

	paths []*Path
	// cluster is the first that answered, and the only one that the door ever serves. Silence cannot show that it has gone for good.
	cluster string

	// view is the most credible, and outlives its sender. listed has its nodes by id.
	view   *protocol.View
	listed map[string]protocol.Node

	// leads are addresses from [Keeper.Scouted], which are watched until there is a new view.
	leads []string

	ticked, woke, reviewed time.Duration
	// usual is the round trip of most nodes.
	usual time.Duration
}

// Paths are those that should be watched. The caller must not keep the slice.
func (k *Keeper) Paths() []*Path { return k.paths }

// Cluster is the id of the one that the door serves, or empty.
func (k *Keeper) Cluster() string { return k.cluster }

// Foreign says that a path leads to a node of another cluster.
func (k *Keeper) Foreign(p *Path) bool { return p.Cluster != "" && p.Cluster != k.cluster }

// SetSeeds gives the addresses that --nodes leads to now.
func (k *Keeper) SetSeeds(addresses []string) {
	for _, p := range k.paths {
		p.seed = false
	}
	for _, address := range addresses {
		k.pathTo(address).seed = true
	}
}

// Scouted takes a view that came by a seed, but not on its watch. Each node in it has yet to answer for itself.
func (k *Keeper) Scouted(view *protocol.View) {
	k.leads = nil
	for _, node := range view.Nodes {
		if node.Address != "" {
			k.leads = append(k.leads, k.pathTo(node.Address).Address)
		}
	}
}

func (k *Keeper) pathTo(address string) *Path {
	if i := slices.IndexFunc(k.paths, func(p *Path) bool { return p.Address == address }); i >= 0 {
		return k.paths[i]
	}
	k.paths = append(k.paths, &Path{Address: address})
	return k.paths[len(k.paths)-1]
}

// WantsView says what the next ping should ask. Every node is asked until it has said which cluster it is in.
func (p *Path) WantsView() bool { return p.viewer || p.Cluster == "" }

// Heard takes a report, which answers a ping that was sent at asked, or none if that is 0.
// It returns true if the path now leads to another node than its clients were given.
func (k *Keeper) Heard(now time.Duration, p *Path, report protocol.Report, asked time.Duration) (replaced bool) {
	if report.Node != p.Node {
		replaced = p.Node != ""
		p.Node, p.Cluster, p.view, p.viewer, p.record = report.Node, "", nil, false, record{}
	}
	p.connected, p.open, p.storeless = true, report.Open, report.Storeless
	p.heard(now)
	p.owed, p.unheard = false, 0
	if asked > k.woke { // an older ping has waited for the door
		p.measured(now - asked)
	}
	if report.View != nil && report.View.Cluster != "" {
		p.Cluster, p.view, p.viewAt = report.View.Cluster, report.View, now
	}
	k.cluster = cmp.Or(k.cluster, p.Cluster)
	if report.View != nil {
		k.chooseView()
	}
	return replaced
}

// An Ending is how a watch, or a dial for one, has failed.
type Ending int

const (
	Closed  Ending = iota // on purpose, or for a reason that proves nothing
	Reset                 // by the other side
	Refused               // nothing listens there
)

// Ended says that a path has no watch.
func (k *Keeper) Ended(p *Path, how Ending) {
	if p.connected {
		p.wasReset = how == Reset
	}
	p.dead = p.dead || p.wasReset && how == Refused
	p.connected, p.viewer, p.view = false, false, nil
}

func (k *Keeper) usable(p *Path) bool {
	return p.answers() && p.Cluster != "" && p.Cluster == k.cluster
}

// Answering counts the cluster's nodes that answer, and those of them that are open.
func (k *Keeper) Answering() (nodes, open int) {
	seen := make(map[string]bool, len(k.paths))
	for _, p := range k.paths {
		if k.usable(p) && !seen[p.Node] {
			if seen[p.Node] = true; p.open {
				open++
			}
		}
	}
	return len(seen), open
}

// Cornered is for [protocol.Ping.Cornered].
func (k *Keeper) Cornered(p *Path) bool {
	return !slices.ContainsFunc(k.paths, func(other *Path) bool { return other.Node != p.Node && k.usable(other) && other.open })
}

// well is true of a node that has the store, and wants clients.
func (k *Keeper) well(p *Path) bool { return k.usable(p) && p.open && !p.storeless }

// Known counts the nodes in the view.
func (k *Keeper) Known() int { return len(k.listed) }

// chooseViewers replaces those that have gone quiet, shut or storeless. Each door begins elsewhere, by its draw.
func (k *Keeper) chooseViewers(draw uint64) {
	_, open := k.Answering()
	fit := func(p *Path) bool { return k.usable(p) && (p.open || open == 0) }
	if slices.ContainsFunc(k.paths, k.well) {
		fit = k.well
	}
	var chosen []string
	for _, sitting := range []bool{true, false} {
		for i := range k.paths {
			if p := k.paths[(uint64(i)+draw>>1)%uint64(len(k.paths))]; p.viewer == sitting {
				if p.viewer = fit(p) && len(chosen) < viewers && !slices.Contains(chosen, p.Node); p.viewer {
					chosen = append(chosen, p.Node)
				}
			}
		}
	}
}

// chooseView takes the one that changed last, of the most credible. A node that is cut off thinks most others lost.
func (k *Keeper) chooseView() {
	var best *Path
	for _, p := range k.paths {
		if p.view == nil || !k.usable(p) {
			continue
		}
		if best == nil || p.credit() > best.credit() || p.credit() == best.credit() && p.viewAt > best.viewAt {
			best = p
		}
	}
	if best == nil || best.view == k.view {
		return
	}
	k.view, k.listed, k.leads = best.view, make(map[string]protocol.Node, len(best.view.Nodes)), nil
	for _, node := range best.view.Nodes {
		if k.listed[node.ID] = node; node.Address != "" {
			k.pathTo(node.Address)
		}
	}
}

func (p *Path) credit() (credit int) {
	lost := 0
	for _, node := range p.view.Nodes {
		if node.Lost {
			lost++
		}
	}
	for _, good := range []bool{p.open, 2*lost < len(p.view.Nodes), p.viewer} { // the last weighs most: only a viewer's is kept up to date
		if credit >>= 1; good {
			credit |= 4
		}
	}
	return credit
}

// forget drops the paths that nothing names, once they are of no use. A stopping node leaves the view before its clients do.
func (k *Keeper) forget() {
	named := make(map[string]bool, len(k.listed))
	for _, node := range k.listed {
		named[node.Address] = true
	}
	for _, address := range k.leads {
		named[address] = true
	}
	k.paths = slices.DeleteFunc(k.paths, func(p *Path) bool {
		return !p.seed && !named[p.Address] && len(p.seats) == 0 && (!p.connected || k.Foreign(p))
	})
}
