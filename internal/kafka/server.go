package kafka

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"driftlog/internal/auth"
	"driftlog/internal/format"
	"driftlog/internal/group"
	"driftlog/internal/shard"
	"driftlog/internal/transport"
	"driftlog/internal/workaround"
)

// Config tunes a Server. Its zero value works.
type Config struct {
	// These three are as in [transport.Config]. Fetch sessions count as memory.
	MemoryBytes    int64
	MaxConnections int
	IdleTimeout    time.Duration
	// Groups serves consumer groups. Close its shards before Shutdown, which otherwise waits for
	// their rebalances. The default coordinates none.
	Groups *group.Coordinator
	// Guard authenticates clients. Without one, anyone may do anything.
	Guard *auth.Guard
	// WriteVersion is the cluster's, for ApiVersions to tell. It may be nil.
	WriteVersion func() format.Version
	// Listen is the address that clients' connections come in on, and TLS and SASL what they need there. DescribeConfigs tells.
	Listen    string
	TLS, SASL bool
	// HealthyBootstrap says that clients' seeds lead only to nodes that answer.
	HealthyBootstrap bool
	// Visits is where the server notes that clients reach it.
	Visits  *Visits
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// storeTimeout bounds a request's wait for the store. With a sweep's delay on top, a client
// hears within five seconds that the store is unreachable.
const storeTimeout = 3500 * time.Millisecond

// A Server answers Kafka clients.
type Server struct {
	backend        Backend
	config         Config
	transport      *transport.Server
	apis           apiTable
	metrics        *metrics
	recognizer     *workaround.Recognizer
	partitionLists partitionLists
	mapTurns       *semaphore.Weighted
	firstUses      firstUses
	// These count the times that clients were to be nudged, by cause.
	silences, departures atomic.Uint32
	// absent are for [Server.absentIDs].
	absent atomic.Pointer[[]int32]
	// unannounced are for [conn.unannounced].
	unannounced atomic.Pointer[[]Broker]
	// firstListed are the brokers in the first reply to Metadata, and othersCameAt is [Server.othersSince].
	firstListed  atomic.Pointer[[]Broker]
	othersCameAt atomic.Int64
	// recentBrokers are for [call.lingering].
	recentBrokers atomic.Pointer[[]Broker]

	ctx        context.Context // ends with Shutdown
	background sync.WaitGroup
}

// NewServer returns a Server that runs until Shutdown.
func NewServer(backend Backend, config Config) *Server {
	config.Visits = cmp.Or(config.Visits, new(Visits))
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.Groups = cmp.Or(config.Groups, group.NewCoordinator(shard.NewHost(shard.Config{}), group.Config{}))

	s := &Server{
		backend:    backend,
		config:     config,
		metrics:    newMetrics(config.Metrics),
		recognizer: workaround.NewRecognizer(config.Logger, config.Metrics),
	}
	s.apis = newAPITable(servedAPIs(), s.metrics)
	s.transport = transport.NewServer(transport.Config{
		Open: s.open, PromiseTimeout: storeTimeout,
		MemoryBytes: int(config.MemoryBytes), MaxConnections: config.MaxConnections, IdleTimeout: config.IdleTimeout,
		Logger: config.Logger, Metrics: config.Metrics,
	})
	s.ctx, s.mapTurns = s.transport.Context(), semaphore.NewWeighted(int64(s.transport.MaxCost()))
	s.background.Go(s.nudgeUntilShutdown)
	return s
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

// HangUp resets every client's connection. New ones are still taken.
func (s *Server) HangUp() { s.transport.HangUp() }

// Bytes counts those of all requests and replies so far.
func (s *Server) Bytes() int64 { return s.transport.Bytes() }

type instant = transport.Instant

func (s *Server) now() instant { return s.transport.Now() }
