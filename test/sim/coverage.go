package sim

// A rarePath is something that a set of seeds has to reach, or it has not been tested.
type rarePath int

const (
	acknowledged rarePath = iota
	retryOfStoredBatch
	overtakingRefused
	midstreamAccepted
	producersSpilled
	spillRead
	logSearched
	spillsSwept
	partsBuiltOn
	lateRequest
	appendForwarded
	appendHeld
	appendResent
	appendNotForwarded
	mapChangedInFlight
	plainAcknowledged
	plainStoredUnknown
	oldRouteRefused
	reuseRefused
	linkStalled
	linkReset
	linkFenced
	memberStranded
	lateForwardRefused
	leaderEpochsRaised
	sparedAnError
	latestAnswered
	groupCommitted
	ownPutReadBack
	emptyReadBack
	handOver
	stalledChainTaken
	checkpointPassedSeal
	zombieFenced
	zombieAsked
	zombieChoreFailed
	collectedSlotRefilled
	nodeStoreless
	nodeYields
	nodeStuck
	nodeDeserted
	desertedWrongly
	unfitNodeReplaced
	nodeSlow
	slowNodeReplaced
	batchesMerged
	mergedBatchCompressed
	mergeOutlivesEpoch
	mergedRetryFound
	packed
	packsMerged
	packsRewritten
	indexPageWritten
	checkpointed
	segmentsCollected
	packsFreed
	packsExpired
	garbageSwept
	choreMissedObject
	choreGaveUp
	givenUpWriteLanded
	segmentSetAside
	packRead
	collectedUnderReader
	trimmedByAge
	trimmedBySize
	recordsDeleted
	topicDeleted
	nameStillInUse
	nameLookedUp
	auditedLive
	catalogCheckpointed
	laneOpened
	loadShed
	lanesMerged
	laneSplit
	laneRetired
	laneUsedAgain
	oneLaneLeft
	moveCalledOff
	moveReleased
	moveAdopted
	moveFinished
	adoptionRepeated
	partitionReturns
	topicDeletedInTransit
	packsLetGo
	bodyFull
	headFull
	upkeepDivided
	batchTooLarge
	recordsTooLarge
	offsetsUsedUp
	rootInFragments
	cargoDivided
	releasedToSeveral
	parcelTooLarge
	changesDivided
	changeTooLarge
	tracedRead
	tracedConfirmed
	tracedInTransit
	oneNodeLeft
	lanesStale
	appendsThrottled
	flushPaired
	outOfRangeConfirmed
	outOfRangeWithdrawn
	timeFound
	deletionRefused
	readerSteered
	replicaRead
	replicaLeftToPacks
	replicaConfirmed
	replicaOutlivesFeed
	lateFeedMadeUp
	replicaAheadOfOwner
	feedAwaited
	bodyFed
	bodyBorrowed
	bodyNotFed
	readerSentBack
	rarePaths
)

