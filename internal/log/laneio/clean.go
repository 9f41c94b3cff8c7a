package laneio

import (
	"context"
	"errors"
	"runtime"

	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/chores"
	"driftlog/internal/store/driver"
	"driftlog/internal/timing"
)

// A Cleaner lets a node's lanes make one pass at a time, in the order in which they ask.
type Cleaner struct {
	room   archive.Room
	secret format.Nonce
	turn   chan struct{}
}

func NewCleaner(memoryBytes int64) *Cleaner {
	return &Cleaner{archive.RoomOf(memoryBytes), format.NewNonce(), make(chan struct{}, 1)}
}

// clean makes a pass over each of the lane's partitions that is due for one.
func (l *Lane) clean() outcome {
	shared, metrics := l.config.Cleaner, l.config.Metrics
	wait := max(lookInterval, l.chores.Urgency(expiryInterval, false))
	if shared == nil {
		return outcome{wait: wait}
	}
	cleaner := chores.Cleaner{
		Secret: shared.secret, GiveWay: l.giveWay, Freed: func() { ring(l.due.bury) },
		InTurn: func(pass func(archive.Room)) {
			select {
			case shared.turn <- struct{}{}:
				defer func() { <-shared.turn }()
				pass(shared.room)
			case <-l.ctx.Done():
			}
		},
		InTurnToPack: func(put func(context.Context)) {
			l.inTurnToPack(func() { put(driver.NewDrip(l.leastPackRate(), l.awaitsPacks).Over(l.ctx)) })
		},
		Done: func(w archive.Work) {
			metrics.passes.Add(float64(w.Passes))
			metrics.passReadBytes.Add(float64(w.ReadBytes))
			metrics.passWrittenBytes.Add(float64(w.WrittenBytes))
			metrics.droppedEvents.Add(float64(w.DroppedEvents))
		},
	}
	survey, err := l.chores.Survey(l.ctx)
	metrics.dirtyBytes.Add(float64(survey.DirtyBytes))
	defer metrics.dirtyBytes.Sub(float64(survey.DirtyBytes))
	for _, p := range survey.Due {
		if failure := l.chores.Clean(l.ctx, cleaner, p); err == nil || errors.Is(failure, format.ErrDamaged) {
			err = failure
		}
		if l.ctx.Err() != nil {
			break
		}
	}
	if len(survey.Due) > 0 {
		wait = lookInterval
	}
	return l.leftToSweep(outcome{err: err, wait: wait})
}

// giveWay lets appends and fetches have the processor first. While appends are held back, a pass goes on at a crawl.
func (l *Lane) giveWay() {
	if runtime.Gosched(); l.signs.holdsBack.Load() {
		l.sleep(timing.Tick, nil)
	}
}
