package greeters

import (
	"context"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/sleep"
	"driftlog/internal/store"
)

// greetersInterval bounds the puts that clients can cause by greeting.
const greetersInterval = time.Second

// Keep takes over the greeters of the last process with a broker id, and leaves them and its own for the next.
// They are only hints, so neither the node's start nor any answer waits for it, and a damaged object is replaced.
func Keep(ctx context.Context, client store.Client, broker int32, greeters *compat.OldestGreeters) {
	key := format.GreetersKey(broker)
	insist := func(r store.Request) store.Result {
		r.Key, r.Class, r.Impatient = key, store.Pack, true // trouble with a Flush would count against the node
		for rest := greetersInterval; ; rest = min(2*rest, time.Minute) {
			if result := store.Do(ctx, client, r); result.Err == nil || !sleep.For(ctx, rest) {
				return result
			}
		}
	}
	inherited, _ := store.Decode(insist(store.Request{Op: store.Get}), format.DecodeGreeters)
	greeters.Add(inherited...)
	for stored := len(inherited); sleep.For(ctx, greetersInterval); {
		var keys []uint64
		if keys, stored = greeters.Since(stored); keys != nil {
			insist(store.Request{Op: store.Put, Body: [][]byte{format.EncodeGreeters(keys)}})
		}
	}
}
