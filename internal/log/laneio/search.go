package laneio

import (
	"context"
	"errors"
	"sync"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/producers"
	"driftlog/internal/store"
	"driftlog/internal/timing"
)

// A search of the log goes on for as long as it gets somewhere and its batch keeps coming, since it would
// have to begin again if it were given up. So searches take turns, and a long one holds up no other.

const (
	searchTurn = timing.Brief
	// maxQueuedSearches is for one partition. Their batches may have been answered, so no request's memory bounds them.
	maxQueuedSearches = 1024
)

var (
	errTooManySearches = errors.New("too many searches of this partition are under way")
	errUnwanted        = errors.New("the batch that was searched for is no longer sent")
)

// A searchQueue is one partition's searches. Only a few of them wait for the node's turns, so other partitions' wait for no more.
type searchQueue struct {
	front    chan struct{}
	searches int // guarded by Recaller.mu
}

// join returns nil if the queue is full.
func (r *Recaller) join(p format.Partition) *searchQueue {
	r.mu.Lock()
	defer r.mu.Unlock()
	q := r.queues[p]
	if q == nil {
		q = &searchQueue{front: make(chan struct{}, maxSearches)}
		r.queues[p] = q
	} else if q.searches == maxQueuedSearches {
		return nil
	}
	q.searches++
	return q
}

func (r *Recaller) leave(p format.Partition, q *searchQueue) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if q.searches--; q.searches == 0 {
		delete(r.queues, p)
	}
}

func (r *Recaller) awaitTurn(q *searchQueue) (began time.Time) {
	q.front <- struct{}{}
	r.search <- struct{}{}
	return time.Now()
}

func (r *Recaller) endTurn(q *searchQueue) {
	<-r.search
	<-q.front
}

func (l *Lane) search(r *producers.Recall) {
	defer l.recalled("log", r)
	recaller := l.config.Recaller
	if r.Comparison != nil {
		r.Comparison.Open()
	}
	if r.Compares() {
		l.compare(r)
		return
	}
	q := recaller.join(r.Partition)
	if q == nil {
		r.Err = errTooManySearches
		return
	}
	defer recaller.leave(r.Partition, q)
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	if r.Unserved != nil { // the batch's next try asks for the spill again, which may be far quicker
		defer time.AfterFunc(store.Patience, cancel).Stop()
	} else if r.Lost { // its appends have to wait
		defer time.AfterFunc(store.LongPatience, cancel).Stop()
	} else {
		l.step(func(o *lane.Owner) { o.Searching(r) })
		defer time.AfterFunc(timing.Request, func() { l.step(func(o *lane.Owner) { o.Overdue(r) }) }).Stop()
	}

	began := recaller.awaitTurn(q)
	defer recaller.endTurn(q)
	stalled := time.AfterFunc(store.LongPatience, cancel)
	defer stalled.Stop()
	r.Pace = func() error {
		wanted := true
		if stalled.Stop(); time.Since(began) >= searchTurn {
			recaller.endTurn(q)
			began = recaller.awaitTurn(q)
			l.step(func(o *lane.Owner) { wanted = o.Wanted(r, store.LongPatience) })
		}
		if stalled.Reset(store.LongPatience); !wanted {
			cancel()
			return errUnwanted
		}
		return nil
	}
	l.chores.Search(ctx, r)
}

// compare has turns of its own, since after an outage every impatient producer needs one in each of its partitions.
// It reads five objects at most, one at a time, unless it has to go further back. Then it takes a search's turn too.
func (l *Lane) compare(r *producers.Recall) {
	recaller := l.config.Recaller
	ctx, cancel := context.WithTimeout(l.ctx, store.Patience)
	defer cancel()
	var held []chan struct{}
	take := func(turns chan struct{}) error {
		select {
		case turns <- struct{}{}:
			held = append(held, turns)
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if r.Err = take(recaller.comparing); r.Err == nil {
		r.Pace = sync.OnceValue(func() error { return take(recaller.search) })
		l.chores.Search(ctx, r)
	}
	for _, turns := range held {
		<-turns
	}
}
