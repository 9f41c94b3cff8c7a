package laneio

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"driftlog/internal/chores"
	"driftlog/internal/fold"
	"driftlog/internal/format"
	"driftlog/internal/lane"
	"driftlog/internal/store"
	"driftlog/internal/storeio"
)

const (
	// settleTime is how long a new owner leaves the store to its clients before it packs,
	// expires and checkpoints what it inherited. It is short, so that owners that come and go still do so.
	settleTime = time.Second
	// maxUnpackedAge is when a quiet lane packs. With expiryInterval it lets a retention.ms of
	// 10 s take effect within 45.
	maxUnpackedAge = 25 * time.Second
	// checkpointInterval bounds how many slots a node must read to open a lane that it was not following.
	checkpointInterval = 10 * time.Second
	expiryInterval     = 5 * time.Second
	// letGoInterval is how often a lane asks after the partitions that have left it.
	letGoInterval = 30 * time.Second
	// Sweeps come soon after a takeover or the loss of a topic, and then ever more rarely.
	minSweepInterval, maxSweepInterval = 15 * time.Second, time.Hour
	// packLookInterval is how often a lane is looked at that has not asked to be packed, and so
	// how soon a pack that failed is tried again.
	packLookInterval = time.Second
	// A pack leaves at packSpeedup times the rate at which the lane filled it, and so is gone before the
	// next is half full. A slower lane's leaves at minPackBytesPerSecond.
	packSpeedup           = 2
	minPackBytesPerSecond = 64 << 20
	// spillInterval is how often a lane looks for tables that are due to be gone through.
	spillInterval = time.Second
	// retryInterval is the longest that a chore waits after a failure.
	retryInterval = 15 * time.Second
	// throttleInterval is how often a throttled lane asks if other lanes have made room.
	throttleInterval = 50 * time.Millisecond
)

// A chore is one kind of background work. Each has a goroutine, so none waits behind another.
type chore struct {
	name string
	// first is the wait before its first round. Any wait is cut short by wake, which may be nil.
	first time.Duration
	wake  <-chan struct{}
	round func() outcome
}

// An outcome is what came of one round of a chore, and how long to wait before the next.
type outcome struct {
	deleted int
	err     error
	wait    time.Duration
}

// alarms wake the chores. Each has room for one ring.
type alarms struct {
	pack, merge, checkpoint, collect, expire, bury, sweep, sweepChain, rewrite, spill chan struct{}
}

func newAlarms() alarms {
	one := func() chan struct{} { return make(chan struct{}, 1) }
	return alarms{one(), one(), one(), one(), one(), one(), one(), one(), one(), one()}
}

func (l *Lane) newChores() *chores.Chores {
	tail, index := l.config.Tail, l.config.Cold.Index()
	index.Client = countingClient{index.Client, l.config.Metrics.written}
	return chores.New(chores.Host{
		Index: index, Topics: l.config.Topics, Bounds: l.config.Limits.Bounds,
		State: l.owner.State(), Lock: l.mu.RLocker(), Commit: l.commit,
		Freeze: func(ctx context.Context, cargo fold.Cargo) error {
			return l.await(ctx, func(o *lane.Owner, done func(error)) { o.Freeze(cargo, done) })
		},
		Body:   func(at format.Position) []byte { return tail.Body(format.LaneSlot{Lane: l.ID, At: at}) },
		Loaded: func(at format.Position, body []byte) { tail.Keep(format.LaneSlot{Lane: l.ID, At: at}, body) },
		HeldUp: func() bool { return tail.Overflowing(l.ID) },
	})
}

