package sim

import (
	"driftlog/internal/log/part"
)

// A transactionPath is a [rarePath] of the runs with transactions.
type transactionPath int

const (
	committedTV1 transactionPath = iota
	committedTV2
	committedOffsets
	committedAcrossOwners
	abortedByWish
	abortedInFlight
	timedOut
	fencedByInstance
	fencedByGroup
	epochResumed
	producerIDReplaced
	sequenceReused
	sameEventsAgain
	reuseRefusedInPart
	retryInPart
	retryAtZombie
	lateBatchRefused
	lateBatchAborted
	lateEndRefused
	lateEndAnswered
	lateOffsetsRefused
	endRepeated
	endAtZombie
	addAtZombie
	placeSwept
	partInherited
	groupPartInherited
	partMoved
	partOfDeletedTopic
	partChecked
	phantomForgotten
	zombieHeard
	lateOutcome
	unstableOffsets
	readStopped
	abortedDropped
	abortBegunEarlier
	committedFromPacks
	abortsFromPacks
	startsInPart
	stableListed
	transactionPaths
)

// TransactionPathNames describes the elements of a [TransactionCoverage].
var TransactionPathNames = [transactionPaths]string{
	committedTV1:          "a transaction commits under TV1",
	committedTV2:          "a transaction commits under TV2",
	committedOffsets:      "one commits with offsets",
	committedAcrossOwners: "a part's commit marker is written by another owner than its first batch",
	abortedByWish:         "a producer aborts",
	abortedInFlight:       "it does so with requests in flight",
	timedOut:              "a producer finds that it has timed out",
	fencedByInstance:      "a producer finds that another has its id",
	fencedByGroup:         "offsets are refused from a member that has been replaced",
	epochResumed:          "a producer gets a new epoch for the one that it had",
	producerIDReplaced:    "a producer runs out of epochs, and gets a new producer id",
	sequenceReused:        "the sequence of an aborted batch is used again",
	sameEventsAgain:       "it is used for the same events",
	reuseRefusedInPart:    "such a batch is taken for a retry, and refused",
	retryInPart:           "a retry is acknowledged in an open part",
	retryAtZombie:         "a zombie is sent a retry",
	lateBatchRefused:      "a batch of an ended transaction is refused for its connection",
	lateBatchAborted:      "a batch of an ended transaction opens a part, which is aborted",
	lateEndRefused:        "an abandoned EndTxn is refused during a later transaction",
	lateEndAnswered:       "an abandoned EndTxn is answered during a later transaction",
	lateOffsetsRefused:    "an abandoned TxnOffsetCommit is refused after later ones",
	endRepeated:           "EndTxn succeeds a second time",
	endAtZombie:           "a zombie is sent EndTxn",
	addAtZombie:           "a zombie is sent an Add request",
	placeSwept:            "a place is swept",
	partInherited:         "a later owner enlists a partition's part",
	groupPartInherited:    "a later owner enlists a group's part",
	partMoved:             "a partition is released with a part open",
	partOfDeletedTopic:    "a topic is deleted under a transaction",
	partChecked:           "a part that has timed out is found open",
	phantomForgotten:      "a part that has timed out is checked, and is not open",
	zombieHeard:           "a zombie hears an outcome",
	lateOutcome:           "an outcome comes while its producer has a later part open",
	unstableOffsets:       "a stable OffsetFetch is put off",
	readStopped:           "a read_committed fetch stops at an open part",
	abortedDropped:        "a reader drops an aborted batch",
	abortBegunEarlier:     "it is told of an abort that began before its offset",
	committedFromPacks:    "a read_committed fetch is served from packs",
	abortsFromPacks:       "it needs aborts that only packs have",
	startsInPart:          "a partition starts inside an open part",
	stableListed:          "ListOffsets gives a stable offset that is not the end",
}

// TransactionCoverage is how often each path was reached.
type TransactionCoverage [transactionPaths]int

// note is [world.count] for those paths.
func (w *world) note(path transactionPath, reached bool) bool {
	if reached {
		w.transactions.reached[path]++
	}
	return reached
}

func (n *node) noteMessage(m part.Message) {
	isOutcome, later := m.Kind == part.Commit || m.Kind == part.Abort, m.Kind == part.Enlist && m.Term > m.Part.Opened
	n.note(placeSwept, m.Kind == part.Swept)
	n.note(partChecked, m.Kind == part.Open)
	n.note(partInherited, later && !m.Part.IsGroup())
	n.note(groupPartInherited, later && m.Part.IsGroup())
	if m.Kind.ToShard() || m.Part.IsGroup() {
		return
	}
	open, t := n.transactions.openPart(m.Part.Partition, m.Producer.ID), n.holder(holding(m.Part.Partition))
	n.note(zombieHeard, isOutcome && t != nil && t.superseded())
	n.note(lateOutcome, isOutcome && t != nil && open != nil && open.first != m.Part.First)
	n.note(phantomForgotten, m.Kind == part.Check && t != nil && open == nil)
}
