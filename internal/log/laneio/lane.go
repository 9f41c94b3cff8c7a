package laneio

import (
	"context"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"driftlog/internal/admission"
	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/budget"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/chores"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/part"
	"driftlog/internal/log/producers"
	"driftlog/internal/log/tail"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

// Config is what the lanes of a node share.
type Config struct {
	Store    *driver.Driver
	Tail     *tail.Tail
	Cold     *archive.Reader
	Topics   chores.Topics
	Metrics  *Metrics
	Limits   lane.Limits
	Budget   *budget.Budget
	Logger   *slog.Logger
	Recaller *Recaller
	// Merging is as in [lane.Owner].
	Merging func(format.TopicID) batch.Merging
	// Cleaner may be nil, and then nothing is compacted.
	Cleaner *Cleaner
	// RootBytes is as in [chores.Host].
	RootBytes func() int64
	// NodeFailedWithin reports whether some node has died, frozen or been cut off so lately. It may be nil.
	NodeFailedWithin func(time.Duration) bool
	// Loads is charged while a chore decodes a checkpoint. It may be nil.
	Loads *admission.Account
	// Send takes messages to the shards of transactions. It must not block, and may be nil.
	Send func([]part.Message)
	// NotifyShards tells the owners of some shards, a bit for each, of this node's Progress. It must not block. Both may be nil.
	Progress     *lane.Progress
	NotifyShards func(uint64)
}

// An Observer hears what happens on a lane: in order, one call at a time, with no lock held.
// It must not block.
type Observer interface {
	Committed(*Lane, lane.Commit)
	Ended(*Lane, chain.End)
}

// A Lane is the shell around a [lane.Owner]: it gives it a lock, a timer and the store. It lasts for one epoch.
type Lane struct {
	ID    format.LaneID
	Epoch format.Epoch

	config              Config
	observer            Observer
	consultations       consultations
	ctx                 context.Context // ends with the epoch
	cancel              context.CancelFunc
	began               time.Time
	chores              *chores.Chores
	due                 alarms
	sweeps, chainSweeps sweepTimer
	// These are for the chore that spills producers.
	producerRoom                    atomic.Int64
	producersOverflow, topicDropped atomic.Bool
	recallComplaints                rate.Sometimes
	// packing has room for one: the chores that write packs take turns.
	packing chan struct{}
	// movesWaiting counts the calls of Send that wait for their turn.
	movesWaiting atomic.Int32

	// packRound is nil unless appends are to give way to one.
	packRound atomic.Pointer[packRound]

	signs  signs
	tenure tenure
	// confirmedAt is when a ConfirmLane began that has succeeded, as the time since began.
	confirmedAt atomic.Int64

	mu      sync.RWMutex
	owner   *lane.Owner
	timer   *time.Timer
	stepper *lane.Stepper
	// expectedBytes is what the Tail was last told to expect. Most steps do not change it.
	expectedBytes int64
}

// New takes the state that [fold.Follower.TakeOver] returned. Until Start the lane takes events but
// tells nobody what came of them, so its observer has time to get ready.
func New(config Config, state *fold.State, observer Observer) *Lane {
	l := &Lane{ID: state.Lane, Epoch: state.Next.Epoch, config: config, observer: observer, began: time.Now()}
	l.config.Logger = config.Logger.With("lane", l.ID, "epoch", l.Epoch)
	l.ctx, l.cancel = context.WithCancel(admission.WithAccount(context.Background(), config.Loads))
	l.due, l.packing = newAlarms(), make(chan struct{}, 1)
	l.owner = lane.NewOwner(state, config.Limits, 0)
	l.owner.Others = config.Progress
	l.owner.Date, l.owner.Merging = l.date, config.Merging
	l.stepper = lane.NewStepper(l.owner, shell{l}, config.Budget, l.began)
	l.signs.follow(l.owner)
	l.tenure.begin()
	l.chores, l.recallComplaints.Interval = l.newChores(), store.ComplaintInterval
	l.producerRoom.Store(math.MaxInt32)
	l.timer = time.AfterFunc(lane.Never, l.stepper.Wake)
	return l
}

// Start begins the lane's probes and chores.
func (l *Lane) Start() {
	l.step(func(o *lane.Owner) {
		if !o.Ended() {
			l.config.Tail.Begin(l.ID, l.Epoch, o.State().OldestUnpacked())
		}
	})
	l.startChores()
	l.stepper.Start()
}

// Done is closed when the epoch is over for this node.
func (l *Lane) Done() <-chan struct{} { return l.ctx.Done() }

// Append is [lane.Owner.Append] for each element.
func (l *Lane) Append(appends []*lane.Append) {
	for _, a := range appends {
		if a.Batch.LogAppendTime() {
			a.ClockMillis = time.Now().UnixMilli()
		}
	}
	l.stepper.Append(appends)
}

// Hear is [lane.Owner.Hear] for each element.
func (l *Lane) Hear(messages []part.Message) {
	l.step(func(o *lane.Owner) {
		for _, m := range messages {
			o.Hear(m)
		}
	})
}

// Write is [lane.Owner.Write].
func (l *Lane) Write(records []format.ShardRecord, done func(error)) {
	l.step(func(o *lane.Owner) { o.Write(records, done) })
}

// Confirm is [lane.Owner.ConfirmShard].
func (l *Lane) Confirm(shard format.Shard, done func(error)) {
	l.step(func(o *lane.Owner) { o.ConfirmShard(shard, done) })
}

// Send is [chores.Chores.Release], in its turn. It calls starting just before the cargo is frozen.
func (l *Lane) Send(to format.LaneID, cargo fold.Cargo, starting func()) (rest fold.Cargo, err error) {
	overrun := l.config.Budget.Pressed()
	l.movesWaiting.Add(1)
	l.inTurnToPack(func() {
		l.movesWaiting.Add(-1)
		if err = l.packInherited(); err != nil {
			return
		}
		// A lane that is overrun fills as fast as it packs, so packing ahead would only put off its relief.
		if !overrun && !l.signs.holdsBack.Load() {
			err = l.chores.PackAhead(l.ctx, cargo, chores.MovePackBytes)
		}
		if err == nil {
			starting()
			rest, err = l.chores.Release(l.ctx, to, cargo)
		}
	})
	return rest, err
}

// Adopt commits what [fold.ReadRelease] returns.
func (l *Lane) Adopt(from format.LaneSlot, sent []byte, catalog func() lane.Catalog) error {
	adoption, err := fold.ReadRelease(l.ctx, l.config.Store, from, l.ID, sent)
	if err != nil {
		return err
	}
	return l.await(l.ctx, func(o *lane.Owner, done func(error)) { o.Adopt(adoption, catalog(), done) })
}

// Finish commits that the lane's outgoing release has been adopted.
func (l *Lane) Finish(outgoing format.LaneSlot) error {
	return l.commit(l.ctx, format.Upkeep{Finished: &outgoing})
}

// Place brings the lane up to date with the catalog.
func (l *Lane) Place(catalog lane.Catalog) {
	l.step(func(o *lane.Owner) { o.Place(o.Untaken(catalog)) })
}

// CheckpointSoon is for a new standby, which then has few slots to read: see [chain.Follower.FarBehind].
func (l *Lane) CheckpointSoon() { ring(l.due.checkpoint) }

// RaiseLeaderEpochs is [lane.Owner.RaiseLeaderEpochs].
func (l *Lane) RaiseLeaderEpochs(done func(error)) {
	l.step(func(o *lane.Owner) { o.RaiseLeaderEpochs(done) })
}

// Pulse is [chain.Owner.Pulse].
func (l *Lane) Pulse(on bool) { l.step(func(o *lane.Owner) { o.Pulse(on) }) }

// Refuse is [lane.Owner.Refuse].
func (l *Lane) Refuse(on bool) { l.step(func(o *lane.Owner) { o.Refuse(on) }) }

// HandOver is [chain.Owner.HandOver].
func (l *Lane) HandOver() { l.step((*lane.Owner).HandOver) }

// Abandon is [chain.Owner.Abandon].
func (l *Lane) Abandon() { l.step((*lane.Owner).Abandon) }

// Inspect shows the committed state to f, which must be quick and keep nothing of it.
func (l *Lane) Inspect(f func(*fold.State)) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	f(l.owner.State())
}

