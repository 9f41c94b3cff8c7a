package audit

import (
	"context"
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/sleep"
	"driftlog/internal/store"
)

const (
	// slotBytes is where a slot is cut. It is a batch to a consumer, whose usual limit is 1 MiB.
	slotBytes = 512 << 10
	// maxClockLead is how far ahead of the store a writer's clock may stamp a slot. No later slot can have an earlier stamp.
	maxClockLead = time.Minute
)

// An entry is records that wait for their slots. All but stored is under the log's lock.
type entry struct {
	records [][]byte // that are not stored yet
	stored  chan struct{}
	// An attempt is dropped once it is not wanted, unless it has begun: some of it is in the store, or may be. Its outcome is then dropped too.
	wanted         context.Context
	concludes      *entry
	begun, dropped bool
}

func newEntry(records []Record) *entry {
	e := &entry{stored: make(chan struct{})}
	for _, r := range records {
		e.records = append(e.records, r.encode())
	}
	return e
}

func (l *Log) enqueue(e *entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue = append(l.queue, e)
	if l.prune(); !l.writing && len(l.queue) > 0 {
		l.writing = true
		go l.write()
	}
}

// prune keeps the queue to the requests that are still waiting, and the outcomes of those that were recorded.
func (l *Log) prune() {
	l.queue = slices.DeleteFunc(l.queue, func(e *entry) bool {
		e.dropped = e.wanted != nil && !e.begun && e.wanted.Err() != nil || e.concludes != nil && e.concludes.dropped
		return e.dropped
	})
	for len(l.queue) > 0 && len(l.queue[0].records) == 0 {
		close(l.queue[0].stored)
		l.queue = slices.Delete(l.queue, 0, 1)
	}
}

// write runs while there is a queue. Whatever comes during one claim shares the next.
func (l *Log) write() {
	for losses := 0; l.stillWriting(); {
		at, known := l.knownTip()
		// A winner shows where the next slot begins. A process that loses again may be far behind, and asks.
		if !known || losses > 0 && losses%2 == 0 {
			if l.persist(func(ctx context.Context) (err error) { at, err = l.findTip(ctx); return err }) != nil {
				return
			}
		}
		began := time.Now()
		if losses++; l.claim(at) {
			losses = 0
			sleep.For(l.ctx, l.streak.won(began, time.Now()))
		}
	}
}

// A streak is one process's wins in quick succession. The last winner alone knows the tip without asking,
// and so could keep the others out for as long as it has something to write.
type streak struct {
	wins      int
	claiming  time.Duration
	lastWonAt time.Time
}

// won returns how long to leave the chain to others: now and then, enough claims' time for one to find the tip and take it.
func (s *streak) won(began, now time.Time) (rest time.Duration) {
	const maxWins, claimsOfRest = 16, 6
	if began.Sub(s.lastWonAt) > claimsOfRest*now.Sub(began) {
		*s = streak{}
	}
	if s.wins, s.claiming, s.lastWonAt = s.wins+1, s.claiming+now.Sub(began), now; s.wins == maxWins {
		rest, *s = s.claiming/maxWins*claimsOfRest, streak{}
	}
	return rest
}

func (l *Log) stillWriting() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.prune()
	l.writing = len(l.queue) > 0 && l.ctx.Err() == nil
	return l.writing
}

// claim offers the head of the queue for the slot after a tip. The same bytes go to that key until the store has decided.
func (l *Log) claim(at tip) (won bool) {
	slot := &format.AuditSlot{First: at.end, Nonce: format.NewNonce(), Millis: max(at.millis, l.now().UnixMilli())}
	var fresh []*entry
	if slot.Records, fresh = l.offer(); len(slot.Records) == 0 {
		return false
	}
	request := store.Request{Op: store.Claim, Class: store.Flush, Key: format.AuditKey(slot.First), Body: [][]byte{slot.Encode()}}
	var result store.Result
	if l.persist(func(ctx context.Context) error { result = store.Do(ctx, l.config.Store, request); return result.Err }) != nil {
		return false
	}
	if result.Won {
		l.noteSlot(slot)
		l.settle(len(slot.Records), nil)
		return true
	}
	if winner, err := decodeSlot(result, at.end); err == nil {
		l.noteSlot(winner)
	}
	l.settle(0, fresh)
	return false
}

func (l *Log) now() time.Time {
	now, stores := time.Now(), l.config.Store.Time()
	if !stores.IsZero() && now.Sub(stores) > maxClockLead {
		return stores
	}
	return now
}

// offer returns a slot's worth of records, and the entries that begin with it.
func (l *Log) offer() (records [][]byte, fresh []*entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.prune()
	bytes := 0
	for _, e := range l.queue {
		for _, record := range e.records {
			if bytes += len(record); bytes > slotBytes && len(records) > 0 {
				return records, fresh
			}
			if records = append(records, record); !e.begun {
				e.begun, fresh = true, append(fresh, e)
			}
		}
	}
	return records, fresh
}

// settle takes the records that were stored off the queue, or lets the entries of a lost claim be dropped again.
func (l *Log) settle(stored int, lost []*entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range l.queue {
		taken := min(stored, len(e.records))
		e.records, stored = e.records[taken:], stored-taken
	}
	for _, e := range lost {
		e.begun = false
	}
	l.prune()
}

// persist repeats a step until it succeeds, or the log is closed.
func (l *Log) persist(step func(context.Context) error) error {
	for warned := false; l.ctx.Err() == nil; warned = true {
		ctx, cancel := context.WithTimeout(l.ctx, store.LongPatience/2)
		err := step(ctx)
		cancel()
		l.mu.Lock()
		l.trouble = err
		l.mu.Unlock()
		if err == nil {
			return nil
		}
		if !warned && l.ctx.Err() == nil {
			l.config.Logger.Warn("cannot write the audit log, so changes that need a record are refused", "err", err)
		}
		sleep.For(l.ctx, store.RetrySoon)
	}
	return l.ctx.Err()
}
