// Package transport carries clients' requests and replies, as frames that open with their size.
// It knows nothing of what they say: a [Protocol] does.
//
// A connection's requests are started strictly in order, may wait side by side, and are answered
// in order. Whatever a client sends, or fails to send or to read, costs bounded memory for a
// bounded time, and ends in a reply or a closed connection. An idle connection has no goroutine.
//
// Package admission decides who gets memory and a turn. This package does the waiting.
//
// An idempotent producer has five requests in flight at most. If one commit answered them all, its next events would wait a
// whole round trip to be sent. So the acks of such a connection are spread over the round trip, which lowers p99 and raises the
// median (journal/ack-spacing.md).
//
// # Where to start
//
// protocol.go is what the package asks of its user, and limits.go has the bounds that a client can meet.
// A request's way is
//
//	socket.go → conn_read.go → the protocol → call.go or promise.go → conn_write.go
//
// The other files:
//
//	connections   server.go, crowding.go, lobby.go, handshakes.go, conn.go, socket_*.go
//	bounds        share.go, transfer.go, hogs.go, buffer.go, room.go and tab.go for memory, deadlines.go for time, gate.go for the queue of appends
//	pauses        age.go for how long a request may have waited unread
//	pacing        portion.go for the size of replies, hold.go for replies that wait
package transport