func (l *Lane) step(event func(*lane.Owner)) { l.stepper.Step(event) }

// A shell is a Lane as a [lane.Shell].
type shell struct{ l *Lane }

func (s shell) Lock()                        { s.l.mu.Lock() }
func (s shell) Unlock()                      { s.l.mu.Unlock() }
func (s shell) Now() time.Duration           { return time.Since(s.l.began) }
func (s shell) SetTimer(d time.Duration)     { s.l.timer.Reset(d) }
func (s shell) Recall(r *producers.Recall)   { s.l.recall(r) }
func (s shell) Deliver(effects lane.Effects) { s.l.deliver(effects) }

func (s shell) Send(r store.Request, decided func(store.Result)) {
	if r.Op == store.Claim {
		s.l.tenure.askedAt.Store(int64(s.Now()))
	}
	s.l.config.Store.Go(s.l.ctx, r, decided)
}

func (s shell) Stepped(effects lane.Effects) {
	if len(effects.Commits) > 0 {
		s.l.tenure.shown(time.Duration(s.l.signs.since.Load())) // when the first of them was put
	}
	s.l.signs.follow(s.l.owner)
	s.l.keepInTail(effects)
}

func (s shell) Overflowing() bool {
	s.l.expect()
	return s.l.overflowing()
}

