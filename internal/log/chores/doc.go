// Package chores is an owner's background work, as sequential procedures. See [Chores].
//
//	chores.go     packs, merges, rewrites and expires; inherited.go reads back an earlier owner's segments
//	collect.go    writes checkpoints, and deletes what is behind them
//	clean.go      makes passes over compacted partitions
//	move.go       releases partitions and shards to another lane
//	spill.go      moves idle producers to the store, and recall.go asks after them
//
// Upkeep is the records that chores commit, and a sweep is the chore that lists the bucket for garbage. Each chore runs by
// itself, and gives up a request that keeps failing, so one bad object holds up no other chore
// (journal/lasting-store-errors.md).
package chores
