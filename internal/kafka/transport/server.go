package transport

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"driftlog/internal/admission"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"
)

// Config tunes a Server. Only Open and PromiseTimeout are needed.
type Config struct {
	// Open is called for each new connection, before anything is read from it.
	Open func(*Conn) Protocol
	// PromiseTimeout is how long after its arrival a request's [Promise] is overdue.
	PromiseTimeout time.Duration
	// Window bounds the bulk requests in flight by what is answered in time. Without one, only memory does.
	Window admission.Window
	// AwaitSpare, if set, returns when the process has a processor to spare. Bulk requests are let in only as fast as it does.
	AwaitSpare func()
	Rounds     Rounds
	// Outpaced, if set, reports whether other servers would serve some of its clients sooner. It must not wait.
	Outpaced func() bool
	// MemoryBytes bounds requests and replies in flight, and what connections keep. Heavy calls have three quarters as much again.
	// The default is 256 MiB.
	MemoryBytes int
	// ConnectionBytes bounds what connections take beside that. The default is 1 GiB.
	ConnectionBytes int
	// Pressed, if set, reports that the process cannot spare all of that just now. Then fewer connections are read at once. It must not wait.
	Pressed func() bool
	// MaxConnections is how many clients are served at once. It is at most what ConnectionBytes allows, and
	// the process's open-file limit less room for its other connections.
	MaxConnections int
	// IdleTimeout closes a connection that has nothing in flight. The default is Kafka's.
	IdleTimeout time.Duration
	// Linger is given the closing of a connection that parts. The default does it after lingerTime.
	Linger func(close func())
	// WokeAt is when the process's last pause ended, for [Call.Age].
	WokeAt  func() time.Time
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Rounds is for a server that reads its ready connections in rounds, as it does on Linux. Each field may be nil.
type Rounds struct {
	// Together is given each round to carry out, and so knows which requests came together.
	Together func(read func())
	// StoreLatency is what a bulk request will wait for anyway. The longer that is, the further apart busy rounds are.
	StoreLatency func() time.Duration
}

const (
	defaultMemoryBytes     = 256 << 20
	defaultConnectionBytes = 1 << 30
	defaultIdleTimeout     = 10 * time.Minute
	maxReservedFiles       = 2048

	// warningInterval keeps what clients can provoke from flooding the log.
	warningInterval = time.Second
)

// A Server has clients' connections, and the memory that they share.
type Server struct {
	config   Config
	metrics  *metrics
	warnings rate.Sometimes
	delayed  delayedReplies
	writers  writers
	gate     *admission.Gate
	started  time.Time
	// crowded is the level of crowding.
	crowding crowding
	crowded  atomic.Int32
	// connectionLimit is how many it takes. Its listeners are all of one kind.
	connectionLimit atomic.Int64
	// congestedUntil is an instant. See portion.go.
	congestedUntil    atomic.Int64
	bytesIn, bytesOut atomic.Int64

	// memory is charged for everything in flight.
	memory *admission.Allowance
	// What moves at a client's pace, half read or half written, also needs room in one of these,
	// so stalled clients always leave an eighth of memory. A frame is onTrust if its
	// connection has delivered one like it before, and then does not queue with strangers.
	onTrust, onTrial *share
	// kept is apart because it lasts as long as a connection.
	kept *admission.Allowance
	// tabs is for the connections themselves.
	tabs *tabs
	// These are for heavy calls. See room.go.
	brief, lasting *rooms

	ctx        context.Context // ends with Shutdown
	cancel     context.CancelFunc
	background sync.WaitGroup

	mu        sync.Mutex
	listeners []net.Listener
	conns     map[*Conn]struct{}
	stopping  bool
	emptied   chan struct{} // closed once stopping, with no connection left
}

// NewServer returns a Server that runs until Shutdown.
func NewServer(config Config) *Server {
	config.MemoryBytes = max(cmp.Or(config.MemoryBytes, defaultMemoryBytes), MinMemoryBytes)
	config.MaxConnections = min(cmp.Or(config.MaxConnections, math.MaxInt), connectionsWithinFileLimit())
	config.IdleTimeout = cmp.Or(config.IdleTimeout, defaultIdleTimeout)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if config.WokeAt == nil {
		config.WokeAt = func() time.Time { return time.Time{} }
	}
	if config.Rounds.Together == nil {
		config.Rounds.Together = func(read func()) { read() }
	}
	if config.Rounds.StoreLatency == nil {
		config.Rounds.StoreLatency = func() time.Duration { return 0 }
	}
	if config.Pressed == nil {
		config.Pressed = func() bool { return false }
	}

	keptBytes := config.MemoryBytes / 16
	inFlightBytes := config.MemoryBytes - keptBytes
	s := &Server{
		config:   config,
		warnings: rate.Sometimes{First: 10, Interval: warningInterval},
		started:  time.Now(),
		memory:   admission.NewAllowance(inFlightBytes),
		onTrust:  newShare(inFlightBytes / 4),
		onTrial:  newShare(inFlightBytes / 4),
		kept:     admission.NewAllowance(keptBytes),
		brief:    newRooms(config.MemoryBytes),
		lasting:  newRooms(config.MemoryBytes),
		conns:    make(map[*Conn]struct{}),
		emptied:  make(chan struct{}),
	}
	processors := 0
	if config.AwaitSpare != nil {
		processors = runtime.GOMAXPROCS(0)
	}
	s.gate = admission.NewGate(s.Now, config.Window, processors)
	s.tabs = newTabs(cmp.Or(config.ConnectionBytes, defaultConnectionBytes), s.Now, config.Pressed)
	s.metrics = newMetrics(config.Metrics, s)
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.background.Go(s.checkUntilShutdown)
	s.background.Go(s.keepGate)
	return s
}

// Context ends with Shutdown, once the connections are closed.
func (s *Server) Context() context.Context { return s.ctx }

// MaxCost is the greatest [Plan.Cost] that can be met.
func (s *Server) MaxCost() int { return s.config.MemoryBytes }

// MaxReplyBytes is the largest reply that can be copied for a client that is slow to take it.
func (s *Server) MaxReplyBytes() int { return min(maxPortionBytes, s.onTrial.mostBytes/2) }

func connectionsWithinFileLimit() int {
	limit := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // on failure, the traditional limit stands
	files := int(min(limit.Cur, 1<<30))
	return files - min(files/2, maxReservedFiles)
}

// Serve accepts clients until Shutdown, and then returns nil. The listener may be of any kind,
// but plain TCP and [WithTLS]'s are the cheapest.
func (s *Server) Serve(listener net.Listener) error { return s.serve(listener, nil) }

func (s *Server) serve(listener net.Listener, greet Greeter) error {
	defer listener.Close()
	sockets, err := s.register(listener)
	if sockets == nil {
		return err
	}
	limit := min(s.config.MaxConnections, int(s.tabs.capacity-s.tabs.capacity/idleDivisor)/idleBytesOf(listener))
	s.connectionLimit.Store(int64(limit))
	lobby := &lobby{arrived: make(chan struct{}, 1)}
	var admitting sync.WaitGroup
	defer admitting.Wait()
	defer close(lobby.arrived)
	admitting.Go(func() { lobby.empty(func(a *arrival) { s.admit(a, sockets) }) })
	enter := func(a *arrival) {
		if s.makeRoom(a.conn, s.connections()+lobby.size(), limit) {
			lobby.enter(a)
		}
	}
	greetings := &greetings{greet: greet}
	defer greetings.close()
	for backlog := backlogOf(listener); ; {
		accepted, notBefore, err := backlog.accept()
		switch {
		case err == nil:
			resetOnClose(accepted, true)
			greetings.begin(s, &arrival{conn: accepted, at: time.Now(), notBefore: notBefore}, enter)
		case s.isStopping():
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			s.Warn("cannot accept a client", "err", err)
			time.Sleep(lookInterval) // out of files, most likely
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

func (s *Server) admit(a *arrival, sockets socketMaker) {
	accepted, notBefore := a.conn, a.notBefore
	c := newConn(s, accepted)
	if c.relayed = a.relayed; a.relayed != nil {
		c.host = cmp.Or(a.relayed.Host, c.host)
	}
	c.age.NotBefore = notBefore
	c.arrivals.caughtUp(max(notBefore.Sub(s.TimeOf(0)), 0))
	c.protocol = s.config.Open(c)
	var err error
	if c.socket, err = sockets(accepted); err != nil {
		s.Warn("cannot accept a client", "err", err)
		return
	}
	c.tab.keep(c.socket.chargeTo(&c.tab))
	s.mu.Lock()
	stopping := s.stopping
	if !stopping {
		s.conns[c] = struct{}{}
		s.gate.SetConnections(len(s.conns))
	}
	s.mu.Unlock()
	if stopping {
		c.tab.settle()
		c.socket.reset()
		return
	}
	go c.serve()
}

func (s *Server) forget(c *Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.conns, c)
	s.gate.SetConnections(len(s.conns))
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
		c.Finish()
	}
	select {
	case <-s.emptied:
	case <-ctx.Done():
		for _, c := range s.allConns() {
			err = ctx.Err()
			c.Close()
		}
	}
	s.cancel()
	s.background.Wait()
	return err
}

// HangUp resets every connection, which also throws away what the kernel has yet to send on it.
func (s *Server) HangUp() {
	for _, c := range s.allConns() {
		c.close(true)
	}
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

func (s *Server) allConns() []*Conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.AppendSeq(make([]*Conn, 0, len(s.conns)), maps.Keys(s.conns))
}

// Protocols are those of the open connections.
func (s *Server) Protocols() (all []Protocol) {
	for _, c := range s.allConns() {
		all = append(all, c.protocol)
	}
	return all
}

// paused is how many connections wait for memory.
func (s *Server) paused() int { return s.memory.Waiting() + s.onTrust.waiting() + s.onTrial.waiting() }

// awaitingRoom is how many heavy calls wait for memory.
func (s *Server) awaitingRoom() int { return s.brief.waiting() + s.lasting.waiting() }

func (s *Server) roomInUse() int { return s.brief.inUse() + s.lasting.inUse() }

// An Instant is the time since the server started. It is never 0, which stands for none.
type Instant = time.Duration

// Now is the clock of every Instant.
func (s *Server) Now() Instant { return time.Since(s.started) + 1 }

// TimeOf is the time at which the clock showed an Instant.
func (s *Server) TimeOf(i Instant) time.Time { return s.started.Add(i - 1) }

// Warn logs what clients can provoke, and so leaves most of a flood out.
func (s *Server) Warn(message string, args ...any) {
	s.warnings.Do(func() { s.config.Logger.Warn(message, args...) })
}
