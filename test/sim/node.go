package sim

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"driftlog/internal/catalog"
	"driftlog/internal/cluster"
	"driftlog/internal/cluster/fitness"
	"driftlog/internal/cluster/links"
	"driftlog/internal/cluster/roles"
	"driftlog/internal/cluster/roster"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/coordinator/group"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/coordinator/transaction"
	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/budget"
	"driftlog/internal/log/lane"
	"driftlog/internal/serve/feed"
	"driftlog/internal/serve/forward"
	"driftlog/internal/serve/replica"
	"driftlog/internal/store"
	"driftlog/internal/timing"
)

// These are the real node's.
const (
	rosterInterval      = 100 * time.Millisecond
	catalogPollInterval = 5 * time.Second
	handOverTimeout     = 1200 * time.Millisecond
	drainTimeout        = 500 * time.Millisecond
	servingWindow       = 2 * time.Second
)

// shardTickInterval is the longest that a group's machine does not take for a pause.
const shardTickInterval = 500 * time.Millisecond

var (
	background = context.Background()
	silent     = slog.New(slog.DiscardHandler)
)

// A node stands in for package node, and for the shell of package cluster.
type node struct {
	*process
	id      format.NodeID
	address address

	store   *storeClient
	index   archive.Index
	catalog *catalog.Catalog
	untold  bool // it reads the catalog only when its own work makes it
	shards  *shard.Host
	groups  *group.Coordinator
	shared  *roles.Ownerships
	budget  *budget.Budget
	feeding feed.Budget
	core    *cluster.Core // nil until the catalog has been read
	// coordinator is nil unless the run has transactions.
	coordinator *transaction.Coordinator
	// changed is raised when there is a new view, and answered when a lane has delivered outcomes.
	changed, answered signal

	forwarding     forwarding
	wires          []*wire
	redialAt       map[format.NodeID]time.Duration
	laneLoops      map[format.LaneID]*laneLoop
	ownerships     map[format.LaneID]*ownership
	replicas       *replica.Set
	replicaDrivers map[format.LaneID]*replicaDriver
	// listed has the furthest ends that its replicas have given as the latest.
	listed  map[listing]int64
	askedAt time.Duration
	leaving bool
	drag    drag
	// Its link has been booked for moved bytes in all, and is taken until linkFreeAt.
	moved      int64
	linkFreeAt time.Duration
	// clients is what they have done since the last tick. They have come every second from busySince.
	clients                  fitness.Clients
	busySince, laneVisitedAt time.Duration
	clientBytes              int64
}

// startNode starts a process at an address that has none running.
func (w *world) startNode(at address) {
	n := &node{
		process: w.newProcess(fmt.Sprintf("node%d.%d", at, len(w.processes))),
		id:      format.NodeID(max(1, w.Uint64())), address: at, askedAt: -servingWindow,
		redialAt: map[format.NodeID]time.Duration{}, laneLoops: map[format.LaneID]*laneLoop{}, ownerships: map[format.LaneID]*ownership{},
		listed: map[listing]int64{},
	}
	n.store = &storeClient{node: n}
	n.index = archive.Index{Client: n.store, Cache: archive.NewIndexCache(oneOf[int64](w, 0, 1<<20))}
	if w.scenario.uncached {
		n.index.Cache = archive.NewIndexCache(0)
	}
	if w.scenario.budgeted {
		n.budget = budget.New(w.scenario.limits.FlushInterval, store.TwinsAuto, n.store)
	}
	n.catalog = catalog.New(n.store, n.layout, n.placeOnLanes)
	n.catalog.SlotBytes = n.scenario.limits.Bounds.CatalogSlotBytes
	n.shards = shard.NewHost(shard.Config{StoreTime: n.store.Time, Logger: silent})
	n.groups = group.NewCoordinator(n.shards, group.Config{Topics: n, Send: n.tell, Now: n.date, Seed: w.seed})
	n.coordinate()
	n.shared = &roles.Ownerships{
		Update: n.update, Offer: n.offer, SendRelease: n.sendRelease, Shards: n.shards, Now: n.clock, Logger: silent,
		Catalog: func() lane.Catalog { return n.catalog.Snapshot() },
	}
	if int(at) == len(w.nodes) {
		w.nodes = append(w.nodes, nil)
	}
	w.nodes[at] = n
	w.tracef("%v starts as %v", n, n.id)
	n.spawn(n.run)
}

