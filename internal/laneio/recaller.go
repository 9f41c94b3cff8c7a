package laneio

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/singleflight"

	"driftlog/internal/format"
	"driftlog/internal/lane"
	"driftlog/internal/producers"
	"driftlog/internal/store"
	"driftlog/internal/tail"
)

const (
	// maxSpillsLoading and maxSearches bound the memory that a node's recalls take.
	maxSpillsLoading, maxSearches = 16, 2
	// searchTimeout is how long a search may take. Its client has long since asked again.
	searchTimeout = time.Minute
	// spillSweepInterval is for the puts of zombies. A takeover, a failure or a deleted topic brings a sweep sooner.
	spillSweepInterval = 24 * time.Hour
)

// A Recaller is the spills that a node has read lately, and its turns to read more. Its lanes share one.
type Recaller struct {
	client          store.Client
	loads           singleflight.Group
	loading, search chan struct{}

	mu        sync.Mutex
	spills    *simplelru.LRU[spillName, *format.Spill]
	roomBytes int64
}

type spillName struct {
	partition format.Partition
	ref       format.SpillRef
}

func NewRecaller(client store.Client, maxBytes int64) *Recaller {
	r := &Recaller{client: client, roomBytes: maxBytes, loading: make(chan struct{}, maxSpillsLoading), search: make(chan struct{}, maxSearches)}
	// It fails only for a count of 0, and it is bytes that bound this one.
	r.spills, _ = simplelru.NewLRU(math.MaxInt, func(_ spillName, s *format.Spill) { r.roomBytes += int64(s.MemoryBytes()) })
	return r
}

// spill is for [chores.Host.Spill]. All who want one at the same time share a get.
func (r *Recaller) spill(_ context.Context, p format.Partition, ref format.SpillRef) (*format.Spill, error) {
	r.mu.Lock()
	spill, known := r.spills.Get(spillName{p, ref})
	r.mu.Unlock()
	if known {
		return spill, nil
	}
	loaded, err, _ := r.loads.Do(ref.Key(p), func() (any, error) { return r.load(spillName{p, ref}) })
	return loaded.(*format.Spill), err
}

func (r *Recaller) load(name spillName) (*format.Spill, error) {
	r.loading <- struct{}{}
	defer func() { <-r.loading }()
	ctx, cancel := context.WithTimeout(context.Background(), tail.LoadTimeout)
	defer cancel()
	spill, err := producers.ReadSpill(ctx, r.client, store.Live, name.partition, name.ref)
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

// recall has the store answer, on a goroutine of its own.
func (l *Lane) recall(r *producers.Recall) {
	ctx, cancel := context.WithTimeout(l.ctx, searchTimeout)
	defer cancel()
	source := "spill"
	if turns := l.config.Recaller.search; l.chores.Recall(ctx, r) {
		source = "log"
		turns <- struct{}{}
		l.chores.Search(ctx, r)
		<-turns
	}
	l.config.Metrics.recalls.WithLabelValues(source).Inc()
	var current bool // or else the spill has been rewritten and deleted meanwhile
	l.step(func(o *lane.Owner) {
		if p := o.State().Held(r.Partition); p != nil && !o.Ended() {
			spill, _ := p.Spills.Find(r.Batch.Producer)
			current = r.Spill.Producers == 0 || r.Spill == spill
		}
		o.Recalled(r)
	})
	if current {
		l.reportRecall(r)
	}
}

func (l *Lane) reportRecall(r *producers.Recall) {
	err := r.Damage
	if err == nil {
		err = r.Err
	}
	if err != nil {
		l.config.Metrics.recallFailures.Inc()
		l.recallComplaints.Do(func() {
			l.config.Logger.Error("cannot look up a producer's earlier batches", "partition", r.Partition, "err", err)
		})
	}
}

// LimitProducers says how many entries the lane's tables have, and may have. Above that it spills,
// and at twice as many its appends wait for it to. While the write version has no spills, the tables grow.
func (l *Lane) LimitProducers(entries, room int) {
	l.producerRoom.Store(int64(room))
	l.signs.producersPercent.Store(int64(100 * entries / max(1, room)))
	if l.producersOverflow.Store(entries > 2*room && l.chores.CanSpill()); entries > room {
		ring(l.due.spill)
	}
}

// spiller also sweeps, since only it knows which of its spills may yet be committed.
func (l *Lane) spiller() func() outcome {
	sweepDue := time.Now().Add(minSweepInterval)
	return func() (o outcome) {
		more, err := l.chores.Spill(l.ctx, l.config.Limits.Spills, int(l.producerRoom.Load()))
		l.signs.spillFailing.Store(errors.Is(err, store.ErrGivenUp))
		if o = (outcome{err: err, wait: spillInterval}); err != nil {
			l.sleep(spillInterval, nil) // however short memory is
			sweepDue = time.Now().Add(min(time.Until(sweepDue), minSweepInterval))
		} else if more {
			o.wait = 0
		}
		if now := time.Now(); now.After(sweepDue) || l.topicDropped.Swap(false) {
			deleted, failure := l.chores.SweepSpills(l.ctx)
			if o.deleted, o.err, sweepDue = deleted, errors.Join(err, failure), now.Add(spillSweepInterval); failure != nil {
				sweepDue = now.Add(retryInterval)
			}
		}
		return o
	}
}
