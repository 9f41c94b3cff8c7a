// Package producers tells an idempotent producer's next batch from a retry, however long ago the original came.
//
// A partition's [Table] has its busy producers, and [Judge] compares a batch with an entry. Idle ones
// are spilled to the store (spill.go). What the table cannot say, a [Recall] asks of a spill, or
// searches the log for (search.go).
package producers
