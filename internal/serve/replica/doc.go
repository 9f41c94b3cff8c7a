// Package replica lets a node serve the readers of a lane that it does not own, or whose owner cannot.
//
// A node has at most one replica of each lane: one log, with one instant as of which it is known to have had
// everything. The owner's feed advances both while it can. When the feed is late, or there is none, the store does.
// Fetches and answers about the latest all come from that log, so none of them runs ahead of another.
//
// A replica has only what is committed, so it can be late but not wrong. It tells a reader that there is nothing more
// only if it was current 600 ms before the reader asked. An answer about the latest waits until either source has
// confirmed the log, at some moment after the question. Events may have been deleted since it was current, so a read can limit its age for those too.
//
// # Where to start
//
//	replica.go  a [Replica], and how old it is
//	feed.go     what its feed tells it
//	store.go    when it turns to the store, and how
//	read.go     what readers are told
//	set.go      a node's [Set] of them: which it keeps, and which have a feed
//	room.go     how many it has memory for
//	zones.go    who serves the readers that name a zone
//	images.go   borrowing a stale lane's image from a peer
//	turns.go    which one node reads a lane that is far past its checkpoint
//	shell.go    goroutines and timers
//
// All but the last three are pure, and the simulator runs them.
package replica