func (n *node) run() {
	if _, err := roster.Found(background, n.store, ""); err != nil {
		n.failf("%v cannot found the cluster: %v", n, err)
	}
	n.refreshCatalog()
	self := format.Statement{ID: n.id, Broker: n.address}
	if n.scenario.zoned {
		self.Zone = zoneOf(n.address)
	}
	n.core = cluster.NewCore(self, n.clock())
	n.startForwarding()
	n.tick()
	n.tickShards()
	n.spawn(n.followCatalog)
	n.spawn(n.openLanes)
	n.tendReplicas()

	tasks := cluster.NewTasks(n.update, n.callSelf, func() bool { return true })
	tasks.Client, tasks.View, tasks.Serving, tasks.Logger = n.store, n.view, n.serving, silent
	tasks.Build.Newest = format.Newest
	n.spawn(func() {
		tasks.Listener().Run(background)
		n.repeat(tasks.Listener())
	})
	for _, task := range tasks.Join(background) {
		n.spawn(func() { n.repeat(task) })
	}
}

func (n *node) repeat(task roster.Task) {
	for last := n.clock(); ; {
		if n.wait(rosterInterval); task.Due(n.clock()-last, n.view()) {
			last = n.clock()
			task.Run(background)
		}
	}
}

func (n *node) awake() bool { return n.core != nil && !n.dead && !n.paused }

// listening reports whether clients can connect.
func (n *node) listening() bool {
	return n.core != nil && !n.dead && n.view().Self.Condition != format.Starting
}

func (n *node) serving() bool       { return n.clock()-n.askedAt < servingWindow }
func (n *node) view() *routing.View { return n.core.View() }

func (n *node) tick() {
	snapshot := n.catalog.Snapshot()
	local := cluster.Local{
		Store: n.store.health(cluster.TickInterval), CatalogSlots: snapshot.Slots(), Lanes: snapshot.Lanes(), Serving: n.serving(),
		Computed: n.computed(), Moved: n.uploaded(),
	}
	if local.Serving {
		n.clientBytes += n.scenario.demand.clientBytesPerSecond * cluster.TickInterval.Milliseconds() / 1000
	}
	local.Moved += n.clientBytes
	n.tellDemand(&local)
	local.Clients, n.clients = n.clients, fitness.Clients{}
	for _, id := range slices.Sorted(maps.Keys(n.ownerships)) {
		local.Owned = append(local.Owned, n.ownerships[id].takeSigns())
	}
	old := n.view()
	n.settled(old, n.core.Tick(n.clock(), local))
	n.keepWires()
	n.after(cluster.TickInterval, n.tick)
}

func (n *node) tickShards() {
	n.shards.Tick(shardTickInterval)
	n.after(shardTickInterval, n.tickShards)
}

func (n *node) update(event func(*cluster.Core)) {
	old := n.view()
	event(n.core)
	n.settled(old, n.core.Settle())
}

func (n *node) settled(old *routing.View, outbox []links.Envelope) {
	for _, envelope := range outbox {
		n.send(envelope)
	}
	view := n.view()
	if view == old {
		return
	}
	if was, is := old.Self.Condition, view.Self.Condition; was != is {
		n.tracef("%v is %v", n, is)
		n.count(nodeStoreless, is == format.Storeless)
		n.count(nodeYields, is == format.Yielding)
		n.count(nodeStuck, is == format.Stuck)
		n.count(nodeSlow, is == format.Slow)
	}
	if view.Self.Unvisited != old.Self.Unvisited {
		n.tracef("%v is unvisited: %v", n, view.Self.Unvisited)
		n.count(nodeDeserted, view.Self.Unvisited)
		n.count(desertedWrongly, view.Self.Unvisited && !n.cutFromClients())
	}
	for i, route := range view.Lanes {
		if id := format.LaneID(i); route.Role != old.Lane(id).Role {
			n.tracef("%v has the role %+v on lane %d", n, route.Role, id)
		}
		if route.Role.Action != routing.Ignore {
			n.laneLoop(format.LaneID(i))
		}
	}
	n.after(n.lag(), func() { n.forward(func(*forward.Core) {}) })
	n.changed.raise()
}

