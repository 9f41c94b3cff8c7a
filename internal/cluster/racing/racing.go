// Package racing has nodes race each other's puts, because a store that is atomic only within each
// of its gateways looks sound to any one node. Package race runs a race, and plan.go says who races whom.
//
// Two nodes that each share a lock with a third share it with each other, so a cluster needs about as many races as it has nodes.
// A peer that cannot race is excused, or it could keep every new node out. That is no pass, and the peer is tried again.
package racing

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"driftlog/internal/cluster/mesh"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/sleep"
	"driftlog/internal/store"
	"driftlog/internal/store/race"
	"driftlog/internal/timing"
)

// Service carries the messages of one race.
const Service mesh.Service = "driftlog-race"

const (
	// joinTick is how often a starting node looks at its view. Its start waits on that.
	joinTick = timing.Tick / 10
	// invitationInterval is how often a node that has no sign of a split looks for an invitation in the store.
	invitationInterval = 2 * time.Second
	// maxServed bounds the races that other nodes may run with this one at a time.
	maxServed = 2 * fanout
	// A starting node whose puts fail tries again so many times sooner. It still backs off, or its races would take all that a throttled store allows.
	joiningHaste = 5
)

// Config is what a Racer needs from its node.
type Config struct {
	Bucket  store.Bucket
	Client  store.Client
	Latency func() time.Duration
	// Rationed is that of [store.Health]. It may be nil.
	Rationed func() bool
	View     func() *routing.View
	Call     func(context.Context, *format.Statement, mesh.Service) (net.Conn, error)
	// EndpointKey is where a node with the same endpoint records that the store has failed its start.
	EndpointKey string
	// Founding says that the cluster has no lanes yet.
	Founding bool
	// MayWrite is asked before each race.
	MayWrite func(context.Context) error
	// Admit is called once, when the node may take work. Condemn is called for a race that the store has failed.
	Admit   func()
	Condemn func(*race.Unsafe)
	// Outdated hears of a peer whose build cannot race. It may be nil.
	Outdated func(*format.Statement)
	Logger   *slog.Logger
}

// A Racer runs one node's races.
type Racer struct {
	config Config
	began  time.Time
	served chan struct{} // a semaphore
	// throughStore counts the races that are under way without a connection.
	throughStore atomic.Int32
	hasPassed    atomic.Bool

	mu        sync.Mutex
	plan      plan
	condemned bool
}

func New(config Config) *Racer {
	return &Racer{
		config: config, began: time.Now(), served: make(chan struct{}, maxServed),
		plan: plan{founding: config.Founding, peers: map[format.NodeID]*record{}},
	}
}

// Run races until the context ends.
func (r *Racer) Run(ctx context.Context) {
	var races sync.WaitGroup
	defer races.Wait()
	races.Go(func() { r.takeInvitations(ctx) })
	admitted := false
	for tick := joinTick; sleep.For(ctx, tick); {
		rival, admit := r.step(admitted)
		if rival != nil {
			races.Go(func() {
				r.run(ctx, rival.ID, func(ctx context.Context) ([]string, error) { return r.challenge(ctx, rival) })
			})
		}
		if admit {
			admitted, tick = true, timing.KeepAlive
			r.config.Admit()
			races.Go(func() { r.watchEndpoint(ctx) })
		}
	}
}

func (r *Racer) step(admitted bool) (rival *format.Statement, admit bool) {
	v, latency := r.config.View(), r.config.Latency()
	rationed := r.config.Rationed != nil && r.config.Rationed()
	r.mu.Lock()
	defer r.mu.Unlock()
	switch now := time.Since(r.began); {
	case r.condemned:
	case admitted:
		r.plan.forget(v)
		rival = r.plan.maintain(now, v, rationed)
	default:
		rival, admit = r.plan.join(now, latency, v)
	}
	if rival != nil {
		r.plan.of(rival.ID).running++
	}
	return rival, admit
}

// AwaitFirstRace is called before a node takes a lane over. A node that reaches no peer is admitted at once, since they are most likely dead.
// If one has shown life in the store since, this waits for the race with it.
func (r *Racer) AwaitFirstRace(ctx context.Context) {
	for r.throughStore.Load() > 0 && len(r.config.View().Beating) > 0 && !r.hasPassed.Load() {
		if !sleep.For(ctx, timing.Tick) {
			return
		}
	}
}

