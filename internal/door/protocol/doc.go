// Package protocol is what a door and a node say to each other on the node's --door-listen port. Nothing in it is
// secret, and nothing that is acknowledged depends on it.
//
// A connection to that port is one of two kinds, which its first bytes tell apart. A relayed one starts with a
// [Header], and then carries one client's bytes. A watch starts with [WatchPrefix]: the door sends a [Ping] every so
// often, and the node a [Report] for each, and another whenever it has news.
//
// Either side of a relayed connection ends it with a FIN only on purpose. Every failure, a process's death included, is a
// reset, and a door passes on whichever it got: clients take a FIN on a young connection for a wrong setting, and give up.
package protocol

import "driftlog/internal/format"

// Brokers is how many virtual brokers there can be. Number n is at the door's port plus 1 plus n.
const Brokers = format.DoorBrokers
