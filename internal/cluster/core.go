package cluster

import (
	"maps"
	"slices"
	"time"

	"driftlog/internal/cluster/fitness"
	"driftlog/internal/cluster/links"
	"driftlog/internal/cluster/placement"
	"driftlog/internal/cluster/presence"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/pause"
	"driftlog/internal/store"
	"driftlog/internal/timing"
)

const (
	// TickInterval is how often the core expects Tick.
	TickInterval = links.TickInterval
	// replanInterval bounds how late the passing of time alone changes the view, or restInterval while the node rests.
	replanInterval, restInterval = 4 * TickInterval, 40 * TickInterval
)

// Local is what a node knows about itself, from outside this package.
type Local struct {
	Store        store.Health
	CatalogSlots int64
	Lanes        int
	// LaneLoad, FirstLanes and RetireAfter are those of [placement.Settings].
	LaneLoad    int64
	FirstLanes  int
	RetireAfter time.Duration
	// Serving says that some client, even a health check, has reached the node lately.
	Serving bool
	Clients fitness.Clients
	// Crowding, WideClients, Sleepers, ShardSizes, RoomBytes and Millicores are as in [format.Statement]. Carries is what [placement.Carries] gives.
	Crowding    uint8
	WideClients []uint32
	Sleepers    uint64
	ShardSizes  []format.ShardSize
	RoomBytes   int64
	Millicores  int64
	Carries     int64
	// Stolen is as in [format.Statement], before it is rounded.
	Stolen uint8
	// RoomForCatalog is the RoomBytes of a node whose share the catalog would just fill. Both grow with --memory alike.
	RoomForCatalog int64
	// Moved, Computed, Reading, ReadingLive, Flushing and Queued are as in [fitness.Work].
	Moved                                            int64
	Computed, Reading, ReadingLive, Flushing, Queued time.Duration
	// Pressed and Refused are as in [fitness.Work].
	Pressed, Refused bool
	// ShortOfMemory says that what cannot be dropped leaves the tail no more than its least.
	ShortOfMemory bool
	// Owned has the signs of the lanes that it owns.
	Owned []lane.Signs
	// MaxPartitions is as in [routing.View.CannotStandBy].
	MaxPartitions int
}

// A Core is one node's picture of the cluster, as a pure state machine. Events change it, and
// take effect at the next Tick or Settle, which returns messages to send and may replace the View.
type Core struct {
	now   time.Duration
	local Local
	self  format.Statement // as it will next be stated
	links *links.Table
	nodes *presence.Table

	lanes  []laneRecord
	claims map[format.LaneID]*format.Claim
	// warm has the epoch to whose end each lane has been followed.
	warm map[format.LaneID]format.Epoch

	leaving, heldBack bool
	balance           balance
	fitness           fitness.Judge
	seating           seating
	room              room
	theft             theft
	// unwilling is since when this node has wanted to be rid of its lanes, and cold since when it has been behind one that it follows.
	unwilling, cold placement.Lasting

	// dirty asks for a new plan.
	dirty, placesStale bool
	lastPlan, lastNews time.Duration
	view               *routing.View
}

// NewCore starts a node's picture from its own ID and addresses.
func NewCore(self format.Statement, now time.Duration) *Core {
	c := &Core{
		now:     now,
		self:    self,
		links:   links.NewTable(now),
		claims:  map[format.LaneID]*format.Claim{},
		warm:    map[format.LaneID]format.Epoch{},
		seating: seating{fed: map[format.LaneID]bool{}, reserves: map[format.LaneID]format.NodeID{}},
		dirty:   true,
	}
	c.nodes = presence.NewTable(self, c.links, now)
	c.Settle()
	return c
}

// View is the picture as of the last Tick or Settle.
func (c *Core) View() *routing.View { return c.view }

// Leave makes this node hand its lanes over and take no more.
func (c *Core) Leave() {
	c.leaving, c.dirty = true, true
	for i, route := range c.view.Lanes {
		c.lanes[i].mayYetWin = c.lanes[i].mayYetWin || route.Role.Action != routing.Ignore && c.claims[format.LaneID(i)] == nil
	}
}

