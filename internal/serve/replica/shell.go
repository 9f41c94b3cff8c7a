package replica

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"driftlog/internal/admission"
	"driftlog/internal/cluster"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/laneio"
	"driftlog/internal/pause"
	"driftlog/internal/serve/feed"
	"driftlog/internal/store"
	"driftlog/internal/timing"
)

// LeapBytes is about what the heads of a busy lane's slots take in a leap.
const LeapBytes = 4 << 20

// Config is what a node gives its replicas.
type Config struct {
	Cluster *cluster.Cluster
	Lanes   *laneio.Config
	Pauses  *pause.Watch
	// Owned returns nil unless this node owns the lane.
	Owned func(format.LaneID) *laneio.Lane
	// Needed is how far other lanes show that a lane has come. It fails only if the context ends.
	Needed func(context.Context, format.LaneID) (format.Position, error)
	// MaxLeaps may run at once. Half of them stay free for readers.
	MaxLeaps int
	// Loads is charged while a lane's state is decoded. It may be nil.
	Loads    *admission.Account
	Room     Room
	Feeds    *feed.Metrics
	Mates    *feed.Mates
	Registry prometheus.Registerer
}

// Replicas is a [Set] in a node.
type Replicas struct {
	*Set
	config Config
	wake   chan struct{}
	leaps  chan struct{} // a semaphore
	turns  turns
	looks  prometheus.Counter
	fed    prometheus.Gauge
	// ctx ends with Run.
	ctx  context.Context
	stop context.CancelFunc
}

func New(config Config) *Replicas {
	rs := &Replicas{config: config, wake: make(chan struct{}, 1), leaps: make(chan struct{}, config.MaxLeaps)}
	rs.Set = NewSet(shell{rs}, config.Lanes.Tail, max(1, config.MaxLeaps/2))
	rs.Set.needed = config.Needed
	rs.Room = config.Room
	rs.ctx, rs.stop = context.WithCancel(admission.WithAccount(context.Background(), config.Loads))
	with := promauto.With(config.Registry)
	rs.looks = with.NewCounter(prometheus.CounterOpts{
		Name: "driftlog_mirror_looks_total", Help: "Looks at a lane in the store, for readers whose feed is late or missing, or while its checkpoints fail.",
	})
	rs.fed = with.NewGauge(prometheus.GaugeOpts{Name: "driftlog_current_copies", Help: "Other nodes' lanes of which this one has a replica that the owner feeds."})
	return rs
}