// startChores runs [chores.Chores] until the epoch ends.
func (l *Lane) startChores() {
	for _, c := range []chore{
		{"pack", settleTime, l.due.pack, l.packer()},
		{"merge", lane.Never, l.due.merge, l.merge},
		{"checkpoint", 2 * settleTime, l.due.checkpoint, l.checkpointer()},
		{"collect", lane.Never, l.due.collect, l.collector()},
		{"expire", settleTime, l.due.expire, l.expire},
		{"bury", lane.Never, l.due.bury, l.bury},
		{"let-go", settleTime, nil, l.letGo},
		{"sweep", minSweepInterval, l.due.sweep, l.sweep},
		{"sweep-chain", minSweepInterval, l.due.sweepChain, l.sweepChain},
		{"rewrite", lane.Never, l.due.rewrite, l.rewrite},
		{"spill", settleTime, l.due.spill, l.spiller()},
	} {
		go l.repeat(c)
	}
}

func (l *Lane) repeat(c chore) {
	watch := l.config.Metrics.Watch(c.name, l.config.Logger)
	defer watch.Close()
	for wait := c.first; l.sleep(wait, c.wake); {
		watch.Begin()
		o := c.round()
		if wait = o.wait; l.ctx.Err() == nil {
			watch.End(o.deleted, o.err)
		}
		if o.err != nil {
			wait = min(wait, retryInterval)
		}
	}
}

func (l *Lane) packer() func() outcome {
	fillingSince, tail := time.Now(), l.config.Tail
	var failure error
	return func() outcome {
		var unpackedBytes int64
		var inherited bool
		l.Inspect(func(s *fold.State) { unpackedBytes, inherited = s.UnpackedBytes(), s.OldestUnpacked().Epoch < l.Epoch })
		began := time.Now()
		if unpackedBytes == 0 {
			fillingSince, failure = began, nil
			return outcome{wait: packLookInterval}
		}
		filling := began.Sub(fillingSince)
		if failure == nil && !inherited && filling < maxUnpackedAge && !tail.WantsPack(unpackedBytes) {
			return outcome{wait: packLookInterval}
		}
		var packs int
		ctx := l.drip(float64(unpackedBytes) / filling.Seconds()).Over(l.ctx)
		l.inTurnToPack(func() { packs, failure = l.chores.Pack(ctx, tail.PackBytes(), tail.MaxBytes()*2/3) })
		l.signs.packFailing.Store(errors.Is(failure, store.ErrGivenUp))
		if l.config.Metrics.packs.Add(float64(packs)); failure != nil {
			l.sleep(packLookInterval, nil) // however much appends ask for another attempt
			return outcome{err: failure}
		}
		ring(l.due.merge)
		if fillingSince = began; inherited {
			return outcome{} // there may be more
		}
		return outcome{wait: packLookInterval}
	}
}

// drip paces a pack of a lane that fills at some rate, unless a move waits or memory runs short.
func (l *Lane) drip(fillBytesPerSecond float64) *storeio.Drip {
	return storeio.NewDrip(max(packSpeedup*fillBytesPerSecond, minPackBytesPerSecond), func() bool {
		return l.movesWaiting.Load() > 0 || l.config.Tail.Crowded()
	})
}

func (l *Lane) merge() outcome {
	deleted, err := l.chores.Merge(l.ctx, l.inTurnToPack)
	return l.leftToSweep(outcome{deleted, err, lane.Never})
}

func (l *Lane) checkpointer() func() outcome {
	var going lane.Checkpoints
	show := func(c lane.Checkpoints) {
		going = c
		l.signs.checkpoints.Store(&c)
	}
	return func() outcome {
		defer ring(l.due.collect)
		show(going.Trying(time.Since(l.began)))
		err := l.chores.Checkpoint(l.ctx)
		if err == nil {
			show(going.Written())
		}
		return outcome{err: err, wait: checkpointInterval}
	}
}

func (l *Lane) collector() func() outcome {
	// The first sweep is as early as it can be without taking requests from the first collection.
	// An owner may not last until a later one.
	firstSweep := sync.OnceFunc(l.sweepSoon)
	return func() outcome {
		deleted, err := l.chores.Collect(l.ctx)
		if firstSweep(); err != nil {
			l.chainSweeps.hurry(l.due.sweepChain)
		}
		return outcome{deleted, err, lane.Never}
	}
}

