package history

import "time"

// A Feature is something that a run uses only if it is asked to. Its clients, topics and entries are apart from all others.
type Feature string

// Deletion is DeleteRecords. It needs the other two, whose clients write what it deletes.
const Transactions, Compaction, Deletion Feature = "transactions", "compaction", "deletion"

// AllFeatures are those that a run can ask for.
var AllFeatures = []Feature{Transactions, Compaction, Deletion}

// TrimmedTopics are those whose events DeleteRecords removes.
var TrimmedTopics = []string{Trimmed, TrimmedTable}

// The topics of the features.
const (
	// Postings has the transfers of a bank: each transaction's amounts come to 0. An event's key is its account.
	Postings = "postings"
	// Balances has what the tellers make of each partition of Postings, and a tombstone for an account at 0. It is compacted, given Compaction.
	Balances = "balances"
	// Receipts has an event for each posting and group, written in the transaction that commits the group's offset.
	Receipts = "receipts"
	// Table is compacted, and has no transactions. Mixed is compacted, and has events in transactions and outside them.
	Table, Mixed = "table", "mixed"
	// These have events in transactions and outside them. TrimmedTable is compacted too.
	Trimmed, TrimmedTable = "trimmed", "trimmed-table"

	// TombstoneRetention is the delete.retention.ms of the compacted topics.
	TombstoneRetention = 20 * time.Second
	// HastyTimeout is that of transactions which are left to expire.
	HastyTimeout = 3 * time.Second
	// Tellers is the group whose offsets go with Balances.
	Tellers = "tellers"
)

// What the features' clients did and saw. ID names a transaction, and is 0 for an event outside any.
const (
	Begun      Kind = "begun"      // Client, in its life numbered Conn, began transaction ID under the transactional id in Text, with a timeout of Value nanoseconds
	Wrote      Kind = "wrote"      // Event was handed to a client, with Key and an amount of Value, or as a Tombstone; Group made it from the posting Source
	Stored     Kind = "stored"     // Event was acknowledged at Offset, which is negative if the client does not know it
	Offered    Kind = "offered"    // transaction ID is about to be given Offset, for Group and a Partition of Postings
	Fenced     Kind = "fenced"     // a successor has set up the transactional id, and transaction ID has yet to be committed
	Committing Kind = "committing" // the commit of ID is about to be asked for, by an application that has read Events
	Ended      Kind = "ended"      // ID came to Outcome, with the error in Text

	AbortRepeated Kind = "abort-repeated" // librdkafka had stranded a batch, so Client called its abort Value more times

	Scanned  Kind = "scanned"  // a reader went from Offset to the position in Value, and got Events at Offsets
	Stable   Kind = "stable"   // ListOffsets gave the end in Value, and then the stable offset in Offset
	GroupAt  Kind = "group-at" // OffsetFetch gave Offset; with Uncommitted, it was not asked to wait for transactions
	Answered Kind = "answered" // the request named in Text, at version Value, got Code; of successes, only those of AddPartitionsToTxn, AddOffsetsToTxn, EndTxn, InitProducerId and ConsumerGroupHeartbeat

	Deleting Kind = "deleting"  // Node is about to be sent a DeleteRecords up to Offset
	Deleted  Kind = "deleted"   // Node acknowledged a DeleteRecords up to Value, and gave Offset as the start
	StartsAt Kind = "starts-at" // ListOffsets gave Offset as the start
	Probed   Kind = "probed"    // a fetch got the event at Offset, or else Code says that Offset is out of range
)

// An Outcome is what an application knows of its transaction.
type Outcome string

const (
	WasCommitted Outcome = "committed"
	WasAborted   Outcome = "aborted"  // the client said so
	WasRefused   Outcome = "refused"  // an error said that it was not committed
	InDoubt      Outcome = "in-doubt" // the client crashed, or gave up waiting
)
