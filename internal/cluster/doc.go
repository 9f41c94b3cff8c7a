// Package cluster works out who should own which lane, and who should serve its clients.
//
// All of it is a hint for speed. A wrong answer costs a takeover that was not needed, or a wait
// for one that is; it can never cost an acknowledged event, because the store decides who owns a lane.
//
// Whoever is next in line for a lane whose owner is not reachable watches the chain, and takes over only
// if it stalls. An owner that may be watched keeps the chain moving. So a takeover needs two witnesses, the
// network and the store.
//
// [Core] is pure. It keeps what is known of each lane, and asks four other packages, each with state of its own:
//
//	links       which peers this node hears
//	presence    which nodes are alive, and what they have stated
//	fitness     whether this node is ill
//	placement   how many lanes there should be, and where
//
// What follows is a [routing.View], which package roles carries out. [Cluster] is the shell.
//
// # Where to start
//
//	what is known   core.go, claims.go and stale.go
//	what follows    owners.go, crew.go, reserves.go, room.go and readers.go decide, and plan.go makes the view
//	asking others   fitness.go and balance.go
//	the shell       cluster.go, tasks.go for what it repeats, and await.go for those who wait on it
package cluster