// Run tends the replicas until the context ends.
func (rs *Replicas) Run(ctx context.Context) {
	defer rs.stop()
	ticker := time.NewTicker(timing.Tick)
	defer ticker.Stop()
	for {
		changed := rs.config.Cluster.Changed.Next()
		rs.Tend()
		select {
		case <-changed:
		case <-rs.wake:
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// Backed is an owned lane for one confirmation, and the questions that wait for it. When
// that is overdue the store is asked too. If it answers first, the lane's replica gives the answers.
func (rs *Replicas) Backed(l *laneio.Lane) lane.Host { return &backed{Replicas: rs, lane: l} }

type backed struct {
	*Replicas
	lane    *laneio.Lane
	replica *Replica
}

// Await takes no event but a confirmation.
func (b *backed) Await(ctx context.Context, _ func(*lane.Owner, func(error))) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answered, confirmed := make(chan error, 1), make(chan *Replica, 1)
	b.lane.ConfirmLane(func(err error) { answered <- err })
	defer time.AfterFunc(b.ownersTime(b.lane.Undecided()-shell{b.Replicas}.StoreLatency()), func() {
		if r := b.use(b.lane.ID); r.confirm(ctx, 0) {
			confirmed <- r
		}
	}).Stop()
	select {
	case err := <-answered:
		return err
	case b.replica = <-confirmed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (b *backed) Sight(p format.Partition, leaderEpoch int32) (fold.Sighting, error) {
	// The owner still says whether the client has come to the right node.
	if sighting, err := b.lane.Sight(p, leaderEpoch); err != nil || b.replica == nil {
		return sighting, err
	}
	return b.replica.log.Sight(p, lane.AnyLeaderEpoch)
}

// A shell is Replicas as a [Shell].
type shell struct{ rs *Replicas }

// Now leaps at each pause, by more than any reader forgives. It counts a shorter suspension too, which the monotonic clock would not.
func (s shell) Now() time.Duration {
	return s.rs.config.Pauses.Elapsed() + time.Duration(s.rs.config.Pauses.Count())*(MaxAge+patience)
}

func (s shell) View() *routing.View { return s.rs.config.Cluster.View() }

// StoreLatency leaves out puts. Slow ones must not pass for usual, since they may land long before their owner hears of it.
func (s shell) StoreLatency() time.Duration { return s.rs.config.Lanes.Store.Health().ReadLatency }
func (s shell) Grew(runs []format.Run)      { s.rs.config.Lanes.Tail.Wake(runs) }
func (s shell) Tend()                       { ring(s.rs.wake) }

// Changed may mean that a replica has come ahead of the lane's owner here, and must serve its readers.
func (s shell) Changed(id format.LaneID) {
	if tail := s.rs.config.Lanes.Tail; s.rs.config.Owned(id) != nil {
		tail.WakeAll()
	} else {
		tail.WakeUnowned()
	}
}

func (s shell) Drive(r *Replica) Driver {
	r.cold = &coldRead{Replicas: s.rs, lane: r.Lane}
	return &liveDriver{Replicas: s.rs, replica: r, askNow: make(chan struct{}, 1)}
}

func (s shell) InspectOwned(id format.LaneID, f func(*fold.State)) {
	if l := s.rs.config.Owned(id); l != nil {
		l.Inspect(f)
	}
}

func (s shell) SetFed(id format.LaneID, fed bool) {
	if fed {
		s.rs.fed.Inc()
	} else {
		s.rs.fed.Dec()
	}
	s.rs.config.Cluster.Update(func(c *cluster.Core) { c.SetFed(id, fed) })
}

// A liveDriver is one replica's [Driver].
type liveDriver struct {
	*Replicas
	replica  *Replica
	askNow   chan struct{}
	answered lane.Signal
	hangUp   context.CancelFunc

	interrupting sync.Mutex
	interrupt    context.CancelFunc
}

func (d *liveDriver) Ask()      { ring(d.askNow) }
func (d *liveDriver) Answered() { d.answered.Raise() }

func (d *liveDriver) Follow(on bool) {
	if !on {
		d.hangUp()
		return
	}
	var ctx context.Context
	ctx, d.hangUp = context.WithCancel(d.ctx)
	link := feed.Link{Lane: d.replica.Lane, Cluster: d.config.Cluster, Receiver: d.replica, AskNow: d.askNow, Metrics: d.config.Feeds, Logger: d.config.Lanes.Logger}
	go link.Run(ctx)
}

func (d *liveDriver) Borrow(load fold.Load, from feed.Lender, done func()) {
	d.config.Mates.Borrow(d.ctx, load, from, shell{d.Replicas}.StoreLatency(), done)
}

func (d *liveDriver) Await(ctx context.Context, timeout time.Duration, holds func() bool) bool {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for answered := d.answered.Next(); !holds(); answered = d.answered.Next() {
		select {
		case <-answered:
		case <-timer.C:
			return false
		case <-ctx.Done():
			return false
		}
	}
	return true
}

func (d *liveDriver) Look(look Look) {
	if d.ctx.Err() != nil {
		return
	}
	ctx, cancel := context.WithTimeout(d.ctx, store.Patience)
	d.interrupting.Lock()
	d.interrupt = cancel
	d.interrupting.Unlock()
	d.looks.Inc()
	go func() {
		defer cancel()
		if look.Leap {
			select {
			case d.leaps <- struct{}{}:
				defer func() { <-d.leaps }()
			case <-ctx.Done():
			}
		}
		if err := d.replica.Look(ctx, d.config.Lanes.Store, look); err != nil && ctx.Err() != context.Canceled {
			d.config.Lanes.Logger.Warn("cannot serve a lane's readers from the store", "lane", d.replica.Lane, "err", err)
		}
	}()
}

func (d *liveDriver) Interrupt() {
	d.interrupting.Lock()
	defer d.interrupting.Unlock()
	if d.interrupt != nil {
		d.interrupt()
	}
}

// ring wakes whoever waits on a channel that has room for one.
func ring(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
