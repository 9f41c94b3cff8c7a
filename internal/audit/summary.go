package audit

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"driftlog/internal/sleep"
	"driftlog/internal/store"
)

// Anyone can be refused any number of times, so refusals are counted, and each node writes its counts at a bounded rate.
const (
	// maxKinds is how many kinds of refusal one summary tells apart. As many again are told apart by client, and the rest only counted.
	maxKinds = 64
	// The gap between a node's summaries doubles while refusals keep coming.
	minGap, maxGap = time.Second, 10 * time.Second
	// gapPerNode leaves most of the chain's slots to changes, however many nodes are flooded.
	gapPerNode = 500 * time.Millisecond
)

// A kind is what refusals must share to be counted together.
type kind struct {
	actor                          Actor
	action, reason, resource, name string
	outcome                        Outcome
}

type summaries struct {
	byKind map[kind]*Record
	// all are in the order in which they first came.
	all []*Record
}

// Note counts a request that was refused, and so changed nothing. A node does not wait for that to be stored. Details are not kept.
func (l *Log) Note(ctx context.Context, r Record) {
	if l == nil {
		return
	}
	k := kind{cmp.Or(r.Actor, ActorOf(ctx), l.config.Self).clean(), r.Action, r.Reason, r.Resource, clean(r.Name), r.Outcome}
	l.mu.Lock()
	l.refused.count(k, time.Now())
	start := !l.summarising
	l.summarising = true
	l.mu.Unlock()
	if l.config.Nodes == nil {
		ctx, cancel := context.WithTimeout(ctx, store.LongPatience)
		defer cancel()
		l.Flush(ctx)
	} else if start {
		go l.keepSummarising()
	}
}

func (s *summaries) count(k kind, now time.Time) {
	if s.byKind[k] == nil && len(s.all) >= maxKinds {
		k.name, k.actor.ClientID = "", ""
	}
	if s.byKind[k] == nil && len(s.all) >= 2*maxKinds {
		k.actor = Actor{}
	}
	s.add(k, now)
}

func (s *summaries) add(k kind, now time.Time) {
	r := s.byKind[k]
	if r == nil {
		if s.byKind == nil {
			s.byKind = map[kind]*Record{}
		}
		r = &Record{Time: now, Action: k.action, Outcome: k.outcome, Reason: k.reason, Actor: k.actor, Resource: k.resource, Name: k.name}
		s.byKind[k], s.all = r, append(s.all, r)
	}
	r.Count, r.Until = r.Count+1, now
}

// keepSummarising ends after a gap with nothing to write. While the store is away the counts go on, in the same memory.
func (l *Log) keepSummarising() {
	turn := func() time.Duration { return time.Duration(max(1, l.config.Nodes())) * gapPerNode }
	for wait, gap := rand.N(turn()), minGap; sleep.For(l.ctx, wait) && l.hasCounts(); gap = min(2*gap, maxGap) {
		l.await(l.ctx, l.summarise(false))
		wait = max(gap, turn())
	}
}

func (l *Log) hasCounts() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.summarising = len(l.refused.all)+len(l.allowed.all) > 0
	return l.summarising
}

// summarise queues the counts so far, and starts them again. Repeats of what was allowed may wait, unless this is the last.
func (l *Log) summarise(last bool) *entry {
	l.mu.Lock()
	all := append(l.refused.all, l.allowed.take(time.Now(), last)...)
	l.refused.all, l.refused.byKind = nil, nil
	l.mu.Unlock()
	var records []Record
	for _, r := range all {
		r.Writer = l.config.Writer
		records = append(records, *r)
	}
	e := newEntry(records)
	l.enqueue(e)
	return e
}
