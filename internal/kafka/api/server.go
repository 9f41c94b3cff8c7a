package api

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/semaphore"

	"driftlog/internal/admission"
	"driftlog/internal/audit"
	"driftlog/internal/auth"
	"driftlog/internal/catalog"
	"driftlog/internal/coordinator/group"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/coordinator/transaction"
	"driftlog/internal/door/doorway"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/steer"
	"driftlog/internal/kafka/traffic"
	"driftlog/internal/kafka/transport"
	"driftlog/internal/pause"
	"driftlog/internal/timing"
)

// A Backend is the rest of the node, as the protocol sees it. Each part is declared beside the handler that uses it, and all are needed.
//
// Methods that take a context may wait for the store. An error that is not one of lane's or catalog's means that the store did
// not answer in time, or that an object is damaged; the client may retry. Those that change
// anything check the context's [pause.Permit] once they have settled what to change.
type Backend struct {
	// The log.
	Appender          Appender
	Reader            Reader
	ReadMeter         ReadMeter
	RecordDeleter     RecordDeleter
	ProducerIDs       ProducerIDs
	BoundIDs          BoundIDs
	ProducerDescriber ProducerDescriber
	// AwaitLinks waits briefly until this node can tell the partitions' owners how new a batch is. It may be nil.
	AwaitLinks func([]format.Partition)

	// The catalog.
	Topics Topics
	Admin  Admin
	Trash  Trash // may be nil
	Access Access

	// The nodes.
	Routes       Routes
	Coordinators Coordinators
	Cluster      steer.Cluster
}

// Config tunes a Server. Its zero value works.
type Config struct {
	// These ten are as in [transport.Config]. Fetch sessions count as memory.
	Window          admission.Window
	AwaitSpare      func()
	Rounds          transport.Rounds
	Outpaced        func() bool
	Pressed         func() bool
	MemoryBytes     int64
	ConnectionBytes int64
	MaxConnections  int
	IdleTimeout     time.Duration
	linger          func(close func())
	// Groups serves consumer groups, and Transactions transactional ids. The defaults coordinate none.
	Groups       *group.Coordinator
	Transactions *transaction.Coordinator
	// Guard authenticates clients. Without one, anyone may do anything.
	Guard *auth.Guard
	// Audit records changes and refusals. Only tests leave it nil.
	Audit *audit.Log
	// Pauses are the process's. It may be nil.
	Pauses *pause.Watch
	// Recovered says that "driftlog recover" made the cluster, and RecoveryEpoch is the one at which it began then.
	Recovered     bool
	RecoveryEpoch format.Epoch
	// WriteVersion is the cluster's, for ApiVersions to tell. It may be nil.
	WriteVersion func() format.Version
	// Status describes the cluster, and the partitions of some topics, for "driftlog status". It may be nil.
	Status func([]*catalog.Topic) format.ClusterStatus
	// Waits has the lag in seconds of those commits for which it is known. It may be nil.
	Waits func(context.Context, []group.Position) map[group.Position]int64
	// Clients gathers [Server.Clients] from every node. It may be nil.
	Clients func(context.Context, format.ClientsQuestion) (format.ClientsPage, error)
	// Listen is the address that clients' connections come in on, and TLS and SASL what they need there. DescribeConfigs tells.
	Listen    string
	TLS, SASL bool
	// HealthyBootstrap says that clients' seeds lead only to nodes that answer.
	HealthyBootstrap bool
	// BootstrapHost and BootstrapPort, if set, lead to any node and outlive them all.
	BootstrapHost string
	BootstrapPort int32
	Zone          Zone
	// Doors is needed only by [Server.ServeDoors].
	Doors steer.DoorCluster
	// Wide is where the server notes who should have a wide map.
	Wide *steer.WideClients
	// StatedSleepers joins what [Server.Sleepers] is at every node. It may be nil.
	StatedSleepers func() uint64
	// OldestGreeters is where it notes the clients that the next process must know too.
	OldestGreeters *compat.OldestGreeters
	// AwaitGreeter waits, for a short time at most, until the one with that number is in the store. It does not wait for 0.
	AwaitGreeter func(ctx context.Context, number int)
	// Visits is where the server notes that clients reach it.
	Visits  *Visits
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// A Server answers Kafka clients.
type Server struct {
	transactors    transactors
	sleepers       compat.Sleepers
	backend        Backend
	config         Config
	transport      *transport.Server
	apis           apiTable
	apiKeys        []kmsg.ApiVersionsResponseApiKey
	metrics        *metrics
	partitionLists partitionLists
	firstUses      firstUses
	askers         askers
	largeCharges   *semaphore.Weighted
	// clients are told apart, and steering or door sends them to their brokers. nodes and drain are what that goes by.
	clients  *compat.Registry
	steering *steer.Direct
	door     *steer.Door
	nodes    *steer.Tracker
	drain    steer.Drain

	doorClients doorClients
	usage       consumption

	heldBack heldBack
	roll     clientRoll

	ctx        context.Context // ends with Shutdown
	background sync.WaitGroup
}

// NewServer returns a Server that runs until Shutdown.
func NewServer(backend Backend, config Config) *Server {
	config.Visits = cmp.Or(config.Visits, new(Visits))
	config.OldestGreeters = cmp.Or(config.OldestGreeters, new(compat.OldestGreeters))
	if config.AwaitGreeter == nil {
		config.AwaitGreeter = func(context.Context, int) {}
	}
	config.Wide = cmp.Or(config.Wide, new(steer.WideClients))
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.Groups = cmp.Or(config.Groups, group.NewCoordinator(shard.NewHost(shard.Config{}), group.Config{}))
	config.Transactions = cmp.Or(config.Transactions, transaction.NewCoordinator(shard.NewHost(shard.Config{}), transaction.Config{}))

	s := &Server{
		backend: backend,
		config:  config,
		metrics: newMetrics(config.Metrics),
	}
	s.transactors.byID = map[int64]map[*conn]bool{}
	s.usage.connections = map[string]int{}
	s.usage.topics, s.usage.users = traffic.New(config.Metrics)
	s.usage.zoneless = traffic.NewZoneless(config.Metrics)
	if config.Metrics != nil {
		config.Metrics.MustRegister(&s.heldBack)
	}
	s.apis = newAPITable(servedAPIs(), s.metrics)
	s.apiKeys = s.apis.keys()
	s.transport = transport.NewServer(transport.Config{
		Open: s.open, PromiseTimeout: timing.Request, Window: config.Window, AwaitSpare: config.AwaitSpare, Outpaced: config.Outpaced, WokeAt: config.Pauses.WokeAt,
		MemoryBytes: int(config.MemoryBytes), ConnectionBytes: int(config.ConnectionBytes), Pressed: config.Pressed,
		MaxConnections: config.MaxConnections, IdleTimeout: config.IdleTimeout, Linger: config.linger,
		Rounds: config.Rounds, Logger: config.Logger, Metrics: config.Metrics,
	})
	s.ctx, s.largeCharges = s.transport.Context(), semaphore.NewWeighted(int64(s.largeChargesBytes()))
	s.clients = compat.NewRegistry(s.transport.TimeOf(0), config.OldestGreeters, newWorkaroundLog(config.Logger, config.Metrics))
	s.nodes = steer.NewTracker(backend.Cluster)
	s.steering = &steer.Direct{
		Cluster: backend.Cluster, Tracker: s.nodes, Clients: s.clients, Wide: config.Wide, Authenticates: config.Guard != nil,
		HealthyBootstrap: config.HealthyBootstrap, BootstrapHost: config.BootstrapHost, BootstrapPort: config.BootstrapPort,
		WokeAt: config.Pauses.WokeAt, Crowded: func() bool { return s.Crowding() > 0 }, Jitter: rand.N[time.Duration],
	}
	s.door = &steer.Door{Cluster: config.Doors, Clients: s.clients, Wide: config.Wide, Recovery: config.RecoveryEpoch, Jitter: rand.N[time.Duration]}
	s.doorClients.conns = map[doorway.Client]*conn{}
	s.background.Go(s.trackNodes)
	return s
}

func (s *Server) trackNodes() {
	ticker := time.NewTicker(steer.ObserveInterval)
	defer ticker.Stop()
	roll := rollCall{visitors: s.visitors}
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-ticker.C:
			s.nodes.Observe(s.now(), s.transport.Received())
			s.hearOfSleepers()
			s.config.Visits.callRoll(&roll, s.now())
		}
	}
}

