package main

import (
	"cmp"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// acks times the appends of a scenario that makes its own load.
type acks struct {
	mu      sync.Mutex
	waiting map[*time.Time]bool
	slowest time.Duration
	failure error
}

// await gives the promise of an append that is about to be sent.
func (a *acks) await() func(*kgo.Record, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.waiting == nil {
		a.waiting = map[*time.Time]bool{}
	}
	sent := new(time.Now())
	a.waiting[sent] = true
	return func(_ *kgo.Record, err error) {
		a.mu.Lock()
		defer a.mu.Unlock()
		delete(a.waiting, sent)
		a.slowest, a.failure = max(a.slowest, time.Since(*sent)), cmp.Or(a.failure, err)
	}
}

// longest counts those that are still waiting too. Its error is that of the first that failed.
func (a *acks) longest() (time.Duration, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	longest := a.slowest
	for sent := range a.waiting {
		longest = max(longest, time.Since(*sent))
	}
	return longest.Round(time.Millisecond), a.failure
}
