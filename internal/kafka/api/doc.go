// Package api serves Kafka's APIs on top of a [Backend]. It knows nothing of the store, and leaves
// sockets, memory limits and the order of replies to [transport]. What it does for particular
// clients is listed in [compat].
//
// No fault is reported with a code that makes a producer bump its epoch or a consumer reset its
// position (codes.go).
//
// # Where to start
//
// apis.go lists what is served. Each API has a file of its own, named by its key, which opens with
// its versions; 00_produce.go is the one to read first. A request's way is
//
//	conn.go → call.go → apis.go → the API's file → backend.go
//
// The other files are what the APIs share:
//
//	connections   server.go, visits.go, woken.go
//	producers     spacing.go for acks, midstream.go
//	encoding      wire.go, for Produce, Fetch and Metadata; the rest use kmsg
//	answers       topics.go, admin.go, groups.go, lookups.go, access.go, maps.go, hints.go, codes.go
//	failures      nudge.go, absences.go, alias.go
//	workarounds   positions.go, racks.go
package api
