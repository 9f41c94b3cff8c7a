// Package deputy lets any node serve a shard's clients, by passing their requests to the shard's owner. It knows nothing
// of what they say: a tenant of the shards does, such as the groups. Only the owner decides anything.
//
// It promises that a request is passed on at most once, and never onward from there, and that the requests which a node
// takes for a shard take effect in that order, if at all. While the shard has no owner in reach they are held.
//
// A request changes nothing unless the owner takes it within [life] of being sent. That is measured on the owner's
// clock alone: each of its answers shows the time, and each request carries the last time that was shown. So one rule
// covers a pause of either node and a delay on the link. A deputy gives a request up only once that time is over, so
// nothing that the client does next can be undone by it.
//
// # Where to start
//
//	router.go   [Router] holds a node's requests, and decides where they go and when
//	link.go     its one connection to each owner
//	server.go   [Server] is the owner's end
//	origin.go   what is known of a request's client
//	body.go     how tenants encode their requests and answers
//	wire.go     what is said on a link
package deputy
