// Package part is what a transaction's shard and the owners of its parts say to each other. It is pure.
//
// A part is one transaction's batches in one partition, or its offsets in one group. Its owner is the owner of that
// partition's lane, or of that group's shard.
//
// A message goes one way, to a place and not to a node. It may be lost, late, overtaken or repeated, and may reach a
// zombie. So whoever asks repeats the question every [Retry] until it has an answer, and any message may be handled twice.
//
//	owner                     shard
//	  |------- Inquire -------->|   before a partition drafts the part's first batch
//	  |<------ Expected --------|   from memory
//	  |------- Enlist --------->|   as the part's first batch is drafted, and again from each new owner
//	  |<------ Enlisted --------|   once that is committed
//	  |<------- Ending ---------|   as a commit arrives
//	  |<--- Commit or Abort ----|   once the outcome is committed, or the refusal is confirmed
//	  |------- Closed --------->|   once the marker is committed
package part

import (
	"cmp"
	"time"

	"driftlog/internal/format"
)

const (
	// Retry is how long a question waits for its answer before it is asked again.
	Retry = 500 * time.Millisecond
	// MaxIDBytes bounds a transactional id.
	MaxIDBytes = 1024
)

// A Place is a group, if it has a name, and otherwise a partition.
type Place struct {
	Partition format.Partition
	Group     string
}

func (p Place) IsGroup() bool { return p.Group != "" }

func (p Place) Compare(q Place) int {
	return cmp.Or(cmp.Compare(p.Group, q.Group), p.Partition.Compare(q.Partition))
}

// A Term numbers the owners of a place. It is committed before it is used, so no two owners have
// the same, and a later owner has a higher one. A partition's is its leader epoch.
type Term int32

// A Name is never given to two parts, even if one of them is a zombie's and never lands.
type Name struct {
	Place
	// Opened is the term in which the part began.
	Opened Term
	// First is the offset of its first batch. A group counts its parts instead.
	First int64
}

func (n Name) Compare(m Name) int {
	return cmp.Or(n.Place.Compare(m.Place), cmp.Compare(n.Opened, m.Opened), cmp.Compare(n.First, m.First))
}

// A Producer is one epoch of a transactional id.
type Producer struct {
	TransactionalID string
	ID              int64
	Epoch           int16
}

// A Kind's number is sent between nodes, and never changes.
type Kind uint8

const (
	// Enlist asks that an open part be counted in its producer's transaction. It is answered with Enlisted, Commit or Abort.
	Enlist Kind = iota + 1
	// Enlisted has the Term of the Enlist that it answers, and means nothing to any other owner.
	Enlisted
	// Commit and Abort are a part's outcome. Each is answered with Closed, even if the part is not open.
	Commit
	Abort
	// This number is no longer sent.
	_
	// Closed says that the part is not open and never will be: its marker is committed, or it never landed.
	// It waits until all that the owner has drafted is committed, and its lane is confirmed.
	Closed
	// Check asks whether a part has landed. It is answered with Open or Closed.
	Check
	// Open waits as Closed does.
	Open
	// Sweep has the owner refuse the producer's writes on every connection that exists now, or that did when
	// it first heard that Nonce, which is newer than the abort. Only Part.Place is set.
	Sweep
	// Swept answers Sweep, if the producer had no open part there when that came. It waits as Closed does.
	// While there is one, Sweep is not answered.
	Swept
	// HangUp is for a partition's own node, and for those that forward appends to it, when a Sweep has shut out the producer's connections.
	// They close those before they bring a batch that would be refused. It has no answer, and no promise depends on it.
	HangUp
	// Inquire asks whether the producer may open a part in Part.Place, and is not repeated.
	Inquire
	// Expected and Unexpected answer it, with its Term and Nonce. The first promises nothing. The second waits until the shard's lane is confirmed.
	Expected
	Unexpected
	// Unadded is Unexpected for a batch that cannot be a late one, since its epoch has had no outcome. It answers only an Inquire with NeedsAdd.
	Unadded
	// Ending says that the part's producer has asked to commit under KIP-890, so any further write in its epoch is of a transaction that it should not have begun.
	// Such writes wait for the outcome. It is sent once, before that is committed, and has no answer. Earlier builds drop it.
	Ending
)

// ToShard reports whether a message is for the shard of its transactional id. The others are for the owner of Part.Place.
func (k Kind) ToShard() bool {
	return k == Enlist || k == Closed || k == Open || k == Swept || k == Inquire
}

// A Message is comparable, and shares no memory.
type Message struct {
	Kind Kind
	// Producer is the one that opened the part, with the epoch that it had then.
	Producer Producer
	Part     Name
	// Term is the sender's in Enlist and Inquire.
	Term Term
	// Fenced, in Abort and Unexpected, says that the producer's epoch is over.
	Fenced bool
	// NeedsAdd, in Inquire and Enlist, says that the write is of the protocol before KIP-890, so its transaction must have added the place.
	// Earlier builds ignore it, and an owner does not know it of a part that it has inherited.
	NeedsAdd bool
	// Nonce joins an answer to its Sweep or Inquire.
	Nonce uint64
}

// Answer is a message of another kind about the same thing, from or for the owner of a term.
func (m Message) Answer(kind Kind, term Term) Message {
	return Message{Kind: kind, Producer: m.Producer, Part: m.Part, Term: term, Nonce: m.Nonce}
}

// Shard is the one that a message is for, unless it is for a partition.
func (m Message) Shard() (id format.Shard, ok bool) {
	if m.Kind.ToShard() {
		return format.ShardOf(m.Producer.TransactionalID), true
	}
	return format.ShardOf(m.Part.Group), m.Part.IsGroup()
}
