// Package forward takes a node's appends to their lanes' owners, which may be the node itself, and holds them
// while a lane or a partition changes hands.
//
// It promises that the appends which a node takes from a producer for a partition are stored in that order, if at all. Only the owner
// decides their outcomes. An idempotent batch may be sent any number of times, since the owner recognises it. Any other is
// sent again only if its owner stored nothing of it or of a later one, and gets an error if what became of it is not known.
// An error always says whether the batch may be stored all the same.
//
// # Where to start
//
//	core.go       [Core] keeps each partition's unanswered appends in order, and decides where they go and when
//	link.go       its links to owners: when they are opened, and when given up
//	routes.go     what it needs to know of the cluster
//	intake.go     [Intake] is the owner's end of the links
//	wire.go       what is said on them
//	forwarder.go  the Core's shell in a node, and server.go the Intake's. The files above are pure.
//	lingering.go  how long a stopping node goes on passing appends
//	owners.go     [Owners] takes DeleteRecords and DescribeProducers to the owners
package forward
