package shard

import "driftlog/internal/format"

// A Chain is the lane that holds a shard, for one epoch. An error from it means that the lane
// or the shard is no longer this node's; a write that failed may still have been stored.
//
// Its methods do not block. Each calls done once, with no lock of the lane's held, possibly
// before it returns. Those that succeed are called in the order of the calls.
type Chain interface {
	// Write commits records of one shard, all or none, after those of earlier calls.
	Write(records []format.ShardRecord, done func(error))
	// Confirm shows that the shard was still this node's at some moment after the call, and
	// that every earlier Write is committed.
	Confirm(shard format.Shard, done func(error))
}
