// Package feed lets nodes serve the readers of a lane that they do not own.
//
// A node keeps a copy of the lane from its owner's feed: an image of the lane's state, and then each segment as it
// is committed. Bodies go in the node's tail. One that was not sent is read from the store, so a slow node never
// holds up its owner.
//
// A copy has only what is committed, so it can be late but not wrong. It serves readers only while it is known,
// by this node's own clock, to have had everything 600 ms ago. An answer about the latest waits for the owner
// to confirm that it still owns the lane, behind all that it has committed.
//
// # Where to start
//
//	wire.go    what the two ends say
//	supply.go  [Supply] is the owner's end of one feed, and source.go its shell
//	copy.go    [Copy] is the other end; copies.go, follow.go and serve.go are its shell
//	zones.go   who serves the readers that name a zone
//
// Those that are not shells are pure, and the simulator runs them.
package feed
