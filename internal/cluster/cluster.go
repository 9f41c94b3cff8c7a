package cluster

import (
	"context"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"driftlog/internal/cluster/links"
	"driftlog/internal/cluster/mesh"
	"driftlog/internal/cluster/roster"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/cluster/vetting"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/pause"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

// Config is what a Cluster needs from its node.
type Config struct {
	// Self has the node's ID, broker id and addresses.
	Self       format.Statement
	Build      format.Build
	PeerSecret [32]byte
	Listener   net.Listener
	Dial       mesh.Dialer
	Store      *driver.Driver
	Logger     *slog.Logger
	Metrics    prometheus.Registerer
	// Pauses gives each service's context its permit.
	Pauses *pause.Watch
	// Report is the [roster.Roster]'s.
	Report func(chore string) func(round func() error) error
	// WriteVersion must not block.
	WriteVersion func() format.Version
	// Local is asked at every tick. Its Moved leaves out the peers.
	Local func() Local
	// CallSelf reports whether the node answers at the address that clients are told.
	CallSelf func(context.Context) bool
	// Compute keeps the processors busy for a moment, and reports whether it got the use of them.
	Compute func() (keptPace bool)
	// Offered takes what a lane's owner sends to its standby. It must not block.
	Offered func(lane format.LaneID, object []byte)
	// Released is [roles.Ownerships.TakeRelease].
	Released func(head []byte)
	// Outdated is [vetting.Config.Outdated].
	Outdated func(*format.Statement)
	Services map[mesh.Service]mesh.Handler
	// Crossed is told of the bytes that the node writes to peers in other zones. It must not block.
	Crossed func(service mesh.Service, bytes int)
}

// A Cluster is the shell around a [Core]: its clock, its connections and its part of the store.
type Cluster struct {
	// Changed is raised when there is a new View.
	Changed    lane.Signal
	Mesh       *mesh.Mesh
	Departures Departures

	config Config
	vetter *vetting.Vetter
	began  time.Time
	view   atomic.Pointer[routing.View]
	// serving is [Local.Serving], as of the last tick.
	serving atomic.Bool

	mu   sync.Mutex
	core *Core
}

func New(config Config) (c *Cluster, err error) {
	c = &Cluster{config: config, began: time.Now(), core: NewCore(config.Self, 0)}
	c.view.Store(c.core.View())
	c.vetter = vetting.New(vetting.Config{
		Client: config.Store, Latency: func() time.Duration { return config.Store.Health().Latency }, View: c.View, Outdated: config.Outdated, Logger: config.Logger,
		Call: func(ctx context.Context, peer *format.Statement) (net.Conn, error) {
			return c.Mesh.Call(ctx, peer, mesh.Vetting)
		},
	})
	services := map[mesh.Service]mesh.Handler{mesh.Vetting: c.vetter.Serve}
	maps.Copy(services, config.Services)
	c.Mesh, err = mesh.New(mesh.Config{
		Self: config.Self.ID, Secret: config.PeerSecret, Dial: config.Dial, Pauses: config.Pauses, WriteVersion: config.WriteVersion, Services: services,
		MayCall: c.vetter.MayCall, MayAnswer: c.vetter.MayAnswer,
		Connected:    func(peer format.NodeID) { c.Update(func(core *Core) { core.Connected(peer) }) },
		Disconnected: func(peer format.NodeID) { c.Update(func(core *Core) { core.Disconnected(peer) }) },
		Received:     c.received,
		Wrote:        c.wrote,
		Now:          func() time.Duration { return time.Since(c.began) },
		SentBytes: promauto.With(config.Metrics).NewCounter(prometheus.CounterOpts{
			Name: "driftlog_peer_sent_bytes_total", Help: "Bytes of messages to other nodes: pings, statements, and headers for standbys.",
		}),
	})
	return c, err
}

func (c *Cluster) wrote(peer format.NodeID, service mesh.Service, bytes int) {
	if c.IsFar(peer) {
		c.config.Crossed(service, bytes)
	}
}

// IsFar reports whether a peer is known to be in another zone.
func (c *Cluster) IsFar(peer format.NodeID) bool {
	if c.config.Self.Zone == "" {
		return false
	}
	nodes := c.View().Nodes
	i, found := slices.BinarySearchFunc(nodes, peer, format.CompareID)
	return found && format.CrossesZones(c.config.Self.Zone, nodes[i].Zone)
}

// View is the newest. It takes no lock.
func (c *Cluster) View() *routing.View { return c.view.Load() }

// Run takes part in the cluster until the context ends.
func (c *Cluster) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer c.vetter.Close()
	defer tasks.Wait()
	tasks.Go(func() { c.Mesh.Accept(ctx, c.config.Listener) })
	tasks.Go(func() { c.keepTime(ctx) })
	own := NewTasks(c.Update, c.config.CallSelf, c.config.Compute)
	own.Client, own.Build, own.View, own.Serving = c.config.Store, c.config.Build, c.View, c.serving.Load
	own.Logger, own.Report, own.Heeds = c.config.Logger, c.config.Report, c.vetter.Heeds
	own.LimitsKeys = func() bool { return c.config.Store.Health().LimitsKeys }
	tasks.Go(func() {
		own.Listener().Run(ctx)
		c.repeat(ctx, own.Listener())
	})
	for _, task := range own.Join(ctx) {
		tasks.Go(func() { c.repeat(ctx, task) })
	}
}

