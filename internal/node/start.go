package node

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"driftlog/internal/admission"
	"driftlog/internal/audit"
	"driftlog/internal/catalog"
	"driftlog/internal/cluster"
	"driftlog/internal/cluster/mesh"
	"driftlog/internal/cluster/racing"
	"driftlog/internal/cluster/roles"
	"driftlog/internal/cluster/roster"
	"driftlog/internal/cluster/storecheck"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
	"driftlog/internal/kafka/greeters"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/budget"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/laneio"
	"driftlog/internal/log/tail"
	"driftlog/internal/pause"
	"driftlog/internal/serve/feed"
	"driftlog/internal/serve/forward"
	"driftlog/internal/serve/lanes"
	"driftlog/internal/serve/metadata"
	"driftlog/internal/serve/reading"
	"driftlog/internal/serve/replica"
	"driftlog/internal/sleep"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/store/race"
	"driftlog/internal/store/remote"
)

func newNode(config Config, machine Machine) *Node {
	n := &Node{config: config, machine: machine, began: time.Now(), shutOut: make(chan error, 1), greeters: greeters.NewKeeper()}
	n.logger = slog.New(n.keys.InLog(cmp.Or(config.Logger, slog.Default()).Handler()))
	n.pauses = pause.NewWatch(machine.Now)
	n.checks = storecheck.NewWatch(storecheck.WatchConfig{URL: config.Store, Keys: &n.keys, Pauses: n.pauses, Logger: n.logger})
	n.ledger, n.lingering.Now = admission.NewLedger(config.MemoryBytes), n.now
	n.registry, n.metrics = newMetrics(n)
	return n
}

// attach gives the node its ports and its bucket. It sends no request.
func (n *Node) attach(bucket store.Bucket) (err error) {
	if n.self, err = n.listeners.open(n.config, n.machine); err != nil {
		return err
	}
	n.self.ID = format.NodeID(max(1, rand.Uint64()))
	n.store = driver.NewDriver(bucket, driver.DriverOptions{Twins: n.config.Twins, Check: n.checkWrite, Hold: n.checks.HoldWrite, WonTwice: n.checks.WonTwice, Metrics: n.registry, Logger: n.logger})
	n.checks.Store = n.store
	n.budget = budget.New(n.config.Limits.FlushInterval, n.config.Twins, n.store)
	if n.config.FollowsStore {
		n.budget.FollowStore()
	}
	n.budget.Link = n.config.Limits.Link
	n.catalog = catalog.New(hurriedGets{n.store, n.budget}, n.layout, func() {
		n.metadata.CheckAdmission()
		n.placeOnLanes()
	}).ForNode(n.config.Security.offered())
	n.catalog.MemoryBytes = int(n.config.memory().Catalog)
	n.audit = audit.New(audit.Config{
		Store: n.store, Self: audit.Actor{Host: n.self.Host, Via: audit.ViaNode}, Writer: n.self.Address(), Logger: n.logger,
		Nodes: func() int { return len(n.cluster.View().Nodes) },
	})
	n.catalog.Audit, n.topics.Catalog = n.audit, n.catalog
	n.metadata = metadata.Tracker{
		Self: n.self.ID, Catalog: n.catalog, Pauses: n.pauses, Security: n.config.Security.offered(),
		Began: n.began, Serving: n.serving.Load, ShutOut: n.shutOut, Logger: n.logger,
	}
	promauto.With(n.registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "driftlog_catalog_fullness", Help: "What the topics, users and ACLs take of their share of this node's memory. At 1 it adds no more.",
	}, func() float64 { return float64(n.catalog.Snapshot().Bytes()) / float64(n.catalog.MemoryBytes) })
	return nil
}

// hurriedGets is the catalog's way to the store. A group member's question about its commits waits for the catalog too.
type hurriedGets struct {
	store.Client
	budget *budget.Budget
}

