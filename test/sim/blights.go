package sim

import (
	"slices"
	"strings"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// A blight fails every request of one kind for one key or one prefix, while the rest of the store works.
// Unless it is total it strikes only those that may be given up. To any other it is an outage.
type blight struct {
	op     store.Op
	prefix string
	// silent ones give no answer at all. A leaky one lets writes land all the same, at any time.
	silent, leaky bool
	total         bool
}

type blightList []*blight

func (w *world) startBlight(*node) {
	if len(w.bucket.keys) == 0 {
		return
	}
	b := &blight{op: oneOf(w, store.Get, store.Get, store.Put, store.List, store.Delete), prefix: oneOf(w, w.bucket.keys...), silent: w.chance(0.2), leaky: w.chance(0.5)}
	for range w.IntN(5) {
		b.prefix = b.prefix[:strings.LastIndex(strings.TrimSuffix(b.prefix, "/"), "/")+1]
	}
	w.beginBlight(b)
}

// blightPage strikes at a pack that has a page of an index, which a random key would hardly ever be.
func (w *world) blightPage(pack format.PackID) {
	if w.strikes(blights, 1) {
		w.beginBlight(&blight{op: store.Get, prefix: pack.Key()})
	}
}

func (w *world) beginBlight(b *blight) { w.blightFor(w.faultLength(), b) }

func (w *world) blightFor(length time.Duration, b *blight) {
	w.tracef("FAULT the store fails %+v", *b)
	w.blights = append(w.blights, b)
	w.after(length, func() {
		w.tracef("the store no longer fails %+v", *b)
		w.blights = slices.DeleteFunc(w.blights, func(other *blight) bool { return other == b })
	})
}

// strike returns the blight that a request meets, if any.
func (list blightList) strike(r store.Request) *blight {
	for _, b := range list {
		within := func(key string) bool { return strings.HasPrefix(key, b.prefix) }
		if b.op == r.Op && (within(r.Key) || slices.ContainsFunc(r.Keys, within)) {
			return b
		}
	}
	return nil
}

// suffer takes the place of an attempt.
func (f *pendingSlot) suffer(b *blight, attempt store.Attempt, r store.Request) {
	if b.leaky && direction(r.Op) == writes && f.strikes(blights, 0.1) {
		f.world.after(f.faultLength(), func() {
			f.count(givenUpWriteLanded, f.done == nil)
			f.arrive(r)
		})
	}
	if !b.silent {
		f.schedule(2*f.halfTrip(), f.process, func() { f.observe(attempt, store.Answer{Err: errInternal}, f.time) })
	}
}
