package lane

import (
	"context"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"driftlog/internal/archive"
	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/storeio"
)

// Config is what the lanes of a node share.
type Config struct {
	Store    *storeio.Driver
	Tail     *Tail
	Cold     *archive.Reader
	Topics   Topics
	Metrics  *Metrics
	Limits   Limits
	Budget   *Budget
	Logger   *slog.Logger
	Recaller *Recaller
}

// An Observer hears what happens on a lane: in order, one call at a time, with no lock held.
// It must not block.
type Observer interface {
	Committed(*Lane, Commit)
	Ended(*Lane, End)
}

// A Lane is the shell around an [Owner]: it gives it a lock, a timer and the store. It lasts for
// one epoch. Callers step the core on their own goroutines, so an append waits in no queue.
type Lane struct {
	ID    format.LaneID
	Epoch format.Epoch

	config              Config
	observer            Observer
	ctx                 context.Context // ends with the epoch
	cancel              context.CancelFunc
	began               time.Time
	chores              *Chores
	due                 alarms
	sweeps, chainSweeps sweepTimer
	// These are for the chore that spills producers.
	producerRoom                    atomic.Int64
	producersOverflow, topicDropped atomic.Bool
	recallComplaints                rate.Sometimes
	// packing has room for one: the chores that write packs take turns.
	packing chan struct{}
	// liveFrom is the oldest inherited segment that a reader who kept up may still lack.
	liveFrom format.Position

	signs signs

	mu       sync.RWMutex
	owner    *Owner
	timer    *time.Timer
	deadline time.Duration // that the timer is set for
	// lastCommit is when a segment was last committed.
	lastCommit time.Duration
	// undelivered are effects that wait for whoever is delivering, so that they stay in order.
	undelivered []Effects
	delivering  bool
}

// New takes the state that [Follower.TakeOver] returned. Until Start the lane takes events but
// tells nobody what came of them, so its observer has time to get ready.
func New(config Config, state *State, observer Observer) *Lane {
	l := &Lane{ID: state.Lane, Epoch: state.Next.Epoch, config: config, observer: observer, began: time.Now(), deadline: Never}
	l.config.Logger = config.Logger.With("lane", l.ID, "epoch", l.Epoch)
	l.ctx, l.cancel = context.WithCancel(context.Background())
	l.due, l.packing = newAlarms(), make(chan struct{}, 1)
	l.liveFrom = state.newestUnpacked(liveSegments)
	l.owner, l.delivering = NewOwner(state, config.Limits, 0), true
	l.signs.follow(l.owner)
	l.chores, l.recallComplaints.Interval = l.newChores(), complaintInterval
	l.producerRoom.Store(math.MaxInt32)
	l.timer = time.AfterFunc(Never, func() { l.step(func(*Owner) { l.deadline = Never }) })
	return l
}

// Start begins the lane's probes and chores.
func (l *Lane) Start() {
	l.step(func(o *Owner) {
		if !o.Ended() {
			l.config.Tail.begin(l.ID, l.Epoch, o.state.OldestUnpacked())
		}
	})
	l.startChores()
	l.deliverAll()
}

// Done is closed when the epoch is over for this node.
func (l *Lane) Done() <-chan struct{} { return l.ctx.Done() }

// Append is [Owner.Append] for each element.
func (l *Lane) Append(appends []Append) {
	l.signs.visit()
	l.step(func(o *Owner) {
		l.throttle(o)
		for i := range appends {
			o.Append(&appends[i])
		}
	})
}

// Write is [Owner.Write].
func (l *Lane) Write(records []format.GroupRecord, done func(error)) {
	l.step(func(o *Owner) { o.Write(records, done) })
}

// Confirm is [Owner.ConfirmShard].
func (l *Lane) Confirm(shard format.Shard, done func(error)) {
	l.step(func(o *Owner) { o.ConfirmShard(shard, done) })
}

// Send is [Chores.Release], in its turn. It calls starting when that has come.
func (l *Lane) Send(to format.LaneID, cargo Cargo, starting func()) (rest Cargo, err error) {
	l.inTurnToPack(func() {
		starting()
		rest, err = l.chores.Release(l.ctx, to, cargo)
	})
	return rest, err
}

// Adopt commits what [ReadRelease] returns.
func (l *Lane) Adopt(from format.LaneSlot, sent []byte, catalog func() Catalog) error {
	adoption, err := ReadRelease(l.ctx, l.config.Store, from, l.ID, sent)
	if err != nil {
		return err
	}
	return l.await(l.ctx, func(o *Owner, done func(error)) { o.Adopt(adoption, catalog(), done) })
}

// Finish commits that the lane's outgoing release has been adopted.
func (l *Lane) Finish(outgoing format.LaneSlot) error {
	return l.commit(l.ctx, format.Upkeep{Finished: &outgoing})
}

// Place brings the lane up to date with the catalog.
func (l *Lane) Place(catalog Catalog) {
	l.step(func(o *Owner) { o.Place(o.Untaken(catalog)) })
}

// CheckpointSoon is for a new standby, which then has few slots to read: see [Follower.FarBehind].
func (l *Lane) CheckpointSoon() { nudge(l.due.checkpoint) }

