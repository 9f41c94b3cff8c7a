// Package timing has the lengths of time that mean the same thing in several packages. Each is one idea, so whatever uses it
// should change with it. A length that is one package's own stays there, and those about the store are in package store.
package timing

import "time"

// A node's own time.
const (
	// Tick is how often a loop that waits for time to pass looks at the clock.
	Tick = 50 * time.Millisecond
	// A gap of more than Hiccup between two ticks is this process's own stall. No more of it counts against a peer, a client or the store.
	Hiccup = 200 * time.Millisecond
	// Poll is how often a node looks in the store for what no peer may tell it: that the catalog has grown, or the bucket been emptied.
	Poll = 2 * time.Second
	// LongAgo is before any node began, by a clock that counts from a node's start.
	LongAgo = -100 * 365 * 24 * time.Hour
)

// The connections on which one node calls a service of another.
const (
	// KeepAlive is how often a caller pings when it has nothing else to say, and dials when it has no connection.
	KeepAlive = 200 * time.Millisecond
	// PeerAnswer is how long a peer has for each step of a handshake, or for a question that it answers from memory.
	PeerAnswer = time.Second
	// PeerGone is how long the other end may send nothing, or read nothing, before it is hung up on.
	PeerGone = 5 * time.Second
	// KeepIdle is how long a caller keeps a connection that it has no use for. It outlasts the gaps between a client's requests.
	KeepIdle = time.Minute
)

// What clients wait for.
const (
	// Request bounds a request's wait for the store, or for a node to start. With a late check of deadlines on top, a client
	// hears within five seconds that the store cannot be reached. An idempotent append whose owner fails meanwhile may wait as long again.
	Request = 3500 * time.Millisecond
	// Patience takes its place for an append that waits for an owner, if its client has no better node to go to. That outlasts the
	// replacement of all nodes, and is less than any stock client waits.
	Patience = 8500 * time.Millisecond
	// Brief is the wait for one request to the store, by work that has another way on. It is half of the shortest timeout that clients use.
	Brief = 500 * time.Millisecond
	// Backlog is how long clients take to send a lane all that they have saved up during a takeover or a move.
	Backlog = time.Second
)

// What stock clients do.
const (
	// MetadataGap is the least that franz-go leaves between two requests for Metadata.
	MetadataGap = 5 * time.Second
	// AliasLife is how long a client goes on using a living node's address for a silent one.
	AliasLife = 14 * time.Second
	// MetadataAge is how long clients keep their Metadata if nothing fails.
	MetadataAge = 5 * time.Minute
)
