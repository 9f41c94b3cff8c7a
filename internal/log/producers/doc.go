// Package producers tells an idempotent producer's next batch from a retry, however long ago the original came.
//
// A partition's [Table] has its busy producers, and [Judge] compares a batch with an entry. Idle ones
// are spilled to the store (spill.go). What the table cannot say, a [Recall] asks of a spill, or
// searches the log for (search.go).
//
// The tables are part of a lane's state, so a retry finds its original offset at any later owner. Checkpoints hold only the
// entries that have changed (journal/remembering-producers.md). A batch is a retry only if a digest of its events matches the
// original's. A gap in sequences may be a batch that is on its way through another node, so it gets a retriable error until one
// connection has insisted on it for 5 s (journal/answers-to-appends.md).
package producers
