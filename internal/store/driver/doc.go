// Package driver is the only way to a real object store.
//
// [Open] makes a [store.Bucket], [Prove] checks that it is safe, and [Driver] is the real [store.Client].
// It sends twins of late attempts, and when the store throttles it paces the lower classes so that flushes
// are not refused. When the network is full it slows catching up, so that they are not late.
package driver