func (l *Lane) expire() outcome {
	freed, err := l.chores.Expire(l.ctx)
	if freed > 0 {
		ring(l.due.bury)
	}
	return outcome{err: err, wait: expiryInterval}
}

func (l *Lane) bury() outcome {
	deleted, err := l.chores.Bury(l.ctx)
	if deleted > 1 && err == nil {
		ring(l.due.expire) // there may be more than one round could free
	}
	return l.leftToSweep(outcome{deleted, err, lane.Never})
}

func (l *Lane) letGo() outcome {
	deleted, err := l.chores.LetGo(l.ctx)
	return l.leftToSweep(outcome{deleted, err, letGoInterval})
}

// leftToSweep is for a chore that leaves packs behind if it fails.
func (l *Lane) leftToSweep(o outcome) outcome {
	if o.err != nil {
		l.sweeps.hurry(l.due.sweep)
	}
	return o
}

func (l *Lane) sweep() outcome {
	deleted, done, err := l.chores.Sweep(l.ctx)
	ring(l.due.rewrite)
	switch {
	case done:
		return outcome{deleted, err, l.sweeps.pause(err)}
	case deleted > 0 && err == nil:
		return outcome{deleted: deleted}
	}
	return l.leftToSweep(outcome{deleted, err, minSweepInterval})
}

func (l *Lane) sweepChain() outcome {
	deleted, err := l.chores.SweepChain(l.ctx)
	return outcome{deleted, err, l.chainSweeps.pause(err)}
}

func (l *Lane) rewrite() outcome {
	deleted, more, err := l.chores.Rewrite(l.ctx, l.inTurnToPack)
	if more {
		return l.leftToSweep(outcome{deleted: deleted, err: err})
	}
	if deleted > 0 {
		l.sweeps.hurry(l.due.sweep) // packs that are still being thinned out must not pile up for an hour
	}
	return l.leftToSweep(outcome{deleted, err, lane.Never})
}

func (l *Lane) sweepSoon() {
	l.sweeps.restart(l.due.sweep)
	l.chainSweeps.restart(l.due.sweepChain)
}

// A sweepTimer makes sweeps ever rarer while nothing calls for one.
type sweepTimer struct {
	// slow says that the next pause may be longer than the last.
	slow     atomic.Bool
	interval time.Duration
}

// pause is how long to wait after a sweep. Only that chore calls it.
func (t *sweepTimer) pause(failure error) time.Duration {
	if t.interval = min(2*t.interval, maxSweepInterval); !t.slow.Swap(true) || failure != nil {
		t.interval = minSweepInterval
	}
	return t.interval
}

// restart has a sweep begin now.
func (t *sweepTimer) restart(wake chan<- struct{}) {
	t.slow.Store(false)
	ring(wake)
}

// hurry has a sweep begin soon.
func (t *sweepTimer) hurry(wake chan<- struct{}) {
	if t.slow.Swap(false) {
		time.AfterFunc(minSweepInterval, func() { t.restart(wake) })
	}
}

func (l *Lane) inTurnToPack(chore func()) {
	l.packing <- struct{}{}
	defer func() { <-l.packing }()
	chore()
}

// overflowing reports whether the tail is full of unpacked bodies, or the tables of producers to be spilled.
func (l *Lane) overflowing() bool {
	return l.config.Tail.Overflowing(l.ID) || l.producersOverflow.Load()
}

func (l *Lane) awaitRoom() {
	for l.overflowing() && l.sleep(throttleInterval, nil) {
		if l.signs.packFailing.Load() || l.signs.spillFailing.Load() {
			l.signs.blocked.Add(int64(throttleInterval))
		}
	}
	l.signs.blocked.Store(0)
	l.stepper.Resume()
}

// sleep reports false if the epoch has ended.
func (l *Lane) sleep(d time.Duration, wake <-chan struct{}) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-l.ctx.Done():
	case <-timer.C:
	case <-wake:
	}
	return l.ctx.Err() == nil
}

func ring(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
