package greeters

import (
	"context"
	"sync"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/sleep"
	"driftlog/internal/store"
	"driftlog/internal/timing"
)

const (
	// greetersInterval bounds the puts that clients can cause by greeting.
	greetersInterval = time.Second
	// patience is how long a greeting may wait: for the next put to begin, and then for that put.
	patience = greetersInterval + timing.Brief
)

// A Keeper takes over the greeters of the last process with a broker id, and leaves them and its own for the next.
// They are only hints, so the node's start does not wait for them, and a damaged object is replaced.
type Keeper struct {
	Known compat.OldestGreeters
	wake  chan struct{}

	mu sync.Mutex
	// stored is how many of those that have been added are in the store, and advanced is closed when that grows.
	stored   int
	advanced chan struct{}
	// askedAt is when the request that is under way began, or zero.
	askedAt time.Time
}

func NewKeeper() *Keeper {
	return &Keeper{wake: make(chan struct{}, 1), advanced: make(chan struct{})}
}

// Run returns when the context ends.
func (k *Keeper) Run(ctx context.Context, client store.Client, broker int32) {
	key := format.GreetersKey(broker)
	insist := func(r store.Request) store.Result {
		k.noteAsking(time.Now())
		defer k.noteAsking(time.Time{})
		r.Key, r.Class, r.Impatient = key, store.Pack, true // trouble with a Flush would count against the node
		for rest := greetersInterval; ; rest = min(2*rest, time.Minute) {
			if result := store.Do(ctx, client, r); result.Err == nil || !sleep.For(ctx, rest) {
				return result
			}
		}
	}
	inherited, _ := store.Decode(insist(store.Request{Op: store.Get}), format.DecodeGreeters)
	k.Known.Add(inherited...)
	for stored := len(inherited); ctx.Err() == nil; {
		var keys []uint64
		keys, stored = k.Known.Since(stored)
		rest, wake := time.After(greetersInterval), k.wake
		if keys != nil {
			if insist(store.Request{Op: store.Put, Body: [][]byte{format.EncodeGreeters(keys)}}).Err != nil {
				return
			}
			wake = nil
		}
		k.noteStored(stored)
		select {
		case <-rest:
		case <-wake:
		case <-ctx.Done():
		}
	}
}

func (k *Keeper) noteAsking(since time.Time) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.askedAt = since
}

func (k *Keeper) noteStored(count int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if count > k.stored {
		close(k.advanced)
		k.stored, k.advanced = count, make(chan struct{})
	}
}

// AwaitStored waits until the greeter with a number from [compat.Request.NoteLogin] is in the store, or for patience.
// That counts from the start of a request that is under way, so an outage of the store holds greetings up only as it begins.
func (k *Keeper) AwaitStored(ctx context.Context, number int) {
	for since := time.Now(); ; {
		k.mu.Lock()
		stored, advanced := number <= k.stored, k.advanced
		if !k.askedAt.IsZero() && k.askedAt.Before(since) {
			since = k.askedAt
		}
		k.mu.Unlock()
		if stored {
			return
		}
		select {
		case k.wake <- struct{}{}:
		default:
		}
		select {
		case <-advanced:
		case <-time.After(time.Until(since.Add(patience))):
			return
		case <-ctx.Done():
			return
		}
	}
}
