// Package fold is what a lane's committed segments add up to. Owners, standbys, replicas, the simulator
// and verify all build a [State] in the same way, and get the same one from the same segments.
//
//	State        state.go, with upkeep.go and move.go; sighting.go copies one partition
//	checkpoints  checkpoint.go, with root.go and parts.go
//	Follower     follower.go folds a lane in order to take it over
//	Trace        trace.go finds a partition through moves, and bare.go has the state that readers need
//
// A State is shared until it changes. Chores, checkpoints and replicas point at the same partitions, and a segment copies only
// those that it touches. A lane with very many partitions keeps their roots encoded (journal/wide-lanes.md).
package fold
