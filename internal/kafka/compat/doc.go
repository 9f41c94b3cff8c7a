// Package compat is the one table of what Driftlog does for the sake of particular Kafka
// clients: which client, in which versions, what it does, where that is recorded upstream, and
// what we do about it. docs/compatibility.md is generated from it.
//
// No other package looks at the name of a client's software. A connection holds the [Set] that
// matched what its client said in ApiVersions, and the code that a row names asks that set.
// Rows that are safe for any client, or whose client cannot be told in time, apply to all.
//
// table.go is the table, match.go and traits.go recognise clients, and recognizer.go logs and counts them.
package compat
