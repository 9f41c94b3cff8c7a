// Package group coordinates consumer groups and keeps their commits.
//
// Groups are a tenant of package shard. A machine is one shard's groups as a pure state machine:
// requests and ticks in, records and replies out. A [Coordinator] hands each request to its machine.
//
// Package shard holds every reply until it is safe. So a client never sees a commit, generation,
// member id or assignment that a takeover could forget, nor a zombie's idea of the latest. The
// exception is a heartbeat that tells nothing new: it is answered from memory.
//
// Everything but waiting requests is in the records, and so is who has joined. So a takeover costs a group
// no rebalance, and gives a dead member no new session. Errors are Kafka's own, from package kerr.
//
// # Where to start
//
// machine.go is the core, with group.go, commits.go and admin.go; records.go is what it stores.
// committer.go says who may commit. pending.go has the offsets that wait for a transaction's outcome, and parts.go what is said about them.
// watch.go has members' deadlines, and clock.go the time that they lie on.
// classic*.go are the protocol of JoinGroup and SyncGroup, and consumer*.go with assignors.go the
// newer one of KIP-848. coordinator.go is the way in.
package group