// repeat runs a task until the context ends.
func (c *Cluster) repeat(ctx context.Context, task roster.Task) {
	ticker := time.NewTicker(links.PingInterval)
	defer ticker.Stop()
	for last := time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if task.Due(time.Since(last), c.View()) {
			last = time.Now()
			task.Run(ctx)
		}
	}
}

// Forget deletes this node's heartbeat, so that new nodes do not look for it.
func (c *Cluster) Forget(ctx context.Context) {
	key := format.HeartbeatKey(c.config.Self.ID)
	store.Do(ctx, c.config.Store, store.Request{Op: store.Delete, Class: store.Flush, Key: key, Keys: []string{key, format.TrialKey(c.config.Self.ID)}})
}

// Update gives the core an event. The View reflects it when Update returns.
func (c *Cluster) Update(event func(*Core)) {
	c.step(func(core *Core) []links.Envelope {
		event(core)
		return core.Settle()
	})
}

// Offer sends a lane's standby something for [chain.Follower.Offer].
func (c *Cluster) Offer(id format.LaneID, object []byte) {
	for standby := range c.View().Lane(id).Role.Followers {
		c.Mesh.Send(links.Envelope{To: standby, Message: links.Message{Lane: id, Offer: object}})
	}
}

// SendRelease sends the head of a committed release to its destination's owner, if there is a link.
// That saves the move a round trip to the store.
func (c *Cluster) SendRelease(to format.LaneID, head []byte) {
	switch owner := c.View().Lane(to).Owner; {
	case owner == nil:
	case owner.ID == c.config.Self.ID:
		c.config.Released(head)
	default:
		c.Mesh.Send(links.Envelope{To: owner.ID, Message: links.Message{Release: head}})
	}
}

func (c *Cluster) received(from format.NodeID, m links.Message) {
	switch {
	case len(m.Offer) > 0:
		c.config.Offered(m.Lane, m.Offer)
		c.Update(func(core *Core) { core.Offered(from) })
	case len(m.Release) > 0:
		c.config.Released(m.Release)
	default:
		c.Update(func(core *Core) { core.Received(from, m) })
	}
}

func (c *Cluster) keepTime(ctx context.Context) {
	ticker := time.NewTicker(TickInterval)
	defer ticker.Stop()
	for {
		local := c.config.Local()
		local.Moved += c.Mesh.Moved()
		c.serving.Store(local.Serving)
		c.step(func(core *Core) []links.Envelope { return core.Tick(time.Since(c.began), local) })
		c.Mesh.Keep(ctx, c.View().Dial)
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// step queues messages under the lock, so that they leave in order.
func (c *Cluster) step(advance func(*Core) []links.Envelope) {
	c.mu.Lock()
	for _, envelope := range advance(c.core) {
		c.Mesh.Send(envelope)
	}
	view := c.core.View()
	changed := view.Serial != c.View().Serial
	if changed {
		c.publish(view)
	}
	c.mu.Unlock()
	if changed {
		c.Changed.Raise()
	}
}

// publish does not let a starting node count as joined while it is vetting a peer, of which the core knows nothing.
func (c *Cluster) publish(view *routing.View) {
	if c.vetter.Reached(view.Nodes); view.Self.Condition == format.Starting && c.vetter.Awaits() {
		view = new(*view)
		view.Joined = false
	}
	c.Departures.note(c.View(), view, time.Now())
	c.view.Store(view)
}