func (h hurriedGets) Start(ctx context.Context, r store.Request) store.Pending {
	if r.Op == store.Get {
		r.Twins = h.budget.TwinsOfGet(time.Now())
	}
	return h.Client.Start(ctx, r)
}

// checkWrite keeps out of the bucket what some node could not read back. Each writer has seen to that,
// so it stops only a bug. It does not crash the node, since a client's input may be what sets the bug off.
func (n *Node) checkWrite(r store.Request) error {
	if r.Key == format.MarkKey && format.MarkIn(r.Body[0]) != "" {
		return nil // it comes before there is a write version
	}
	err := format.InObject(r.Key, cmp.Or(format.DefaultBounds.Check(r.Body), n.metadata.WriteVersion().Check(r.Body[0])))
	if err != nil {
		n.metrics.unreadableWrites.Inc()
		n.logger.Error("did not write an object that could not be read back: please report this", "err", err)
	}
	return err
}

// start does all that comes before the node joins the cluster.
func (n *Node) start(ctx context.Context, bucket store.Bucket) error {
	err := n.waitFor("the store to pass its checks", func() error { return n.prove(ctx, bucket) })
	if err == nil {
		err = n.waitFor("the catalog, the cluster's record and a broker id", func() error { return n.assemble(ctx) })
	}
	if err == nil {
		n.racer = n.newRacer(bucket)
		err = n.waitFor("the catalog to take the cluster's security", func() error { return n.metadata.Admit(ctx) })
	}
	return err
}

// prove waits for a store that is away, and refuses one that is not safe.
func (n *Node) prove(ctx context.Context, bucket store.Bucket) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ownKey := format.UnsafeEndpointKey(n.config.S3Endpoint)
	var records errgroup.Group
	records.Go(func() error { return race.Recorded(ctx, n.store, store.Flush, format.UnsafeStoreKey, ownKey) })
	for attempt := 0; ; attempt++ {
		err := driver.Prove(ctx, bucket)
		if unsafe, failed := errors.AsType[*race.Unsafe](err); failed {
			return n.checks.RefuseStore(ctx, ownKey, unsafe)
		}
		if checker, has := bucket.(remote.Checker); err == nil && has && !checker.ChecksBodies() {
			n.logger.Warn("the store does not check a put's CRC32C or CRC64, so a segment that is damaged on its way there may be acknowledged")
		}
		if err == nil {
			return records.Wait()
		}
		if errors.Is(err, store.ErrMisconfigured) || ctx.Err() != nil {
			return err
		}
		if n.stepFailed(err); attempt == 0 {
			n.logger.Warn("waiting for the store; if this lasts, check --store and its endpoint", "err", err)
		}
		sleep.For(ctx, driver.MaxBackoff)
	}
}

// assemble reads what a node must know before it answers anyone, and makes its parts.
func (n *Node) assemble(ctx context.Context) error {
	n.producerIDs = catalog.NewProducerIDs(store.Dated(n.store, n.store.Latest))
	n.lanes = n.laneConfig(ctx)
	n.shards = shard.NewHost(shard.Config{
		StoreTime: n.store.Time, Skew: n.store.Skew, Steady: n.store.Steady, MaxBytes: int(n.config.memory().Groups), Logger: n.logger,
		Elsewhere: n.shardsElsewhere,
	})
	n.assembleTenants()

	mark, err := roster.ClaimMark(ctx, n.store)
	if err != nil {
		return err
	}
	if mark.Recovered() {
		if n.recovery, err = roster.LastRecovery(ctx, n.store); err != nil {
			return err
		}
	}
	n.store.UseMark(mark, nil)
	n.keys.UseMark(mark)
	n.dependents = lanes.FindDependents(ctx, n.store, n.logger)

	var record format.Cluster
	reads, readsCtx := errgroup.WithContext(ctx)
	reads.Go(func() (err error) {
		record, err = roster.Found(readsCtx, n.store, mark)
		return err
	})
	reads.Go(func() (err error) {
		n.self.Broker, err = roster.ClaimBrokerID(readsCtx, n.store, n.self.Address())
		return err
	})
	reads.Go(func() error {
		for {
			if err := n.metadata.Refresh(readsCtx); !errors.Is(err, context.DeadlineExceeded) {
				return err
			}
		}
	})
	if err := reads.Wait(); err != nil {
		return err
	}
	n.clusterID = base64.RawURLEncoding.EncodeToString(record.ID[:])
	n.secret.Store(&record.PeerSecret)
	n.checks.Expect(n.clusterID, record)
	return n.assembleCluster()
}