// Serve accepts clients until Shutdown, and then returns nil. The listener may be of any kind,
// such as TLS; plain TCP is the cheapest.
func (s *Server) Serve(listener net.Listener) error { return s.transport.Serve(listener) }

// Shutdown stops accepting and reading, ends long polls, and closes each connection once what
// it has in flight is answered. If ctx ends first, it closes the rest and returns ctx's error.
func (s *Server) Shutdown(ctx context.Context) error {
	defer s.background.Wait()
	defer s.firstUses.wait()
	return s.transport.Shutdown(ctx)
}

// NodeFailedWithin reports whether some node has died, frozen or been cut off so lately.
func (s *Server) NodeFailedWithin(d time.Duration) bool { return s.nodes.FailedSince(s.now() - d) }

func (s *Server) conns() (all []*conn) {
	for _, protocol := range s.transport.Protocols() {
		all = append(all, protocol.(*conn))
	}
	return all
}

// HangUp resets every client's connection. New ones are still taken.
func (s *Server) HangUp() { s.transport.HangUp() }

// Charge is a [deputy.Memory], from that of requests in flight. Large charges cannot wait for room as heavy calls do,
// so they share a quarter of it, and a crowd of them keeps out neither heartbeats nor appends.
func (s *Server) Charge(bytes int) (release func()) {
	if !s.transport.Heavy(bytes) {
		return s.transport.Charge(bytes)
	}
	share := min(bytes, s.largeChargesBytes())
	if !s.largeCharges.TryAcquire(int64(share)) {
		return nil
	}
	charged := s.transport.Charge(share)
	if charged == nil {
		s.largeCharges.Release(int64(share))
		return nil
	}
	return func() {
		charged()
		s.largeCharges.Release(int64(share))
	}
}

func (s *Server) largeChargesBytes() int { return s.transport.MaxCost() / 4 }

// Bytes counts those of all requests and replies so far.
func (s *Server) Bytes() int64 { return s.transport.Bytes() }

func (s *Server) now() instant { return s.transport.Now() }

// Crowding is [transport.Server.Crowding].
func (s *Server) Crowding() int { return s.transport.Crowding() }

// Usage is [transport.Server.Usage].
func (s *Server) Usage() transport.Usage { return s.transport.Usage() }

// QueueTime is [transport.Server.QueueTime].
func (s *Server) QueueTime() time.Duration { return s.transport.QueueTime() }

// Backlog is how long the appends that wait to be read will take to get in.
func (s *Server) Backlog() time.Duration { return s.transport.Backlog() }

// Pressed is [transport.Server.Pressed].
func (s *Server) Pressed() bool { return s.transport.Pressed() }

// sleep returns early if the context ends.
func sleep(ctx context.Context, d time.Duration) {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
}

type instant = transport.Instant