func (s shell) PackRoom() int64 { return s.l.packRoom() }

func (s shell) AwaitRoom() {
	s.l.config.Metrics.throttles.Inc()
	go s.l.awaitRoom()
}

// expect has the Tail make room for what is not committed yet. The lock is held.
func (l *Lane) expect() {
	if bytes := l.owner.UncommittedBytes(); bytes != l.expectedBytes {
		l.expectedBytes = bytes
		l.config.Tail.Expect(l.ID, l.Epoch, bytes)
	}
}

// keepInTail runs under the lock, so that no reader sees a run before its body.
func (l *Lane) keepInTail(effects lane.Effects) {
	tail := l.config.Tail
	l.expect()
	for _, c := range effects.Commits {
		tail.Keep(format.LaneSlot{Lane: l.ID, At: c.Segment.At}, c.Body)
		if len(c.Segment.Upkeep.Packs)+len(c.Segment.Upkeep.Trims)+len(c.Segment.Placement.Dropped) > 0 {
			tail.NeedFrom(l.ID, l.owner.State().OldestUnpacked())
		}
		if len(c.Segment.Upkeep.Packs) > 0 {
			l.owner.ForgetPacked(tail.Oldest(l.ID, c.Segment.At))
		}
		if len(c.Segment.Placement.Dropped) > 0 {
			l.topicDropped.Store(true)
			l.sweepSoon()
		}
	}
	if len(effects.Commits) > 0 && tail.WantsPack(l.ID, l.owner.State().UnpackedBytes()) {
		ring(l.due.pack)
	}
	if effects.End != nil {
		tail.NeedNone(l.ID, l.Epoch)
	}
}

// deliver acknowledges before it wakes readers, who would compete for the same cores.
func (l *Lane) deliver(effects lane.Effects) {
	moved := effects.End != nil
	for _, c := range effects.Commits {
		l.noteProgress(c.Segment)
		l.config.Metrics.countSavings(c.Segment.Runs)
		l.observer.Committed(l, c)
		for _, at := range c.Segment.Upkeep.SetAside {
			l.config.Logger.Error("a segment cannot be read, and is set aside: run driftlog verify, and restore it if it is lost", "key", format.SlotKey(l.ID, at))
		}
		moved = moved || c.Holdings != nil
	}
	if len(effects.Messages) > 0 && l.config.Send != nil {
		l.config.Send(effects.Messages)
	}
	effects.Conclude(func(end chain.End) {
		l.cancel()
		l.observer.Ended(l, end)
		moved = true
	})
	if moved {
		l.config.Tail.WakeAll()
	}
	for _, c := range effects.Commits {
		if len(c.Segment.Runs) > 0 {
			l.config.Tail.Wake(c.Segment.Runs)
		}
	}
}

// commit waits for [lane.Owner.Keep].
func (l *Lane) commit(ctx context.Context, upkeep format.Upkeep) error {
	return l.await(ctx, func(o *lane.Owner, done func(error)) { o.Keep(upkeep, done) })
}

func (l *Lane) await(ctx context.Context, event func(o *lane.Owner, done func(error))) error {
	answered := make(chan error, 1)
	l.step(func(o *lane.Owner) { event(o, func(err error) { answered <- err }) })
	select {
	case err := <-answered:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
