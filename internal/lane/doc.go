// Package lane keeps one ordered chain of segments in the store, with one owner at a time.
//
// It promises that an append is acknowledged, and shown to readers, only once its segment and
// every earlier one are in the store, and that every later owner starts from a state that has it.
// Four rules make that so, without a clock:
//
//  1. Acknowledge in slot order ([Owner.Decided]).
//  2. Read a slot back after a 412 ([store.Call]).
//  3. Recheck the checkpoint after sealing ([Follower.TakeOver]).
//  4. Keep closing seals and open records forever ([Chores.Collect]).
//
// A zombie cannot acknowledge because a successor exists only after a seal fills the first slot
// that the zombie had not. Its put there can never win, and by rule 1 nothing after it counts.
//
// [State] and [Owner] are pure. [Follower] and [Chores] are sequential procedures over a
// [store.Client]. [Lane] and [Tail] are the shell, with the locks, goroutines and timers.
//
// # Where to start
//
// owner.go and takeover.go are the protocol. The files, by what they are part of:
//
//	State      state.go, with producers.go, upkeep.go, move.go, checkpoint.go and root.go
//	Owner      owner.go, with append.go and draft.go; requests.go is what it is asked, effects.go what it asks
//	producers  append.go admits a batch; recall.go and search.go ask the store about it; spill.go and parts.go put them there
//	Follower   follower.go, takeover.go
//	Chores     chores.go and inherited.go pack, collect.go checkpoints and deletes, move_chores.go releases
//	Lane       lane.go, with schedule.go and watch.go for the chores and budget.go for the flushes
//	Mirror     mirror.go folds a lane for its readers when no owner can serve them; mirrors.go is its shell
//	reading    read.go from tail.go's memory, lookup.go and seek.go for offsets, excerpt.go for relays
package lane
