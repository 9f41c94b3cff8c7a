// Package chain is the protocol: it keeps one ordered chain of segments in the store, with one owner
// at a time. It knows nothing of what a segment holds, and has no clock, goroutine or socket.
//
// A chain is a row of epochs, and an epoch is an open record and a row of slots. Each is a key that
// can be written only once. A slot holds one of the owner's segments, or a seal, which anyone may
// put there. The first seal after an unbroken run of segments is the closing seal: that run is
// committed, and nothing after it ever is.
//
// It promises that an outcome is given only once its segment and every earlier one are in the store,
// and that every later owner starts from a fold that has them. Four rules make that so:
//
//  1. Acknowledge in slot order ([Owner.Decided]).
//  2. Read a slot back after a 412 ([store.Call]).
//  3. Recheck the checkpoint after sealing ([Follower.TakeOver]).
//  4. Keep closing seals and open records forever ([ListGarbage]).
//
// A zombie cannot acknowledge because a successor exists only after a seal fills the first slot
// that the zombie had not. Its put there can never win, and by rule 1 nothing after it counts.
//
// # Where to start
//
//	tip.go       how far a chain has been folded
//	owner.go     [Owner], a state machine: cut, put, commit, release. waiters.go is who hears of that,
//	             effects.go what it asks of its driver, and pace.go when it writes
//	takeover.go  sealing, and opening the next epoch. losses.go tells a lost object from the
//	             end, with the help of milestones.go
//	follower.go  [Follower], a sequential procedure over a [store.Client] that reads a chain, from
//	             the checkpoint that checkpoints.go finds. leap.go is for readers that have no owner
//	collect.go   which slots may be deleted
package chain