// Tick lets time pass.
func (c *Core) Tick(now time.Duration, local Local) []links.Envelope {
	gap := now - c.now
	c.now = now
	c.dirty = c.dirty || local.CatalogSlots != c.local.CatalogSlots || local.Sleepers != c.local.Sleepers
	c.dirty = c.dirty || !slices.Equal(local.WideClients, c.local.WideClients) || !slices.Equal(local.ShardSizes, c.local.ShardSizes)
	c.local = local
	c.judgeCapacity()
	c.nodes.Tick(now, c.view.Fitness.Delays.Link, local.Store.Latency, local.Store.Silence > c.length(store.Silent))
	if gap > timing.Hiccup {
		for i := range c.lanes {
			c.lanes[i].heldAt += gap
		}
		c.fitness.Paused(now)
	}
	if gap > pause.Long {
		c.seating.wakingUntil, c.dirty = now+pause.Backlog, true
	}
	c.judge(min(gap, timing.Hiccup))
	c.observeCheckpoints()
	c.links.Ping(c.nodes.Digest(), c.fitness.Ping)
	return c.settle(now-c.lastPlan >= replanInterval && !c.rests() || now-c.lastPlan >= restInterval)
}

// rests reports whether the passing of time is worth a plan only now and then. One costs as much as there are nodes, and
// in a large cluster most of those have no part in any lane, and no news for long.
func (c *Core) rests() bool {
	hasWork := len(c.claims)+len(c.warm) > 0 || c.self.Seat.Taken
	if len(c.view.Nodes) <= presence.SmallCluster || hasWork || c.view.Pulse || c.now-c.lastNews < c.length(presence.AlertPeriod) {
		return false
	}
	is, was := c.fitness.Verdict(), c.view.Fitness
	timely := max(is.Delays.Link, was.Delays.Link) < TickInterval && c.local.Store.Silence == 0
	is.Delays = was.Delays
	return timely && is == was && c.local.Crowding == c.self.Crowding
}

// Received takes a message from a peer.
func (c *Core) Received(from format.NodeID, m links.Message) {
	if m.Heard != "" {
		c.fitness.HeardElsewhere(m.Heard)
		return
	}
	for _, statement := range c.nodes.Received(from, m) {
		c.noteClaims(statement)
	}
	if m.Echo != 0 {
		c.fitness.Echoed(from, m.Arrived-m.Echo)
	} else if m.IsPing() {
		c.fitness.Referred(m.Signs.Referrals, c.self.Broker)
	}
}

// ReadHeartbeat takes another node's heartbeat from the store.
func (c *Core) ReadHeartbeat(h format.Heartbeat) {
	if c.nodes.ReadHeartbeat(h) {
		c.noteClaims(h.Statement)
	}
}

// Offered says that a peer has sent this node something for [chain.Follower.Offer].
func (c *Core) Offered(from format.NodeID) { c.links.Offered(from) }

// These events are for the [presence.Table] alone.

func (c *Core) Connected(peer format.NodeID)    { c.nodes.Connected(peer) }
func (c *Core) Disconnected(peer format.NodeID) { c.nodes.Disconnected(peer) }
func (c *Core) Listed()                         { c.nodes.Listed() }
func (c *Core) Knocked()                        { c.nodes.Knocked() }
func (c *Core) KnockLanded()                    { c.nodes.KnockLanded() }

// Settle acts on the events so far, without waiting for a Tick.
func (c *Core) Settle() []links.Envelope { return c.settle(false) }

func (c *Core) settle(due bool) []links.Envelope {
	if c.dirty || c.nodes.Changed() {
		due, c.lastNews = true, c.now
	}
	if due {
		c.dirty, c.lastPlan = false, c.now
		c.lane(format.LaneID(c.local.Lanes - 1))
		c.restate()
		c.nodes.Settle()
		c.decide()
		c.restate()
		c.view = c.plan()
	}
	return c.links.Outbox()
}

// restate makes a new version of this node's statement, if it has changed.
func (c *Core) restate() {
	next := c.self
	next.WideClients, next.ShardSizes = c.local.WideClients, c.local.ShardSizes
	next.CatalogSlots, next.Sleepers = c.local.CatalogSlots, c.local.Sleepers
	next.HangUps = c.nodes.HangUps()
	next.Warm = slices.DeleteFunc(sortedKeys(c.warm), func(id format.LaneID) bool { return !c.isWarm(id) })
	for _, lane := range sortedKeys(c.claims) {
		next.Claims = append(next.Claims, *c.claims[lane])
	}
	if c.nodes.State(next) {
		c.noteClaims(c.nodes.Self())
	}
}

func sortedKeys[V any](m map[format.LaneID]V) []format.LaneID { return slices.Sorted(maps.Keys(m)) }