func (n *Node) assembleCluster() (err error) {
	n.forwarded = forward.NewServer(n.owned.Append, n.ledger.Forwarded)
	n.cluster, err = cluster.New(cluster.Config{
		Self: n.self, PeerSecret: *n.secret.Load(), Listener: n.listeners.peer, Dial: n.machine.Dial, Pauses: n.pauses,
		Build: format.Build{Newest: format.Newest, Offered: n.config.Security.offered(), Recovery: n.recovery.Epoch}, WriteVersion: n.metadata.WriteVersion,
		Store: n.store, Logger: n.logger, Metrics: n.registry, Local: n.local, Offered: n.follower.Offer, CallSelf: n.callSelf, Compute: n.machine.Compute,
		Report:   func(chore string) func(func() error) error { return n.lanes.Metrics.Watch(chore, n.logger).Round },
		Released: func(head []byte) { n.ownerships.TakeRelease(head) },
		Outdated: n.metadata.MeetOutdated,
		Crossed:  n.countCrossing(),
		Services: map[mesh.Service]mesh.Handler{
			mesh.Feed:    func(ctx context.Context, caller format.NodeID, conn net.Conn) { n.source.Serve(ctx, caller, conn) },
			mesh.Bodies:  func(ctx context.Context, _ format.NodeID, conn net.Conn) { n.mates.Serve(ctx, conn) },
			mesh.Report:  mesh.Answer(n.monitor.Report),
			mesh.Spans:   mesh.Answer(n.monitor.DatedSpans),
			mesh.Clients: mesh.Answer(n.ownClients),
			mesh.Browse:  mesh.Answer(n.monitor.BrowseHere),

			racing.Service:           func(ctx context.Context, caller format.NodeID, conn net.Conn) { n.racer.Serve(ctx, caller, conn) },
			forward.Service:          n.forwarded.Serve,
			deputyService:            n.deputyServer().Serve,
			partsService:             n.courier.Serve,
			forward.DeleteService:    mesh.Answer(n.owners.DeleteForPeer),
			forward.ProducersService: mesh.Answer(n.owners.DescribeProducersForPeer),

			mesh.Catalog:     mesh.Answer(n.metadata.Lend),
			mesh.CatalogSlot: mesh.Answer(n.catalog.ReadSlot),
			mesh.Image:       mesh.Answer(n.images.Lend),
			mesh.Turn:        mesh.Answer(n.images.TellTurn),
			mesh.Seen:        mesh.Answer(n.follower.TellSeen),
			mesh.Time:        mesh.Answer(n.clock.TellTime),
			mesh.PackTrial:   mesh.Answer(n.packs.Witness),
		},
	})
	if err != nil {
		return err
	}
	n.cluster.Mesh.TakeErrand, n.checks.UseSecret = n.courier.TakeErrand, n.useSecret
	n.forwarder = n.newForwarder()
	n.assembleReads()
	n.ownerships = &roles.Ownerships{
		Update: n.cluster.Update, Offer: n.cluster.Offer, SendRelease: n.cluster.SendRelease,
		Shards: n.shards, Now: n.now, Logger: n.logger, Catalog: func() lane.Catalog { return n.catalog.Snapshot() },
	}
	n.joinParts()
	return nil
}

