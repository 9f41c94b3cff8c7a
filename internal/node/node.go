// Package node wires one Driftlog node together: the store, the catalog, the cluster, the lanes
// that fall to it, their groups, and the Kafka and HTTP listeners. It decides nothing itself.
package node

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"driftlog/internal/archive"
	"driftlog/internal/auth"
	"driftlog/internal/catalog"
	"driftlog/internal/cluster"
	"driftlog/internal/format"
	"driftlog/internal/group"
	"driftlog/internal/kafka"
	"driftlog/internal/lane"
	"driftlog/internal/relay"
	"driftlog/internal/store"
)

const (
	// A node that is told to stop exits within two seconds: this long for its lanes to find new
	// owners, and then this long to answer what is in flight.
	handOverTimeout, drainTimeout = 1200 * time.Millisecond, 500 * time.Millisecond
	// proofRetryDelay is the pause between attempts to reach the store at start.
	proofRetryDelay = 250 * time.Millisecond
	// servingWindow is how long a client's request shows that clients can reach this node.
	servingWindow = 2 * time.Second
)

// A Node is one running process. It implements [kafka.Backend].
type Node struct {
	config    Config
	logger    *slog.Logger
	registry  *prometheus.Registry
	metrics   metrics
	began     time.Time
	listeners listeners
	self      format.Member
	clusterID string
	secret    [32]byte
	guard     *auth.Guard // nil if authentication is off

	store       *store.Driver
	catalog     *catalog.Catalog
	producerIDs *catalog.ProducerIDs
	cluster     *cluster.Cluster
	lanes       lane.Config // what they share
	groups      *group.Coordinator
	terms       *cluster.Terms
	source      *relay.Source // feeds this node's relays
	relay       *relay.Relay  // holds what it relays for others

	// owned is the lanes that this node serves. It is replaced, never changed.
	owned atomic.Pointer[map[format.LaneID]*lane.Lane]
	mu    sync.Mutex // held to replace owned, and for offers and takeovers
	// offers has a queue for each lane on which this node has a duty.
	offers map[format.LaneID]chan []byte
	// takeovers are the last few that this node made.
	takeovers []Takeover

	producerRoom atomic.Int64

	serving atomic.Bool // once the Kafka listener is
	// asked is set by a client's request, and moved into askedAt at the next tick.
	asked   atomic.Bool
	askedAt atomic.Int64
}

// Run is a node's life. When the context ends it hands over its lanes and returns nil.
// Once it has started, nothing that the store does makes it return.
func Run(ctx context.Context, config Config) error {
	n := newNode(config)
	if err := config.validate(); err != nil {
		return err
	}
	bucket, err := store.Open(ctx, config.Store, store.OpenOptions{S3Endpoint: config.S3Endpoint})
	if err != nil {
		return err
	}
	defer n.listeners.close()
	if err := n.attach(bucket); err != nil {
		return err
	}
	if err := n.secure(ctx); err != nil {
		return err
	}
	defer n.serveHTTP()()
	stopHangingUp := n.hangUpWhileStarting()
	defer stopHangingUp()

	if err = n.prove(ctx, bucket); err == nil {
		err = n.assemble(ctx)
	}
	switch {
	case ctx.Err() != nil:
		return nil
	case err != nil:
		return err
	}
	return n.serve(ctx, stopHangingUp)
}

func newNode(config Config) *Node {
	n := &Node{config: config, logger: config.Logger, began: time.Now(), offers: map[format.LaneID]chan []byte{}}
	n.owned.Store(&map[format.LaneID]*lane.Lane{})
	n.askedAt.Store(int64(-servingWindow))
	n.registry, n.metrics = newMetrics(n)
	return n
}

// attach gives the node its ports and its bucket. It sends no request.
func (n *Node) attach(bucket store.Bucket) (err error) {
	if n.self, err = n.listeners.open(n.config); err != nil {
		return err
	}
	n.self.ID = format.NodeID(max(1, rand.Uint64()))
	n.store = store.NewDriver(bucket, store.DriverOptions{Twins: n.config.Twins, Metrics: n.registry})
	n.catalog = catalog.New(n.store, n.layout, n.placeOnLanes)
	return nil
}