func (n *node) offer(id format.LaneID, object []byte) {
	for standby := range n.view().Lane(id).Role.Followers {
		n.send(links.Envelope{To: standby, Message: links.Message{Lane: id, Offer: object}})
	}
}

func (n *node) sendRelease(to format.LaneID, head []byte) {
	if owner := n.view().Lane(to).Owner; owner != nil && n.scenario.sendsReleases {
		n.send(links.Envelope{To: owner.ID, Message: links.Message{Release: head}})
	}
}

func (n *node) received(from format.NodeID, m links.Message) {
	switch {
	case len(m.Release) > 0:
		n.shared.TakeRelease(m.Release)
	case len(m.Offer) == 0:
		n.update(func(c *cluster.Core) { c.Received(from, m) })
	default:
		if n.laneLoops[m.Lane] != nil {
			n.laneLoops[m.Lane].offered(m.Offer)
		}
		n.update(func(c *cluster.Core) { c.Offered(from) })
	}
}

// leave is SIGTERM.
func (n *node) leave() {
	n.tracef("FAULT %v leaves", n)
	n.leaving = true
	n.spawn(func() {
		n.update((*cluster.Core).Leave)
		n.waitFor(handOverTimeout, &n.changed, func() bool { return n.view().HandedOver() })
		for range drainTimeout / timing.Tick {
			n.waitFor(timing.Tick, &n.changed, n.forwarding.intake.Drained)
		}
		n.after(0, func() { n.exit(true) })
	})
}

// exit ends the process. Its connections are closed unless the machine has gone with it.
func (n *node) exit(closesConnections bool) {
	if n.dead {
		return
	}
	n.tracef("FAULT %v exits; it closes its connections: %v", n, closesConnections)
	if n.kill(); closesConnections {
		for _, w := range n.wires {
			w.transmit(w.far.close)
		}
		n.closeTunnels()
	}
}

func (n *node) followCatalog() {
	for earlier := n.view(); ; {
		n.waitFor(catalogPollInterval, &n.changed, func() bool { return n.view().DoubtsCatalog(n.catalog.Snapshot().Slots(), earlier) })
		earlier = n.view()
		for n.untold {
			n.wait(lookInterval)
		}
		n.refreshCatalog()
	}
}

func (n *node) refreshCatalog() {
	if err := n.catalog.ReadToEnd(background); err != nil {
		n.failf("%v cannot read the catalog: %v", n, err)
	}
}

func (n *node) layout() catalog.Layout { return n.view().Layout }

func (n *node) placeOnLanes() {
	for _, id := range slices.Sorted(maps.Keys(n.ownerships)) {
		if t := n.ownerships[id]; t != nil {
			t.place()
		}
	}
}

// The rest is the catalog, as lanes and groups see it.

func (n *node) RefreshTopics(ctx context.Context) error { return n.catalog.ReadToEnd(ctx) }

func (n *node) TopicByName(name string) *catalog.Topic { return n.catalog.Snapshot().TopicByName(name) }
func (n *node) TopicByUUID(id [16]byte) *catalog.Topic { return n.catalog.Snapshot().TopicByUUID(id) }
func (n *node) AllTopics() []*catalog.Topic            { return n.catalog.Snapshot().Topics() }

func (n *node) TopicByID(id format.TopicID) *catalog.Topic { return n.catalog.Snapshot().TopicByID(id) }
func (n *node) TopicTrashed(id format.TopicID) bool        { return n.catalog.Snapshot().Trashed(id) }
func (n *node) TopicDeleted(id format.TopicID) bool        { return n.catalog.Snapshot().Deleted(id) }

func (n *node) Retention(id format.TopicID) archive.Retention {
	return n.catalog.Snapshot().Retention(id)
}
