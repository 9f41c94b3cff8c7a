package kafka

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"driftlog/internal/auth"
	"driftlog/internal/format"
	"driftlog/internal/group"
	"driftlog/internal/workaround"
)

// Config tunes a Server. Its zero value works.
type Config struct {
	// MemoryBytes bounds requests and replies in flight, and fetch sessions. A request that
	// needs more than all of it is refused. The default is 256 MiB.
	MemoryBytes int64
	// MaxConnections is how many clients are served at once, and at most the process's
	// open-file limit, less room for its connections to the store and to peers.
	MaxConnections int
	// IdleTimeout closes a connection that has nothing in flight. The default is Kafka's.
	IdleTimeout time.Duration
	// Groups serves consumer groups. Close its shards before Shutdown, which otherwise waits for
	// their rebalances. The default coordinates none.
	Groups *group.Coordinator
	// Guard authenticates clients. Without one, anyone may do anything.
	Guard *auth.Guard
	// WriteVersion is the cluster's, for ApiVersions to tell. It may be nil.
	WriteVersion func() format.Version
	// Visits is where the server notes that clients reach it.
	Visits  *Visits
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

const (
	defaultMemoryBytes = 256 << 20
	minMemoryBytes     = 4 << 20
	defaultIdleTimeout = 10 * time.Minute
	maxReservedFiles   = 2048

	// storeTimeout bounds a request's wait for the store. With a sweep's delay on top, a client
	// hears within five seconds that the store is unreachable.
	storeTimeout = 3500 * time.Millisecond
	// acceptRetryDelay is the pause after a failure to accept, such as for want of files.
	acceptRetryDelay = 50 * time.Millisecond
	// warningInterval keeps what clients can provoke from flooding the log.
	warningInterval = time.Second
)

// A Server answers Kafka clients.
type Server struct {
	backend        Backend
	config         Config
	apis           apiTable
	metrics        *metrics
	recognizer     *workaround.Recognizer
	warnings       rate.Sometimes
	held           heldAcks
	partitionLists partitionLists
	started        time.Time
	// congestedUntil is an instant. See portion.go.
	congestedUntil atomic.Int64

	// memory is charged for everything in flight.
	memory *budget
	// What moves at a client's pace, half read or half written, also needs room in one of these,
	// so stalled clients can never take more than half of memory. A frame is onTrust if its
	// connection has delivered one like it before, and then does not queue with strangers.
	onTrust, onTrial *budget
	// sessionMemory is apart because a fetch session lasts as long as its connection.
	sessionMemory *budget

	ctx        context.Context // ends with Shutdown
	cancel     context.CancelFunc
	background sync.WaitGroup

	mu        sync.Mutex
	listeners []net.Listener
	conns     map[*conn]struct{}
	stopping  bool
	emptied   chan struct{} // closed once stopping, with no connection left
}

// NewServer returns a Server that runs until Shutdown.
func NewServer(backend Backend, config Config) *Server {
	config.MemoryBytes = max(cmp.Or(config.MemoryBytes, defaultMemoryBytes), minMemoryBytes)
	config.MaxConnections = min(cmp.Or(config.MaxConnections, math.MaxInt), connectionsWithinFileLimit())
	config.IdleTimeout = cmp.Or(config.IdleTimeout, defaultIdleTimeout)
	config.Visits = cmp.Or(config.Visits, new(Visits))
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.Groups = cmp.Or(config.Groups, group.NewCoordinator(group.Config{}))

	sessionBytes := int(config.MemoryBytes / 16)
	inFlightBytes := int(config.MemoryBytes) - sessionBytes
	s := &Server{
		backend:       backend,
		config:        config,
		warnings:      rate.Sometimes{First: 10, Interval: warningInterval},
		started:       time.Now(),
		memory:        &budget{capacity: inFlightBytes},
		onTrust:       &budget{capacity: inFlightBytes / 4},
		onTrial:       &budget{capacity: inFlightBytes / 4},
		sessionMemory: &budget{capacity: sessionBytes},
		conns:         make(map[*conn]struct{}),
		emptied:       make(chan struct{}),
	}
	s.metrics = newMetrics(config.Metrics, s)
	s.recognizer = workaround.NewRecognizer(config.Logger, config.Metrics)
	s.apis = newAPITable(servedAPIs(), s.metrics)
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.background.Go(s.sweepUntilShutdown)
	return s
}

func connectionsWithinFileLimit() int {
	limit := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // on failure, the traditional limit stands
	files := int(min(limit.Cur, 1<<30))
	return files - min(files/2, maxReservedFiles)
}

// Serve accepts clients until Shutdown, and then returns nil. The listener may be of any kind,
// such as TLS; plain TCP is the cheapest.
func (s *Server) Serve(listener net.Listener) error {
	defer listener.Close()
	sockets, err := s.register(listener)
	if sockets == nil {
		return err
	}
	for {
		accepted, err := listener.Accept()
		switch {
		case err == nil:
			s.admit(accepted, sockets)
		case s.isStopping():
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			s.warn("cannot accept a client", "err", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

// register returns no socketMaker if the server is stopping.
func (s *Server) register(listener net.Listener) (socketMaker, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stopping {
		return nil, nil
	}
	s.listeners = append(s.listeners, listener)
	return s.socketsFor(listener)
}

func (s *Server) admit(accepted net.Conn, sockets socketMaker) {
	if s.connections() >= s.config.MaxConnections {
		s.metrics.turnedAway.Inc()
		s.warn("turning clients away: add nodes, or raise the open-file limit or, with TLS, the memory", "connections", s.config.MaxConnections)
		accepted.Close()
		return
	}
	resetOnClose(accepted, true)
	c := newConn(s, accepted)
	var err error
	if c.socket, err = sockets(accepted); err != nil {
		s.warn("cannot accept a client", "err", err)
		return
	}
	s.mu.Lock()
	stopping := s.stopping
	if !stopping {
		s.conns[c] = struct{}{}
	}
	s.mu.Unlock()
	if stopping {
		c.socket.reset()
		return
	}
	go c.serve()
}

func (s *Server) forget(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.conns, c)
	if s.stopping && len(s.conns) == 0 {
		close(s.emptied)
	}
}

// Shutdown stops accepting and reading, ends long polls, and closes each connection once what
// it has in flight is answered. If ctx ends first, it closes the rest and returns ctx's error.
func (s *Server) Shutdown(ctx context.Context) (err error) {
	for _, listener := range s.stop() {
		listener.Close()
	}
	for _, c := range s.allConns() {
		c.finish()
	}
	select {
	case <-s.emptied:
	case <-ctx.Done():
		for _, c := range s.allConns() {
			err = ctx.Err()
			c.close()
		}
	}
	s.cancel()
	s.background.Wait()
	return err
}

func (s *Server) stop() []net.Listener {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.stopping && len(s.conns) == 0 {
		close(s.emptied)
	}
	s.stopping = true
	return s.listeners
}

func (s *Server) isStopping() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stopping
}

func (s *Server) connections() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.conns)
}

func (s *Server) allConns() []*conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.AppendSeq(make([]*conn, 0, len(s.conns)), maps.Keys(s.conns))
}

// paused is how many connections wait for memory.
func (s *Server) paused() int { return s.memory.waiting() + s.onTrust.waiting() + s.onTrial.waiting() }

// An instant is the time since the server started. It is never 0, which stands for none.
type instant = time.Duration

func (s *Server) now() instant { return time.Since(s.started) + 1 }

func (s *Server) warn(message string, args ...any) {
	s.warnings.Do(func() { s.config.Logger.Warn(message, args...) })
}
