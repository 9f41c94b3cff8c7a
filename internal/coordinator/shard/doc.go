// Package shard keeps state machines in the shards of a node's lanes. Consumer groups are one such
// [Tenant], and transactional ids another. Each tenant has a machine in every open shard, and keys of its own there.
//
// A machine is pure. It is loaded from its committed records when the shard opens, gets requests and
// ticks one at a time, and is thrown away when the shard closes. It acts only through its [State].
//
// One rule makes that safe. A machine changes its state at once, ahead of the store, but a reply
// leaves only when every record made up to that reply is committed and the shard is known to have
// been ours after the request came. So a client never sees what a takeover could forget, nor a
// zombie's idea of the latest. The records of one request or tick are committed all or none.
// A machine that speaks to other nodes keeps the same rule through [State.Afterwards].
//
// # Where to start
//
// tenant.go, state.go and room.go are all that a tenant sees. host.go opens, closes and ticks the shards, and
// open.go joins one of them to its [Chain].
package shard
