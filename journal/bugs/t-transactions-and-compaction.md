# T1 to T8: holes in the designs of transactions and compaction

An independent review found eight holes in the two designs. A second held the code against each. The code had closed all eight, but for two siblings.

| | the hole | the rule that closes it | the tests |
|---|---|---|---|
| T1 | A part's name is not unique. | It has the leader epoch in which the partition came to its owner (`heldSince`), which is committed. A group's part is not enlisted until its term is. | `TestAZombiesPartHasANameOfItsOwnAndIsFoundNeverToHaveLanded`, `TestAZombiesPartsNeverHaveItsSuccessorsNames` |
| T2 | A fetch lists an abort whose marker was cleaned away. | A read ends with the base, whose events have no producer. A read that lists an abort is not topped up. | `TestAReadEndsWithTheBase`, `TestReadersThatAreAheadOfAPassAreGivenNoAbortedEventAndMissNoCommittedOne`, `TestAReadThatListsAnAbortIsNotToppedUp` (new) |
| T3 | A takeover restarts a deadline. | A part's record has the store's time of its enlisting. **[One that had no date](t3-undated-deadline.md) was a bug.** | `TestADeadlineOutlivesTakeoversAndIsNeverEarly` |
| T4 | A fenced producer's EndTxn passes for a repeat. | A repeat must come from the `previous` epoch, and a new producer's InitProducerId clears that. | `TestANewProducerFencesAndWaitsForTheMarkers`, `TestAProducerThatIsFencedAfterItsTransactionEndedIsGivenNoEpoch` (new) |
| T5 | An end waits for a deleted topic or group. | A deleted topic's part is forgotten, and it counts as swept. A group that has a part can neither be deleted nor expire. | `TestADeletedTopicsPartNeedsNoMarker`, `TestNeitherAnEndNorASweepWaitsForADeletedTopic` (new), `TestPendingOffsetsTakeEffectOnlyIfTheirTransactionCommits` |
| T6 | A member forwards an aborted transaction's batch into the next. | A batch carries its connection's date, on the owner's clock and never too late, and the owner judges it. **[A ping renewed that date](t6-ping-renews-a-connection.md), which was a bug.** | `TestASweepKeepsOutTheConnectionsThatAnAbortedTransactionUsed`, `TestATransactionalBatchKeepsItsIDAndSeemsNoNewerThanItsConnection`, `TestOffsetsOnAConnectionThatWasLeftBehindAreRefused` |
| T7 | A transaction's offset replaces a later plain commit. | A commit drops the pending offsets of its partition that came before it. | `TestOfTwoOffsetsTheLaterWinsWhicheverTakesEffectFirst` |
| T8 | The last stable offset falls below the start. | `Stable` is the start at least. | `TestATrimMayPassAnOpenPartWhoseRestStaysHidden` |
| | Gathering changes append times. | Events with different append times never share a batch. | `TestGatheredEventsReadAsTheyDidInBatchesThatMeetEndToEnd` |
| | Ids never expire. | An idle one goes after seven days, by two readings of the store's clock. | `TestAnIdleIDExpiresButNotOnOneWrongDate` |
