package cluster

import (
	"maps"
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/lane"
	"driftlog/internal/store"
)

const (
	// TickInterval is how often the core expects Tick.
	TickInterval = 25 * time.Millisecond
	pingInterval = 100 * time.Millisecond
	// linkSilence is how long a peer may be quiet before it is no longer heard.
	linkSilence = 400 * time.Millisecond
	// A gap between ticks of more than hiccup is our own stall, not the peers' silence. After
	// one of more than longPause they may have stopped expecting us.
	hiccup, longPause = 200 * time.Millisecond, 2 * time.Second
	// joinWait is how long a new node tries to reach listed members before it acts alone.
	joinWait = 500 * time.Millisecond
	// forgetAfter is how long an unreachable member is remembered after the last sign of it.
	forgetAfter = 30 * time.Second
	// resyncAfter is how long two neighbours may disagree before one sends all that it knows.
	resyncAfter, membersPerResyncWait = time.Second, 10
	// replanInterval bounds how late the passing of time alone changes the view.
	replanInterval = 100 * time.Millisecond
	// fewMembers is the most for which each statement is acted on, and passed on, at once. A plan
	// costs as much as there are members, and so many more statements come, that beyond this they
	// wait for a Tick.
	fewMembers = 32
)

// Local is what a node knows about itself, from outside this package.
type Local struct {
	Store        store.Health
	CatalogSlots int64
	Lanes        int
	WriteVersion format.Version
	// LaneLoad is how much of what a [Meter] counts is worth a lane. Zero means a lane for each node.
	LaneLoad int64
	// RetireAfter, if set, is how long a peak keeps its lanes. The simulator and the fault run cannot wait for minutes.
	RetireAfter time.Duration
	// Serving says that some client, even a health check, has reached the node lately.
	Serving bool
	Clients Clients
	// ClientBytes counts all that has gone to them or come from them.
	ClientBytes int64
	// Computed is the CPU time that the process has had, divided among the processors that it may use.
	Computed time.Duration
	// Owned has the signs of the lanes that it owns.
	Owned []lane.Signs
}

// A Core is one node's picture of the cluster, as a pure state machine. Events change it, and
// take effect at the next Tick or Settle, which returns messages to send and may replace the View.
type Core struct {
	now   time.Duration
	local Local
	self  format.Member // as it will next be stated
	// members includes this node, as last stated.
	members map[format.NodeID]*member
	links   map[format.NodeID]*link
	lanes   []laneRecord
	claims  map[format.LaneID]*format.Claim
	// warm has the epoch to whose end each lane has been followed.
	warm map[format.LaneID]format.Epoch

	listed, leaving bool
	listedAt        time.Duration
	alertUntil      time.Duration
	knock           knock
	balance         balance
	health          health
	seating         seating
	// unwilling is since when this node has wanted to be rid of its lanes.
	unwilling lasting

	outbox []Envelope
	unsent []*format.Member // news for the next Tick to flood
	// dirty asks for a new plan at once, and news for one at the next Tick.
	dirty, news, placesStale bool
	pings                    int
	lastPing, lastPlan       time.Duration
	view                     *View
}

type member struct {
	*format.Member
	reachable bool
	// since is when reachable last changed, and seen the last sign of the member from anywhere.
	since, seen time.Duration
	// met says that it has been reachable since this node was last out of touch, and so will
	// have noticed losing us.
	met bool
	// hungUp says that its connection closed, rather than fell silent.
	hungUp bool
	// adjacent says that it had a link to this node when it went out of reach.
	adjacent bool

	// The rest is from its heartbeats in the store, read while it is not reachable.
	beat    uint64
	beats   int // how many different ones, each within beatLife of the last
	beatAt  time.Duration
	serving bool
}

// NewCore starts a node's picture from its own ID and addresses.
func NewCore(self format.Member, now time.Duration) *Core {
	c := &Core{
		now:     now,
		self:    self,
		members: map[format.NodeID]*member{self.ID: {Member: &self}},
		links:   map[format.NodeID]*link{},
		claims:  map[format.LaneID]*format.Claim{},
		warm:    map[format.LaneID]format.Epoch{},
		seating: seating{fed: map[format.LaneID]bool{}},
		dirty:   true,
	}
	c.Settle()
	return c
}

// View is the picture as of the last Tick or Settle.
func (c *Core) View() *View { return c.view }

// Leave makes this node hand its lanes over and take no more.
func (c *Core) Leave() { c.leaving, c.dirty = true, true }

// Tick lets time pass.
func (c *Core) Tick(now time.Duration, local Local) []Envelope {
	gap := now - c.now
	c.now = now
	c.dirty = c.dirty || c.news || now-c.lastPlan >= replanInterval || local.CatalogSlots != c.local.CatalogSlots
	c.local = local
	c.dirty = c.dirty || c.storeless() != (c.self.Condition == format.Storeless)
	if gap > longPause || c.storeless() {
		c.loseTouch()
	}
	for _, peer := range sortedKeys(c.links) {
		switch l := c.links[peer]; {
		case gap > hiccup:
			l.heardAt += gap
		case now-l.heardAt > linkSilence:
			delete(c.links, peer)
			c.dirty = true
		}
	}
	if gap > hiccup {
		for i := range c.lanes {
			c.lanes[i].heldAt += gap
		}
		c.health.clients.attentiveSince = now
	}
	c.observe(min(gap, hiccup))
	c.observeStrain(min(gap, hiccup))
	c.observeCheckpoints()
	c.flood(c.unsent, c.self.ID)
	c.unsent = nil
	if now-c.lastPing >= pingInterval {
		c.ping()
	}
	return c.Settle()
}

func (c *Core) ping() {
	ping := Message{Digest: c.view.digest, Signs: c.health.signs}
	if c.lastPing, c.pings = c.now, c.pings+1; c.pings%pingsPerProbe == 0 {
		ping.Probe = c.now
	}
	c.send(Everyone, ping)
	c.health.signs.Referrals = Referrals{}
}

// Settle acts on the events so far, without waiting for a Tick.
func (c *Core) Settle() []Envelope {
	if c.dirty {
		c.dirty, c.news, c.lastPlan = false, false, c.now
		c.lane(format.LaneID(c.local.Lanes - 1))
		c.restate()
		c.findReachable()
		c.decide()
		c.restate()
		c.view = c.plan()
	}
	outbox := c.outbox
	c.outbox = nil
	return outbox
}

// loseTouch is for when others may have given this node up, and so stopped proving to it that they live.
func (c *Core) loseTouch() {
	for _, m := range c.members {
		m.met = false
	}
	c.knock = knock{}
	c.raiseAlert()
}

func (c *Core) raiseAlert() { c.alertUntil = c.now + c.length(alertPeriod) }

func (c *Core) storeless() bool { return c.local.Store.Silence > c.length(storelessSilence) }

func sortedKeys[K ~int32 | ~uint64, V any](m map[K]V) []K { return slices.Sorted(maps.Keys(m)) }
