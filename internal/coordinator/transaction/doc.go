// Package transaction coordinates transactions. Transactional ids are a tenant of package shard, as groups are.
//
// A transaction is the parts that its id has enlisted, and one record commits them all. The shard then tells each
// part's owner, in the messages of package part. It promises:
//
//   - It tells only of enlistments and outcomes that are committed, and confirms its lane before it refuses a part.
//     A part that has been refused while it was open is never enlisted. So a zombie can be late, but not wrong.
//   - An abort that the producer did not ask for raises the epoch, in the same record.
//   - An outcome names its part, and is kept and repeated until that part's marker is committed.
//   - A transaction is over only when all its markers are committed. Until then EndTxn and InitProducerId
//     are not answered, and nothing is added to the id's next transaction.
//
// Under KIP-890 each transaction has an epoch of its own, and that is enough. Before it, consecutive
// transactions look alike, and three more rules keep a late request of one out of the next:
//
//   - EndTxn must come on the connection that carried the last one, or on one that was made since.
//   - A part is enlisted only from a place that its transaction has added, in an epoch's first one too. An outcome stands until one has been added.
//   - After an abort, or a commit that lacks a part, no place is added until it has been swept.
//
// Everything but waiting requests is in the records, so a takeover or a move aborts nothing. Errors are Kafka's own.
//
// # Where to start
//
//	requests.go     what producers ask; places.go is what they add, and its sweeps
//	challenge.go    how a new owner tells an Add from a late copy
//	doom.go         a transaction that has lost a batch
//	parts.go        what parts' owners say, and are told
//	machine.go      one shard's ids, their deadlines and their expiry; records.go is what it stores
//	admin.go        what operators ask
//	coordinator.go  the way in
package transaction
