// Package kafka serves Kafka's protocol on top of a [Backend]. It knows nothing of the store.
//
// A connection's requests are started strictly in order, wait for the store side by side, and
// are answered in order. Whatever a client sends, or fails to send or to read, costs bounded
// memory for a bounded time (budget.go, sweep.go), and ends in a Kafka error or a closed
// connection. No fault is reported with a code that makes a producer bump its epoch or a
// consumer reset its position (codes.go).
//
// # Where to start
//
// apis.go lists what is served. Each API has a file of its own, named by its key, which opens with
// its versions; 00_produce.go is the one to read first. A request's way is
//
//	socket.go → conn_read.go → apis.go → the API's file → backend.go → call.go → conn_write.go
//
// The other files are what the APIs share:
//
//	connections   server.go, conn.go, socket_*.go, login.go
//	bounds        budget.go and buffer.go for memory, sweep.go for time
//	pacing        spacing.go for acks, portion.go for fetches
//	encoding      wire.go, for Produce and Fetch alone; the rest use kmsg
//	answers       topics.go, admin.go, groups.go, lookups.go, positions.go, access.go, hints.go, codes.go
package kafka
