package lane

import (
	"context"
	"errors"
	"sync"
	"time"

	"driftlog/internal/format"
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
	// throttleInterval is how often a throttled lane asks if other lanes have made room.
	throttleInterval = 50 * time.Millisecond
)

// startChores runs each group of [Chores] on a goroutine, until the epoch ends.
func (l *Lane) startChores() {
	tail := l.config.Tail
	chores := NewChores(Host{
		Index: l.config.Cold.Index(), Topics: l.config.Topics, Bounds: l.config.Limits.Bounds,
		State: l.owner.State(), Lock: l.mu.RLocker(), Commit: l.commit,
		Freeze: func(ctx context.Context, cargo Cargo) error {
			return l.await(ctx, func(o *Owner, done func(error)) { o.Freeze(cargo, done) })
		},
		Body:   func(at format.Position) []byte { return tail.body(segmentID{l.ID, at}) },
		Loaded: func(at format.Position, body []byte) { tail.keep(segmentID{l.ID, at}, body) },
	})
	l.chores = chores
	go l.writePacks(chores)
	go l.retireSegments(chores)
	go l.retirePacks(chores)
}

func (l *Lane) writePacks(chores *Chores) {
	due := time.Now().Add(maxUnpackedAge)
	for wait := settleTime; l.sleep(wait, l.packDue); {
		var unpackedBytes int64
		var inherited, packed bool
		l.Inspect(func(s *State) { unpackedBytes, inherited = s.unpackedBytes, s.OldestUnpacked().Epoch < l.Epoch })
		began := time.Now()
		if wait = packLookInterval; unpackedBytes == 0 {
			due = began.Add(maxUnpackedAge)
			continue
		}
		if !inherited && began.Before(due) && !l.config.Tail.wantsPack(unpackedBytes) {
			continue
		}
		if l.inTurnToPack(func() { packed = l.packAndMerge(chores) }); !packed {
			l.sleep(packLookInterval, nil)
			continue
		}
		if due = began.Add(maxUnpackedAge); inherited {
			wait = 0 // there may be more
		}
	}
}

func (l *Lane) packAndMerge(chores *Chores) (packed bool) {
	tail := l.config.Tail
	packs, err := chores.Pack(l.ctx, tail.packBytes(), tail.maxBytes.Load()*2/3)
	if l.report("pack", 0, err); err != nil {
		return false
	}
	l.config.Metrics.packs.Add(float64(packs))
	deleted, err := chores.Merge(l.ctx)
	l.report("merge", deleted, err)
	return true
}

func (l *Lane) retireSegments(chores *Chores) {
	// The first sweep is as early as it can be without taking requests from the first collection.
	// An owner may not last until a later one.
	firstSweep := sync.OnceFunc(l.sweepSoon)
	for wait := 2 * settleTime; l.sleep(wait, l.checkpointDue); wait = checkpointInterval {
		l.report("checkpoint", 0, chores.Checkpoint(l.ctx))
		deleted, err := chores.Collect(l.ctx)
		l.report("collect", deleted, err)
		firstSweep()
	}
}

func (l *Lane) retirePacks(chores *Chores) {
	sweeps := sweepTimer{minSweepInterval, time.Now().Add(minSweepInterval)}
	letGoDue := time.Now()
	for wait := settleTime; l.sleep(wait, l.retireDue); {
		deleted, err := chores.Expire(l.ctx)
		l.report("expire", deleted, err)
		busy := deleted > 1 && err == nil // there may be more than one round could free
		if time.Now().After(letGoDue) {
			deleted, err := chores.LetGo(l.ctx)
			l.report("let-go", deleted, err)
			letGoDue = time.Now().Add(letGoInterval)
		}
		if wait = expiryInterval; l.sweep(chores, &sweeps) || busy {
			wait = 0
		}
	}
}

// A sweepTimer is when the next step of a sweep is due, and how long the pause after its last will be.
type sweepTimer struct {
	interval time.Duration
	due      time.Time
}

func (l *Lane) sweepSoon() {
	l.sweepWanted.Store(true)
	nudge(l.retireDue)
}

// sweep rewrites what the last step found, or else takes the next if it is due.
func (l *Lane) sweep(chores *Chores, timer *sweepTimer) (busy bool) {
	if l.sweepWanted.Swap(false) {
		*timer = sweepTimer{minSweepInterval, time.Now()}
	}
	deleted, more, err := chores.Rewrite(l.ctx, l.inTurnToPack)
	if l.report("rewrite", deleted, err); deleted > 0 {
		// Packs that are still being thinned out must not pile up for an hour.
		timer.interval = minSweepInterval
		timer.due = time.Now().Add(min(time.Until(timer.due), minSweepInterval))
	}
	if more || time.Now().Before(timer.due) {
		return more
	}
	deleted, done, err := chores.Sweep(l.ctx)
	l.report("sweep", deleted, err)
	switch {
	case done:
		*timer = sweepTimer{min(2*timer.interval, maxSweepInterval), time.Now().Add(timer.interval)}
	case deleted > 0 && err == nil:
		return true
	default:
		timer.due = time.Now().Add(minSweepInterval)
	}
	return len(chores.sparse) > 0
}

func (l *Lane) inTurnToPack(chore func()) {
	l.packing <- struct{}{}
	defer func() { <-l.packing }()
	chore()
}

// throttle holds appends back while the tail is full of unpacked bodies. It runs under the lock.
func (l *Lane) throttle(o *Owner) {
	overflowing := l.config.Tail.overflowing(l.ID) && !o.Ended()
	if overflowing && !o.throttled {
		l.config.Metrics.throttles.Inc()
		go l.awaitRoom()
		o.Throttle(true)
	}
}

func (l *Lane) awaitRoom() {
	for l.config.Tail.overflowing(l.ID) && l.sleep(throttleInterval, nil) {
	}
	l.step(func(o *Owner) { o.Throttle(false) })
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

func nudge(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

func (l *Lane) report(chore string, deleted int, err error) {
	l.config.Metrics.deleted.WithLabelValues(chore).Add(float64(deleted))
	failures := l.config.Metrics.failures.WithLabelValues(chore) // an alert on a rise needs the zero before it
	if err != nil && l.ctx.Err() == nil && !errors.Is(err, ErrNotOwner) {
		failures.Inc()
		l.config.Logger.Error("a chore failed, and will be tried again", "chore", chore, "err", err)
	}
}
