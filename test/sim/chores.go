package sim

import (
	"context"
	"errors"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/lane"
)

// startChores runs the three groups of chores side by side, far more often than a real lane does.
func (t *term) startChores() {
	t.chores = lane.NewChores(lane.Host{
		Index: t.index, Topics: t.node, Bounds: t.scenario.limits.Bounds,
		State: t.state(), Lock: contendedLock{t.process}, Commit: t.commit, Freeze: t.freeze,
		Body:   func(at format.Position) []byte { return t.bodies[at] },
		Loaded: func(at format.Position, body []byte) { t.bodies[at] = body },
	})
	t.repeatChores(func() { t.inTurnToPack(t.writePacks) })
	t.repeatChores(t.retireSegments, &t.checkpointDue)
	t.repeatChores(t.retirePacks)
	t.repeatChores(t.throttle)
}

func (t *term) inTurnToPack(chore func()) {
	t.waitFor(lane.Never, &t.packed, func() bool { return !t.packing })
	t.packing = true
	chore()
	t.packing = false
	t.packed.raise()
}

func (t *term) writePacks() {
	packs, err := t.chores.Pack(t.ctx, t.scenario.packBytes, t.scenario.packBytes*oneOf[int64](t.world, 4, 16, 256))
	t.choreDone("pack", packed, packs, err)
	if t.scenario.merging {
		deleted, err := t.chores.Merge(t.ctx)
		t.choreDone("merge", packsMerged, deleted, err)
	}
}

func (t *term) retireSegments() {
	t.choreDone("checkpoint", checkpointed, 1, t.chores.Checkpoint(t.ctx))
	deleted, err := t.chores.Collect(t.ctx)
	t.choreDone("collect", segmentsCollected, deleted, err)
}

func (t *term) retirePacks() {
	deleted, err := t.chores.Expire(t.ctx)
	t.choreDone("expire", packsExpired, deleted, err)
	deleted, err = t.chores.LetGo(t.ctx)
	t.choreDone("let go of", packsLetGo, deleted, err)
	if t.chance(0.5) {
		deleted, _, err := t.chores.Sweep(t.ctx)
		t.choreDone("sweep", garbageSwept, deleted, err)
	}
	deleted, _, err = t.chores.Rewrite(t.ctx, t.inTurnToPack)
	t.choreDone("rewrite", packsRewritten, deleted, err)
}

// repeatChores leaves a random gap before each round, which a signal may cut short.
func (t *term) repeatChores(round func(), wake ...*signal) {
	wake = append(wake, &t.over)
	t.spawn(func() {
		for !t.owner.Ended() {
			if t.wait(t.between(0, 2*t.scenario.choreGap), wake...); !t.owner.Ended() {
				round()
			}
		}
	})
}

func (t *term) choreDone(chore string, path rarePath, objects int, err error) {
	t.count(path, objects > 0 && err == nil)
	switch {
	case err == nil || errors.Is(err, context.Canceled) || errors.Is(err, lane.ErrNotOwner):
	case t.count(zombieChoreFailed, t.superseded()): // what it works on may have been collected
	case t.count(choreRacedChore, errors.As(err, new(*format.ObjectError))): // if it is damage, an audit will say so
		t.tracef("%v cannot %s lane %d: %v", t.node, chore, t.lane, err)
	default:
		t.mustWork(chore, err)
	}
}

// throttle is what a real lane does when packing has fallen behind.
func (t *term) throttle() {
	if t.strikes(throttling, 0.3) {
		t.step(func(o *lane.Owner) { o.Throttle(true) })
		t.wait(t.upTo(2 * time.Second))
		t.step(func(o *lane.Owner) { o.Throttle(false) })
	}
}
