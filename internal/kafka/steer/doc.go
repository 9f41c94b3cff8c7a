// Package steer decides which brokers a client is told of, and whether its requests are served, redirected, paused or
// cut off. Any node can serve any partition, so a wrong decision here costs time. It is pure: time is an argument,
// and package api carries out what it decides.
//
// Handlers know only each connection's [Router]. [Door] makes those of clients that come through a door, and [Direct] those
// of clients that connect to the nodes themselves. A node has one [Tracker] and one [Drain] for both.
//
// # Where to start
//
//	steer.go, cluster.go    what the package gives, and what it needs
//	tracker.go              which nodes are absent, and whose clients they had
//	drain.go                how a stopping node lets its clients go
//	door.go, virtual.go     all of Door
//
// The rest is Direct:
//
//	direct.go               its state for one connection
//	metadata.go             Metadata, with leaders.go, maps.go, wide.go, one_leader.go, deflection.go, bootstrap.go and marooned.go
//	nudge.go, alias.go      when a client must refresh its metadata, and how it is got away from a frozen node
//	produce.go, fetch.go    those rules for producers and consumers; replicas.go keeps a consumer in its zone
//	groups.go               coordinators
package steer
