// Package lane is what an owner does with its chain: it gives batches their offsets, fills segments,
// and answers readers. It is pure. Package laneio is its shell in a node, and the simulator has another.
//
// It promises that an append is acknowledged, and shown to readers, only once package chain has
// committed its segment, and that an answer about the latest is never older than its question.
//
// A segment is a draft while it is being filled, and its batches for one partition are a run. A full draft is cut and waits its
// turn, and a node decodes each header before it puts it, so nothing is written that cannot be read (journal/bounds.md).
//
// Each lane has a window for its uncommitted bytes, so that its puts do not share a full link and all come late. Late segments
// are cut smaller and put side by side, since a store gives each connection only so much. Once packing is behind, appends get
// in only as fast as packs leave (journal/overload.md).
//
// # Where to start
//
//	requests.go  what a lane is asked
//	step.go      [Stepper] gives an Owner each event, within the node's budget of puts
//	owner.go     [Owner] joins a [chain.Owner] to a [fold.State] and to the segment being filled (draft.go)
//	append.go    admits a batch, and recall.go holds it while the store is asked about its producer
//	merge.go     turns a flush's small batches into compressed ones, off the lock
//	parts.go     a transaction's batches and its marker; parts_messages.go is what its shard says and hears
//	upkeep.go    what chores commit; place.go is what the catalog does, and move.go a move's freeze and adoption
//	log.go       [Log] is what is committed, at an owner or a member; read.go and packed.go serve it from memory
//	roll.go      lists a partition's producers
//	lookup.go    answers that are confirmed first: offsets, times (seek.go), ranges and deletions
//
// Its tests tell stories of whole lanes, and so also cover packages chain, fold, producers and chores.
package lane
