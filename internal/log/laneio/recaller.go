package laneio

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/producers"
	"driftlog/internal/store"
)

const (
	// maxSpillsLoading, maxSearches and maxComparisons bound the memory that a node's recalls take.
	maxSpillsLoading, maxSearches, maxComparisons = 16, 2, 16
	// spillSweepInterval is for the puts of zombies. A takeover, a failure or a deleted topic brings a sweep sooner.
	spillSweepInterval = 24 * time.Hour
)

// A Recaller is the spills that a node has read lately, and its turns to read more. Its lanes share one.
type Recaller struct {
	client                     store.Client
	loading, search, comparing chan struct{}

	mu        sync.Mutex
	spills    *simplelru.LRU[spillName, *format.Spill]
	roomBytes int64
	queues    map[format.Partition]*searchQueue
}

type spillName struct {
	partition format.Partition
	ref       format.SpillRef
}

func NewRecaller(client store.Client, maxBytes int64) *Recaller {
	r := &Recaller{client: client, roomBytes: maxBytes, loading: make(chan struct{}, maxSpillsLoading), search: make(chan struct{}, maxSearches)}
	r.queues, r.comparing = map[format.Partition]*searchQueue{}, make(chan struct{}, maxComparisons)
	// It fails only for a count of 0, and it is bytes that bound this one.
	r.spills, _ = simplelru.NewLRU(math.MaxInt, func(_ spillName, s *format.Spill) { r.roomBytes += int64(s.MemoryBytes()) })
	return r
}

func (r *Recaller) spill(name spillName) (*format.Spill, error) {
	r.mu.Lock()
	spill, known := r.spills.Get(name)
	r.mu.Unlock()
	if known {
		return spill, nil
	}
	return r.load(name)
}

func (r *Recaller) load(name spillName) (*format.Spill, error) {
	r.loading <- struct{}{}
	defer func() { <-r.loading }()
	ctx, cancel := context.WithTimeout(context.Background(), store.Patience)
	defer cancel()
	spill, err := producers.ReadSpill(ctx, store.Impatient(r.client), store.Live, name.partition, name.ref)
	if err != nil {
		return nil, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.spills.Contains(name) {
		r.spills.Add(name, spill)
		r.roomBytes -= int64(spill.MemoryBytes())
	}
	for r.roomBytes < 0 && r.spills.Len() > 1 {
		r.spills.RemoveOldest()
	}
	return spill, nil
}

// consultations are the recalls that wait for each spill. The callers of the appends bound them.
type consultations struct {
	mu      sync.Mutex
	waiting map[spillName][]*producers.Recall
}

// join reports whether the recall is the first to wait for its spill.
func (c *consultations) join(name spillName, r *producers.Recall) (first bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.waiting == nil {
		c.waiting = map[spillName][]*producers.Recall{}
	}
	c.waiting[name] = append(c.waiting[name], r)
	return len(c.waiting[name]) == 1
}

func (c *consultations) take(name spillName) []*producers.Recall {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer delete(c.waiting, name)
	return c.waiting[name]
}

// recall has the store answer, and does not wait. All that want one spill share a goroutine and one reading of it.
// With one each, those that ran late would find it pushed out of the cache by the others', and read it again.
func (l *Lane) recall(r *producers.Recall) {
	if name := (spillName{r.Partition, r.Spill}); r.Spill.Producers == 0 {
		go l.search(r)
	} else if l.consultations.join(name, r) {
		go l.consult(name)
	}
}

func (l *Lane) consult(name spillName) {
	spill, err := l.config.Recaller.spill(name)
	// The owner takes no answer from a damaged spill that has been replaced, and asks the new one. So no search could be of use.
	replaced := errors.Is(err, format.ErrDamaged) && l.hasReplaced(name)
	var answered []*producers.Recall
	for _, r := range l.consultations.take(name) {
		if r.Consult(func() (*format.Spill, error) { return spill, err }) && !replaced {
			go l.search(r)
		} else {
			answered = append(answered, r)
		}
	}
	l.recalled("spill", answered...)
}

// hasReplaced is final, since no name is used twice. A rewrite is committed before the old spill is deleted.
func (l *Lane) hasReplaced(name spillName) (replaced bool) {
	l.Inspect(func(s *fold.State) {
		p := s.Held(name.partition)
		replaced = p != nil && !slices.Contains(p.Spills.Refs, name.ref)
	})
	return replaced
}

// recalled gives the owner its answers.
func (l *Lane) recalled(source string, recalls ...*producers.Recall) {
	l.config.Metrics.recalls.WithLabelValues(source).Add(float64(len(recalls)))
	var current []*producers.Recall // the others' spills have been rewritten and deleted meanwhile
	l.step(func(o *lane.Owner) {
		for _, r := range recalls {
			if p := o.State().Held(r.Partition); p != nil && !o.Ended() {
				if spill, _ := p.Spills.Find(r.Batch.Producer); r.Spill.Producers == 0 || r.Spill == spill {
					current = append(current, r)
				}
			}
			o.Recalled(r)
		}
	})
	for _, r := range current {
		l.reportRecall(r)
	}
}

func (l *Lane) reportRecall(r *producers.Recall) {
	if err := errors.Join(r.Damage, r.Unserved, r.Err); err != nil {
		l.config.Metrics.recallFailures.Inc()
		l.recallComplaints.Do(func() {
			l.config.Logger.Error("cannot look up a producer's earlier batches", "partition", r.Partition, "err", err)
		})
	}
}

// LimitProducers says how many entries the lane's tables have, and may have. Above that it spills,
// and at twice as many its appends wait for it to.
func (l *Lane) LimitProducers(entries, room int) {
	l.producerRoom.Store(int64(room))
	if l.producersOverflow.Store(entries > 2*room); entries > room {
		ring(l.due.spill)
	}
}

// spiller also sweeps, since only it knows which of its spills may yet be committed.
func (l *Lane) spiller() func() outcome {
	sweepDue := time.Now().Add(store.RetryLater)
	return func() (o outcome) {
		more, err := l.chores.Spill(l.ctx, l.config.Limits.Spills, int(l.producerRoom.Load()))
		l.signs.spillFailing.Store(errors.Is(err, store.ErrGivenUp))
		if o = (outcome{err: err, wait: lookInterval}); err != nil {
			l.sleep(store.RetrySoon, nil) // however short memory is
			sweepDue = time.Now().Add(min(time.Until(sweepDue), store.RetryLater))
		} else if more {
			o.wait = 0
		}
		if now := time.Now(); now.After(sweepDue) || l.topicDropped.Swap(false) {
			deleted, failure := l.chores.SweepSpills(l.ctx)
			if o.deleted, o.err, sweepDue = deleted, errors.Join(err, failure), now.Add(spillSweepInterval); failure != nil {
				sweepDue = now.Add(store.RetryLater)
			}
		}
		return o
	}
}
