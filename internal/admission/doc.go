// Package admission decides how much of its clients' work a node takes on, whose turn it is, and for how long clients should pause.
// It is pure: time and chance are given to it, so the simulator runs it too. Package transport does the waiting.
//
//	ledger.go     the node's memory: how far the tail and the accounts give way to what else the process takes
//	shares.go     the ceiling of each use
//	account.go    the memory of one kind of work, which waits for it in order
//	allowance.go  the memory of clients' requests, where a crowd that stalls must not keep a newcomer out
//	gate.go       the queue of appends, and how many may be under way
//	throttle.go   throttle_time_ms, which follows from that queue
package admission