// prove waits for a store that is away, and refuses one that is not safe.
func (n *Node) prove(ctx context.Context, bucket store.Bucket) error {
	for attempt := 0; ; attempt++ {
		err := store.Prove(ctx, bucket)
		if err == nil || errors.Is(err, store.ErrMisconfigured) || ctx.Err() != nil {
			return err
		}
		const attemptsPerWarning = 40
		if attempt%attemptsPerWarning == 0 {
			n.logger.Warn("waiting for the store; if this lasts, check --store and --s3-endpoint", "err", err)
		}
		sleep(ctx, proofRetryDelay)
	}
}

// assemble reads what a node must know before it answers anyone, and makes its parts.
func (n *Node) assemble(ctx context.Context) error {
	n.producerIDs = catalog.NewProducerIDs(n.store)
	n.lanes = n.laneConfig(ctx)
	n.assembleRelay()
	n.groups = group.NewCoordinator(group.Config{Topics: n, StoreTime: n.store.Time, MaxBytes: int(n.config.memory().groups), Logger: n.logger})

	var record format.Cluster
	reads, readsCtx := errgroup.WithContext(ctx)
	reads.Go(func() (err error) {
		record, err = cluster.Found(readsCtx, n.store)
		return err
	})
	reads.Go(func() (err error) {
		n.self.Broker, err = cluster.ClaimBrokerID(readsCtx, n.store, address(&n.self))
		return err
	})
	reads.Go(func() error {
		for {
			if err := n.catalog.Refresh(readsCtx); !errors.Is(err, context.DeadlineExceeded) {
				return err
			}
		}
	})
	if err := reads.Wait(); err != nil {
		return err
	}
	n.clusterID, n.secret = base64.RawURLEncoding.EncodeToString(record.ID[:]), record.PeerSecret
	return n.assembleCluster()
}

func (n *Node) assembleCluster() (err error) {
	n.cluster, err = cluster.New(cluster.Config{
		Self: n.self, PeerSecret: n.secret, Listener: n.listeners.peer,
		Store: n.store, Logger: n.logger, Metrics: n.registry, Local: n.local, Offered: n.offered,
		Services: map[cluster.Service]cluster.Handler{
			cluster.Feed:   n.source.Serve,
			cluster.Report: cluster.Answer(n.report),
			cluster.Spans:  cluster.Answer(n.spans),
			cluster.Browse: cluster.Answer(n.browse),
		},
	})
	if err != nil {
		return err
	}
	n.terms = &cluster.Terms{
		Update: n.cluster.Update, Offer: n.cluster.Offer, Groups: n.groups, Now: n.now, Logger: n.logger,
		Catalog: func() lane.Catalog { return n.catalog.Snapshot() },
	}
	return nil
}

func (n *Node) laneConfig(ctx context.Context) lane.Config {
	memory := n.config.memory()
	tail := lane.NewTail(n.store, memory.tail, n.logger)
	cold := archive.NewReader(ctx, archive.Index{Client: n.store, Cache: archive.NewIndexCache(memory.index)}, memory.cold)
	n.producerRoom.Store(int64(memory.producerRoom(0, 0)))
	return lane.Config{
		Store: n.store, Tail: tail, Cold: cold, Topics: n,
		Metrics: lane.NewMetrics(n.registry, tail, cold), Limits: n.config.Limits, Logger: n.logger,
		Budget: lane.NewBudget(n.config.Limits, n.config.Twins, n.store.Billed),

		ProducerRoom: func() int { return int(n.producerRoom.Load()) },
	}
}