// Pulse is [Owner.Pulse].
func (l *Lane) Pulse(on bool) { l.step(func(o *Owner) { o.Pulse(on) }) }

// Release is [Owner.Release].
func (l *Lane) Release() { l.step((*Owner).Release) }

// Abandon is [Owner.Abandon].
func (l *Lane) Abandon() { l.step((*Owner).Abandon) }

// Inspect shows the committed state to f, which must be quick and keep nothing of it.
func (l *Lane) Inspect(f func(*State)) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	f(l.owner.State())
}

// step gives the core one event, and carries out what follows from it.
func (l *Lane) step(event func(*Owner)) {
	l.mu.Lock()
	event(l.owner)
	now := time.Since(l.began)
	l.owner.Tick(now)
	l.signs.follow(l.owner)
	effects := l.owner.Effects()
	for i := range effects.Requests {
		if r := &effects.Requests[i]; r.draft != nil {
			var wait time.Duration
			r.Paired, wait = l.config.Budget.spend(l.began.Add(now), r.draft, l.idleBefore(now))
			l.owner.Defer(now + wait)
		}
	}
	if deadline := l.owner.Deadline(); deadline < l.deadline {
		l.deadline = deadline
		l.timer.Reset(deadline - now)
	}
	l.keepInTail(effects)
	if len(effects.Commits) > 0 {
		l.lastCommit = now
	}
	if len(effects.Commits)+len(effects.Outcomes) > 0 || effects.End != nil {
		l.undelivered = append(l.undelivered, effects)
	}
	deliver := len(l.undelivered) > 0 && !l.delivering
	l.delivering = l.delivering || deliver
	l.mu.Unlock()

	for _, r := range effects.Requests {
		l.config.Store.Go(l.ctx, r.Request, func(result store.Result) {
			l.step(func(o *Owner) { o.Decided(r, result) })
		})
	}
	for _, r := range effects.Recalls {
		go l.recall(r)
	}
	if deliver {
		l.deliverAll()
	}
}

// idleBefore is how long nothing was in flight before the draft that was just cut. It is Never if
// something still is.
func (l *Lane) idleBefore(now time.Duration) time.Duration {
	if len(l.owner.flights) > 1 {
		return Never
	}
	return now - l.lastCommit
}

// keepInTail runs under the lock, so that no reader sees a run before its body.
func (l *Lane) keepInTail(effects Effects) {
	tail := l.config.Tail
	for _, c := range effects.Commits {
		tail.keep(segmentID{l.ID, c.Segment.At}, c.Body)
		if len(c.Segment.Upkeep.Packs)+len(c.Segment.Upkeep.Trims)+len(c.Segment.Placement.Dropped) > 0 {
			tail.needFrom(l.ID, l.owner.state.OldestUnpacked())
		}
		if len(c.Segment.Upkeep.Packs) > 0 {
			l.owner.forgetPacked(tail.oldest(l.ID, c.Segment.At))
		}
		if len(c.Segment.Placement.Dropped) > 0 {
			l.topicDropped.Store(true)
			l.sweepSoon()
		}
	}
	if len(effects.Commits) > 0 && tail.wantsPack(l.owner.state.unpackedBytes) {
		nudge(l.due.pack)
	}
	if effects.End != nil {
		tail.needNone(l.ID, l.Epoch)
	}
}

func (l *Lane) deliverAll() {
	for {
		l.mu.Lock()
		queue := l.undelivered
		l.undelivered, l.delivering = nil, len(queue) > 0
		l.mu.Unlock()
		if len(queue) == 0 {
			return
		}
		for _, effects := range queue {
			l.deliver(effects)
		}
	}
}

// deliver acknowledges before it wakes readers, who would compete for the same cores.
func (l *Lane) deliver(effects Effects) {
	readable := false
	for _, c := range effects.Commits {
		l.observer.Committed(l, c)
		for _, at := range c.Segment.Upkeep.SetAside {
			l.config.Metrics.failures.WithLabelValues("pack", causeDamage).Inc()
			l.config.Logger.Error("a segment cannot be read, and is set aside: run driftlog verify, and restore it", "key", format.SlotKey(l.ID, at))
		}
		readable = readable || len(c.Segment.Runs) > 0 || c.Holdings != nil
	}
	effects.Conclude(func(end End) {
		l.cancel()
		l.observer.Ended(l, end)
	})
	if readable || effects.End != nil {
		l.config.Tail.Changed.Raise()
	}
}

// confirm waits for [Owner.Confirm].
func (l *Lane) confirm(ctx context.Context) error { return l.await(ctx, (*Owner).Confirm) }

// commit waits for [Owner.Keep].
func (l *Lane) commit(ctx context.Context, upkeep format.Upkeep) error {
	return l.await(ctx, func(o *Owner, done func(error)) { o.Keep(upkeep, done) })
}

func (l *Lane) await(ctx context.Context, event func(o *Owner, done func(error))) error {
	answered := make(chan error, 1)
	l.step(func(o *Owner) { event(o, func(err error) { answered <- err }) })
	select {
	case err := <-answered:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
