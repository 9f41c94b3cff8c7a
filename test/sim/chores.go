package sim

import (
	"context"
	"errors"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/chores"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/producers"
	"driftlog/internal/store"
)

// startChores runs the chores side by side, far more often than a real lane does.
func (t *ownership) startChores() {
	t.chores = chores.New(chores.Host{
		Index: t.index, Topics: t.node, Bounds: t.scenario.limits.Bounds, PackSpan: func() time.Duration { return 2000 * ms },
		State: t.state(), Lock: contendedLock{t.process}, Commit: t.commit, Freeze: t.freeze,
		Body:   func(at format.Position) []byte { return t.bodies[at] },
		Loaded: func(at format.Position, body []byte) { t.bodies[at] = body },
		HeldUp: func() bool {
			return t.blights.strike(store.Request{Op: store.Get, Key: format.SlotKey(t.lane, t.state().OldestUnpacked())}) != nil
		},
	})
	t.repeatChores(t.pack)
	if t.scenario.merging {
		t.repeatChore("merge", packsMerged, func(ctx context.Context) (int, error) { return t.chores.Merge(ctx, t.inTurnToPack) }, &t.packWritten)
	}
	t.repeatChores(t.checkpoint, &t.checkpointDue)
	t.repeatChore("collect", segmentsCollected, t.chores.Collect, &t.checkpointWritten)
	t.repeatChore("expire", packsFreed, t.chores.Expire)
	t.repeatChore("bury", packsExpired, t.chores.Bury, &t.packsFreed)
	t.repeatChore("let go of", packsLetGo, t.chores.LetGo)
	t.repeatChore("sweep", garbageSwept, t.halfAsOften(t.sweep))
	t.repeatChore("sweep the chain of", garbageSwept, t.halfAsOften(t.chores.SweepChain))
	t.repeatChore("rewrite", packsRewritten, func(ctx context.Context) (int, error) {
		deleted, _, err := t.chores.Rewrite(ctx, t.inTurnToPack)
		return deleted, err
	})
	t.repeatChore("spill", spillsSwept, t.spill)
	t.repeatChores(t.throttle)
	t.startCleaning()
}

// sweep goes on at once after a step that has deleted something, as a real lane does.
func (t *ownership) sweep(ctx context.Context) (deleted int, err error) {
	for {
		more, done, err := t.chores.Sweep(ctx)
		if deleted += more; done || more == 0 || err != nil {
			return deleted, err
		}
	}
}

func (t *ownership) spill(ctx context.Context) (deleted int, err error) {
	if _, err = t.chores.Spill(ctx, t.scenario.limits.Spills, t.scenario.producerRoom); err != nil || t.chance(0.5) {
		return 0, err
	}
	return t.chores.SweepSpills(ctx)
}

func (t *ownership) recall(r *producers.Recall) {
	for t.chores == nil { // the ownership is waiting for the lock, to make them
		t.wait(ms)
	}
	read := func() (*format.Spill, error) {
		t.count(spillRead, true)
		return producers.ReadSpill(t.ctx, store.Impatient(t.index.Client), store.Live, r.Partition, r.Spill)
	}
	if t.count(logSearched, r.Consult(read)) {
		t.chores.Search(t.ctx, r)
		t.count(mergedRetryFound, r.Finding == producers.Original && len(t.truth.log(r.Partition).from(r.Offset)[0].rows) > 0)
	}
	t.step(func(o *lane.Owner) { o.Recalled(r) })
}

// A round is one call of a chore. It returns how many objects it dealt with.
type round func(context.Context) (int, error)

func (t *ownership) repeatChore(chore string, path rarePath, run round, wake ...*signal) {
	t.repeatChores(func() {
		objects, err := run(t.ctx)
		t.choreDone(chore, path, objects, err)
	}, wake...)
}

func (t *ownership) halfAsOften(run round) round {
	return func(ctx context.Context) (int, error) {
		if t.chance(0.5) {
			return 0, nil
		}
		return run(ctx)
	}
}

func (t *ownership) inTurnToPack(chore func()) {
	t.waitFor(lane.Never, &t.packed, func() bool { return !t.packing })
	t.packing = true
	chore()
	t.packing = false
	t.packed.raise()
}

const mostPacksInARound = 256

// pack leaves gaps under load, so that backlogs arise. Once the clients have stopped it leaves none
// while it has inherited segments, or more than its largest round can take. A real lane would take all of that in one.
func (t *ownership) pack() {
	for again := true; again; {
		t.inTurnToPack(func() { again = t.writePacks() })
		again = again && !t.loaded && !t.owner.Ended() &&
			(t.state().OldestUnpacked().Epoch < t.epoch || t.state().UnpackedBytes() > mostPacksInARound*t.scenario.packBytes)
	}
}

func (t *ownership) writePacks() (wrote bool) {
	packs, err := t.chores.Pack(t.ctx, t.scenario.packBytes, t.scenario.packBytes*oneOf[int64](t.world, 4, 16, mostPacksInARound))
	t.choreDone("pack", packed, packs, err)
	t.packWritten.raise()
	return packs > 0 && err == nil
}

func (t *ownership) checkpoint() {
	t.checkpoints = t.checkpoints.Trying(t.clock())
	err := t.chores.Checkpoint(t.ctx)
	if err == nil {
		t.checkpoints = t.checkpoints.Written()
	}
	t.choreDone("checkpoint", checkpointed, 1, err)
	t.checkpointWritten.raise()
}

// repeatChores leaves a random gap before each round, which a signal may cut short.
func (t *ownership) repeatChores(round func(), wake ...*signal) {
	wake = append(wake, &t.over)
	t.spawn(func() {
		for !t.owner.Ended() {
			if t.wait(t.between(0, 2*t.scenario.choreGap), wake...); !t.owner.Ended() {
				round()
			}
		}
	})
}

type joinedError interface {
	error
	Unwrap() []error
}

func (t *ownership) choreDone(chore string, path rarePath, objects int, err error) {
	t.count(path, objects > 0 && err == nil)
	if joined, several := errors.AsType[joinedError](err); several {
		for _, part := range joined.Unwrap() { // so that one that is allowed hides no other
			t.choreDone(chore, path, 0, part)
		}
		return
	}
	switch {
	case err == nil || errors.Is(err, context.Canceled) || errors.Is(err, lane.ErrNotOwner):
	case t.count(zombieChoreFailed, t.superseded()): // what it works on may have been collected
	case t.count(choreGaveUp, errors.Is(err, store.ErrGivenUp) && !errors.Is(err, format.ErrDamaged)):
		t.tracef("%v cannot %s lane %d: %v", t.node, chore, t.lane, err)
	default:
		t.mustWork(chore, err)
	}
}

// throttle acts as if packing had fallen behind.
func (t *ownership) throttle() {
	if t.strikes(throttling, 0.3) {
		t.overflowing = true
		t.wait(t.upTo(2 * time.Second))
		t.overflowing = false
		t.roomMade.raise()
	}
}
