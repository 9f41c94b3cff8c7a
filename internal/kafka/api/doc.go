// Package api serves Kafka's APIs on top of a [Backend]. It knows nothing of the store. It leaves
//
//	sockets, memory limits and the order of replies   to [transport]
//	the bytes of Produce, Fetch and Metadata          to [wire]; the other APIs use kmsg
//	what a particular client may be told              to [compat]
//	which broker a client should use                  to [steer]
//
// The last three are pure. This package does the waiting, closing, logging and counting that they ask for.
//
// # Where to start
//
// apis.go lists what is served. Each API has a file of its own, named by its key, which opens with
// its versions. Read 00_produce.go first: [produce.submit] has the append. A request's way is
//
//	conn.go → call.go → apis.go → the API's file → a part of the Backend
//
// The other files are what the APIs share:
//
//	connections   server.go, drain.go, visits.go, workarounds.go
//	requests      order.go, weights.go, woken.go, access.go, quotas.go
//	answers       topics.go, admin.go, groups.go, transactions.go, lookups.go, codes.go
package api
