// Package feed carries a lane from its owner to the nodes that serve its readers.
//
// A feed is an image of the lane's state, and then each segment as it is committed. An owner needs its link for puts, so
// it sends a body to one replica, from which the others borrow it. A body that was not sent is read from the store, also by
// one replica, so a slow node never holds up its owner. The other end sends pings and tickets, whose
// answers come behind all that has been committed, and so tell it how recent its log is.
//
// # Where to start
//
//	wire.go    what the two ends say
//	supply.go  [Supply] is the owner's end of one feed, which is pure, and source.go its shell
//	link.go    [Link] is the other end's connection
//	mates.go   [Mates] passes bodies between replicas
package feed