func (r *Racer) challenge(ctx context.Context, rival *format.Statement) (keys []string, err error) {
	self := r.config.View().Self.ID
	if rival.ID == self {
		return race.Alone(ctx, r.config.Bucket)
	}
	conn, err := r.config.Call(ctx, rival, Service)
	if err == nil {
		defer conn.Close()
		return race.Challenge(ctx, r.config.Bucket, race.Over(conn))
	}
	if mesh.IsUnoffered(err) {
		if r.config.Outdated != nil {
			r.config.Outdated(rival)
		}
		return nil, err
	}
	r.throughStore.Add(1)
	defer r.throughStore.Add(-1)
	line, err := race.Invite(ctx, r.config.Client, self, rival.ID, invitationInterval+store.Silent.At(r.config.Latency()))
	if err == nil {
		keys, err = race.Challenge(ctx, r.config.Bucket, line)
	}
	return append(keys, line.Spent...), err
}

// Serve is the [mesh.Handler] of [Service].
func (r *Racer) Serve(ctx context.Context, caller format.NodeID, conn net.Conn) {
	select {
	case r.served <- struct{}{}:
		defer func() { <-r.served }()
	case <-ctx.Done():
		return
	}
	r.begin(caller)
	r.run(ctx, caller, func(ctx context.Context) ([]string, error) { return race.Accept(ctx, r.config.Bucket, race.Over(conn)) })
}

func (r *Racer) takeInvitations(ctx context.Context) {
	var taken *race.StoreLine
	for last := time.Now(); sleep.For(ctx, timing.KeepAlive); {
		if v := r.config.View(); v.Self.Condition != format.Starting && len(v.Beating) == 0 && time.Since(last) < invitationInterval {
			continue
		}
		last = time.Now()
		if line, from := race.Invited(ctx, store.Routinely(r.config.Client), r.config.View().Self.ID, taken); line != nil {
			taken = line
			r.begin(from)
			r.run(ctx, from, func(ctx context.Context) ([]string, error) {
				keys, err := race.Accept(ctx, r.config.Bucket, line)
				return append(keys, line.Spent...), err
			})
		}
	}
}

// watchEndpoint tests the store again and again while there is a record that it has failed a start through this node's endpoint.
// The record alone stops no running node, since the one that failed may have had a proxy of its own.
func (r *Racer) watchEndpoint(ctx context.Context) {
	for sleep.For(ctx, store.RetryLater) {
		if errors.As(race.Recorded(ctx, store.Routinely(r.config.Client), store.Live, r.config.EndpointKey), new(*race.Unsafe)) {
			self := r.config.View().Self.ID
			r.begin(self)
			r.run(ctx, self, func(ctx context.Context) ([]string, error) { return race.Alone(ctx, r.config.Bucket) })
		}
	}
}

func (r *Racer) begin(peer format.NodeID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.plan.of(peer).running++
}

// run sees through a race that is already counted as running.
func (r *Racer) run(ctx context.Context, peer format.NodeID, do func(context.Context) (keys []string, err error)) {
	racing, cancel := context.WithTimeout(ctx, race.Patience.At(r.config.Latency()))
	defer cancel()
	var keys []string
	err := r.config.MayWrite(racing)
	if err == nil {
		keys, err = do(racing)
	}
	unsafe, failed := errors.AsType[*race.Unsafe](err)
	if excused := r.finish(peer, err, failed); failed {
		r.config.Condemn(unsafe) // the keys stay, for whoever looks into it
		return
	} else if excused && ctx.Err() == nil {
		r.config.Logger.Info("could not race a node, so put-if-absent is not proved to be atomic between it and this one", "node", peer, "err", err)
	}
	if len(keys) > 0 {
		store.Do(ctx, r.config.Client, store.Request{Op: store.Delete, Class: store.Collect, Key: keys[0], Keys: keys, Impatient: true})
	}
}

// finish reports whether this race is why the peer is excused.
func (r *Racer) finish(peer format.NodeID, err error, failed bool) (excused bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	record, now := r.plan.of(peer), time.Since(r.began)
	was := record.excused()
	switch record.running--; {
	case err == nil:
		record.passed, record.passedAt, record.failures = true, now, 0
		record.life = min(firstPassLife+now, passLife)
		r.hasPassed.Store(true)
	case failed:
		r.condemned = true
	case errors.Is(err, race.ErrInconclusive): // this node's own puts have failed
	case errors.Is(err, race.ErrUnanswered):
		record.failures = maxFailures
	default:
		record.failures++
	}
	if record.backoff = min(max(2*record.backoff, store.RetrySoon), store.RetryLater); err == nil {
		record.backoff = 0
	}
	if record.retryAt = now + record.backoff; errors.Is(err, race.ErrInconclusive) && r.config.View().Self.Condition == format.Starting {
		record.retryAt = now + record.backoff/joiningHaste
	}
	return record.excused() && !was
}
