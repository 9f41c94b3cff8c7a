// Package admission decides how much of its clients' work a node takes on, whose turn it is, and for how long clients should pause.
// It is pure: time and chance are given to it, so the simulator runs it too. Package transport does the waiting.
//
//	shares.go     how --memory is shared out
//	heap.go       how far the tail gives way to what else the process takes
//	allowance.go  memory, and the order in which those who wait get it
//	gate.go       how many bytes of appends may be under way, and the queue for that
//	throttle.go   throttle_time_ms, which follows from that queue
package admission