// PathNames describes the elements of a [Coverage].
var PathNames = [rarePaths]string{
	acknowledged:          "an append is acknowledged",
	retryOfStoredBatch:    "a stored batch is sent again",
	overtakingRefused:     "a batch would overtake an earlier one",
	midstreamAccepted:     "a producer begins in the middle of its sequences",
	producersSpilled:      "idle producers are spilled",
	spillRead:             "an append waits for a spill",
	logSearched:           "a retry is looked for in the log",
	spillsSwept:           "a sweep finds a dead spill",
	partsBuiltOn:          "a checkpoint needs the parts of earlier ones",
	lateRequest:           "a request arrives after its client gave up",
	appendForwarded:       "appends are forwarded",
	appendHeld:            "an append is held",
	appendResent:          "a node sends an append again",
	appendNotForwarded:    "a ready node gives up on an append",
	mapChangedInFlight:    "a producer has batches in flight at two nodes",
	plainAcknowledged:     "an append without idempotence is acknowledged",
	plainStoredUnknown:    "one gets an error, and is stored",
	oldRouteRefused:       "one is refused, since another node has had a later one",
	reuseRefused:          "a sequence that was given up on is used again, and refused",
	linkStalled:           "a link to an owner stalls",
	linkReset:             "a link to an owner is reset",
	linkFenced:            "appends come by a link that has been replaced",
	memberStranded:        "a member cannot get appends to its owner",
	lateForwardRefused:    "a forwarded append comes a leader epoch late",
	leaderEpochsRaised:    "an owner raises its leader epochs",
	sparedAnError:         "an append outlasts its owner's failure",
	latestAnswered:        "the latest offset is given",
	groupCommitted:        "a group's commit is acknowledged",
	ownPutReadBack:        "a 412 turns out to be our own put",
	emptyReadBack:         "a 412 is followed by a 404",
	handOver:              "a lane is handed over",
	stalledChainTaken:     "a stalled chain is taken over",
	checkpointPassedSeal:  "a seal is behind the newest checkpoint",
	zombieFenced:          "a zombie's put loses to a seal",
	zombieAsked:           "a zombie is asked for the latest",
	zombieChoreFailed:     "a zombie's chore fails",
	collectedSlotRefilled: "a collected slot is filled again",
	nodeStoreless:         "a node finds itself without the store",
	nodeYields:            "an isolated node yields",
	nodeStuck:             "a node finds itself stuck",
	nodeDeserted:          "a node finds itself deserted",
	desertedWrongly:       "it does so while clients can reach it",
	unfitNodeReplaced:     "a calm cluster does without an unfit node",
	nodeSlow:              "a node finds itself slow",
	slowNodeReplaced:      "a calm cluster does without a slow owner",
	batchesMerged:         "batches are merged",
	mergedBatchCompressed: "a flush compresses a batch",
	mergeOutlivesEpoch:    "an epoch ends while a flush is merged",
	mergedRetryFound:      "a search finds its batch in a merged one",
	packed:                "segments are packed",
	packsMerged:           "packs are merged",
	packsRewritten:        "a sparse pack is rewritten",
	indexPageWritten:      "an index grows a page",
	checkpointed:          "a checkpoint is due",
	segmentsCollected:     "segments are collected",
	packsFreed:            "retention frees packs",
	packsExpired:          "packs expire",
	garbageSwept:          "a sweep finds garbage",
	choreMissedObject:     "a chore asks for a pack that has been deleted",
	choreGaveUp:           "a chore gives up a request",
	givenUpWriteLanded:    "a put or a delete lands after it was given up",
	segmentSetAside:       "a segment that the store will not serve is set aside",
	packRead:              "a pack is read",
	collectedUnderReader:  "an object is deleted under its reader",
	trimmedByAge:          "retention.ms trims a partition",
	trimmedBySize:         "retention.bytes trims a partition",
	recordsDeleted:        "DeleteRecords trims a partition",
	topicDeleted:          "a topic is deleted",
	nameStillInUse:        "a deleted topic's name is not free yet",
	nameLookedUp:          "a name is found free while a lane is behind",
	auditedLive:           "verify passes a bucket that is in use",
	catalogCheckpointed:   "the catalog gets a checkpoint",
	laneOpened:            "a node with no lane opens one",
	loadShed:              "the balancer sheds load",
	lanesMerged:           "the balancer merges lanes",
	laneSplit:             "a lane splits for its load",
	laneRetired:           "a lane retires for want of load",
	laneUsedAgain:         "a lane that has retired is used again",
	oneLaneLeft:           "an idle cluster comes down to one lane",
	moveCalledOff:         "a move is called off after its freeze",
	moveReleased:          "a release is committed",
	moveAdopted:           "an adoption is committed",
	moveFinished:          "a move is finished",
	adoptionRepeated:      "an adoption is made again",
	partitionReturns:      "a partition returns to a lane",
	topicDeletedInTransit: "a topic is deleted in the middle of a move",
	packsLetGo:            "a departed partition's packs are deleted",
	bodyFull:              "a segment's body is full",
	headFull:              "a segment's head is full",
	upkeepDivided:         "upkeep takes several segments",
	batchTooLarge:         "a batch fits in no segment",
	recordsTooLarge:       "a shard's records fit in no segment",
	offsetsUsedUp:         "a partition has used all its offsets",
	rootInFragments:       "a checkpoint's root is in fragments",
	releasedToSeveral:     "a release is for several lanes",
	cargoDivided:          "a cargo takes several releases",
	parcelTooLarge:        "a parcel fits in no segment",
	changesDivided:        "the catalog's changes take several slots",
	changeTooLarge:        "a change fits in no catalog slot",
	tracedRead:            "an event is read with no owner",
	tracedConfirmed:       "the store confirms the latest offset",
	tracedInTransit:       "a replica answers for a partition between lanes",
	lanesStale:            "no checkpoint can be written for long",
	oneNodeLeft:           "one node is left, and can put nothing",
	appendsThrottled:      "appends wait for room",
	flushPaired:           "a flush is put with copies",
	outOfRangeConfirmed:   "an offset is out of range",
	outOfRangeWithdrawn:   "an offset only seemed out of range",
	timeFound:             "an event is found by its time",
	deletionRefused:       "DeleteRecords is refused",
	readerSteered:         "a reader is steered to a node in its zone",
	replicaRead:           "an event is read from a replica",
	replicaLeftToPacks:    "a replica leaves a read to packs",
	replicaConfirmed:      "a replica answers about the latest",
	replicaOutlivesFeed:   "a replica goes on from a new image",
	lateFeedMadeUp:        "the store makes up for a late feed",
	replicaAheadOfOwner:   "an owner serves from its replica",
	feedAwaited:           "a reader ahead of a replica waits for the feed",
	bodyFed:               "a body is fed",
	bodyBorrowed:          "a replica gets a body from a mate",
	bodyNotFed:            "a replica reads a body from the store",
	readerSentBack:        "a consumer is refused, and asks for its map",
}

// Coverage is how often each path was reached.
type Coverage [rarePaths]int

// count returns whether the path was reached.
func (w *world) count(path rarePath, reached bool) bool {
	if reached {
		w.reached[path]++
	}
	return reached
}