func (n *Node) laneConfig(ctx context.Context) laneio.Config {
	memory := n.config.memory()
	limits := n.config.Limits
	limits.RouteBytes = int(memory.Routes)
	tail := tail.New(n.store, memory.Tail, n.logger)
	tail.Link = limits.Link
	n.packs.Client, n.packs.Latency = n.store, func() time.Duration { return n.store.Health().Latency }
	index := archive.Index{Client: &n.packs, Cache: archive.NewIndexCache(min(memory.Index, archive.IndexCacheBytes)), Chunks: n.ledger.Seeks}
	cold := archive.NewReader(ctx, index, memory.Cold)
	promauto.With(n.registry).NewCounterFunc(prometheus.CounterOpts{
		Name: "driftlog_store_hurried_puts_total", Help: "Copies of flushes that were put while a group member waited on its commits.",
	}, func() float64 { return float64(n.budget.HurriedPuts()) })
	return laneio.Config{
		Store: n.store, Tail: tail, Cold: cold, Topics: &n.topics, Merging: n.topics.Merging,
		Metrics: laneio.NewMetrics(n.registry, tail, cold), Limits: limits, Logger: n.logger,
		Budget: n.budget, Send: n.sendMessages, RootBytes: n.rootBytes, Progress: &lane.Progress{}, NotifyShards: n.notifyShards, Loads: n.ledger.Loads,

		Recaller: laneio.NewRecaller(n.store, memory.Spills), Cleaner: laneio.NewCleaner(memory.Pass), NodeFailedWithin: n.someFailedWithin,
	}
}

func (n *Node) placeOnLanes() {
	for _, l := range n.owned.All() {
		l.Place(n.catalog.Snapshot())
	}
}

func (n *Node) checkpointCatalog(ctx context.Context) {
	watch := n.lanes.Metrics.Watch("catalog-checkpoint", n.logger)
	defer watch.Close()
	n.catalog.KeepCheckpoints(ctx, watch.Round)
}

func (n *Node) assembleReads() {
	metrics := feed.NewMetrics(n.registry)
	n.source = feed.NewSource(n.pauses, metrics)
	n.source.IsFar = n.cluster.IsFar
	n.source.Budget.BytesPerSecond = n.config.Limits.Link.Scale(feed.BudgetBytes)
	n.mates = feed.NewMates(n.cluster.View, n.cluster.Mesh.Caller(mesh.Bodies), n.lanes.Tail, metrics)
	n.replicas = replica.New(replica.Config{
		Cluster: n.cluster, Lanes: &n.lanes, Pauses: n.pauses, MaxLeaps: n.config.maxLeaps(), Loads: n.ledger.Loads, Feeds: metrics, Mates: n.mates, Registry: n.registry,
		Owned: n.owned.Lane, Needed: n.dependents.Needed, Room: replica.Room{Account: n.ledger.Open("replicas", n.ledger.Shares.Replicas), BytesOf: n.replicaBytes},
	})
	n.reads = &reading.Router{
		View: n.cluster.View, Topic: n.topics.TopicByID, Lanes: &n.lanes, Replicas: n.replicas, Pauses: n.pauses, Stacks: n.ledger.Stacks,
		Owned: n.owned.All, Activity: &n.activity,
	}
}

// newRacer keeps the node from any work until the Racer admits it.
func (n *Node) newRacer(bucket store.Bucket) *racing.Racer {
	n.cluster.Update(func(c *cluster.Core) { c.HoldBack(true) })
	return racing.New(racing.Config{
		Bucket: bucket, Client: n.store, Latency: func() time.Duration { return n.store.Health().Latency },
		Rationed: func() bool { return n.store.Health().Rationed },
		View:     n.cluster.View, Call: n.cluster.Mesh.Call, Founding: n.catalog.Snapshot().Lanes() == 0, MayWrite: n.checks.HoldWrite,
		Admit:   func() { n.cluster.Update(func(c *cluster.Core) { c.HoldBack(false) }) },
		Condemn: n.checks.Condemn, Outdated: n.metadata.MeetOutdated, EndpointKey: format.UnsafeEndpointKey(n.config.S3Endpoint), Logger: n.logger,
	})
}
