// Package feed carries a lane from its owner to the nodes that serve its readers.
//
// A feed is an image of the lane's state, and then each segment as it is committed. A body that was not sent is
// read from the store, so a slow node never holds up its owner. The other end sends pings and tickets, whose
// answers come behind all that has been committed, and so tell it how recent its log is.
//
// # Where to start
//
//	wire.go    what the two ends say
//	supply.go  [Supply] is the owner's end of one feed, which is pure, and source.go its shell
//	link.go    [Link] is the other end's connection
package feed