// serve runs the node until stop ends, and then takes it out of the cluster.
func (n *Node) serve(stop context.Context, started func()) error {
	ctx, cancel := context.WithCancel(context.Background())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	for _, task := range []func(context.Context){
		n.cluster.Run, n.groups.Run, n.followCatalog, n.openLanes, n.tendLanes, n.logChanges, n.yieldMemory,
		n.followAppointments, n.appointRelays,
	} {
		tasks.Go(func() { task(ctx) })
	}
	n.await(stop, func(v *cluster.View) bool { return v.Self.Condition != format.Starting })
	started()

	server := kafka.NewServer(n, kafka.Config{
		MemoryBytes: n.config.memory().inFlight, Groups: n.groups, Guard: n.guard, MaxConnections: n.config.maxConnections(),
		Logger: n.logger, Metrics: n.registry,
	})
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(n.listeners.kafka) }()
	n.serving.Store(true)
	n.logger.Info("serving", "kafka", address(&n.self), "broker", n.self.Broker, "node", n.self.ID, "store", n.config.Store)

	replaced := make(chan struct{})
	tasks.Go(func() { n.watchBucket(ctx, replaced) })
	var err error
	select {
	case <-stop.Done():
	case <-replaced:
		// Nothing more may be written, not even a hand-over: the bucket may be another cluster's by now.
		n.serving.Store(false)
		cancel()
		server.Shutdown(ctx)
		<-stop.Done()
		return nil
	case err = <-failed:
		err = fmt.Errorf("listening for Kafka clients: %w", err)
	}
	n.leave(server)
	return err
}

// leave keeps answering until the lanes have new owners, so that clients can be told where to go.
func (n *Node) leave(server *kafka.Server) {
	n.serving.Store(false)
	n.cluster.Update((*cluster.Core).Leave)
	ctx, cancel := context.WithTimeout(context.Background(), handOverTimeout)
	defer cancel()
	n.await(ctx, (*cluster.View).HandedOver)

	ctx, cancel = context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	var last sync.WaitGroup
	last.Go(func() { n.cluster.Forget(ctx) })
	last.Go(func() { server.Shutdown(ctx) })
	last.Wait()
	n.logger.Info("stopped")
}

// await reports whether the view came to satisfy a condition before the context ended.
func (n *Node) await(ctx context.Context, satisfied func(*cluster.View) bool) bool {
	for {
		changed := n.cluster.Changed.Next()
		if satisfied(n.cluster.View()) {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// watch calls f with the view, and with each new one until the context ends.
func (n *Node) watch(ctx context.Context, f func(*cluster.View)) {
	n.await(ctx, func(v *cluster.View) bool {
		f(v)
		return false
	})
}

// sleep reports false if the context has ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

func (n *Node) now() time.Duration { return time.Since(n.began) }

func (n *Node) layout() catalog.Layout { return n.cluster.View().Layout() }

func (n *Node) local() cluster.Local {
	if n.asked.Swap(false) {
		n.askedAt.Store(int64(n.now()))
	}
	snapshot := n.catalog.Snapshot()
	return cluster.Local{
		Store:        n.store.Health(),
		CatalogSlots: snapshot.Slots(),
		Lanes:        snapshot.Lanes(),
		Serving:      n.now()-time.Duration(n.askedAt.Load()) < servingWindow,
	}
}

// noteClient is on the hot path, so it rarely writes.
func (n *Node) noteClient() {
	if !n.asked.Load() {
		n.asked.Store(true)
	}
}

// logChanges tells the operator of this node's condition and of the members that come and go.
func (n *Node) logChanges(ctx context.Context) {
	condition, members := format.Starting, map[format.NodeID]*format.Member{}
	n.watch(ctx, func(v *cluster.View) {
		if was := condition; was != v.Self.Condition {
			if condition = v.Self.Condition; was != format.Starting {
				n.logger.Info("condition changed", "from", was.String(), "to", condition.String())
			}
		}
		current := map[format.NodeID]*format.Member{}
		for _, m := range v.Members {
			if current[m.ID] = m; members[m.ID] == nil && m.ID != n.self.ID {
				n.logger.Info("member in reach", "broker", m.Broker, "kafka", address(m))
			}
		}
		for id, m := range members {
			if current[id] == nil {
				n.logger.Info("member out of reach", "broker", m.Broker, "kafka", address(m))
			}
		}
		members = current
	})
}

// address is what clients are told.
func address(m *format.Member) string { return net.JoinHostPort(m.Host, fmt.Sprint(m.Port)) }
