// Package cluster works out who is alive and who should own which lane.
//
// All of it is a hint for speed. A wrong answer costs a takeover that was not needed, or a wait
// for one that is; it can never cost an acknowledged event, because the store decides who owns a lane.
//
// Each node keeps links to a few others, and floods a statement about itself ([format.Member])
// when that changes. A node is reachable if a path of links that work both ways leads to it, so
// a cut between two nodes changes nothing while a third hears both. Whoever is next in line for
// a lane whose owner is not reachable watches the chain, and takes over only if it stalls. An
// owner that may be watched keeps the chain moving. So a takeover needs two witnesses, the
// network and the store.
//
// [Core] is pure, and its [View] gives the node a [Role] on each lane. [Successor] carries that out on a
// lane that the node does not own, and [Ownership] on one that it does. [Cluster] is the shell.
//
// # Where to start
//
//	what is known   core.go, from statements.go, claims.go and, when the network fails, split.go
//	who is fit      health.go, with trial.go; clients.go and deserted.go; delays.go and slow.go
//	what follows    owners.go, balance.go, demand.go and readers.go decide, and view.go shows it
//	crews           crew.go seats the nodes that own no partitions, and map.go sends each client to some of them
//	doing it        successor.go, and ownership.go with meter.go and need.go
//	the shell       cluster.go; roster.go and identity.go use the store; mesh.go, service.go and inquiry.go the network
package cluster
