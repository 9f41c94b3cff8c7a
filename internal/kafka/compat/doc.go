// Package compat recognises Kafka clients, and decides what each may be told. Whatever a client concludes from
// an answer must be true, and some conclude more than the answer says. It is pure: time is an argument.
//
// No fault is reported with a code that makes a producer bump its epoch or a consumer reset its position.
//
// Its table lists all that Driftlog does for particular clients: which client, in which versions, what it does, and
// what we do about it. README.md and docs/compatibility.md are generated from it. No other package looks at the name of a client's
// software, and only package steer asks which rows a client has. Rows that are safe for any client, or whose
// client cannot be told in time, apply to all.
//
// # Where to start
//
//	table.go              the workarounds
//	match.go, traits.go   which of them a client gets
//	conn.go               what is remembered of a connection, and across a node's connections
//	codes.go              Kafka's code for each outcome
//	produce.go            one Produce request, step by step; produce_answers.go has what each batch is told
//	fetch.go              one Fetch request
//	groups.go, offset_fetch.go, transactions.go
package compat
